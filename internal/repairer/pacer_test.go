package repairer

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
)

func TestFetchWindowFollowsTheMedianQueueDelay(t *testing.T) {
	const roundTrip = 200 * time.Millisecond
	for _, testCase := range []struct {
		name           string
		delayedPercent int
		byteCount      int64
		expected       int
	}{
		{"a distant idle source", 0, 1000, maxFetchWindow},
		{"a minority of slow fetches", 30, 1000, maxFetchWindow},
		{"a majority of slow fetches", 70, 1000, minFetchWindow},
		{"large objects", 70, 1 << 20, initialFetchWindow},
	} {
		p := newPacer()
		p.recordFetch(signing.PublicKey{1}, testCase.byteCount, roundTrip)
		for index := range 2000 {
			duration := roundTrip
			if index%10*10 < testCase.delayedPercent {
				duration += 3 * targetQueueDelay
			}
			p.recordFetch(signing.PublicKey{1}, testCase.byteCount, duration)
		}
		if actual := int(p.window); actual != testCase.expected {
			t.Errorf("%s: window=%d, expected %d", testCase.name, actual, testCase.expected)
		}
	}
}

func TestStalledFetchesFreeTheirSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, startTime := newPacer(), time.Now()
		for range initialFetchWindow + 1 {
			release, err := p.acquireSlot(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			defer release()
		}
		if actual := time.Since(startTime); actual != slotTimeout {
			t.Errorf("the fetch beyond the window waited %v, expected %v", actual, slotTimeout)
		}
	})
}
