package repair

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

func (s *scenario) requireUrgent(t *testing.T, expected ...int) {
	t.Helper()
	s.requireRanks(t, "urgent", func(plan Plan) bool { return plan.Emergencies[testShard].IsUrgent }, expected)
}

func TestOnlyTheFirstCopyAfterALossIsUrgent(t *testing.T) {
	s := newScenario(20, 20)
	s.fail(0, 1, 2)
	s.advance(0)
	s.requireUrgent(t) // 4 holders are left.
	s.fail(3, 4)
	s.advance(0)
	s.requireUrgent(t, 7)
	s.hold(4) // A holder that returns is no new copy.
	s.advance(0)
	s.requireUrgent(t, 7)
	s.fail(4)
	s.advance(0)
	s.claim(7)
	s.advance(0)
	s.requireUrgent(t)
	s.requireRepairers(t, 8, 9)
	s.fail(5)
	s.advance(0)
	s.requireUrgent(t, 8)
}

func TestFirstCopyFallsToTheNextRepairerUnlessTheShardIsReported(t *testing.T) {
	s := newScenario(20, 20)
	s.fail(0, 1, 2, 3)
	s.reportRepair(7, 8)
	s.ranked[7].Repairs[0].Shard = testShard + 1
	s.advance(14 * time.Second)
	s.requireUrgent(t, 7)
	s.advance(2 * time.Second)
	s.requireUrgent(t, 7, 8)
}

func TestEveryShardGainsACopyBeforeAnyGainsASecond(t *testing.T) {
	expected := []Emergency{
		{HolderCount: 1, AwaitsFirstCopy: true}, {HolderCount: 3, AwaitsFirstCopy: true}, {HolderCount: 1, Position: 1, AwaitsFirstCopy: true},
		{HolderCount: 2}, {HolderCount: 4}, {HolderCount: 2, Position: 3},
	}
	actual := slices.Clone(expected)
	slices.Reverse(actual)
	slices.SortFunc(actual, Emergency.Compare)
	if !slices.Equal(actual, expected) {
		t.Errorf("order = %+v, expected %+v", actual, expected)
	}
}

func TestFileWithoutAHolderDoesNotHideTheOthers(t *testing.T) {
	s := newScenario(20, 20)
	s.publish()
	s.hold(0, 1, 2, 3, 4, 5)
	s.advance(2 * time.Minute)
	s.fail(0, 1, 2, 3, 4, 5) // Rank 6 lacks the new files.
	s.advance(0)
	s.requireUrgent(t, 7)
	if actual := s.plans[s.ranked[7].Index].Emergencies[testShard]; !actual.IsPartial || actual.HolderCount != 1 {
		t.Errorf("emergency = %+v, expected a partial one with 1 holder", actual)
	}
	s.claim(7)
	s.ranked[7].Claimed.Missing = []content.ID{testFile}
	s.ranked[6].Claimed = s.ranked[7].Claimed
	s.advance(0)
	s.requireUrgent(t)
}

func TestFilesThatBecomeDueDuringAnEmergencyAreCounted(t *testing.T) {
	s := newScenario(20, 20)
	s.publish()
	s.fail(0, 1, 2, 3, 4, 5) // Rank 6 lacks the new files, which are not due yet.
	s.advance(2 * time.Minute)
	if actual := s.plans[s.ranked[7].Index].Emergencies[testShard]; !actual.IsPartial {
		t.Errorf("emergency = %+v, expected a partial one", actual)
	}
}

// A server with little space declines a fifth copy, and must not count as stalled when the fourth is needed.
func TestLossBelowTheThresholdRestartsTheRepairersTimeouts(t *testing.T) {
	s := newScenario(20, 20)
	s.fail(0, 1, 2)
	s.advance(time.Minute)
	s.fail(3)
	s.advance(0)
	s.requireUrgent(t, 7)
	s.requireRepairers(t, 7, 8)
}

func TestRepairerThatBecomesFullCountsWhileItsCopiesRun(t *testing.T) {
	s := newScenario(20, 20)
	s.fail(0, 1, 2)
	s.advance(0)
	s.reportRepair(7)
	s.ranked[7].Full = true
	s.advance(0)
	s.requireRepairers(t, 7)
	s.ranked[7].Repairs = nil
	s.advance(0)
	s.requireRepairers(t, 8)
}

// newIdleRepairScenario returns a shard of 1 GiB at 3 holders. Ranks 7 to 10 attest a repair of reportedShard, and never finish.
func newIdleRepairScenario(reportedShard uint32) *scenario {
	s := newScenario(12, 12)
	s.summary.ByteCount = 1 << 30
	for _, server := range s.ranked[7:11] {
		server.Repairs = []attestation.Repair{{Shard: reportedShard}}
	}
	s.fail(0, 1, 2, 3)
	s.advance(0)
	return s
}

func TestRepairOfAnotherShardPostponesAFirstCopyOnlyForTheGracePeriod(t *testing.T) {
	s := newIdleRepairScenario(testShard + 1)
	s.advance(55 * time.Second)
	s.requireRepairers(t, 7, 8)
	s.advance(10 * time.Second)
	s.requireRepairers(t, 7, 8, 9, 10)
	s.advance(20 * time.Second)
	s.requireRepairers(t, 7, 8, 9, 10, 11)
	s.reportRepair(7)
	s.advance(0)
	s.requireRepairers(t, 7, 8)
}
