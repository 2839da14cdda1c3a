package publish

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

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

	// minBatchWindow is the number of batches that upload at once, and of those that may always be submitted.
	// More uploads would only queue at the holders, which refuse them after a timeout. See journal/batch-windows.md.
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

// adaptiveSemaphore admits minBatchWindow batches, plus one for each release in the last period. So a fast
// mesh gets full epochs, and a slow one adds at most period to a batch's time. It is safe for concurrent use.
type adaptiveSemaphore struct {
	period time.Duration
	// releases has the release times that acquireSlot has not seen.
	releases chan time.Time
	// lock admits one waiter at a time, in order of arrival, and guards the fields below.
	lock      *semaphore.Weighted
	recent    []time.Time
	heldCount int
}

func newAdaptiveSemaphore(period time.Duration) *adaptiveSemaphore {
	return &adaptiveSemaphore{period: period, releases: make(chan time.Time, maxBatchWindow), lock: semaphore.NewWeighted(1)}
}

func (s *adaptiveSemaphore) acquireSlot(ctx context.Context) error {
	if s.lock.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	defer s.lock.Release(1)
	for ctx.Err() == nil {
		for len(s.recent) > 0 && time.Since(s.recent[0]) > s.period {
			s.recent = s.recent[1:]
		}
		if s.heldCount < min(maxBatchWindow, minBatchWindow+len(s.recent)) {
			s.heldCount++
			return nil
		}
		select {
		case releaseTime := <-s.releases:
			s.recent, s.heldCount = append(s.recent, releaseTime), s.heldCount-1
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

func (s *adaptiveSemaphore) releaseSlot() { s.releases <- time.Now() }

// batchWindow runs up to maxBatchWindow batches. Each holds a slot of uploads, and then one of submissions.
// So no upload waits for an earlier certificate, unless the batches that have their receipts fill both.
type batchWindow struct {
	group       *errgroup.Group
	uploads     *semaphore.Weighted
	submissions *adaptiveSemaphore
}

// submissionGate waits until its batch may submit a change. Later calls return at once.
type submissionGate = func(context.Context) error

// runBatches calls produce, and waits for the batches that it starts. The first error of either cancels the context of produce.
func runBatches(ctx context.Context, period time.Duration, produce func(context.Context, *batchWindow) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxBatchWindow + 1)
	group.Go(func() error {
		return produce(ctx, &batchWindow{group: group, uploads: semaphore.NewWeighted(minBatchWindow), submissions: newAdaptiveSemaphore(period)})
	})
	return group.Wait()
}

// startBatch waits for room in the window, and starts save. ctx is that of produce.
func (w *batchWindow) startBatch(ctx context.Context, save func(submissionGate) error) error {
	if w.uploads.Acquire(ctx, 1) != nil {
		return context.Cause(ctx)
	}
	w.group.Go(func() error {
		isSubmitting := false
		err := save(func(ctx context.Context) error {
			if isSubmitting {
				return nil
			}
			err := w.submissions.acquireSlot(ctx)
			if isSubmitting = err == nil; isSubmitting {
				w.uploads.Release(1)
			}
			return err
		})
		switch {
		case err != nil: // A failure starts no further batch.
		case isSubmitting:
			w.submissions.releaseSlot()
		default:
			w.uploads.Release(1)
		}
		return err
	})
	return nil
}

// startBatches starts save for each batch of items.
func startBatches[T any](ctx context.Context, window *batchWindow, items []T, measure func(T) (int, int64), save func([]T, submissionGate) error) error {
	for _, batch := range splitBatches(items, streamingLimits, measure) {
		if err := window.startBatch(ctx, func(gate submissionGate) error { return save(batch, gate) }); err != nil {
			return err
		}
	}
	return nil
}
