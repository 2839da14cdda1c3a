package repair

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

// Among 5 servers, shard 0 has 3 holders. The 2 others are full, and hold only shard 1, which has 4.
func TestHolderCopiesAnotherShardToMakeSpaceOnAFullRepairer(t *testing.T) {
	s := newScenario(5, 5)
	lastIndex := int(placement.New(s.members, s.policy.ShardBits).RankAll(1)[4])
	others := slices.DeleteFunc(slices.Clone(s.ranked), func(server *audit.ServerStatus) bool { return server.Index == lastIndex })
	setShards := func(server *audit.ServerStatus, shards ...uint32) {
		server.Claimed.Shards, server.Audited.Shards = attestation.NewShardSet(shards...), attestation.NewShardSet(shards...)
	}
	setShards(others[1], 0, 1)
	setShards(others[2], 0, 1)
	for _, server := range []*audit.ServerStatus{others[3], s.servers[lastIndex]} {
		setShards(server, 1)
		server.Full = true
	}
	requireTransfer := func(duration time.Duration, expected bool) {
		t.Helper()
		var plan Plan
		for end := s.now.Add(duration); s.now.Before(end); s.now = s.now.Add(2 * time.Second) {
			input := s.getInput()
			input.Summarize, input.HeadroomBytes = func(uint32) ShardSummary { return s.summary }, 1
			plan = s.planners[others[0].Index].Plan(input)
		}
		if plan.Required.Contains(1) != expected || plan.Assigned.Contains(1) != expected {
			t.Fatalf("plan=%+v, expected hasTransfer=%t", plan, expected)
		}
	}
	others[0].Full, s.planners[others[0].Index] = true, NewPlanner(s.policy, others[0].Key, s.now.Add(-time.Hour))
	requireTransfer(50*time.Second, false)
	requireTransfer(time.Minute, true)
	setShards(s.servers[lastIndex], 0)
	setShards(others[0], 0, 1)
	if plan := s.planners[others[0].Index].Plan(s.getInput()); !plan.Required.IsEmpty() {
		t.Errorf("plan=%+v after the repair, expected no required copy", plan)
	}
}

func TestTransferTotalsTheSizeOfTheStalledShard(t *testing.T) {
	v := &view{self: &audit.ServerStatus{}, servers: make([]*audit.ServerStatus, 1)}
	v.Summarize = func(shard uint32) ShardSummary { return ShardSummary{ByteCount: []int64{20, 10, 100, 10, 10}[shard]} }
	if actual := v.selectTransfer(0, []uint32{1, 2, 3, 4}); !slices.Equal(actual, []uint32{1, 3}) {
		t.Errorf("selected=%v, expected [1 3]", actual)
	}
	if actual := v.selectTransfer(0, []uint32{1, 2}); actual != nil {
		t.Errorf("selected=%v, expected none", actual)
	}
}

// newTransferScenario returns the planner of server 0. Servers 1 to 4 hold all 16 shards.
func newTransferScenario() (*scenario, *Planner, *view) {
	s := newScenario(12, 12)
	s.policy.ShardBits = 4
	for index, server := range s.servers {
		server.Claimed = attestation.Inventory{Epoch: s.epoch}
		for shard := uint32(0); shard < 16 && index >= 1 && index <= 4; shard++ {
			server.Claimed.Shards = server.Claimed.Shards.With(shard)
		}
		server.Audited = server.Claimed
	}
	planner, input := NewPlanner(s.policy, s.servers[0].Key, s.now.Add(-time.Hour)), s.getInput()
	input.Summarize = func(uint32) ShardSummary { return s.summary }
	planner.Plan(input)
	return s, planner, planner.newView(input)
}

func TestTransferPrefersCopiesThatNoUploadHasPinned(t *testing.T) {
	s, planner, v := newTransferScenario()
	for shard := range uint32(16) {
		chosen := planner.chooseTransfer(v, shard, v.servers[1:2], map[transferSource][]uint32{})
		if rank := slices.Index(v.table.RankAll(chosen.shards[0]), 1); rank < s.policy.HolderCount {
			t.Errorf("rank=%d of the blocked repairer for shards=%v, expected at least %d", rank, chosen.shards, s.policy.HolderCount)
		}
	}
}

func TestOnlyAConsumedTransferIsRepeated(t *testing.T) {
	_, planner, v := newTransferScenario()
	planner.emergencies[0].holderCount, planner.emergencies[0].blockedRepairers = 3, v.servers[1:2]
	for range 2 * maxTransferCount {
		shards := planner.listTransfers(v)
		if repeated := planner.listTransfers(v); len(shards) != 1 || !slices.Equal(repeated, shards) {
			t.Fatalf("shards=%v and then %v, expected the same one", shards, repeated)
		}
		v.self.Claimed.Shards, v.servers[1].Claimed.Shards = v.self.Claimed.Shards.With(shards...), v.servers[1].Claimed.Shards.Without(shards...)
		v.self.Audited = v.self.Claimed
	}
	if actual := v.self.Claimed.Shards.Len(); actual != maxTransferCount {
		t.Errorf("transferCount=%d, expected %d", actual, maxTransferCount)
	}
}

func TestEveryTransferMakesItsShardDisplaceable(t *testing.T) {
	s, planner, v := newTransferScenario()
	for _, blocked := range v.servers[1:5] {
		for _, shard := range planner.listTransferable(v, transferSource{server: blocked}) {
			v.self.Audited.Shards = attestation.NewShardSet(shard)
			if !NewChecker(s.policy, v.Snapshot, blocked.Key).IsDisplaceable(shard, s.epoch) {
				t.Errorf("serverIndex=%d cannot displace shard=%d after its transfer", blocked.Index, shard)
			}
		}
	}
}

func TestTransferMakesSpaceOnABestRankedHolder(t *testing.T) {
	s, planner, v := newTransferScenario()
	blocked := v.servers[1]
	maps.DeleteFunc(planner.emergencies, func(shard uint32, _ *emergencyState) bool { return slices.Index(v.table.RankAll(shard), 1) >= 4 })
	chosen := planner.chooseTransfer(v, 0, v.servers[1:2], map[transferSource][]uint32{})
	if chosen == nil {
		t.Fatalf("no transfer among shardCount=%d", len(planner.emergencies))
	}
	v.self.Audited.Shards = attestation.NewShardSet(chosen.shards...)
	if grantors := NewChecker(s.policy, v.Snapshot, blocked.Key).ListLeaseGrantors(chosen.shards[0], s.epoch); len(grantors) != 4 {
		t.Errorf("grantorCount=%d after the transfer, expected 4", len(grantors))
	}
}
