package download

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	initialHedgeDelay = 50 * time.Millisecond
	minHedgeDelay     = 2 * time.Millisecond
	maxHedgeDelay     = 2 * time.Second
	// initialTimePerKiB corresponds to 1 MB/s.
	initialTimePerKiB = time.Millisecond
	// minTransferSample is the smallest body that measures throughput.
	minTransferSample = 128 << 10
)

// timing holds the recent response times over all mirrors. The hedge schedule
// follows them, so a slow link or an overloaded mesh does not cause more hedging.
type timing struct {
	latency    quantile
	timePerKiB quantile
	// silenceEndedAt is the time of the first of the latest samples, if they all span a silence, or 0.
	silenceEndedAt atomic.Int64
}

// addLatency omits the requests that a resumed mirror answers: their latency is that of the pause,
// and would postpone the next hedges by seconds. If later requests are as late, the link is slow.
func (t *timing) addLatency(start time.Time, latency time.Duration, spansSilence bool) {
	if spansSilence {
		t.silenceEndedAt.CompareAndSwap(0, start.Add(latency).UnixNano())
		if start.UnixNano() < t.silenceEndedAt.Load() {
			return
		}
	} else if t.silenceEndedAt.Load() != 0 {
		t.silenceEndedAt.Store(0)
	}
	t.latency.add(latency)
}

func (t *timing) computeHedgeDelay() time.Duration {
	return min(max(2*t.latency.load(initialHedgeDelay/2), minHedgeDelay), maxHedgeDelay)
}

// computeTransferAllowance returns the time that receiving byteCount may take.
func (t *timing) computeTransferAllowance(byteCount int64) time.Duration {
	return 3 * t.timePerKiB.load(initialTimePerKiB) * time.Duration(byteCount>>10)
}

// hedgeBudget limits prompt hedges to one in requestsPerHedge, so that an overload
// is not answered with more load, and to one in a hundred for whole segments, which
// cost more. A request that is very late is hedged regardless.
type hedgeBudget struct{ debt atomic.Int64 }

const (
	requestsPerHedge      = 10
	bytesPerHedge         = 100 << 10
	maxHedgeBurst         = 50
	unbudgetedDelayFactor = 8
	minUnbudgetedDelay    = 100 * time.Millisecond
	maxUnbudgetedDelay    = 2 * maxHedgeDelay
)

func (b *hedgeBudget) isAvailable() bool { return b.debt.Load() < maxHedgeBurst*requestsPerHedge }

func (b *hedgeBudget) earn() {
	if b.debt.Load() > 0 {
		b.debt.Add(-1)
	}
}

// spend charges one hedge for each bytesPerHedge of length, and at least one.
func (b *hedgeBudget) spend(length int64) {
	if b.isAvailable() {
		b.debt.Add(requestsPerHedge * max(1, length/bytesPerHedge))
	}
}

// quantile estimates the 90th percentile of the last 128 samples.
type quantile struct {
	mutex       sync.Mutex
	samples     [128]time.Duration
	sampleCount int
	estimate    atomic.Int64
}

func (q *quantile) load(initial time.Duration) time.Duration {
	if estimate := q.estimate.Load(); estimate > 0 {
		return time.Duration(estimate)
	}
	return initial
}

func (q *quantile) add(sample time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.samples[q.sampleCount%len(q.samples)] = sample
	q.sampleCount++
	if q.sampleCount == 4 || q.sampleCount%16 == 0 {
		samples := q.samples
		sorted := samples[:min(q.sampleCount, len(samples))]
		slices.Sort(sorted)
		q.estimate.Store(int64(max(sorted[len(sorted)*9/10], 1)))
	}
}
