package upload

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// firstReceiptFactor multiplies the stall timeout until some holder has signed a receipt.
	firstReceiptFactor = 8
	// A transfer lags if it is lagFactor times slower than the median of at least minSampleCount
	// finished transfers of minSampleBytes or more, after running for minLagDuration.
	lagFactor      = 4
	minSampleCount = 3
	minSampleBytes = 1 << 20
	minLagDuration = time.Second
)

// pace summarizes the transfers that have earned a receipt. It is safe for concurrent use.
type pace struct {
	// ignoresRates means that no transfer lags. It is constant.
	ignoresRates bool

	mutex           sync.Mutex
	slowestDuration time.Duration
	// bytesPerSecond and durations are sorted.
	bytesPerSecond []float64
	durations      []time.Duration
	// jobCount jobs have started. jobDurations, which is sorted, has those with a receipt.
	jobCount     int
	jobDurations []time.Duration
	// jobReceiptTimes is sorted too.
	jobReceiptTimes []time.Time
}

func insertSorted[T cmp.Ordered](values []T, value T) []T {
	index, _ := slices.BinarySearch(values, value)
	return slices.Insert(values, index, value)
}

func (p *pace) recordReceipt(sentByteCount int64, duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.slowestDuration = max(p.slowestDuration, duration)
	if sentByteCount >= minSampleBytes && duration > 0 && !p.ignoresRates {
		p.bytesPerSecond = insertSorted(p.bytesPerSecond, float64(sentByteCount)/duration.Seconds())
		p.durations = insertSorted(p.durations, duration)
	}
}

func (p *pace) addJob() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.jobCount++
}

func (p *pace) recordJob(duration time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.jobDurations = insertSorted(p.jobDurations, duration)
	p.jobReceiptTimes = append(p.jobReceiptTimes, time.Now())
}

// isSlowerThanOtherJobs reports whether a third of the jobs have had a receipt for sampleInterval, or duration is twice their median.
// Equally fast jobs do not end at the same instant, so a more recent receipt shows no lag.
// When all jobs are slow, the servers are busy, and further copies would only add to the load.
func (p *pace) isSlowerThanOtherJobs(duration time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	receiptCount, thirdIndex := len(p.jobDurations), max(0, p.jobCount-1)/3
	hasThirdEnded := thirdIndex < receiptCount && time.Since(p.jobReceiptTimes[thirdIndex]) >= sampleInterval
	return hasThirdEnded || (receiptCount > 0 && duration > 2*p.jobDurations[receiptCount/2])
}

// computeStallTimeout stretches timeout by the pace of the other holders. When all of them are
// slow, further copies would only add to the load.
func (p *pace) computeStallTimeout(timeout time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.slowestDuration > 0 {
		return max(timeout, 2*p.slowestDuration)
	}
	return firstReceiptFactor * timeout
}

// isLagging reports whether a transfer is so slow that a backup is likely to finish before it.
func (p *pace) isLagging(sentByteCount int64, duration time.Duration) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	median := len(p.durations) / 2
	if len(p.durations) < minSampleCount || duration < max(minLagDuration, p.durations[median]) {
		return false
	}
	return lagFactor*float64(sentByteCount)/duration.Seconds() < p.bytesPerSecond[median]
}
