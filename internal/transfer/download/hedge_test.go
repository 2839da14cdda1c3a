package download

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

func TestOnlyALargeColdSegmentWaitsForTheConnectLatency(t *testing.T) {
	const millisecond = time.Millisecond
	for name, test := range map[string]struct {
		length                             int64
		connectLatency, estimate, expected time.Duration
	}{
		"slow link":      {SegmentSize, 600 * millisecond, 0, 1200 * millisecond},
		"very slow link": {SegmentSize, time.Minute, 0, maxHedgeDelay},
		"fast link":      {SegmentSize, millisecond, 0, initialHedgeDelay},
		"small segment":  {minTransferSample - 1, 600 * millisecond, 0, initialHedgeDelay},
		"warm client":    {SegmentSize, 600 * millisecond, 100 * millisecond, 200 * millisecond},
	} {
		downloader := New(Options{})
		downloader.pool.recordConnectLatency(test.connectLatency)
		downloader.pool.recordConnectLatency(time.Hour) // One slow server does not count.
		downloader.timing.latency.estimate.Store(int64(test.estimate))
		current := &attempt{start: time.Now(), query: ObjectQuery{Span: content.Span{Length: test.length}}}
		if actual := downloader.computeHedgeTime([]*attempt{current}).Sub(current.start); actual != test.expected {
			t.Errorf("%s: hedge delay is %v, expected %v", name, actual, test.expected)
		}
	}
}
