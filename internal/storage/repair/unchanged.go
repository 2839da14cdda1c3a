package repair

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

// planBasis is everything that a plan depends on while no timer runs. An idle mesh keeps
// producing epochs and attestations, but not another basis.
type planBasis struct {
	table *placement.Table
	// Epochs after lastAddedEpoch add no file, so the other two are capped at it.
	lastAddedEpoch, requiredEpoch, auditedEpoch uint64
	isStarting                                  bool
	// newShardCount falls when the grace period of a shard ends. It rises only with lastAddedEpoch.
	newShardCount int
	servers       []serverBasis
}

type serverBasis struct {
	status *audit.ServerStatus
	isLost bool
}

// update records the basis of v, and reports whether it differs from the previous one.
func (b *planBasis) update(v *view, lastAddedEpoch uint64, isStarting bool, newShardCount int) (isChanged bool) {
	requiredEpoch, auditedEpoch := min(v.requiredEpoch, lastAddedEpoch), min(v.auditedEpoch, lastAddedEpoch)
	isChanged = b.table != v.table || b.lastAddedEpoch != lastAddedEpoch || b.requiredEpoch != requiredEpoch || b.isStarting != isStarting ||
		b.newShardCount != newShardCount || b.auditedEpoch != auditedEpoch
	b.auditedEpoch = auditedEpoch
	if b.table != v.table {
		b.servers = make([]serverBasis, len(v.servers))
	}
	b.table, b.lastAddedEpoch, b.requiredEpoch, b.isStarting, b.newShardCount = v.table, lastAddedEpoch, requiredEpoch, isStarting, newShardCount
	for index, status := range v.servers {
		previous, current := b.servers[index], serverBasis{status, v.isLost(status)}
		isChanged = isChanged || previous.isLost != current.isLost || previous.status != status && !isEquivalent(previous.status, status, requiredEpoch)
		b.servers[index] = current
	}
	return isChanged
}

func isEquivalent(a, b *audit.ServerStatus, requiredEpoch uint64) bool {
	isSameInventory := func(a, b *attestation.Inventory) bool {
		return min(a.Epoch, requiredEpoch) == min(b.Epoch, requiredEpoch) && a.HasSameClaim(b)
	}
	return a.State == b.State && a.Full == b.Full && a.Draining == b.Draining && a.ShardFlags == b.ShardFlags &&
		isSameInventory(&a.Claimed, &b.Claimed) && isSameInventory(&a.Audited, &b.Audited)
}
