package repair

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

func TestAnotherServerOfTheOperatorTakesAnOversizedFile(t *testing.T) {
	s := newScenario(5, 10)
	var siblings []*audit.ServerStatus
	for _, limited := range s.ranked[:2] {
		limited.ShardFlags.Oversized, limited.Claimed.Missing = attestation.NewShardSet(testShard), []content.ID{testFile}
		limited.Audited = limited.Claimed
		siblings = append(siblings, s.servers[slices.IndexFunc(s.servers, func(server *audit.ServerStatus) bool {
			return server != limited && server.OperatorIndex == limited.OperatorIndex
		})])
	}
	s.advance(0)
	for _, sibling := range siblings {
		if plan := s.plans[sibling.Index]; len(plan.Emergencies) == 0 || !plan.Assigned.Contains(testShard) {
			t.Fatalf("plan of the sibling = %+v, expected an emergency", plan)
		}
		sibling.Claimed, sibling.Audited = s.ranked[2].Claimed, s.ranked[2].Audited
	}
	s.advance(0)
	s.requireRepairers(t)
	s.requireHolderCount(t, 5)
}

func TestFullServersMakeOnlyTheCopiesUpToTheThreshold(t *testing.T) {
	s := newScenario(12, 12)
	for _, server := range s.ranked[7:11] {
		server.Full = true
	}
	s.fail(0, 1, 2, 3)
	s.advance(0)
	s.requireRepairers(t, 11)
	s.fail(4, 5)
	s.advance(0)
	s.requireRepairers(t, 7, 8, 11)
}

// Every server tries to give up its copy at random times, each time by a snapshot of a random age, as after a pause.
func TestDisplacementNeverGoesBelowTheThreshold(t *testing.T) {
	random, displacedCount := rand.New(rand.NewPCG(1, 2)), 0
	s := newScenario(14, 14)
	for range 300 {
		for _, server := range s.ranked {
			server.Claimed, server.Audited, server.ShardFlags = attestation.Inventory{}, attestation.Inventory{}, attestation.ShardFlags{}
		}
		ranks := random.Perm(14)[:4+random.IntN(8)]
		s.hold(ranks...)
		s.setFlags(linkedFlags, ranks[:random.IntN(len(ranks)-3)]...)
		snapshots := []*audit.Snapshot{s.getInput().Snapshot}
		for range 60 {
			server := s.ranked[ranks[random.IntN(len(ranks))]]
			if !server.Claimed.Shards.IsEmpty() && NewChecker(s.policy, snapshots[random.IntN(len(snapshots))], server.Key).IsDisplaceable(testShard, s.epoch) {
				server.Claimed, server.Audited = attestation.Inventory{}, attestation.Inventory{}
				snapshots, displacedCount = append(snapshots, s.getInput().Snapshot), displacedCount+1
			}
		}
		owners := slices.DeleteFunc(s.getInput().Snapshot.ShardHolders(testShard), func(server *audit.ServerStatus) bool { return !hasOwnCopy(server, testShard) })
		if len(owners) < s.policy.RepairThreshold {
			t.Fatalf("ownCopyCount=%d remain of the holders at ranks %v", len(owners), ranks)
		}
	}
	if displacedCount < 300 {
		t.Errorf("displacedCount=%d, expected at least one for each trial on average", displacedCount)
	}
}

func TestShortAbsenceOfAFullHolderMovesNothing(t *testing.T) {
	s := newScenario(20, 20)
	s.ranked[0].Full = true
	s.fail(0)
	s.advance(time.Minute)
	s.requireAssigned(t, 0, 1, 2, 3, 4, 5, 6)
	s.advance(30 * time.Minute)
	s.requireAssigned(t, 0, 1, 2, 3, 4, 5, 6, 7)
}

func TestDisplacementReliesOnNoDrainingOrLinkedHolder(t *testing.T) {
	s := newScenario(5, 5)
	isDisplaceable := func() bool {
		return NewChecker(s.policy, s.getInput().Snapshot, s.ranked[4].Key).IsDisplaceable(testShard, s.epoch)
	}
	if !isDisplaceable() {
		t.Error("isDisplaceable=false for a shard that 4 other operators hold")
	}
	s.ranked[3].Draining = true
	if isDisplaceable() {
		t.Error("isDisplaceable=true although one of the 4 is draining")
	}
	s.ranked[3].Draining = false
	s.setFlags(linkedFlags, 3)
	if isDisplaceable() {
		t.Error("isDisplaceable=true although one of the 4 has links")
	}
}

func TestLeaseGrantorsAreVerifiedOwnCopiesThatStay(t *testing.T) {
	for name, disqualify := range map[string]func(*audit.ServerStatus){
		"draining":   func(server *audit.ServerStatus) { server.Draining = true },
		"linked":     func(server *audit.ServerStatus) { server.ShardFlags = linkedFlags },
		"unverified": func(server *audit.ServerStatus) { server.State = audit.Unverified },
		"incomplete": func(server *audit.ServerStatus) { server.Audited.Missing = []content.ID{testFile} },
	} {
		s := newScenario(5, 5)
		for _, expected := range []int{4, 0} {
			if actual := len(NewChecker(s.policy, s.getInput().Snapshot, s.ranked[3].Key).ListLeaseGrantors(testShard, s.epoch)); actual != expected {
				t.Errorf("%s: grantorCount=%d, expected %d", name, actual, expected)
			}
			disqualify(s.ranked[4])
		}
	}
}
