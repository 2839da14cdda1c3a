package download

import (
	"context"
	"errors"
	"io"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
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

// rangeWriter writes each requested byte once, from verified groups that may
// repeat earlier ones. Only the goroutine that called Read uses it.
type rangeWriter struct {
	request *Request
	output  io.Writer
	result  Result
}

// outputError is a failure of the caller's writer, which ends the read.
type outputError struct{ cause error }

func (e *outputError) Error() string { return e.cause.Error() }

// write takes groups that start at offset, which is not past the next byte to write.
func (w *rangeWriter) write(source *attempt, offset int64, groups []byte) error {
	first, end := w.request.Offset+w.result.ByteCount-offset, min(int64(len(groups)), w.request.Offset+w.request.Length-offset)
	if first >= end {
		return nil
	}
	if w.result.ByteCount == 0 {
		w.result.Mirror, w.result.Epoch = source.mirror, source.epoch
	}
	count, err := w.output.Write(groups[first:end])
	w.result.ByteCount += int64(count)
	if err == nil && int64(count) < end-first {
		err = io.ErrShortWrite
	}
	if err != nil {
		return &outputError{err}
	}
	return nil
}

// writeSegment writes what remains of a verified segment and releases it.
func (w *rangeWriter) writeSegment(segment *attempt) error {
	defer segment.release()
	return w.write(segment, segment.query.Span.Offset, segment.buffer.data)
}

// readOneSegment lets the first mirror's bytes flow to the output as they arrive.
func (d *Downloader) readOneSegment(ctx context.Context, output *rangeWriter) error {
	query := output.request.buildQuery(output.request.Offset)
	segment, err := d.fetchSegment(ctx, query, output.request.describeSources(), output)
	if errors.Is(err, ErrStale) && output.result.ByteCount > 0 {
		query.Path = "" // The first mirror confirmed the path, and a read in progress completes.
		segment, err = d.fetchSegment(ctx, query, output.request.describeSources(), output)
	}
	if err != nil {
		return err
	}
	return output.writeSegment(segment)
}

// readSegments fetches a window of segments concurrently and writes them in order.
func (d *Downloader) readSegments(ctx context.Context, output *rangeWriter) error {
	request := output.request
	end := request.Offset + request.Length
	if request.Offset/SegmentSize == (end-1)/SegmentSize {
		return d.readOneSegment(ctx, output)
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
				segment, err := d.fetchSegment(ctx, query, request.describeSources(), nil)
				pending <- outcome{segment, err}
			}()
			window = append(window, pending)
			offset = query.Span.End()
		}
		next := <-window[0]
		window = window[1:]
		if next.err != nil {
			return next.err
		}
		if err := output.writeSegment(next.segment); err != nil {
			return err
		}
	}
	return nil
}

// confirmEmptyRead handles a read of no bytes. The manifest alone determines
// its result, so a mirror is asked only whether an empty file is still current,
// and an unreachable one is not an error.
func (d *Downloader) confirmEmptyRead(ctx context.Context, request *Request) (Result, error) {
	if request.Object.Size > 0 {
		return Result{}, nil
	}
	query := ObjectQuery{Object: request.Object, Path: request.Path, Epoch: request.Epoch}
	segment, err := d.fetchSegment(ctx, query, sources{mirrors: request.Mirrors}, nil)
	switch {
	case err == nil:
		segment.release()
		return Result{Mirror: segment.mirror, Epoch: segment.epoch}, nil
	case errors.Is(err, ErrUnavailable), errors.Is(err, ErrVerification):
		return Result{}, nil
	}
	return Result{}, err
}
