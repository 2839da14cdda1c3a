package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var (
	fullArchive = witnessNetwork{serverCount: 600, fileCount: 2_000_000, readRate: 20_000, crawlRate: 1000, liarShare: 0.1}
	// These have the same reads for each server on far fewer files, which hides a cheat's fetches better.
	fullScale    = witnessNetwork{serverCount: 600, fileCount: 120_000, readRate: 20_000, crawlRate: 1000, liarShare: 0.1}
	quarterScale = witnessNetwork{serverCount: 150, fileCount: 30_000, readRate: 5000, crawlRate: 250, liarShare: 0.1}
	// soakScale has the load and the churn of the soak, and the surplus copies that its partitions leave.
	soakScale = witnessNetwork{serverCount: 306, fileCount: 45_000, readRate: 20_000, liarShare: 0.1, surplusHolderCount: 12, offlineShare: 0.1}
	// partitioned starts on a small side of the soak's first partition.
	partitioned = witnessNetwork{
		serverCount: 306, fileCount: 45_000, readRate: 20_000, liarShare: 0.1, offlineShare: 0.1, partitionDuration: 4 * time.Minute, reachableShare: 0.18,
	}
)

// BenchmarkOutsourcing prints the table of journal/outsourcing.md. Each iteration is one server for 8 hours.
func BenchmarkOutsourcing(b *testing.B) {
	for _, network := range []witnessNetwork{fullArchive, fullScale, quarterScale, soakScale, partitioned} {
		for _, strategy := range []struct {
			name     string
			cheat    outsourcer
			slowness time.Duration
		}{
			{"honest", outsourcer{}, 0},
			{"honest-slow-disk", outsourcer{}, 3 * time.Second},
			{"honest-accused", outsourcer{isFalselyAccused: true}, 0},
			{"all", outsourcer{share: 1}, 0},
			{"all-delayed", outsourcer{share: 1}, 4 * time.Second},
			{"all-keeping-fetched", outsourcer{share: 1, keepsFetchedFiles: true}, 0},
			{"third", outsourcer{share: 1.0 / 3}, 0},
			{"tenth", outsourcer{share: 0.1}, 0},
			{"tenth-delayed", outsourcer{share: 0.1}, 4 * time.Second},
			{"tenth-keeping-fetched", outsourcer{share: 0.1, keepsFetchedFiles: true}, 0},
			{"tenth-of-shards", outsourcer{share: 0.1, byShard: true}, 0},
			{"caches-and-accomplices", outsourcer{share: 1, usesCaches: true, usesAccomplices: true}, 0},
		} {
			network.slowness = strategy.slowness
			b.Run(fmt.Sprintf("files=%d,partition=%v/%s", network.fileCount, network.partitionDuration, strategy.name), func(b *testing.B) {
				const duration = 8 * time.Hour
				var minutes []float64
				var verified, detected time.Duration
				byteCount := 0
				for b.Loop() {
					w := newWitnessWorld(1000+uint64(len(minutes)), network, strategy.cheat)
					result := w.runAudits(duration)
					minutes = append(minutes, result.detectedAt.Minutes())
					verified, detected, byteCount = verified+result.verifiedAfterDetection, detected+max(duration-result.detectedAt, result.verifiedAfterDetection), byteCount+w.byteCount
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

// BenchmarkTimedChain prints the share of chains that meet the deadline which 99% of an idle disk's chains meet.
func BenchmarkTimedChain(b *testing.B) {
	const stepCount, diskTime = 64, 20 * time.Millisecond
	random := rand.New(rand.NewPCG(1, 0))
	var diskTimes []time.Duration
	for range 1000 {
		diskTimes = append(diskTimes, timeChallengeChain(random, stepCount, diskTime))
	}
	slices.Sort(diskTimes)
	for name, test := range map[string]struct {
		slowStepCount int
		median        time.Duration
	}{
		"honest-busy-disk": {stepCount, 2 * diskTime}, "all-from-region": {stepCount, 20 * time.Millisecond},
		"all-from-abroad": {stepCount, 90 * time.Millisecond}, "tenth-from-abroad": {stepCount / 10, 90 * time.Millisecond},
	} {
		b.Run(name, func(b *testing.B) {
			passCount := 0
			for b.Loop() {
				if timeChallengeChain(random, test.slowStepCount, test.median) <= diskTimes[989] {
					passCount++
				}
			}
			b.ReportMetric(100*float64(passCount)/float64(b.N), "%passed")
		})
	}
}

func TestOutsourcerBecomesAndStaysUnverified(t *testing.T) {
	t.Parallel()
	for share, deadline := range map[float64]time.Duration{1: 15 * time.Minute, 0.1: 6 * time.Hour} {
		for seed := range uint64(3) {
			actual := newWitnessWorld(seed, fullArchive, outsourcer{share: share}).runAudits(deadline + time.Hour)
			if actual.detectedAt > deadline || actual.verifiedAfterDetection > 0 {
				t.Errorf("share=%v seed=%d: %+v, expected lasting detection within %v", share, seed, actual, deadline)
			}
		}
	}
}

func TestOutsourcerStaysUnverifiedAfterAPartitionUnderChurn(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		actual := newWitnessWorld(seed, partitioned, outsourcer{share: 1}).runAudits(20 * time.Minute)
		if actual.detectedAt > partitioned.partitionDuration || actual.verifiedAfterDetection > 0 {
			t.Errorf("seed=%d: %+v, expected lasting detection within the partition", seed, actual)
		}
	}
}

func TestNoTrafficOrLiarsMakeHonestServerLookLikeOutsourcer(t *testing.T) {
	t.Parallel()
	const duration = 48 * time.Hour
	for _, liarShare := range []float64{0.1, 1} {
		for _, slowness := range []time.Duration{0, 3 * time.Second} {
			network := fullScale
			network.liarShare, network.slowness = liarShare, slowness
			if actual := newWitnessWorld(1, network, outsourcer{}).runAudits(duration); actual.maxFailingCount > 0 || actual.detectedAt < duration {
				t.Errorf("liarShare=%v slowness=%v: %+v, expected no failing auditor", liarShare, slowness, actual)
			}
		}
	}
}
