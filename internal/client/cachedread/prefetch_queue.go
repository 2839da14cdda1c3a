package cachedread

import (
	"context"
	"io"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/blockcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// maxQueuedBytes bounds the prefetches that have not arrived. At 4 Gbit/s it covers the slow start of a holder at 100 ms.
	maxQueuedBytes = 512 << 20
	// queueIdleTimeout ends the bulk read of the prefetches.
	queueIdleTimeout = time.Second
	// fileOverheadBytes is added to the length of each prefetch, to bound their number.
	fileOverheadBytes = 4 << 10
)

// prefetchQueue runs the fetches for which no reader waits yet as one bulk read.
type prefetchQueue struct {
	fetcher *fetcher
	cache   *blockcache.Cache

	mutex sync.Mutex
	// waiting has the fetches that the bulk read has yet to request. queuedBytes also counts the requested ones.
	waiting     []*fetch
	queuedBytes int64
	wasQueued   chan struct{}
	// isRequesting is set while a bulk read takes fetches from waiting.
	isRequesting bool
}

func newPrefetchQueue(f *fetcher) *prefetchQueue {
	return &prefetchQueue{fetcher: f, cache: f.claims.Cache, wasQueued: make(chan struct{}, 1)}
}

// getMaxAheadBytes bounds what is fetched ahead of a reader, so that it is not evicted before the read.
func (q *prefetchQueue) getMaxAheadBytes() int64 {
	capacityBytes, _ := q.cache.GetSpace()
	return min(capacityBytes/2, maxQueuedBytes)
}

// prefetchRange queues the missing blocks from offset to end. It returns the offset at which the queue was full, or at least end.
func (q *prefetchQueue) prefetchRange(file model.File, offset, end int64) int64 {
	for maxBytes := q.getMaxAheadBytes(); offset < end; {
		span := content.AlignSpan(file.Size, offset, min(end, findPieceEnd(offset))-offset)
		if piece, mask := computeMask(file, span); q.cache.FindMissing(piece, mask) != 0 && !q.queuePiece(file, piece, mask, maxBytes) {
			break
		}
		offset = span.End()
	}
	return offset
}

func (q *prefetchQueue) queuePiece(file model.File, piece blockcache.Key, mask uint64, maxBytes int64) (isQueued bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.queuedBytes >= maxBytes {
		return false
	}
	started, _, _ := q.fetcher.startFetches(file, piece, mask)
	for _, next := range started {
		q.waiting, q.queuedBytes = append(q.waiting, next), q.queuedBytes+next.getRange().Length+fileOverheadBytes
	}
	if wakeup.Signal(q.wasQueued); !q.isRequesting {
		q.isRequesting = true
		q.fetcher.source.StartBackground(q.runBulkRead)
	}
	return true
}

// runBulkRead requests the queue's fetches until it stays empty. A reader repeats one that fails, and reports the cause.
func (q *prefetchQueue) runBulkRead(ctx context.Context) {
	requested, hasStopped := map[*fetch]bool{}, false // The mutex guards requested.
	finish := func(next *fetch) {
		delete(requested, next)
		q.queuedBytes -= next.getRange().Length + fileOverheadBytes
		q.fetcher.finishFetch(next)
	}
	_ = q.fetcher.source.ReadFiles(ctx, func(yield func(model.FileRequest, error) bool) {
		for next := q.takeQueued(ctx, requested); ; next = q.takeQueued(ctx, requested) {
			if hasStopped = next == nil; hasStopped || !yield(model.FileRequest{File: next.file, Range: next.getRange(), Receive: func(received io.WriterTo) error {
				_, _ = received.WriteTo(newBlockWriter(q.cache, next))
				q.mutex.Lock()
				defer q.mutex.Unlock()
				finish(next)
				return nil
			}}, nil) {
				return
			}
		}
	})
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for next := range requested {
		finish(next)
	}
	if !hasStopped {
		for _, next := range q.waiting {
			finish(next)
		}
		q.waiting, q.isRequesting = nil, false
	}
}

// takeQueued moves the next prefetch to requested. If none comes in time, it returns nil, and the next one starts another bulk read.
func (q *prefetchQueue) takeQueued(ctx context.Context, requested map[*fetch]bool) (next *fetch) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for isIdle := false; len(q.waiting) == 0; {
		if isIdle {
			q.isRequesting = false
			return nil
		}
		q.mutex.Unlock()
		select {
		case <-q.wasQueued:
		case <-time.After(queueIdleTimeout):
			isIdle = true
		case <-ctx.Done():
			isIdle = true
		}
		q.mutex.Lock()
	}
	next, q.waiting[0], q.waiting = q.waiting[0], nil, q.waiting[1:]
	requested[next] = true
	return next
}
