package client

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestStalledLookupsDelayOtherReadsOnlyBriefly(t *testing.T) {
	for _, test := range []struct {
		name string
		// answeredIndex is the only lookup that does not stall, or -1.
		lookupCount, answeredIndex int
		expectedWait               time.Duration
	}{
		{"free slots", maxReadLookupCount, -1, 0},
		{"probes", maxReadLookupCount + probeSlotCount, -1, lookupSlotTimeout},
		{"only probes while all stall", maxReadLookupCount + probeSlotCount + 1, -1, 2 * lookupSlotTimeout},
		{"every slot while all stall", 2 * maxReadLookupCount, -1, maxLookupSlotTime},
		{"every slot acquired before an answer", 2 * maxReadLookupCount, maxReadLookupCount - 1, lookupSlotTimeout},
		{"every slot after a probe's answer", 2*maxReadLookupCount + 1, maxReadLookupCount, lookupSlotTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			limiter, startTime := newLookupLimiter(), time.Now()
			for index := range test.lookupCount {
				release, err := limiter.acquireSlot(t.Context())
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(release)
				if index == test.answeredIndex {
					release()
				}
			}
			if actual := time.Since(startTime); actual != test.expectedWait {
				t.Errorf("%s: the last lookup started after %v, expected %v", test.name, actual, test.expectedWait)
			}
		})
	}
}
