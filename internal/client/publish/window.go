package publish

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
)

// LimitBatches lowers the operations of a publication, a batch and a part of a plan, until restore is called. Only tests call it.
func LimitBatches(operationCount int) (restore func()) {
	single, streaming, part := singleLimits, streamingLimits, partLimits
	singleLimits.operationCount, streamingLimits.operationCount, partLimits.operationCount = operationCount, operationCount, operationCount+7
	return func() { singleLimits, streamingLimits, partLimits = single, streaming, part }
}

const (
	// maxOperationBytes bounds the encoding of an operation without its text, with its receipts' indexes.
	maxOperationBytes = 130
	// maxDeletionBytes is maxOperationBytes for an operation without an object.
	maxDeletionBytes = 30
	// maxChangeOperationBytes leaves room in a change set for the most receipts.
	maxChangeOperationBytes = 3 << 20

	// minBatchWindow lets hashing, uploading and certifying of consecutive batches overlap.
	minBatchWindow = 4
	// maxBatchWindow fills more than two change sets: one being certified, and the next.
	maxBatchWindow = 16
)

// batchLimits bounds or measures one batch. The item that reaches a limit ends its batch.
type batchLimits struct {
	operationCount, encodedBytes int
	contentBytes                 int64
}

// streamingLimits let several batches share an epoch, and bound the files that wait for one certificate.
var streamingLimits = batchLimits{changeset.MaxOperationCount, maxChangeOperationBytes / 2, 512 << 20}

func (l *batchLimits) addItem(encodedBytes int, contentBytes int64) {
	*l = batchLimits{l.operationCount + 1, l.encodedBytes + encodedBytes, l.contentBytes + contentBytes}
}

func (l *batchLimits) reaches(limits batchLimits) bool {
	return l.operationCount >= limits.operationCount || l.encodedBytes >= limits.encodedBytes || l.contentBytes >= limits.contentBytes
}

func measureFile(file *plannedFile) (encodedBytes int, contentBytes int64) {
	if file.source == nil {
		return maxDeletionBytes + len(file.Path), 0
	}
	return maxOperationBytes + len(file.Path), file.Size
}

// batcher divides a stream of items into batches within limits.
type batcher[T any] struct {
	limits, used batchLimits
	// measure returns the length of an item's operation and of its content.
	measure func(T) (int, int64)
	emit    func([]T) error
	items   []T
}

func newBatcher[T any](limits batchLimits, measure func(T) (int, int64), emit func([]T) error) *batcher[T] {
	return &batcher[T]{limits: limits, measure: measure, emit: emit}
}

func (b *batcher[T]) addItem(item T) error {
	b.items = append(b.items, item)
	if b.used.addItem(b.measure(item)); b.used.reaches(b.limits) {
		return b.flush()
	}
	return nil
}

// flush emits the remaining items, if there are any.
func (b *batcher[T]) flush() error {
	items := b.items
	if b.items, b.used = nil, (batchLimits{}); len(items) == 0 {
		return nil
	}
	return b.emit(items)
}

// splitBatches divides items as a [batcher] does.
func splitBatches[T any](items []T, limits batchLimits, measure func(T) (int, int64)) (batches [][]T) {
	collector := newBatcher(limits, measure, func(batch []T) error { batches = append(batches, batch); return nil })
	for _, item := range items {
		_ = collector.addItem(item) // Its only error is that of emit.
	}
	_ = collector.flush()
	return batches
}

// batchWindow runs batches concurrently: minBatchWindow plus the successes of the last period, up to maxBatchWindow.
// So a fast mesh gets full epochs, and on a slow one the window adds at most period to a batch's wait.
type batchWindow struct {
	group        *errgroup.Group
	period       time.Duration
	successes    chan time.Time
	recent       []time.Time
	runningCount int
}

// runBatches calls produce, and waits for the batches that it starts. The first error of either cancels the context of produce.
func runBatches(ctx context.Context, period time.Duration, produce func(context.Context, *batchWindow) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		return produce(ctx, &batchWindow{group: group, period: period, successes: make(chan time.Time, maxBatchWindow)})
	})
	return group.Wait()
}

// startBatch waits for room in the window, and starts save. ctx is that of produce.
func (w *batchWindow) startBatch(ctx context.Context, save func() error) error {
	for ctx.Err() == nil {
		for len(w.recent) > 0 && time.Since(w.recent[0]) > w.period {
			w.recent = w.recent[1:]
		}
		if w.runningCount < min(maxBatchWindow, minBatchWindow+len(w.recent)) {
			w.runningCount++
			w.group.Go(func() error {
				err := save()
				if err == nil {
					w.successes <- time.Now()
				}
				return err
			})
			return nil
		}
		select {
		case successTime := <-w.successes:
			w.recent, w.runningCount = append(w.recent, successTime), w.runningCount-1
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// startBatches starts save for each batch of items.
func startBatches[T any](ctx context.Context, window *batchWindow, items []T, measure func(T) (int, int64), save func([]T) error) error {
	for _, batch := range splitBatches(items, streamingLimits, measure) {
		if err := window.startBatch(ctx, func() error { return save(batch) }); err != nil {
			return err
		}
	}
	return nil
}
