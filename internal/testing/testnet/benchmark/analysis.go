package benchmark

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/dataset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet/load"
)

const worstWindowDuration = 10 * time.Second

// markWrongAnswers turns each successful read with a wrong length or digest into a failure, and counts them.
func markWrongAnswers(reads []plannedRead, records []load.Record) (wrongCount int) {
	expectedDigests := make(map[plannedRead]string)
	for index, read := range reads {
		record := &records[index]
		if record.Error != "" {
			continue
		}
		expectedDigest := ""
		if record.SHA256 != "" {
			key := plannedRead{file: read.file, offset: read.offset, length: read.length}
			if expectedDigests[key] == "" {
				expectedDigests[key] = read.file.ComputeSHA256(read.offset, read.length)
			}
			expectedDigest = expectedDigests[key]
		}
		if record.ByteCount != read.length || record.SHA256 != expectedDigest {
			record.Error = fmt.Sprintf("wrong answer for %s: %d bytes with sha256=%q, expected %d bytes with %q",
				read.file.Path, record.ByteCount, record.SHA256, read.length, expectedDigest)
			wrongCount++
		}
	}
	return wrongCount
}

// countUnreachable counts the failed reads of files that none of servers stores.
func countUnreachable(reads []plannedRead, records []load.Record, servers []testnet.Server) (count int) {
	isStored := make(map[*dataset.File]bool)
	for index, read := range reads {
		if records[index].Error == "" {
			continue
		}
		if _, isKnown := isStored[read.file]; !isKnown {
			isStored[read.file] = slices.ContainsFunc(servers, func(server testnet.Server) bool {
				return server.HasObject(read.file.ID)
			})
		}
		if !isStored[read.file] {
			count++
		}
	}
	return count
}

// findFirstRead returns the index of the first read scheduled at or after startOffset.
func findFirstRead(reads []plannedRead, startOffset time.Duration) int {
	return sort.Search(len(reads), func(index int) bool { return reads[index].startOffset >= startOffset })
}

func summarizeReads(records []load.Record) load.Summary {
	return load.Summarize(records, requestTimeout.Microseconds())
}

func (r *ReadResult) summarize(reads []plannedRead, records []load.Record, warmupDuration time.Duration, cost windowCost) {
	firstMeasured := findFirstRead(reads, warmupDuration)
	r.Warmup, r.Summary = summarizeReads(records[:firstMeasured]), summarizeReads(records[firstMeasured:])
	for start := warmupDuration; start == warmupDuration || start+worstWindowDuration <= warmupDuration+cost.duration+time.Second/2; start += time.Second {
		window := summarizeReads(records[findFirstRead(reads, start):findFirstRead(reads, start+worstWindowDuration)])
		if window.P99 > r.WorstWindow.P99 {
			r.WorstWindow = window
		}
	}
	// An overloaded mesh finishes late, so the rates use the time of the last answer.
	endOffset := warmupDuration + cost.duration
	for index := firstMeasured; index < len(reads); index++ {
		endOffset = max(endOffset, reads[index].startOffset+time.Duration(records[index].LatencyMicroseconds)*time.Microsecond)
	}
	seconds := (endOffset - warmupDuration).Seconds()
	r.ReadsPerSecond, r.BytesPerSecond = float64(r.Count-r.FailureCount)/seconds, float64(r.ByteCount)/seconds
	r.ServerCores, r.ClientCores = cost.serverCPUTime.Seconds()/cost.duration.Seconds(), cost.clientCPUTime.Seconds()/cost.duration.Seconds()
	r.DiskReadBytesPerSecond = float64(cost.diskReadBytes) / cost.duration.Seconds()
	// CPU time is sampled over the window, so it is divided by the reads that succeeded within it.
	completedCount := 0
	for index, read := range reads {
		endOffset := read.startOffset + time.Duration(records[index].LatencyMicroseconds)*time.Microsecond
		if records[index].Error == "" && endOffset >= warmupDuration && endOffset <= warmupDuration+cost.duration {
			completedCount++
		}
	}
	r.ServerCPUMicrosecondsPerRead = float64(cost.serverCPUTime.Microseconds()) / float64(max(1, completedCount))
	r.ClientCPUMicrosecondsPerRead = float64(cost.clientCPUTime.Microseconds()) / float64(max(1, completedCount))
}

// summarizeHotFile computes the servers' shares over the reads from spreadOffset on.
func summarizeHotFile(reads []plannedRead, records []load.Record, hotFile *dataset.File, spreadOffset time.Duration) *HotFileResult {
	var hotRecords []load.Record
	countByMirror, totalCount, maxCount := make(map[string]int), 0, 0
	for index, read := range reads {
		if read.file != hotFile {
			continue
		}
		record := records[index]
		hotRecords = append(hotRecords, record)
		if read.startOffset >= spreadOffset && record.Error == "" {
			countByMirror[record.Mirror]++
			totalCount, maxCount = totalCount+1, max(maxCount, countByMirror[record.Mirror])
		}
	}
	return &HotFileResult{Summary: summarizeReads(hotRecords), ServerCount: len(countByMirror), MaxSharePercent: 100 * float64(maxCount) / float64(max(1, totalCount))}
}
