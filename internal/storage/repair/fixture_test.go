package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

// testShard is the only shard with files in a scenario. testFile is one of them.
const testShard = 0

var testFile = content.ID{0, 1}

// scenario runs the planner of every server on one shared snapshot, which the test edits.
type scenario struct {
	policy   membership.Policy
	members  *membership.Membership
	servers  []*audit.ServerStatus
	planners []*Planner
	plans    []Plan
	// ranked holds one server of each operator, in the order of testShard.
	ranked  []*audit.ServerStatus
	now     time.Time
	epoch   uint64
	summary ShardSummary
}

// newScenario returns a mesh past its start-up, in which the best-ranked servers hold testShard.
func newScenario(operatorCount, serverCount int) *scenario {
	s := newStartingScenario(membershiptest.New(operatorCount, serverCount).Genesis.Members)
	s.advance(2 * time.Minute)
	return s
}

func newStartingScenario(members *membership.Membership) *scenario {
	s := &scenario{policy: membership.DefaultPolicy(), members: members, now: time.Unix(1e9, 0), epoch: 1, summary: ShardSummary{100, 1 << 20, 1}}
	s.policy.ShardBits = 1
	for index, server := range members.Servers {
		s.servers = append(s.servers, &audit.ServerStatus{Index: index, Key: server.Key, OperatorIndex: server.OperatorIndex, State: audit.Verified})
		s.planners = append(s.planners, NewPlanner(s.policy, server.Key, s.now))
	}
	for rank, index := range placement.New(members, s.policy.ShardBits).RankAll(testShard) {
		s.ranked = append(s.ranked, s.servers[index])
		if rank < s.policy.HolderCount {
			s.hold(rank)
		}
	}
	return s
}

// claim makes the servers at ranks claim testShard through the current epoch.
func (s *scenario) claim(ranks ...int) {
	for _, rank := range ranks {
		s.ranked[rank].Claimed = attestation.Inventory{Epoch: s.epoch, Shards: attestation.NewShardSet(testShard)}
	}
}

// hold makes the servers at ranks verified, audited holders.
func (s *scenario) hold(ranks ...int) {
	s.claim(ranks...)
	for _, rank := range ranks {
		s.ranked[rank].State, s.ranked[rank].Audited = audit.Verified, s.ranked[rank].Claimed
	}
}

// fail makes the servers at ranks unverified, with no transient cause.
func (s *scenario) fail(ranks ...int) {
	for _, rank := range ranks {
		s.ranked[rank].State, s.ranked[rank].UnverifiedSince, s.ranked[rank].Audited = audit.Unverified, s.now, attestation.Inventory{}
	}
}

func (s *scenario) reportRepair(ranks ...int) {
	for _, rank := range ranks {
		s.ranked[rank].Repairs = []attestation.Repair{{Shard: testShard}}
	}
}

func (s *scenario) publish() { s.epoch++; s.summary.LastAddedEpoch = s.epoch }

func (s *scenario) getInput() Input {
	var servers []*audit.ServerStatus
	for _, server := range s.servers {
		copied := new(*server)         // A snapshot is immutable.
		if copied.Claimed.Epoch == 0 { // A server without a shard attests its epoch too.
			copied.Claimed.Epoch = s.epoch
		}
		servers = append(servers, copied)
	}
	return Input{Now: s.now, Snapshot: audit.NewSnapshot(s.now, s.members, s.policy.ShardBits, servers), Epoch: s.epoch, Summarize: func(shard uint32) ShardSummary {
		if shard != testShard {
			return ShardSummary{}
		}
		return s.summary
	}}
}

// advance plans now, and then every 2 s for duration.
func (s *scenario) advance(duration time.Duration) {
	for end := s.now.Add(duration); ; s.now = s.now.Add(2 * time.Second) {
		input := s.getInput()
		s.plans = s.plans[:0]
		for _, planner := range s.planners {
			s.plans = append(s.plans, planner.Plan(input))
		}
		if !s.now.Before(end) {
			return
		}
	}
}

func (s *scenario) requireRanks(t *testing.T, role string, hasRole func(Plan) bool, expected []int) {
	t.Helper()
	var actual []int
	for index, plan := range s.plans {
		if hasRole(plan) {
			actual = append(actual, slices.Index(s.ranked, s.servers[index]))
		}
	}
	slices.Sort(actual)
	if !slices.Equal(actual, expected) {
		t.Fatalf("ranks of the %s servers = %v, expected %v", role, actual, expected)
	}
}

// requireRepairers takes ranks in ascending order. -1 is a server that is not its operator's first choice.
func (s *scenario) requireRepairers(t *testing.T, expected ...int) {
	t.Helper()
	s.requireRanks(t, "repairing", func(plan Plan) bool { return len(plan.Emergencies) > 0 }, expected)
}

func (s *scenario) requireAssigned(t *testing.T, expected ...int) {
	t.Helper()
	s.requireRanks(t, "assigned", func(plan Plan) bool { return plan.Assigned.Contains(testShard) }, expected)
}
