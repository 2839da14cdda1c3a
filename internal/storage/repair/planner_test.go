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
)

func TestShortOutageAboveTheThresholdMovesNothing(t *testing.T) {
	s := newScenario(20, 40)
	s.fail(0, 3)
	s.advance(29 * time.Minute)
	s.requireRepairers(t)
	s.requireAssigned(t, 0, 1, 2, 3, 4, 5, 6)
	s.advance(2 * time.Minute)
	s.requireAssigned(t, 0, 1, 2, 3, 4, 5, 6, 7, 8) // The unverified servers keep their own shards.
	s.hold(0, 3)
	s.advance(0)
	s.requireAssigned(t, 0, 1, 2, 3, 4, 5, 6)
}

func TestRestartedNodeKeepsTheShardsOfALongDeadServer(t *testing.T) {
	s := newScenario(20, 20)
	s.fail(2)
	s.ranked[2].AttestedAt = s.now.Add(-24 * time.Hour)
	s.advance(0)
	s.requireAssigned(t, 0, 1, 2, 3, 4, 5, 6, 7)
}

func TestExcludedDrainingAndFullServersAreReplacedAtOnce(t *testing.T) {
	s := newScenario(20, 20)
	s.fail(0)
	s.ranked[0].State, s.ranked[1].Draining, s.ranked[2].Full, s.ranked[7].Full = audit.Excluded, true, true, true
	s.advance(0)
	s.requireAssigned(t, 2, 3, 4, 5, 6, 8, 9) // A full server keeps a shard that it holds in full.
	s.publish()
	s.hold(3, 4, 5, 6, 8, 9)
	s.advance(62 * time.Second)
	s.requireAssigned(t, 2, 3, 4, 5, 6, 8, 9, 10)
}

func TestRepairStartsAtTheThresholdAndEndsAboveIt(t *testing.T) {
	s := newScenario(20, 40)
	s.fail(1, 2, 5, 8)
	s.advance(0)
	s.requireRepairers(t, 7)
	if actual := s.plans[s.ranked[7].Index].Emergencies[testShard].HolderCount; actual != 4 {
		t.Errorf("holder count = %d, expected 4", actual)
	}
	s.fail(0, 3)
	s.advance(0)
	s.requireRepairers(t, 7, 9, 10)
	s.claim(7)
	s.advance(10 * time.Second)
	s.requireRepairers(t, 9, 10)
	s.hold(7, 1, 2) // Returning copies count again.
	s.advance(0)
	s.requireRepairers(t)
}

func TestRepairerThatDoesNotStartIsReplaced(t *testing.T) {
	s := newScenario(20, 20)
	s.fail(0, 1, 2)
	s.advance(14 * time.Second)
	s.requireRepairers(t, 7)
	s.advance(2 * time.Second)
	s.requireRepairers(t, 7, 8)
}

func TestLargeMeshWaitsOneAttestationLongerForARepairer(t *testing.T) {
	s := newScenario(260, 260)
	s.fail(0, 1, 2)
	s.advance(44 * time.Second)
	s.requireRepairers(t, 7)
	s.advance(2 * time.Second)
	s.requireRepairers(t, 7, 8)
}

func TestLargeMeshExtendsAWindowAfterAPostponedScan(t *testing.T) {
	s := newScenario(260, 260)
	s.fail(7, 8, 9, 10, 11, 12)
	s.advance(0)
	s.fail(0, 1, 2, 3, 4)
	s.advance(16 * time.Second)
	s.requireRepairers(t, 13, 14, 15)
}

func TestPromisedRepairThatIsNotDoneIsReplaced(t *testing.T) {
	s := newScenario(20, 20)
	s.fail(0, 1, 2)
	s.reportRepair(7, 8, 9)
	s.advance(60 * time.Second)
	s.requireRepairers(t, 7)
	s.advance(10 * time.Second)
	s.requireRepairers(t, 7, 8)
	s.fail(7) // A failed challenge on its progress.
	s.advance(0)
	s.requireRepairers(t, 8)
}

func TestClaimsOutsideTheWindowOrWithoutAuditsDoNotSuppressRepair(t *testing.T) {
	s := newScenario(30, 30)
	s.hold(14, 15, 16, 17, 18, 19, 20)
	s.fail(0, 1, 2)
	s.advance(0)
	s.requireRepairers(t, 7)

	s = newScenario(30, 30)
	s.claim(11, 12, 13)
	s.fail(0, 1, 2)
	s.advance(60 * time.Second)
	s.requireRepairers(t, 7)
}

func TestClaimsNeverDisplaceTheBestRankedOperators(t *testing.T) {
	s := newScenario(20, 20)
	s.hold(7, 8, 9, 10, 11, 12, 13)
	s.ranked[0].Claimed, s.ranked[0].Audited = attestation.Inventory{}, attestation.Inventory{}
	s.advance(time.Minute)
	s.requireAssigned(t, 0, 1, 2, 3, 4, 5, 6)
}

func TestOperatorsOnOneSubnetCountOnce(t *testing.T) {
	original := membershiptest.New(30, 30).Genesis.Members
	members := &membership.Membership{Operators: original.Operators, Servers: original.Servers}
	for index := 9; index < len(members.Operators); index++ {
		members.Operators[index].Prefix = "203.0.113.0/24"
	}
	s := newStartingScenario(members)
	s.advance(2 * time.Minute)
	s.hold(10, 11, 12, 13) // All in the shared subnet, since the ten prefixes rank first.
	isShared := func(server *audit.ServerStatus) bool { return server.OperatorIndex >= 9 }
	for rank, keptCount := 0, 0; rank < 10; rank++ {
		if keptCount < 3 && rank < 7 && !isShared(s.ranked[rank]) {
			keptCount++
		} else if rank < 7 {
			s.fail(rank)
		}
	}
	s.advance(0)
	if health := s.planners[0].MeasureHealth(s.getInput()); health.FileCountByHolders[4] != 100 || health.AtRiskFileCount != 100 {
		t.Errorf("health = %+v, expected 100 files at risk with 4 holders", health)
	}
}

