package repairer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestFetchWindowFollowsCPUPressure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waitTime time.Duration
		p := newPacer(func() time.Duration { return waitTime })
		for _, phase := range []struct {
			pressure float64
			expected int
		}{{0, maxFetchWindow}, {0.9, minFetchWindow}, {0.2, maxFetchWindow}} {
			for range 60 {
				time.Sleep(pressureInterval)
				waitTime += time.Duration(phase.pressure * float64(pressureInterval))
				release, err := p.acquireSlot(t.Context(), 0)
				require.NoError(t, err)
				release()
			}
			if p.window != phase.expected {
				t.Errorf("pressure=%v: window=%d, expected %d", phase.pressure, p.window, phase.expected)
			}
		}
	})
}

func TestStalledFetchesFreeTheirSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, startTime := newPacer(func() time.Duration { return 0 }), time.Now()
		for range maxFetchWindow + 1 {
			release, err := p.acquireSlot(t.Context(), 0)
			require.NoError(t, err)
			defer release()
		}
		if actual := time.Since(startTime); actual != slotTimeout {
			t.Errorf("the fetch beyond the window waited %v, expected %v", actual, slotTimeout)
		}
	})
}
