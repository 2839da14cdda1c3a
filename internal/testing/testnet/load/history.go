package load

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"slices"
)

// Record is the outcome of one request, and one line of a history.
type Record struct {
	// Index is the zero-based row of the trace.
	Index int `json:"index"`
	// LatencyMicroseconds counts from the scheduled time to the last byte or the error.
	LatencyMicroseconds int64 `json:"latency_us"`
	// ByteCount counts the delivered bytes, of a failed request too.
	ByteCount int64 `json:"byte_count"`
	// Error is empty if the request succeeded.
	Error  string `json:"error"`
	SHA256 string `json:"sha256,omitempty"`
	// Mirror is the URL of the server that sent the first bytes.
	Mirror string `json:"mirror,omitempty"`
	// StartDelayMicroseconds is the part of the latency that the load generator itself caused.
	StartDelayMicroseconds int64 `json:"start_delay_us"`
}

// WriteHistory writes records as JSON Lines.
func WriteHistory(output io.Writer, records []Record) error {
	writer := bufio.NewWriter(output)
	encoder := json.NewEncoder(writer)
	for _, record := range records {
		if err := encoder.Encode(record); err != nil {
			return err
		}
	}
	return writer.Flush()
}

// ReadHistory reads the output of [WriteHistory].
func ReadHistory(source io.Reader) ([]Record, error) {
	var records []Record
	for decoder := json.NewDecoder(source); decoder.More(); {
		var record Record
		if err := decoder.Decode(&record); err != nil {
			return nil, fmt.Errorf("read history: record %d: %w", len(records), err)
		}
		records = append(records, record)
	}
	return records, nil
}

// Summary describes a set of records. Latencies are in milliseconds.
type Summary struct {
	Count        int     `json:"count"`
	FailureCount int     `json:"failure_count"`
	FirstError   string  `json:"first_error,omitempty"`
	ByteCount    int64   `json:"byte_count"`
	P50          float64 `json:"p50_ms"`
	P99          float64 `json:"p99_ms"`
	P999         float64 `json:"p999_ms"`
	Max          float64 `json:"max_ms"`
	// StartDelayP99 shows whether the load generator kept its schedule.
	StartDelayP99 float64 `json:"start_delay_p99_ms"`
}

// Summarize computes nearest-rank percentiles. A failure is a missed deadline: its latency counts
// as at least timeoutMicroseconds, however soon it failed.
func Summarize(records []Record, timeoutMicroseconds int64) Summary {
	summary := Summary{Count: len(records)}
	if len(records) == 0 {
		return summary
	}
	latencies, startDelays := make([]int64, len(records)), make([]int64, len(records))
	for index, record := range records {
		latencies[index], startDelays[index] = record.LatencyMicroseconds, record.StartDelayMicroseconds
		summary.ByteCount += record.ByteCount
		if record.Error != "" {
			latencies[index] = max(latencies[index], timeoutMicroseconds)
			summary.FailureCount++
			if summary.FailureCount == 1 {
				summary.FirstError = record.Error
			}
		}
	}
	slices.Sort(latencies)
	slices.Sort(startDelays)
	selectMilliseconds := func(sorted []int64, permille int) float64 { return float64(SelectPercentile(sorted, permille)) / 1000 }
	summary.P50, summary.P99 = selectMilliseconds(latencies, 500), selectMilliseconds(latencies, 990)
	summary.P999, summary.Max = selectMilliseconds(latencies, 999), selectMilliseconds(latencies, 1000)
	summary.StartDelayP99 = selectMilliseconds(startDelays, 990)
	return summary
}

func (s Summary) String() string {
	return fmt.Sprintf("count=%d failed=%d p50=%.2fms p99=%.2fms p99.9=%.2fms max=%.1fms", s.Count, s.FailureCount, s.P50, s.P99, s.P999, s.Max)
}

// SelectPercentile returns the nearest-rank percentile of sorted, which is not empty. permille is from 1 to 1000.
func SelectPercentile[T any](sorted []T, permille int) T {
	return sorted[(permille*len(sorted)-1)/1000]
}