func TestFileMissingFromSeveralHoldersIsAnEmergency(t *testing.T) {
	s := newScenario(20, 20)
	loseFile := func(rank int, id content.ID) {
		s.ranked[rank].Claimed.Missing, s.ranked[rank].Audited.Missing = []content.ID{id}, []content.ID{id}
	}
	for rank := range 5 {
		loseFile(rank, content.ID{0, 2, byte(rank)})
	}
	s.advance(0)
	s.requireRepairers(t) // Each file still has six holders.
	loseFile(0, testFile)
	loseFile(1, testFile)
	s.fail(6)
	s.advance(0)
	s.requireRepairers(t, 0)
	health := s.planners[0].MeasureHealth(s.getInput())
	if !slices.Equal(health.FileCountByHolders, []int64{0, 0, 0, 0, 1, 3, 96, 0}) || !slices.Equal(health.AtRiskShards, []ShardHealth{{testShard, 4, 1}}) {
		t.Errorf("health = %+v", health)
	}
}

func TestHoldersThatLagBehindANewFileStopCountingAfterTheGracePeriod(t *testing.T) {
	s := newScenario(20, 20)
	s.publish()
	s.hold(0, 1, 2, 3)
	s.advance(58 * time.Second)
	s.requireRepairers(t)
	s.advance(2 * time.Second)
	s.requireRepairers(t, 4)
}

func TestBulkPublishCausesNoRepairWhileAuditsLag(t *testing.T) {
	s := newScenario(20, 20)
	s.fail(3, 4)
	for range 300 {
		s.publish()
		for _, rank := range []int{0, 1, 2, 5, 6} {
			s.ranked[rank].Claimed.Epoch, s.ranked[rank].Audited.Epoch = max(s.epoch, 21)-20, max(s.epoch, 51)-50 // 40 s and 100 s behind.
		}
		s.advance(2 * time.Second)
		s.requireRepairers(t)
	}
}

func TestStartingMeshWaitsForVerdicts(t *testing.T) {
	s := newStartingScenario(membershiptest.New(20, 20).Genesis.Members)
	s.fail(0, 1, 2, 3, 4, 5, 6)
	s.advance(58 * time.Second)
	s.requireRepairers(t)
	s.requireAssigned(t, 0, 1, 2, 3, 4, 5, 6)
	s.advance(2 * time.Second)
	s.requireRepairers(t, 7, 8, 9, 10, 11)
}

func TestIsolatedServerTakesOverNothing(t *testing.T) {
	s := newScenario(20, 20)
	for rank := range s.ranked {
		s.fail(rank)
	}
	s.advance(40 * time.Minute)
	s.requireAssigned(t, 0, 1, 2, 3, 4, 5, 6)
}

func TestWindowExtendsWhenTooFewRankedServersRemain(t *testing.T) {
	s := newScenario(30, 30)
	s.fail(0, 1, 2, 3, 4, 7, 8, 9, 10, 11, 12)
	s.advance(0)
	s.requireRepairers(t, 13, 14, 15)
}

func TestSmallMeshRepairsOntoAnotherServerOfTheSameOperator(t *testing.T) {
	s := newScenario(4, 8)
	s.requireRepairers(t)
	s.fail(1)
	s.advance(0)
	s.requireRepairers(t, -1)

	s = newScenario(1, 1)
	s.requireRepairers(t)
	s.requireAssigned(t, 0)
}

func TestSurplusNeedsBetterRankedAuditedHolders(t *testing.T) {
	s := newScenario(20, 20)
	s.hold(7, 8)
	s.requireReleasable(t, 7, true)
	s.requireReleasable(t, 6, false)
	s.fail(2)
	s.requireReleasable(t, 7, false)
	s.requireReleasable(t, 8, true)
	s.ranked[2].State = audit.Verified // Its claim is not audited yet.
	s.requireReleasable(t, 7, false)
	s.hold(2)
	s.requireReleasable(t, 7, true)
	if NewChecker(s.policy, s.getInput().Snapshot, s.ranked[7].Key).IsReleasable(testFile, 2) {
		t.Error("a file that no audit covers is releasable")
	}
}

func TestDrainEndsWhenOthersAreAuditedHolders(t *testing.T) {
	isHeldElsewhere := func(s *scenario) bool {
		s.ranked[0].Draining = true
		return NewChecker(s.policy, s.getInput().Snapshot, s.ranked[0].Key).IsHeldElsewhere(testFile, 1)
	}
	s := newScenario(20, 20)
	s.claim(7)
	if isHeldElsewhere(s) {
		t.Error("safe to stop on a claim that was not audited")
	}
	s.hold(7)
	if !isHeldElsewhere(s) {
		t.Error("not safe to stop with seven other holders")
	}
	if !isHeldElsewhere(newScenario(4, 4)) || isHeldElsewhere(newScenario(4, 8)) || isHeldElsewhere(newScenario(1, 1)) {
		t.Error("a small mesh must use every copy that it can provide, and keep at least one")
	}
}
