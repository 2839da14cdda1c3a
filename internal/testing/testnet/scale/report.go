package scale

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

const (
	// bucketRatio is the ratio of consecutive histogram bounds, so a percentile is at most 3% high.
	bucketRatio = 1.03
	// A read is on time within baseDeadline plus its size at deadlineBytesPerSecond.
	baseDeadline           = 500 * time.Millisecond
	deadlineBytesPerSecond = 5e6
	windowSeconds          = 10
	maxErrorCount          = 1000
)

// sizeBounds are the inclusive upper bounds of the size classes.
var sizeBounds = [...]int64{4 << 10, 64 << 10, 1 << 20, math.MaxInt64}

// Tally is a mergeable latency histogram. A failure counts as late, and as at least its timeout.
type Tally struct {
	Buckets      map[int]int `json:"buckets,omitempty"`
	Count        int         `json:"count,omitempty"`
	FailureCount int         `json:"failure_count,omitempty"`
	LateCount    int         `json:"late_count,omitempty"`
	ByteCount    int64       `json:"byte_count,omitempty"`
}

func (t *Tally) add(record load.Record, deadline, timeout time.Duration) {
	latency := record.LatencyMicroseconds
	if record.Error != "" {
		latency = max(latency, timeout.Microseconds())
		t.FailureCount++
	}
	if record.Error != "" || latency > deadline.Microseconds() {
		t.LateCount++
	}
	if t.Buckets == nil {
		t.Buckets = map[int]int{}
	}
	t.Buckets[int(math.Ceil(math.Log(float64(max(1, latency)))/math.Log(bucketRatio)))]++
	t.Count, t.ByteCount = t.Count+1, t.ByteCount+record.ByteCount
}

func mergeTallies(tallies ...Tally) Tally {
	sum := Tally{Buckets: map[int]int{}}
	for _, tally := range tallies {
		for bucket, count := range tally.Buckets {
			sum.Buckets[bucket] += count
		}
		sum.Count, sum.FailureCount = sum.Count+tally.Count, sum.FailureCount+tally.FailureCount
		sum.LateCount, sum.ByteCount = sum.LateCount+tally.LateCount, sum.ByteCount+tally.ByteCount
	}
	return sum
}

// computePercentile returns the upper bound, in milliseconds, of the bucket with the nearest rank.
func (t Tally) computePercentile(fraction float64) float64 {
	remaining := int(math.Ceil(fraction * float64(t.Count)))
	for _, bucket := range slices.Sorted(maps.Keys(t.Buckets)) {
		remaining -= t.Buckets[bucket]
		if remaining <= 0 {
			return math.Pow(bucketRatio, float64(bucket)) / 1000
		}
	}
	return 0
}

func (t Tally) String() string {
	return fmt.Sprintf("n=%d p50=%.1f p99=%.1f p99.9=%.1f ms failed=%d late=%d",
		t.Count, t.computePercentile(0.5), t.computePercentile(0.99), t.computePercentile(0.999), t.FailureCount, t.LateCount)
}

// Second holds the requests that were scheduled in one second.
type Second struct {
	ReadsBySize [len(sizeBounds)]Tally `json:"reads_by_size"`
	Saves       Tally                  `json:"saves"`
	// MarkedCount is the number of answers that ended in this second, and that no freshness certificate covered.
	MarkedCount int64 `json:"marked_count,omitempty"`
}

// Report is the outcome of a workload, or the sum of several with one start time.
type Report struct {
	StartTime  time.Time `json:"start_time"`
	Seconds    []Second  `json:"seconds"`
	WrongCount int       `json:"wrong_count"`
	// Errors holds the first failure of each second and size class, up to maxErrorCount.
	Errors []string `json:"errors,omitempty"`
}

func (r *Report) getSecond(index int) *Second {
	for len(r.Seconds) <= index {
		r.Seconds = append(r.Seconds, Second{})
	}
	return &r.Seconds[index]
}

