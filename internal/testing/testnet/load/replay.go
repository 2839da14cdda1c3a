package load

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"hash"
	"io"
	"slices"
	"time"
)

// Reader performs one request as one independent client. It is called concurrently, and returns
// the URL of the server that sent the first bytes.
type Reader func(ctx context.Context, request Request, output io.Writer) (mirrorURL string, err error)

// Options configure [Replay].
type Options struct {
	// Readers take the requests in turn. There is at least one.
	Readers []Reader
	// StartTime is the time of offset 0. The zero value starts at once.
	StartTime time.Time
	// Timeout ends each request this long after its scheduled time.
	Timeout time.Duration
	// DigestInterval records the SHA-256 of every request whose index is a multiple of it; 0 records none.
	DigestInterval int
}

// Replay performs requests at their offsets and returns one record for each, in trace order. If ctx
// ends, the requests that have not started are recorded as failed.
func Replay(ctx context.Context, requests []Request, options Options) []Record {
	schedule := make([]int, len(requests))
	for index := range schedule {
		schedule[index] = index
	}
	slices.SortStableFunc(schedule, func(a, b int) int { return cmp.Compare(requests[a].Offset, requests[b].Offset) })
	records := make([]Record, len(requests))
	now := time.Now()
	if options.StartTime.IsZero() {
		options.StartTime = now
	}
	options.StartTime = now.Add(options.StartTime.Sub(now)) // Use the monotonic clock from here on.

	workers := &workerPool{perform: func(index int) { records[index] = performRequest(ctx, index, requests[index], options) }}
	timer := newPreciseTimer()
	defer timer.close()
	for _, index := range schedule {
		if err := sleepUntil(ctx, timer, options.StartTime.Add(requests[index].Offset)); err != nil {
			records[index] = Record{Index: index, Error: "not started: " + err.Error()}
			continue
		}
		if !workers.start(index) {
			records[index] = Record{Index: index, Error: fmt.Sprintf("not started: %d requests are in flight", maxWorkerCount)}
		}
	}
	workers.wait()
	return records
}

func performRequest(ctx context.Context, index int, request Request, options Options) Record {
	scheduledTime := options.StartTime.Add(request.Offset)
	ctx, cancel := context.WithDeadline(ctx, scheduledTime.Add(options.Timeout))
	defer cancel()
	var output countingWriter
	if options.DigestInterval > 0 && index%options.DigestInterval == 0 {
		output.digest = sha256.New()
	}
	startDelay := time.Since(scheduledTime)
	mirrorURL, err := options.Readers[index%len(options.Readers)](ctx, request, &output)
	record := Record{
		Index:                  index,
		LatencyMicroseconds:    time.Since(scheduledTime).Microseconds(),
		StartDelayMicroseconds: startDelay.Microseconds(),
		ByteCount:              output.byteCount,
		Mirror:                 mirrorURL,
	}
	if err != nil {
		record.Error = err.Error()
	}
	if output.digest != nil {
		record.SHA256 = hex.EncodeToString(output.digest.Sum(nil))
	}
	return record
}

// countingWriter discards bytes after counting and, if digest is set, hashing them.
type countingWriter struct {
	byteCount int64
	digest    hash.Hash
}

func (w *countingWriter) Write(data []byte) (int, error) {
	w.byteCount += int64(len(data))
	if w.digest != nil {
		return w.digest.Write(data)
	}
	return len(data), nil
}

// sleepUntil uses the runtime's timers, whose resolution is 1 ms, for all but the last 20 ms.
func sleepUntil(ctx context.Context, timer *preciseTimer, deadline time.Time) error {
	const preciseDuration = 20 * time.Millisecond
	for ctx.Err() == nil {
		switch remaining := time.Until(deadline); {
		case remaining <= 0:
			return nil
		case remaining <= preciseDuration:
			timer.sleep(remaining)
		default:
			select {
			case <-ctx.Done():
			case <-time.After(remaining - preciseDuration):
			}
		}
	}
	return ctx.Err()
}
