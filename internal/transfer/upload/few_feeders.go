package upload

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

// The small objects of a batch pass through batchFeederCount servers, which need not be their holders.
const batchFeederCount, maxFedObjectBytes = 3, 256 << 10

// selectBatchFeeders returns the servers that receive the small objects of the batch.
func (r *router) selectBatchFeeders() []placement.ServerIndex {
	ranking := slices.DeleteFunc(slices.Clone(r.table.RankAll(r.getShard(0))), func(server placement.ServerIndex) bool {
		return r.loads[server].isSuspect || r.failures[r.Members.Servers[server].Key] != nil
	})
	return ranking[:min(len(ranking), batchFeederCount)]
}

// routeThroughBatchFeeder reports whether it has routed an item, which it does only for the first transfers of a small one.
func (r *router) routeThroughBatchFeeder(index int, holders []placement.ServerIndex) bool {
	state := r.states[index]
	if r.Items[index].Object.Size > maxFedObjectBytes || len(holders) == 0 || len(state.transfers)+len(state.signers) > 0 {
		return false
	}
	if r.batchFeeders == nil {
		r.batchFeeders = r.selectBatchFeeders()
	}
	if len(r.batchFeeders) == 0 {
		return false
	}
	feeder := r.batchFeeders[index%len(r.batchFeeders)]
	r.addItem(r.pushes, feeder, index)
	for _, server := range holders {
		if server != feeder {
			t := r.addItem(r.relays, server, index)
			t.sources = append(t.sources, []uint32{uint32(feeder)})
		}
	}
	return true
}
