// Package inbound caps the rate at which a server receives objects: by repair, upload and cache fill.
//
// Invariant: a download waits before it sends a request, so no buffer lets it exceed the cap.
package inbound

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// MinBytesPerSecond is the lowest cap.
	MinBytesPerSecond = 100_000
	// maxRangeBytes bounds one request of a download, and the burst.
	maxRangeBytes = 64 << 20
	// stepsPerRange divides the wait for a range, so that an upload is never behind all of it.
	stepsPerRange = 32
)

// Limiter is a token bucket that holds half a second of its rate. A nil Limiter has no cap. It is
// safe for concurrent use.
type Limiter struct {
	bucket *rate.Limiter
	// rangeBytes is the burst, a multiple of content.GroupSize.
	rangeBytes int64
	// downloads lets one download of this lane wait at a time. steps lets one of all lanes do so, so that they cannot starve an upload.
	downloads, steps *semaphore.Weighted
	// queuedBytes is what the callers of Wait have yet to be granted.
	queuedBytes atomic.Int64
}

// NewLimiter returns nil if bytesPerSecond is 0. Otherwise it must be at least [MinBytesPerSecond].
func NewLimiter(bytesPerSecond int64) *Limiter {
	if bytesPerSecond == 0 {
		return nil
	}
	rangeBytes := min(bytesPerSecond/2, maxRangeBytes) / content.GroupSize * content.GroupSize
	bucket := rate.NewLimiter(rate.Limit(bytesPerSecond), int(rangeBytes))
	return &Limiter{bucket: bucket, rangeBytes: rangeBytes, downloads: semaphore.NewWeighted(1), steps: semaphore.NewWeighted(1)}
}

// NewLane returns a Limiter under the same cap whose downloads have a queue of their own. Busy lanes get equal shares.
func (l *Limiter) NewLane() *Limiter {
	if l == nil {
		return nil
	}
	return &Limiter{bucket: l.bucket, rangeBytes: l.rangeBytes, downloads: semaphore.NewWeighted(1), steps: l.steps}
}

// PredictWait returns the least time for which the downloads of this lane delay a new one.
func (l *Limiter) PredictWait() time.Duration {
	if l == nil {
		return 0
	}
	return l.ComputeDuration(l.queuedBytes.Load())
}

// ComputeDuration returns the time that byteCount takes at the cap.
func (l *Limiter) ComputeDuration(byteCount int64) time.Duration {
	if l == nil {
		return 0
	}
	return time.Duration(float64(byteCount) / float64(l.bucket.Limit()) * float64(time.Second))
}

// Wait returns when the caller may request byteCount bytes.
func (l *Limiter) Wait(ctx context.Context, byteCount int64) error {
	if l == nil {
		return nil
	}
	l.queuedBytes.Add(byteCount)
	defer func() { l.queuedBytes.Add(-byteCount) }()
	if err := l.downloads.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.downloads.Release(1)
	for byteCount > 0 {
		stepBytes := min(byteCount, l.rangeBytes/stepsPerRange)
		if err := l.waitForStep(ctx, stepBytes); err != nil {
			return err
		}
		byteCount -= stepBytes
		l.queuedBytes.Add(-stepBytes)
	}
	return nil
}

func (l *Limiter) waitForStep(ctx context.Context, byteCount int64) error {
	if err := l.steps.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.steps.Release(1)
	return l.bucket.WaitN(ctx, int(byteCount))
}

// ReadFunc is [download.Downloader.Read].
type ReadFunc func(context.Context, download.Request, io.Writer) (download.Result, error)

// Download calls read for consecutive ranges of request, whose Length must be positive, and waits
// before each. It returns the number of bytes written to output.
func (l *Limiter) Download(ctx context.Context, read ReadFunc, request download.Request, output io.Writer) (byteCount int64, err error) {
	for err == nil && byteCount < request.Length {
		part := request
		part.Offset += byteCount
		part.Length -= byteCount
		if l != nil {
			part.Length = min(part.Length, l.rangeBytes)
		}
		if err := l.Wait(ctx, part.Length); err != nil {
			return byteCount, err
		}
		var result download.Result
		result, err = read(ctx, part, output)
		byteCount += result.ByteCount
	}
	return byteCount, err
}

// LimitReader paces the reads of a request body. TCP then slows its sender.
func (l *Limiter) LimitReader(ctx context.Context, source io.Reader) io.Reader {
	if l == nil {
		return source
	}
	return &limitedReader{ctx: ctx, limiter: l, source: source}
}

type limitedReader struct {
	ctx     context.Context
	limiter *Limiter
	source  io.Reader
	// reservedBytes were waited for and not yet read. Whole steps give it the same share as the downloads.
	reservedBytes int
}

func (r *limitedReader) Read(buffer []byte) (int, error) {
	if r.reservedBytes == 0 {
		stepBytes := int(r.limiter.rangeBytes / stepsPerRange)
		if err := r.limiter.bucket.WaitN(r.ctx, stepBytes); err != nil {
			return 0, err
		}
		r.reservedBytes = stepBytes
	}
	byteCount, err := r.source.Read(buffer[:min(len(buffer), r.reservedBytes)])
	r.reservedBytes -= byteCount
	return byteCount, err
}
