package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

var (
	fullArchive = witnessNetwork{serverCount: 600, fileCount: 2_000_000, readRate: 20_000, crawlRate: 1000, liarShare: 0.1}
	// These have the same reads for each server on far fewer files, which hides a cheat's fetches better.
	fullScale    = witnessNetwork{serverCount: 600, fileCount: 120_000, readRate: 20_000, crawlRate: 1000, liarShare: 0.1}
	quarterScale = witnessNetwork{serverCount: 150, fileCount: 30_000, readRate: 5000, crawlRate: 250, liarShare: 0.1}
)

// BenchmarkOutsourcing prints the table of journal/outsourcing.md. Each iteration is one server for 8 hours.
func BenchmarkOutsourcing(b *testing.B) {
	for _, network := range []witnessNetwork{fullArchive, fullScale, quarterScale} {
		for _, strategy := range []struct {
			name  string
			cheat outsourcer
		}{
			{"honest", outsourcer{}},
			{"all", outsourcer{share: 1}},
			{"third", outsourcer{share: 1.0 / 3}},
			{"tenth", outsourcer{share: 0.1}},
			{"tenth-of-shards", outsourcer{share: 0.1, byShard: true}},
			{"caches-and-accomplices", outsourcer{share: 1, usesCaches: true, usesAccomplices: true}},
			{"3-decoys", outsourcer{share: 1, decoyCount: 3}},
			{"30-decoys", outsourcer{share: 1, decoyCount: 30}},
		} {
			b.Run(fmt.Sprintf("files=%d/%s", network.fileCount, strategy.name), func(b *testing.B) {
				const duration = 8 * time.Hour
				var minutes []float64
				var verified, detected time.Duration
				byteCount := 0
				for b.Loop() {
					w := newWitnessWorld(1000+uint64(len(minutes)), network, strategy.cheat)
					result := w.runAudits(duration)
					minutes = append(minutes, result.detectedAt.Minutes())
					verified, detected, byteCount = verified+result.verifiedAfterDetection, detected+duration-result.detectedAt, byteCount+w.byteCount
				}
				slices.Sort(minutes)
				b.ReportMetric(0, "ns/op")
				b.ReportMetric(minutes[len(minutes)/2], "p50-min")
				b.ReportMetric(minutes[len(minutes)*95/100], "p95-min")
				b.ReportMetric(100*float64(verified)/float64(max(detected, 1)), "%verified")
				b.ReportMetric(3*float64(byteCount)/1e6/float64(len(minutes)), "MB/day")
			})
		}
	}
}