func (r *Report) addRead(request load.Request, size int64, record load.Record) {
	class, _ := slices.BinarySearch(sizeBounds[:], size)
	deadline := baseDeadline + time.Duration(float64(size)/deadlineBytesPerSecond*float64(time.Second))
	r.addRecord(&r.getSecond(int(request.Offset / time.Second)).ReadsBySize[class], request, record, deadline, readTimeout)
}

func (r *Report) addSave(request load.Request, record load.Record) {
	r.addRecord(&r.getSecond(int(request.Offset/time.Second)).Saves, request, record, saveTimeout, saveTimeout)
}

func (r *Report) addRecord(tally *Tally, request load.Request, record load.Record, deadline, timeout time.Duration) {
	if record.Error != "" && tally.FailureCount == 0 && len(r.Errors) < maxErrorCount {
		r.Errors = append(r.Errors, fmt.Sprintf("at %.1f s: reference=%s latency_ms=%d start_delay_ms=%d: %.1000s",
			request.Offset.Seconds(), request.Reference, record.LatencyMicroseconds/1000, record.StartDelayMicroseconds/1000, record.Error))
	}
	tally.add(record, deadline, timeout)
}

// Merge adds other to r.
func (r *Report) Merge(other Report) error {
	if r.StartTime.IsZero() {
		r.StartTime = other.StartTime
	} else if !r.StartTime.Equal(other.StartTime) {
		return fmt.Errorf("startTime=%v differs from that of the other reports, %v", other.StartTime, r.StartTime)
	}
	for index, second := range other.Seconds {
		sum := r.getSecond(index)
		for class := range sum.ReadsBySize {
			sum.ReadsBySize[class] = mergeTallies(sum.ReadsBySize[class], second.ReadsBySize[class])
		}
		sum.Saves, sum.MarkedCount = mergeTallies(sum.Saves, second.Saves), sum.MarkedCount+second.MarkedCount
	}
	r.WrongCount, r.Errors = r.WrongCount+other.WrongCount, append(r.Errors, other.Errors...)
	return nil
}

func sumSeconds(seconds []Second) (sum Second, reads Tally) {
	for _, second := range seconds {
		for class, tally := range second.ReadsBySize {
			sum.ReadsBySize[class] = mergeTallies(sum.ReadsBySize[class], tally)
		}
		sum.Saves, sum.MarkedCount = mergeTallies(sum.Saves, second.Saves), sum.MarkedCount+second.MarkedCount
	}
	return sum, mergeTallies(sum.ReadsBySize[:]...)
}

// Summarize describes the seconds from first up to end: all reads, each size class, the worst 10 s, and the saves.
func (r *Report) Summarize(first, end int) string {
	end = min(end, len(r.Seconds))
	first = min(first, end)
	sum, reads := sumSeconds(r.Seconds[first:end])
	var text strings.Builder
	fmt.Fprintf(&text, "  reads     %s (%.4f%% on time, %.0f MB/s)\n", reads,
		100-100*float64(reads.LateCount)/float64(max(1, reads.Count)), float64(reads.ByteCount)/1e6/float64(max(1, end-first)))
	for class, label := range [len(sizeBounds)]string{"<= 4 KiB", "<= 64 KiB", "<= 1 MiB", "larger"} {
		fmt.Fprintf(&text, "  %-9s %s\n", label, sum.ReadsBySize[class])
	}
	var worst Tally
	worstStart := first
	for start := first; start+windowSeconds <= end; start++ {
		if _, window := sumSeconds(r.Seconds[start : start+windowSeconds]); window.computePercentile(0.99) > worst.computePercentile(0.99) {
			worst, worstStart = window, start
		}
	}
	fmt.Fprintf(&text, "  worst 10 s, from %d s: %s\n  marked    %d\n  saves     %s\n", worstStart, worst, sum.MarkedCount, sum.Saves)
	return text.String()
}
