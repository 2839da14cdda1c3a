package backoff

import (
	"math"
	"testing"
	"time"
)

func TestDelayDoublesUpToTheLimit(t *testing.T) {
	for doublingCount, expected := range map[int]time.Duration{0: 3, 1: 6, 2: 12, 3: 23, 62: 23, 64: 23, math.MaxInt: 23} {
		if actual := ComputeDelay(3, 23, doublingCount); actual != expected {
			t.Errorf("doublingCount=%d: delay=%v, expected %v", doublingCount, actual, expected)
		}
	}
}
