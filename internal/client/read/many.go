package read

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/descriptors"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// maxBufferedBytes bounds the files of one call that are requested and not yet received.
	maxBufferedBytes     = 64 << 20
	maxRequestCount      = 1024
	defaultReceiverCount = 64
)

// writerToFunc is the content of a request.
type writerToFunc func(io.Writer) (int64, error)

func (f writerToFunc) WriteTo(output io.Writer) (int64, error) { return f(output) }

// StreamFiles implements client.Client.ReadFiles.
func StreamFiles(ctx context.Context, c *session.Client, requests iter.Seq2[model.FileRequest, error], options model.ReadFilesOptions) error {
	if options.ReceiverCount < 0 {
		return fmt.Errorf("%w: receiverCount=%d must not be negative", model.ErrInvalidArgument, options.ReceiverCount)
	}
	holderMapDone := c.RequestHolderMap()
	memory, receivers := semaphore.NewWeighted(maxBufferedBytes), semaphore.NewWeighted(int64(cmp.Or(options.ReceiverCount, defaultReceiverCount)))
	// Each request may need a connection.
	minCost := int64(maxBufferedBytes / min(maxRequestCount, 4*descriptors.GetBudget().IdleConnectionCount))
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		var previousDone chan struct{}
		for request, err := range requests {
			_, length, _ := request.Range.Clamp(request.File.Size) // The read reports an invalid range.
			cost := max(min(length, download.PieceSize), minCost)
			if err != nil {
				return err
			} else if err := memory.Acquire(ctx, cost); err != nil {
				return err
			}
			session.WaitForTask(ctx, holderMapDone)
			turn, done := previousDone, make(chan struct{})
			previousDone = done
			group.Go(func() error {
				defer memory.Release(cost)
				content := openContent(ctx, c, request, length)
				if options.IsOrdered && turn != nil {
					session.WaitForTask(ctx, turn)
				}
				if err := receivers.Acquire(ctx, 1); err != nil {
					return err
				}
				defer receivers.Release(1)
				err := request.Receive(content)
				if err == nil {
					close(done)
				}
				return err
			})
		}
		return nil
	})
	return group.Wait()
}

// openContent returns the content of request, which has length bytes. It first downloads one that fits in a piece.
func openContent(ctx context.Context, c *session.Client, request model.FileRequest, length int64) io.WriterTo {
	stream := writerToFunc(func(output io.Writer) (int64, error) {
		result, err := StreamFile(ctx, c, request.File, model.ReadOptions{Range: request.Range}, output)
		return result.ByteCount, err
	})
	if length > download.PieceSize {
		return stream
	}
	buffer := bytes.NewBuffer(make([]byte, 0, length))
	if _, err := stream(buffer); err != nil {
		return writerToFunc(func(io.Writer) (int64, error) { return 0, err })
	}
	return buffer
}
