package holdings

import (
	"cmp"
	"maps"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// maxListedNewCount bounds the listed objects that are newer than every stored one of their shard. A gap expresses those
// exactly and in less space, but a holder with a gap counts for none of the shard's files in the totals of the status, unless the shard is at risk.
const maxListedNewCount = 16

// buildInventory returns the inventory, without its epoch, of the claimed shards. It lists missing objects by ID, for the shards
// that lack the fewest, and gives each other shard a gap that holds their epochs. Stored objects of those epochs are retained by ranges of IDs.
// It omits a shard of which it would claim no stored object.
func buildInventory(claimed attestation.ShardSet, shortfalls map[uint32]*shortfall, storedEpochs []attestation.EpochRange) attestation.Inventory {
	gaps, older, newer := map[uint32]attestation.EpochRange{}, map[uint32][]content.ID{}, map[uint32][]content.ID{}
	for shard, lacked := range shortfalls {
		if !lacked.untracked.IsZero() {
			gaps[shard] = lacked.untracked
		}
		for id, object := range lacked.objects {
			switch {
			case lacked.untracked.Extend(object.epochs) == lacked.untracked && !object.isOversized:
			case object.isLost || object.isOversized || object.epochs.First <= storedEpochs[shard].Last:
				older[shard] = append(older[shard], id)
			default:
				newer[shard] = append(newer[shard], id)
			}
		}
	}
	var missing []content.ID
	listFewestFirst := func(ids map[uint32][]content.ID, limit int) {
		for _, shard := range slices.SortedFunc(maps.Keys(ids), func(a, b uint32) int { return cmp.Or(len(ids[a])-len(ids[b]), cmp.Compare(a, b)) }) {
			if len(missing)+len(ids[shard]) <= limit {
				missing = append(missing, ids[shard]...)
				continue
			}
			for _, id := range ids[shard] {
				gaps[shard] = gaps[shard].Extend(shortfalls[shard].objects[id].epochs)
			}
		}
	}
	listFewestFirst(older, attestation.MaxMissingCount)
	listFewestFirst(newer, min(len(missing)+maxListedNewCount, attestation.MaxMissingCount))
	var omitted []uint32
	for shard, gap := range gaps {
		switch stored := storedEpochs[shard]; {
		case gap.Extend(stored) == gap && len(shortfalls[shard].retained) == 0:
			omitted = append(omitted, shard)
			delete(gaps, shard)
		case gap.Last >= stored.Last: // Each further missing file would otherwise change the claim.
			gaps[shard] = attestation.EpochRange{First: gap.First, Last: attestation.OpenEnd}
		}
	}
	inventory := attestation.Inventory{Shards: claimed.Without(omitted...), Missing: attestation.SortIDs(missing)}
	inventory.SetGaps(gaps)
	inventory.Retained = selectRetained(gaps, shortfalls)
	return inventory
}
