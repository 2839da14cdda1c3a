package repair

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

// Budget is what one server may still send under its monthly cap.
type Budget struct {
	Server         signing.PublicKey
	RemainingBytes int64
	Claimed        attestation.ShardSet
}

// ListUncovered returns the shards of which the server must not count as an own copy. Each other shard fits in the budget,
// and so does the sum of the server's shares of the claimed ones. A share is the size divided by the target of own copies,
// so that many can together send every shard once. Better ranks come first, so that the holders of a shard agree on who covers it.
func (b Budget) ListUncovered(policy membership.Policy, members *membership.Membership, summarize func(shard uint32) ShardSummary) (uncovered []uint32) {
	table, shardsByRank := placement.New(members, policy.ShardBits), make([][]uint32, policy.RankedHolderCount+1)
	serverIndex, _ := members.FindServer(b.Server)
	for shard := range uint32(policy.ShardCount()) {
		rank := slices.Index(table.RankFirst(shard, policy.RankedHolderCount), placement.ServerIndex(serverIndex))
		if rank < 0 {
			rank = policy.RankedHolderCount
		}
		shardsByRank[rank] = append(shardsByRank[rank], shard)
	}
	ownCopyCount := int64(max(1, computeThreshold(&policy, members)))
	var coveredBytes int64
	for _, shard := range slices.Concat(shardsByRank...) {
		switch byteCount := summarize(shard).ByteCount; {
		case byteCount > b.RemainingBytes || (coveredBytes+byteCount+ownCopyCount-1)/ownCopyCount > b.RemainingBytes:
			uncovered = append(uncovered, shard)
		case b.Claimed.Contains(shard):
			coveredBytes += byteCount
		}
	}
	return uncovered
}
