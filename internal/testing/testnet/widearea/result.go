package widearea

import (
	"bufio"
	"fmt"
	"io"
	"math"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

const (
	// A read is on time within baseDeadline plus its size at 5 MB/s.
	baseDeadline    = 500 * time.Millisecond
	deadlinePerByte = 200 * time.Nanosecond
	// limitPerByte is 1 Gbit/s.
	limitPerByte = 8 * time.Nanosecond
	// infiniteLatency is that of a failure.
	infiniteLatency = time.Duration(math.MaxInt64)
)

// sample is the outcome of one request.
type sample struct {
	// Latency counts from the scheduled Offset, and includes StartDelay, the generator's own part.
	Offset, Latency, StartDelay time.Duration
	Kind                        readerKind
	Region                      int
	Path                        string
	// ByteCount is the length of the right answer.
	ByteCount int64
	// ServerNumber is 1 plus the index of the server that sent the first bytes, or 0.
	ServerNumber int
	Error        string
	// Causes is zero for a reader without the library.
	Causes causeTimes
	// Requests describes the requests of some slow reads.
	Requests string
	// readerHost and isReaderStarved are set by [NewReport].
	readerHost      string
	isReaderStarved bool
}

// Result is what one machine measured in one run.
type Result struct {
	Scenario     Scenario
	StartTime    time.Time
	Machine      Machine
	MachineCount int
	Samples      []sample
	Servers      []serverUsage
	// MarkedCounts holds, for each kind of reader, the answers that no freshness certificate covered.
	MarkedCounts [kindSave]int64
	Phases       []phase
	// OwnCPUTime is that of the load generator.
	OwnCPUTime time.Duration
	// ReaderBytes counts what the machine's readers received.
	ReaderBytes int64
	Warnings    []string
	// HasEquipmentFailed is set if a fault could not be injected or a counter not be read.
	HasEquipmentFailed bool

	// The coordinator alone sets the fields below. Verdict is the checker's report, or empty.
	Members    []testnet.Server
	Faults     faultPlan
	Verdict    string
	IsViolated bool
}

func (r *Result) addWarning(err error) {
	if err != nil {
		r.Warnings = append(r.Warnings, fmt.Sprintf("%s: %.*s", r.Machine.Host, maxErrorBytes, err))
	}
}

// ReadResults reads the files that [Mesh.Run] wrote.
func ReadResults(paths []string) (all []Result, err error) {
	for _, path := range paths {
		var results []Result
		if err := readGobFile(path, &results); err != nil {
			return nil, err
		}
		all = append(all, results...)
	}
	return all, nil
}

func computeDeadline(byteCount int64) time.Duration {
	return baseDeadline + time.Duration(byteCount)*deadlinePerByte
}

// computeTimeout exceeds readTimeout only for a file so large that it would fail while on time.
func computeTimeout(byteCount int64) time.Duration {
	return max(readTimeout, computeDeadline(byteCount))
}

// computeLimit returns the latency that physics allows.
func (s *sample) computeLimit() time.Duration {
	roundTripCount := [kindCount]time.Duration{kindWarm: 1, kindCrowd: 1, kindPlain: 2, kindOneShot: 3}[s.Kind]
	return roundTripCount*testnet.GetRoundTrip(s.Region, s.Region) + time.Duration(s.ByteCount)*limitPerByte
}

var sizeClassLabels = []string{"to 256 KiB", "to 4 MiB", "larger"}

// findSizeClass returns an index into sizeClassLabels.
func (s *sample) findSizeClass() int {
	class, _ := slices.BinarySearch([]int64{medianFileBytes, mediumFileBytes}, s.ByteCount)
	return class
}

func (s *sample) countLatency() time.Duration {
	if s.Error != "" {
		return infiniteLatency
	}
	return s.Latency
}

// sampleSet is ordered by offset.
type sampleSet []*sample

func (s sampleSet) selectSamples(isSelected func(*sample) bool) sampleSet {
	return slices.DeleteFunc(slices.Clone(s), func(next *sample) bool { return !isSelected(next) })
}

// selectInterval returns the samples that were scheduled from start to before end.
func (s sampleSet) selectInterval(start, end time.Duration) sampleSet {
	findIndex := func(offset time.Duration) int {
		return sort.Search(len(s), func(index int) bool { return s[index].Offset >= offset })
	}
	return s[findIndex(min(start, end)):findIndex(end)]
}

// computePercentiles returns the nearest-rank median and 99th percentile of measure, or zeros for an empty set.
func (s sampleSet) computePercentiles(measure func(*sample) time.Duration) (p50, p99 time.Duration) {
	if len(s) == 0 {
		return 0, 0
	}
	values := make([]time.Duration, len(s))
	for index, next := range s {
		values[index] = measure(next)
	}
	slices.Sort(values)
	return load.SelectPercentile(values, 500), load.SelectPercentile(values, 990)
}

func (s sampleSet) countBytes() (total float64) {
	for _, next := range s {
		total += float64(next.ByteCount)
	}
	return total
}

func isFailed(s *sample) bool    { return s.Error != "" }
func isCompleted(s *sample) bool { return s.Error == "" }
func isOnTime(s *sample) bool    { return s.countLatency() <= computeDeadline(s.ByteCount) }

// WriteSamples writes one tab-separated row for each request.
func (r *Report) WriteSamples(output io.Writer) error {
	writer := bufio.NewWriter(output)
	fmt.Fprintln(writer, "offset_us\tpath\tkind\tregion\tbyte_count\tlatency_us\tstart_delay_us\tmirror\terror\treader\t"+strings.Join(causeNames[:], "_us\t")+"_us\trequests")
	for _, s := range slices.Concat(r.reads, r.saves) {
		fmt.Fprintf(writer, "%d\t%s\t%s\t%s\t%d\t%d\t%d\t%s\t%q\t%s", s.Offset.Microseconds(), s.Path, s.Kind, testnet.RegionNames[s.Region],
			s.ByteCount, s.Latency.Microseconds(), s.StartDelay.Microseconds(), r.describeMirror(s), s.Error, s.readerHost)
		for _, duration := range s.Causes {
			fmt.Fprint(writer, "\t", duration.Microseconds())
		}
		fmt.Fprintf(writer, "\t%s\n", s.Requests)
	}
	return writer.Flush()
}
