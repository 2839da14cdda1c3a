//go:build !race

package simulation

import (
	"fmt"
	"testing"
	"time"
)

// BenchmarkFullSize reports the simulated warm p99 of 600 stalling servers, from empty caches and new readers, and
// that of the 10 s after the loss of the fastest tenth. Its own duration means nothing.
func BenchmarkFullSize(b *testing.B) {
	const window = 10 * time.Second
	for seed := uint64(11); seed <= 13; seed++ {
		b.Run(fmt.Sprint(seed), func(b *testing.B) {
			for b.Loop() {
				load := newReferenceLoad(seed, 150, 0.9, eventStart+window)
				readEvents["stalls"](load)
				readEvents["lose-fastest"](load)
				load.addReads(1, 0, load.duration)
				load.runUntil(eventStart)
				b.ReportMetric(load.computeSentRatio(), "sent")
				load.runUntil(load.duration + readTimeout)
				for unit, interval := range map[string][2]time.Duration{
					"p99": {0, eventStart}, "p99-start": {0, window}, "p99-steady": {eventStart - window, eventStart}, "p99-event": {eventStart, load.duration},
				} {
					summary := load.summarizeReads(func(r readRecord) bool {
						return !r.isOneShot && r.startedAt >= interval[0] && r.startedAt < interval[1]
					})
					b.ReportMetric(float64(summary.p99.Milliseconds()), unit)
				}
				b.ReportMetric(float64(load.summarizeReads(selectAll).failedCount), "failed")
			}
		})
	}
}
