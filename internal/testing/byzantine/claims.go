package byzantine

import (
	"context"
	"io"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/auditor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repairer"
)

// overclaimingHoldings claims every file of some shards, whatever is on disk. The node then finds a
// sample unprovable but still claimed, and leaves the challenge unanswered.
type overclaimingHoldings struct {
	auditor.Holdings
	cheat     *cheat
	getShards func() attestation.ShardSet
}

func (h overclaimingHoldings) Inventory() attestation.Inventory {
	if h.cheat.services.Load() == nil {
		return h.Holdings.Inventory()
	}
	return attestation.Inventory{Epoch: h.cheat.getLedgerState().Header.Epoch, Shards: h.getShards()}
}

// claimShards claims the shards for which the cheat is among the best rankCount servers, or all
// shards if rankCount is 0.
func (c *cheat) claimShards(rankCount int) {
	getShards := sync.OnceValue(func() attestation.ShardSet {
		table, ownIndex := placement.New(c.getLedgerState().Members, c.policy.ShardBits), placement.ServerIndex(c.findServerIndex(c.key.Public()))
		var shards []uint32
		for shard := range uint32(c.policy.ShardCount()) {
			if rankCount == 0 || slices.Contains(table.RankFirst(shard, rankCount), ownIndex) {
				shards = append(shards, shard)
			}
		}
		return attestation.NewShardSet(shards...)
	})
	c.wrapAudited = func(holdings auditor.Holdings) auditor.Holdings { return overclaimingHoldings{holdings, c, getShards} }
}

func claimAllShards(c *cheat)      { c.claimShards(0) }
func claimAssignedShards(c *cheat) { c.claimShards(c.policy.HolderCount) }

// skipRepairs keeps the node from fetching any file that it lacks.
func skipRepairs(c *cheat) {
	c.wrapRepaired = func(holdings repairer.Holdings) repairer.Holdings {
		return unrepairedHoldings{holdings, func(content.ID) bool { return true }}
	}
}

// stalledHoldings accepts repair jobs and never finishes one.
type stalledHoldings struct{ repairer.Holdings }

func (stalledHoldings) Store(ctx context.Context, _ iter.Seq[content.Object], _ func(content.Object) (io.ReadCloser, error)) error {
	<-ctx.Done()
	return ctx.Err()
}

// reportFalseRepairs occupies the repairer's role for each shard that the node is asked to repair.
func reportFalseRepairs(c *cheat) {
	c.wrapRepaired = func(holdings repairer.Holdings) repairer.Holdings { return stalledHoldings{holdings} }
	c.editStatement = func(statement *attestation.Statement) {
		for index := range statement.Repairs {
			progress := &statement.Repairs[index]
			progress.StoredCount, progress.RemainingBytes = progress.TotalCount, 1
			progress.Cursor, progress.Epoch = math.MaxUint64, statement.Epoch
		}
	}
}
