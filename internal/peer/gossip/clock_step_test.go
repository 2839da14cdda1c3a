package gossip

import (
	"sync/atomic"
	"testing"
	"time"
)

// startAdjustable starts a server whose clock differs from true time by the current value of skew.
func (m *testMesh) startAdjustable(index int, skew *atomic.Int64) {
	m.start(index, func(c *Config) {
		c.Clock = func() time.Time { return time.Now().Add(time.Duration(skew.Load())).Round(0) }
	})
	m.attest(index, false)
}

func TestClockChangeWithoutAMajority(t *testing.T) {
	for name, test := range map[string]struct {
		voterCount             int
		initialSkew, finalSkew time.Duration
		// isIsolated stops the only peer during the change. isGradual changes the clock without a step.
		isIsolated, isGradual bool
	}{
		"behind, set in isolation":         {2, -5 * time.Hour, 0, true, false},
		"ahead, set in isolation":          {2, 5 * time.Hour, 0, true, false},
		"sole voter, set in isolation":     {1, -5 * time.Hour, 0, true, false},
		"one of three, set in isolation":   {3, -5 * time.Hour, 0, true, false},
		"set beside a peer":                {2, -5 * time.Hour, 0, false, false},
		"becomes wrong in isolation":       {2, 0, 5 * time.Hour, true, false},
		"becomes wrong beside a peer":      {3, 0, -5 * time.Hour, false, false},
		"corrected gradually in an outage": {2, -20 * time.Second, 0, false, true},
	} {
		runInBubble(t, name, func(t *testing.T) {
			m := startSkewedMesh(t, 3, test.voterCount, []int{offline, 0, 0})
			var skew atomic.Int64
			skew.Store(int64(test.initialSkew))
			m.startAdjustable(0, &skew)
			time.Sleep(time.Minute)
			m.nodes[2].stop()
			time.Sleep(2 * time.Minute)
			if test.isIsolated {
				m.nodes[1].stop()
				time.Sleep(2 * time.Minute)
			}
			for test.isGradual && skew.Add(int64(time.Second)) < int64(test.finalSkew) {
				time.Sleep(time.Minute)
			}
			skew.Store(int64(test.finalSkew))
			time.Sleep(time.Minute)
			if test.finalSkew == 0 {
				m.requireOffsets(t, 0, 0, 0)
			}
			if test.isIsolated {
				m.startSkewed(1, 0)
			}
			for second := range 180 {
				time.Sleep(time.Second)
				if test.finalSkew == 0 || second >= 120 {
					m.requireOffsets(t, 0, 0, 0, 1)
				}
			}
		})
	}
}

func TestSuspensionWithoutAMajority(t *testing.T) {
	for name, test := range map[string]struct{ voterCount, suspendedCount int }{
		"one of two voters": {2, 1},
		"both voters":       {2, 2},
		"a sole voter":      {1, 1},
	} {
		runInBubble(t, name, func(t *testing.T) {
			m := startSkewedMesh(t, 3, test.voterCount, []int{offline, offline, 0})
			var skew atomic.Int64
			m.startAdjustable(0, &skew)
			m.startAdjustable(1, &skew)
			time.Sleep(time.Minute)
			m.nodes[2].stop()
			time.Sleep(2 * time.Minute)
			// True time advances while the monotonic clock of a suspended machine does not.
			skew.Store(int64(5 * time.Hour))
			m.nodes[0].clock.detectStep()
			if test.suspendedCount == 1 {
				// A restarted server has seen no step, like one that was not suspended.
				m.nodes[1].stop()
				m.startSkewed(1, 5)
			}
			time.Sleep(3 * time.Minute)
			m.requireOffsets(t, 5*time.Hour, 5*time.Hour, 0, 1)
		})
	}
}
