package client

import (
	"testing"
	"time"
)

func TestFallbackMapIsRecentAndCoversMoreShards(t *testing.T) {
	now := time.Now()
	newMap := func(coveredShardCount int, age time.Duration, fallback *holderMap) *holderMap {
		return &holderMap{coveredShardCount: coveredShardCount, fetchedAt: now.Add(-age), fallback: fallback}
	}
	for name, test := range map[string]struct {
		previous *holderMap
		// expected is the coveredShardCount of the fallback, or 0 for none.
		expected int
	}{
		"first map":        {nil, 0},
		"equal coverage":   {newMap(4, 0, nil), 0},
		"previous map":     {newMap(16, 0, nil), 16},
		"its fallback":     {newMap(8, 0, newMap(16, time.Minute, nil)), 16},
		"expired fallback": {newMap(8, 0, newMap(16, time.Minute+1, nil)), 8},
	} {
		actual := 0
		if fallback := newMap(4, 0, nil).selectFallback(test.previous, time.Minute); fallback != nil {
			actual = fallback.coveredShardCount
			if fallback.fallback != nil {
				t.Errorf("%s: the fallback retains an earlier map", name)
			}
		}
		if actual != test.expected {
			t.Errorf("%s: coveredShardCount=%d, expected %d", name, actual, test.expected)
		}
	}
}
