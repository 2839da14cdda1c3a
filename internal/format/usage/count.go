// Package usage defines what a server counts as a download, and its statement of the counts.
// docs/manual/reports.md has the definitions.
//
// Invariant: nothing here has a reader's address, or a time finer than the day.
package usage

import (
	"io"
	"math"
	"strconv"
)

// UncountedHeader marks the spans of a request that another request of the same read has asked for, or that
// a server reads for itself. It has "1" or "0" for each span. Absent digits are "0".
const UncountedHeader = "Mirrormesh-Uncounted"

// IsUncounted reports whether header, the value of [UncountedHeader], marks the span with spanIndex.
func IsUncounted(header string, spanIndex int) bool {
	return spanIndex < len(header) && header[spanIndex] == '1'
}

// CountedBytesHeader has the length of all parts of a split request. Only its first part has it, and the others have [UncountedHeader].
const CountedBytesHeader = "Mirrormesh-Counted-Bytes"

// ParseCountedBytes returns header, the value of [CountedBytesHeader], if that is from spanBytes to maxBytes, and otherwise spanBytes.
func ParseCountedBytes(header string, spanBytes, maxBytes int64) int64 {
	if header == "" { // An error would allocate.
		return spanBytes
	}
	if byteCount, err := strconv.ParseInt(header, 10, 64); err == nil && spanBytes <= byteCount && byteCount <= maxBytes {
		return byteCount
	}
	return spanBytes
}

// Counts totals reads.
type Counts struct{ DownloadCount, ByteCount int64 }

// CountSpan returns the counts of length bytes from offset. A download is a read of a file's first byte.
func CountSpan(offset, length int64) Counts {
	if offset == 0 && length > 0 {
		return Counts{1, length}
	}
	return Counts{0, length}
}

// Add returns the sum of c, which is not negative, and delta, limited to the range from 0 to math.MaxInt64.
func (c Counts) Add(delta Counts) Counts {
	add := func(a, b int64) int64 { return max(0, a+min(b, math.MaxInt64-a)) }
	return Counts{add(c.DownloadCount, delta.DownloadCount), add(c.ByteCount, delta.ByteCount)}
}

// RecordFunc adds counts to the file at path. It does not block. A nil one counts nothing.
type RecordFunc func(path string, counts Counts)

// RecordSpan records that length bytes of the file at path, from offset, are being sent.
func (record RecordFunc) RecordSpan(path string, offset, length int64) {
	if record != nil && length > 0 {
		record(path, CountSpan(offset, length))
	}
}

// WrapWriter returns a writer to output that records each write as the next span of the file at path, from offset on.
func (record RecordFunc) WrapWriter(output io.Writer, path string, offset int64) io.Writer {
	if record == nil {
		return output
	}
	return &recordingWriter{output, record, path, offset}
}

type recordingWriter struct {
	output io.Writer
	record RecordFunc
	path   string
	offset int64
}

// Write records data first, so that an auditor's retraction cannot arrive before the count.
func (w *recordingWriter) Write(data []byte) (int, error) {
	w.record.RecordSpan(w.path, w.offset, int64(len(data)))
	w.offset += int64(len(data))
	return w.output.Write(data)
}
