package repair

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

var refusingFlags = attestation.ShardFlags{Linked: attestation.NewShardSet(testShard), Oversized: attestation.NewShardSet(testShard)}

func (s *scenario) requireHolderCount(t *testing.T, expected int) {
	t.Helper()
	health := s.planners[0].MeasureHealth(s.getInput())
	if len(health.FileCountByHolders) <= expected || health.FileCountByHolders[expected] != 100 || (health.AtRiskFileCount > 0) != (expected <= health.Threshold) {
		t.Fatalf("health = %+v, expected 100 files with holderCount=%d", health, expected)
	}
}

func TestAdoptersKeepFourOwnCopies(t *testing.T) {
	s := newScenario(20, 20)
	s.setFlags(linkedFlags, 1, 2, 3, 4, 5, 6)
	s.requireOwnCopies(t, 1, 2, 3)
	s.requireHolderCount(t, 2)
	s.setFlags(attestation.ShardFlags{}, 1, 2, 3)
	s.requireOwnCopies(t)
	s.requireHolderCount(t, 7)

	s.fail(0)
	s.requireOwnCopies(t, 4)
	s.requireHolderCount(t, 4)
}

func TestFullAdoptersAreReplacedByServersWithSpace(t *testing.T) {
	s := newScenario(20, 20)
	s.setFlags(linkedFlags, 1, 2, 3, 4, 5, 6)
	for _, server := range s.ranked[1:7] {
		server.Full = true
	}
	s.advance(0)
	s.requireRepairers(t, 7, 8, 9)
}

func TestLastAdopterCopiesItsLinksAtOnce(t *testing.T) {
	s := newScenario(2, 2)
	s.setFlags(linkedFlags, 1)
	s.requireOwnCopies(t)
	s.fail(0)
	s.requireOwnCopies(t, 1)
}

func TestRefusingHoldersCountAsOneAndKeepTheirRank(t *testing.T) {
	s := newScenario(20, 20)
	s.setFlags(refusingFlags, 0, 1, 2)
	s.advance(0)
	s.requireAssigned(t, 0, 1, 2, 3, 4, 5, 6)
	s.requireHolderCount(t, 7)

	s.setFlags(refusingFlags, 3, 4, 7)
	s.advance(0)
	s.requireRepairers(t, 8, 9)
	s.requireHolderCount(t, 3)
}

func TestRefusingServersRepairAShardThatTooFewStore(t *testing.T) {
	s := newScenario(8, 8)
	s.setFlags(refusingFlags, 0, 1, 2, 3, 4, 5, 6, 7)
	s.advance(0)
	s.requireRepairers(t)
	s.fail(0, 1, 2, 3)
	s.advance(0)
	if plan := s.plans[s.ranked[7].Index]; len(plan.Emergencies) == 0 {
		t.Error("the only server without the shard does not repair it")
	}
}

func TestDrainCountsOnlyCurrentStatements(t *testing.T) {
	s := newScenario(4, 4)
	s.ranked[0].Draining = true
	checker := NewChecker(s.policy, s.getInput().Snapshot, s.ranked[0].Key)
	for _, isCurrent := range []bool{false, true} {
		required := checker.RequireStatements(func(server *audit.ServerStatus) bool { return isCurrent || server.Index != s.ranked[1].Index })
		if actual := required.IsHeldElsewhere(testFile, 1); actual != isCurrent {
			t.Errorf("IsHeldElsewhere = %v with isCurrent=%v", actual, isCurrent)
		}
	}
}

func TestDrainNeedsOnlyTheOwnCopiesThatOthersCanMake(t *testing.T) {
	for name, disable := range map[string]func(*audit.ServerStatus){
		"refusing":     func(server *audit.ServerStatus) { server.ShardFlags = refusingFlags },
		"full adopter": func(server *audit.ServerStatus) { server.ShardFlags, server.Full = linkedFlags, true },
	} {
		s := newScenario(5, 5)
		s.ranked[0].Draining = true
		requireHeld := func(description string, staleRank int, expected bool) {
			t.Helper()
			checker := NewChecker(s.policy, s.getInput().Snapshot, s.ranked[0].Key)
			checker = checker.RequireStatements(func(server *audit.ServerStatus) bool { return server.Index != s.ranked[staleRank].Index })
			if actual := checker.IsHeldElsewhere(testFile, 1); actual != expected {
				t.Errorf("%s, %s: IsHeldElsewhere = %v", name, description, actual)
			}
		}
		disable(s.ranked[1])
		requireHeld("3 own copies", 0, true)
		requireHeld("a statement from before the drain", 1, false)
		s.setFlags(linkedFlags, 2)
		requireHeld("an adopter has yet to copy", 0, false)
		for _, server := range s.ranked[2:] {
			disable(server)
		}
		requireHeld("no own copy", 0, false)
	}
}

func TestOnlyTheLastOwnCopiesMayUseTheHeadroom(t *testing.T) {
	s := newScenario(4, 4)
	isUrgent := func(plan Plan) bool { return plan.UrgentOwnCopies.Contains(testShard) }
	s.setFlags(linkedFlags, 2, 3)
	s.requireOwnCopies(t, 2)
	s.requireRanks(t, "urgent", isUrgent, nil)
	s.setFlags(refusingFlags, 2, 3)
	s.advance(0)
	s.requireRanks(t, "urgent", isUrgent, nil)
	s.fail(0)
	s.requireOwnCopies(t, 2, 3)
	s.requireRanks(t, "urgent", isUrgent, []int{2, 3})
}

func TestOldRefusalDoesNotLowerTheOwnCopiesOfADrain(t *testing.T) {
	s := newScenario(9, 9)
	s.hold(7, 8)
	s.ranked[0].Draining = true
	s.setFlags(refusingFlags, 1, 2, 3, 4, 5)
	checker := NewChecker(s.policy, s.getInput().Snapshot, s.ranked[0].Key)
	for _, isCurrent := range []bool{false, true} {
		required := checker.RequireStatements(func(server *audit.ServerStatus) bool { return isCurrent || server.Index != s.ranked[1].Index })
		if actual := required.IsHeldElsewhere(testFile, 1); actual != isCurrent {
			t.Errorf("IsHeldElsewhere = %v with isCurrent=%v and 3 own copies", actual, isCurrent)
		}
	}
}

func TestDrainDoesNotWaitForAFullServerThatLacksTheFile(t *testing.T) {
	s := newScenario(6, 6)
	s.publish()
	s.hold(0, 2, 3, 4, 5)
	s.ranked[0].Draining = true
	requireHeld := func(description string, staleRank int, expected bool) {
		t.Helper()
		checker := NewChecker(s.policy, s.getInput().Snapshot, s.ranked[0].Key)
		checker = checker.RequireStatements(func(server *audit.ServerStatus) bool { return server.Index != s.ranked[staleRank].Index })
		if actual := checker.IsHeldElsewhere(testFile, s.epoch); actual != expected {
			t.Errorf("%s: IsHeldElsewhere = %v", description, actual)
		}
	}
	requireHeld("the lagging server has space", 0, false)
	s.ranked[1].Full = true
	requireHeld("it is full", 0, true)
	requireHeld("it was full before the drain", 1, false)
	s.claim(1)
	requireHeld("its claim awaits an audit", 0, false)
}
