package repairer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func TestResumedServerWaitsForVerdictsOnlyAfterALongPause(t *testing.T) {
	for pause, expectsWait := range map[time.Duration]bool{100 * time.Second: false, 2 * time.Minute: true} {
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
			time.Sleep(pause)
			for index := 3; index < 12; index++ {
				f.failed[index] = true
			}
			if actual := countEmergencies(policy.StartGracePeriod); (actual == 0) != expectsWait {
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
		policy := membership.DefaultPolicy()
		policy.ShardBits = testShardBits
		f := openFixture(t, membershiptest.NewWithPolicy(12, 12, policy), 0, 0)
		f.publish(100)
		var state pollState
		pollFor := func(duration time.Duration) int {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Second) {
				f.poll(&state)
			}
			return len(f.latestPlan.Load().Emergencies)
		}
		pollFor(2 * policy.StartGracePeriod)
		time.Sleep(45 * time.Second)
		for index := 3; index < 12; index++ {
			f.failed[index] = true
		}
		if actual := pollFor(6 * time.Second); actual > 0 {
			t.Errorf("emergencyCount=%d before three exchanges of gossip, expected 0", actual)
		}
		if pollFor(3*time.Second) == 0 {
			t.Error("emergencyCount=0 for servers that stay unverified, expected some")
		}
	})
}
