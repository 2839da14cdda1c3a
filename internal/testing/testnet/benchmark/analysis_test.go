package benchmark

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

func TestPlanReadsGivesTheRateAndTheZipfHead(t *testing.T) {
	options := DefaultOptions()
	options.Rate = 2000
	files := dataset.Plan(1, "data", 1000, dataset.MixedSizes)
	reads := planReads(options, zipfPattern, files, nil)
	if !slices.Equal(reads, planReads(options, zipfPattern, files, nil)) {
		t.Error("two plans from one seed differ")
	}
	measured := reads[findFirstRead(reads, options.WarmupDuration):]
	firstFileCount := len(slices.DeleteFunc(slices.Clone(measured), func(read plannedRead) bool { return read.file != &files[0] }))
	// 30 s at 2,000 a second, of which rank 1 of 1,000 gets 1/7.485.
	if len(measured) < 59_000 || len(measured) > 61_000 || firstFileCount < 7700 || firstFileCount > 8400 {
		t.Errorf("%d reads with %d of the first file, expected about 60000 and 8016", len(measured), firstFileCount)
	}
	distinctFiles := make(map[*dataset.File]bool)
	coldReads := planReads(options, oncePattern, files, nil)
	for _, read := range coldReads {
		distinctFiles[read.file] = true
	}
	if len(coldReads) != len(files) || len(distinctFiles) != len(files) {
		t.Errorf("the cold case has %d reads of %d files, expected each of %d once", len(coldReads), len(distinctFiles), len(files))
	}
}

func TestWrongAnswersBecomeFailures(t *testing.T) {
	file := &dataset.File{Path: "a", Size: 100}
	reads := slices.Repeat([]plannedRead{{file: file, offset: 10, length: 20}}, 4)
	records := []load.Record{
		{ByteCount: 20}, {ByteCount: 20, SHA256: file.ComputeSHA256(10, 20)},
		{ByteCount: 19}, {ByteCount: 20, SHA256: file.ComputeSHA256(11, 20)},
	}
	if actual := markWrongAnswers(reads, records); actual != 2 || summarizeReads(records[2:]).FailureCount != 2 {
		t.Errorf("markWrongAnswers = %d with records %+v, expected the last 2 to fail", actual, records)
	}
}

func TestWorstWindowShowsAStallThatTheOverallP99Hides(t *testing.T) {
	var reads []plannedRead
	var records []load.Record
	for index := range 6000 {
		record := load.Record{LatencyMicroseconds: 1000}
		if index >= 3000 && index < 3030 {
			record.LatencyMicroseconds = 200_000
		}
		reads, records = append(reads, plannedRead{startOffset: time.Duration(index) * 10 * time.Millisecond}), append(records, record)
	}
	var actual ReadResult
	actual.summarize(reads, records, 0, windowCost{duration: time.Minute, serverCPUTime: 6 * time.Second})
	if actual.P99 != 1 || actual.WorstWindow.P99 != 200 || actual.ServerCPUMicrosecondsPerRead != 1000 {
		t.Errorf("summarize = %s, expected p99=1ms, a worst window of 200ms and 1000us per read", actual)
	}
}
