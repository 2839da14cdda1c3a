package repairer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

// resumeAfterPause pauses a server that then sees most others as unverified. Its result polls for a duration, and counts the emergencies.
func resumeAfterPause(t *testing.T, pause time.Duration) func(time.Duration) int {
	policy := membership.DefaultPolicy()
	policy.ShardBits = testShardBits
	f := openFixture(t, membershiptest.NewWithPolicy(12, 12, policy), 0, 0)
	f.publish(100)
	var state pollState
	countEmergencies := func(duration time.Duration) int {
		for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second) {
			f.poll(&state)
		}
		return len(f.latestPlan.Load().Emergencies)
	}
	countEmergencies(2 * policy.StartGracePeriod)
	time.Sleep(pause)
	for index := 3; index < 12; index++ {
		f.failed[index] = true
	}
	return countEmergencies
}

func TestResumedServerWaitsForVerdictsOnlyAfterALongPause(t *testing.T) {
	for pause, expectsWait := range map[time.Duration]bool{100 * time.Second: false, 2 * time.Minute: true} {
		synctest.Test(t, func(t *testing.T) {
			countEmergencies := resumeAfterPause(t, pause)
			if actual := countEmergencies(membership.DefaultPolicy().StartGracePeriod); (actual == 0) != expectsWait {
				t.Errorf("pause=%v: emergencyCount=%d during the grace period, expectsWait=%t", pause, actual, expectsWait)
			}
			if countEmergencies(time.Second) == 0 {
				t.Errorf("pause=%v: emergencyCount=0 after the grace period, expected some", pause)
			}
		})
	}
}

func TestResumedServerPlansNoRepairFromItsOutdatedSnapshot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		countEmergencies := resumeAfterPause(t, 45*time.Second)
		if actual := countEmergencies(6 * time.Second); actual > 0 {
			t.Errorf("emergencyCount=%d before three exchanges of gossip, expected 0", actual)
		}
		if countEmergencies(3*time.Second) == 0 {
			t.Error("emergencyCount=0 for servers that stay unverified, expected some")
		}
	})
}
