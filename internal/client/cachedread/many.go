package cachedread

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	defaultReceiverCount, maxPendingCount = 64, 8192
	outageRetryDelay                      = 500 * time.Millisecond
)

// ReadFiles implements client.Cache.ReadFiles. It prefetches the heads of the requests that wait for a receiver.
func (r *Reader) ReadFiles(ctx context.Context, requests iter.Seq2[model.FileRequest, error], options model.ReadFilesOptions) error {
	if options.ReceiverCount < 0 || options.MaxPendingCount < 0 {
		return fmt.Errorf("%w: receiverCount=%d and maxPendingCount=%d must not be negative", model.ErrInvalidArgument, options.ReceiverCount, options.MaxPendingCount)
	}
	if options.IsOrdered {
		options.ReceiverCount = 1
	}
	group, ctx := errgroup.WithContext(ctx)
	windowBytes := r.queue.getMaxAheadBytes()
	minCost := windowBytes / int64(min(cmp.Or(options.MaxPendingCount, maxPendingCount), maxPendingCount))
	window, pending := semaphore.NewWeighted(windowBytes), make(chan *pendingFile, maxPendingCount)
	shared := &manyRead{ctx: ctx, reader: *r, outageTimeout: cmp.Or(options.OutageTimeout, download.DefaultOutageTimeout)}
	shared.reader.streams = nil // The requests name the next files.
	for range cmp.Or(options.ReceiverCount, defaultReceiverCount) {
		group.Go(func() error {
			for next := range pending {
				if err := ctx.Err(); err != nil {
					return err
				}
				if err := next.Receive(next); err != nil {
					return err
				}
				window.Release(next.cost)
			}
			return nil
		})
	}
	group.Go(func() error {
		defer close(pending)
		for request, err := range requests {
			if err != nil {
				return err
			}
			offset, length, _ := request.Range.Clamp(request.File.Size) // Its receiver gets the error.
			length = min(length, headBytes, windowBytes)
			if err := window.Acquire(ctx, max(length, minCost)); err != nil {
				return err
			}
			if request.File.RetiredEpoch == 0 {
				r.queue.prefetchRange(request.File, offset, offset+length)
			}
			select {
			case pending <- &pendingFile{request, shared, max(length, minCost)}:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	return group.Wait()
}

// manyRead is the state of one call of ReadFiles.
type manyRead struct {
	ctx           context.Context
	reader        Reader
	outageTimeout time.Duration
	// deliveredAt is the time of the last bytes in Unix nanoseconds, or 0.
	deliveredAt atomic.Int64
}

// pendingFile is a request, and the argument of its Receive.
type pendingFile struct {
	model.FileRequest
	shared *manyRead
	cost   int64
}

// WriteTo implements [io.WriterTo].
func (f *pendingFile) WriteTo(output io.Writer) (byteCount int64, err error) {
	m := f.shared
	offset, length, err := f.Range.Clamp(f.File.Size)
	for isRunning := err == nil; isRunning; {
		var count int64
		count, err = m.reader.CopyRange(m.ctx, f.File, model.Range{Offset: offset + byteCount, Length: length - byteCount}, output)
		if byteCount += count; count > 0 {
			m.deliveredAt.Store(time.Now().UnixNano())
		}
		isRunning = download.MayBeOutage(err) && time.Since(time.Unix(0, m.deliveredAt.Load())) < m.outageTimeout && wakeup.Sleep(m.ctx, outageRetryDelay) == nil
	}
	return byteCount, err
}
