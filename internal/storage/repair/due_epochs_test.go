package repair

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

// newPublishScenario returns a mesh in which every server has attested epoch 1, and epoch 2 has just added files to testShard.
func newPublishScenario(serverCount int, isNewShard bool) *scenario {
	s := newStartingScenario(membershiptest.New(20, serverCount).Genesis.Members)
	summary := s.summary
	for _, server := range s.servers {
		if server.Claimed.Epoch = s.epoch; isNewShard {
			s.summary, server.Claimed, server.Audited = ShardSummary{}, attestation.Inventory{Epoch: s.epoch}, attestation.Inventory{}
		}
	}
	s.advance(0)
	s.skipTime(3 * time.Minute)
	s.summary = summary
	s.publish()
	s.advance(0)
	return s
}

// skipTime plans only once, after duration.
func (s *scenario) skipTime(duration time.Duration) {
	s.now = s.now.Add(duration)
	s.advance(0)
}

// reportEpoch makes every server attest the current epoch, and those at ranks claim testShard through it.
func (s *scenario) reportEpoch(ranks ...int) {
	for _, server := range s.servers {
		if server.Claimed.Epoch = s.epoch; server.Claimed.Shards.Contains(testShard) {
			server.Claimed.SetGaps(map[uint32]attestation.EpochRange{testShard: {First: s.epoch, Last: s.epoch}})
		}
	}
	s.claim(ranks...)
}

// advanceWithoutAlarm requires that no file is at risk, and no repair starts, for duration.
func (s *scenario) advanceWithoutAlarm(t *testing.T, duration time.Duration) {
	t.Helper()
	for end := s.now.Add(duration); s.now.Before(end); {
		s.skipTime(6 * time.Second)
		s.requireRepairers(t)
		if health := s.planners[0].MeasureHealth(s.getInput()); health.AtRiskFileCount > 0 {
			t.Fatalf("health=%+v at %v before the end, expected no file at risk", health, end.Sub(s.now))
		}
	}
}

func (s *scenario) requireRisk(t *testing.T) {
	t.Helper()
	if health := s.planners[0].MeasureHealth(s.getInput()); health.AtRiskFileCount == 0 {
		t.Errorf("health=%+v, expected files at risk", health)
	}
}

func TestNewFilesOfALargeMeshAreNotAtRiskUntilTheirAuditsAreDue(t *testing.T) {
	for _, isNewShard := range []bool{false, true} {
		s := newPublishScenario(256, isNewShard)
		s.advanceWithoutAlarm(t, 42*time.Second) // The epoch spreads, and the holders attest it.
		s.reportEpoch(0, 1, 2, 3, 4, 5, 6)
		s.advanceWithoutAlarm(t, time.Minute) // The auditors sample it, and attest their verdicts.
		s.skipTime(36 * time.Second)
		s.requireRisk(t)
		s.hold(0, 1, 2, 3, 4, 5, 6)
		s.advanceWithoutAlarm(t, 10*time.Second)
	}
}

func TestDeadlinesFollowAMeshWhoseServersAllLag(t *testing.T) {
	for _, isNewShard := range []bool{false, true} {
		s := newPublishScenario(20, isNewShard)
		s.advanceWithoutAlarm(t, 5*time.Minute)
		s.reportEpoch(0, 1, 2)
		s.advanceWithoutAlarm(t, 24*time.Second)
		s.advance(20 * time.Second)
		s.requireRisk(t)
		s.requireRepairers(t, 3, 4)
	}
}

func TestLossOfNewFilesStartsItsRepairInTimeWhileTheMeshLags(t *testing.T) {
	for _, isNewShard := range []bool{false, true} {
		s := newPublishScenario(256, isNewShard)
		s.claim(0, 1, 2)
		s.fail(3, 4, 5, 6)
		s.skipTime(s.policy.ReceiptGracePeriod)
		s.requireRisk(t)
		if plan := s.plans[s.ranked[7].Index]; len(plan.Emergencies) == 0 {
			t.Errorf("isNewShard=%t: the next server has plan=%+v, expected an emergency", isNewShard, plan)
		}
	}
}

func TestMinorityCannotPostponeADeadline(t *testing.T) {
	s := newPublishScenario(20, false)
	for _, server := range s.ranked[9:] {
		server.Claimed.Epoch = s.epoch
	}
	s.advance(s.policy.ReceiptGracePeriod)
	s.requireRisk(t)
}
