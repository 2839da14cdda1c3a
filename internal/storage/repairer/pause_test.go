package repairer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func TestResumedServerWaitsForVerdictsBeforeItRepairs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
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
		time.Sleep(2 * time.Minute)
		for index := 3; index < 12; index++ {
			f.failed[index] = true
		}
		if actual := countEmergencies(policy.StartGracePeriod); actual != 0 {
			t.Errorf("emergencyCount=%d during the grace period after a pause, expected 0", actual)
		}
		if countEmergencies(time.Second) == 0 {
			t.Error("emergencyCount=0 after the grace period, expected some")
		}
	})
}
