package download

import (
	"context"
	"errors"
	"io"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
)

// SegmentSize is the unit of parallelism, hedging and failover.
const SegmentSize = 1 << 20

// maxReadAheadSegments is shared by all reads of a Downloader, so that many slow
// consumers hold about one segment each.
const maxReadAheadSegments = 64

// buildQuery returns the query for the segment that starts at the byte at
// offset. Segments end at multiples of SegmentSize, so that mirrors can cache
// them. Only the first one confirms the path: a read in progress completes.
func (r *Request) buildQuery(offset int64) ObjectQuery {
	end := min(r.Offset+r.Length, (offset/SegmentSize+1)*SegmentSize)
	query := ObjectQuery{Object: r.Object, Span: content.AlignSpan(r.Object.Size, offset, end-offset)}
	if offset == r.Offset {
		query.Path, query.Epoch = r.Path, r.Epoch
	}
	return query
}

// writeSegment writes the requested part of a verified segment and releases it.
func (r *Request) writeSegment(segment *attempt, output io.Writer, result *Result) error {
	defer segment.release()
	if result.ByteCount == 0 {
		result.Mirror, result.Epoch = segment.mirror, segment.epoch
	}
	data := segment.buffer.data[r.Offset+result.ByteCount-segment.query.Span.Offset:]
	written, err := output.Write(data[:min(int64(len(data)), r.Length-result.ByteCount)])
	result.ByteCount += int64(written)
	return err
}

// readSegments fetches a window of segments concurrently and writes them in order.
func (d *Downloader) readSegments(ctx context.Context, request *Request, output io.Writer) (result Result, err error) {
	end := request.Offset + request.Length
	if request.Offset/SegmentSize == (end-1)/SegmentSize {
		segment, err := d.fetchSegment(ctx, request.buildQuery(request.Offset), request.Mirrors)
		if err == nil {
			err = request.writeSegment(segment, output, &result)
		}
		return result, err
	}

	type outcome struct {
		segment *attempt
		err     error
	}
	var window []chan outcome
	slotCount, parallelism := 0, int(min(int64(d.options.Parallelism), request.Length/SegmentSize+2))
	ctx, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		d.readAheadSlots.Release(int64(slotCount))
		for _, pending := range window {
			if abandoned := <-pending; abandoned.err == nil {
				abandoned.segment.release()
			}
		}
	}()
	for offset := request.Offset; offset < end || len(window) > 0; {
		for slotCount+1 < parallelism && d.readAheadSlots.TryAcquire(1) {
			slotCount++
		}
		for offset < end && len(window) <= slotCount {
			query, pending := request.buildQuery(offset), make(chan outcome, 1)
			go func() {
				segment, err := d.fetchSegment(ctx, query, request.Mirrors)
				pending <- outcome{segment, err}
			}()
			window = append(window, pending)
			offset = query.Span.End()
		}
		next := <-window[0]
		window = window[1:]
		if next.err != nil {
			return result, next.err
		}
		if err := request.writeSegment(next.segment, output, &result); err != nil {
			return result, err
		}
	}
	return result, nil
}

// confirmEmptyRead handles a read of no bytes. The manifest alone determines
// its result, so a mirror is asked only whether an empty file is still current,
// and an unreachable one is not an error.
func (d *Downloader) confirmEmptyRead(ctx context.Context, request *Request) (Result, error) {
	if request.Object.Size > 0 {
		return Result{}, nil
	}
	query := ObjectQuery{Object: request.Object, Path: request.Path, Epoch: request.Epoch}
	segment, err := d.fetchSegment(ctx, query, request.Mirrors)
	switch {
	case err == nil:
		segment.release()
		return Result{Mirror: segment.mirror, Epoch: segment.epoch}, nil
	case errors.Is(err, ErrUnavailable), errors.Is(err, ErrVerification):
		return Result{}, nil
	}
	return Result{}, err
}
