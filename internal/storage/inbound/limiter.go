// Package inbound caps the rate at which a server receives objects: by repair, upload and cache fill.
//
// Invariant: a download waits before it sends a request, so no buffer lets it exceed the cap.
package inbound

import (
	"context"
	"io"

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
	// downloads lets one download wait at a time, so that many of them cannot starve an upload.
	downloads *semaphore.Weighted
}

// NewLimiter returns nil if bytesPerSecond is 0. Otherwise it must be at least [MinBytesPerSecond].
func NewLimiter(bytesPerSecond int64) *Limiter {
	if bytesPerSecond == 0 {
		return nil
	}
	rangeBytes := min(bytesPerSecond/2, maxRangeBytes) / content.GroupSize * content.GroupSize
	return &Limiter{rate.NewLimiter(rate.Limit(bytesPerSecond), int(rangeBytes)), rangeBytes, semaphore.NewWeighted(1)}
}

// Wait returns when the caller may request byteCount bytes.
func (l *Limiter) Wait(ctx context.Context, byteCount int64) error {
	if l == nil {
		return nil
	}
	if err := l.downloads.Acquire(ctx, 1); err != nil {
		return err
	}
	defer l.downloads.Release(1)
	for stepBytes := l.rangeBytes / stepsPerRange; byteCount > 0; byteCount -= stepBytes {
		if err := l.bucket.WaitN(ctx, int(min(byteCount, stepBytes))); err != nil {
			return err
		}
	}
	return nil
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
