package repairer

import (
	"bytes"
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// The storage reads one object at a time, so a job fetches small objects ahead of it:
	// at most prefetchCount of them, in at most prefetchBytes. Larger objects are streamed.
	prefetchBytes      = 16 << 20
	prefetchCount      = 1024
	maxPrefetchedBytes = 2 << 20
	// maxShardFailureCount is the number of failed objects after which a step skips their shard.
	maxShardFailureCount = 32
	// maxTimeoutDoublings bounds how often retries double the stall timeout.
	maxTimeoutDoublings = 3
)

// puller fetches the objects of one call of [Holdings.Store]. It stores small objects in the order
// in which they arrive, so a shard whose sources do not answer delays no other.
type puller struct {
	service *Service
	job     *job
	// prefetchCtx also ends when all running prefetches have stalled for timeout.
	ctx, prefetchCtx context.Context
	timeout          time.Duration
	stalls           *stallTimer
	queue            *download.Queue
	goroutines       sync.WaitGroup
	window           *semaphore.Weighted
	prefetches       chan prefetch
	// current is the small object that Store is about to open.
	current prefetch

	// isInterrupted means that some object was not tried, although its shard had no failure.
	isInterrupted atomic.Bool

	mutex         sync.Mutex
	failureCounts map[uint32]int
}

type prefetch struct {
	object content.Object
	// windowBytes is its share of the window.
	windowBytes int64
	data        []byte
	err         error
}

// pullObjects stores objects, which are grouped by shard, and marks in failed the shards of those that it
// could not store. If it is interrupted by a stall or an urgent job, it marks only those with a failed fetch.
func (s *Service) pullObjects(ctx context.Context, j *job, objects []content.Object, failed map[uint32]bool) (isInterrupted bool, err error) {
	pullCtx, cancel := context.WithCancel(ctx)
	prefetchCtx, cancelPrefetches := context.WithCancel(pullCtx)
	p := &puller{
		service: s, job: j, ctx: pullCtx, prefetchCtx: prefetchCtx,
		timeout: s.stallTimeout << min(j.tasks[0].failureCount, maxTimeoutDoublings),
		window:  semaphore.NewWeighted(prefetchBytes), prefetches: make(chan prefetch, len(objects)),
		failureCounts: map[uint32]int{},
	}
	p.queue = s.config.Downloader.StartQueue(pullCtx, download.QueueOptions{})
	defer p.queue.Close()
	p.stalls = newStallTimer(p.timeout, cancelPrefetches)
	p.goroutines.Go(func() { p.prefetchObjects(slices.DeleteFunc(slices.Clone(objects), isLarge)) })
	err = s.config.Holdings.Store(ctx, func(yield func(content.Object) bool) { p.yieldObjects(objects, yield) }, p.open)
	cancel()
	p.goroutines.Wait()
	for shard := range p.failureCounts {
		failed[shard] = true
	}
	if err == nil || p.isInterrupted.Load() && len(p.failureCounts) > 0 {
		return p.isInterrupted.Load(), err
	}
	// Store does not say which objects it refused, so every shard is checked.
	checked := map[uint32]bool{}
	for _, object := range objects {
		if shard := s.getShard(object); !checked[shard] && !failed[shard] {
			missing, scanErr := s.config.Holdings.MissingObjects(shard, 1)
			checked[shard] = true
			if scanErr != nil || len(missing) > 0 {
				failed[shard] = true
			}
		}
	}
	return p.isInterrupted.Load(), err
}

func isLarge(object content.Object) bool { return object.Size > maxPrefetchedBytes }

func (p *puller) isRetry() bool { return p.job.tasks[0].failureCount > 0 }

func (p *puller) getFailureCount(object content.Object) int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.failureCounts[p.service.getShard(object)]
}

// yieldObjects yields each small object when its fetch has ended, and then the large ones.
func (p *puller) yieldObjects(objects []content.Object, yield func(content.Object) bool) {
	for p.current = range p.prefetches {
		isContinued := yield(p.current.object)
		p.window.Release(p.current.windowBytes)
		if !isContinued {
			return
		}
	}
	for _, object := range objects {
		// A retry tries the large objects too, since a small one may be lost for good.
		if !isLarge(object) || p.getFailureCount(object) > 0 && !p.isRetry() {
			continue
		}
		startedAt, failureCount := time.Now(), p.getFailureCount(object)
		if p.service.queue.mustYield(p.job) || !yield(object) || p.getFailureCount(object) > failureCount && time.Since(startedAt) > p.timeout {
			p.isInterrupted.Store(true)
			return
		}
	}
}

// open must be called for the object that was yielded last.
func (p *puller) open(object content.Object) (io.ReadCloser, error) {
	p.job.pendingBytes.Add(-objectstore.Footprint(object.Size))
	if !isLarge(object) {
		return io.NopCloser(bytes.NewReader(p.current.data)), p.current.err
	}
	reader, writer := io.Pipe()
	p.goroutines.Go(func() { writer.CloseWithError(p.fetch(p.ctx, object, writer)) })
	return reader, nil
}

// countWindowBytes lets a shard with a failed fetch run only maxShardFailureCount further ones at once.
func (p *puller) countWindowBytes(object content.Object) int64 {
	if p.getFailureCount(object) > 0 {
		return max(object.Size, prefetchBytes/maxShardFailureCount)
	}
	return max(object.Size, prefetchBytes/prefetchCount)
}

// prefetchObjects fetches the first object of each shard, and the shard's others when that fetch has
// ended. A shard whose sources do not answer therefore occupies one fetch.
func (p *puller) prefetchObjects(objects []content.Object) {
	var fetches sync.WaitGroup
	defer func() {
		fetches.Wait()
		close(p.prefetches)
	}()
	remainders, shardCount := make(chan []content.Object, len(objects)), 0
	for ; len(objects) > 0; shardCount++ {
		count := 1
		for count < len(objects) && p.service.getShard(objects[count]) == p.service.getShard(objects[0]) {
			count++
		}
		remainder := objects[1:count]
		if !p.startPrefetch(&fetches, objects[0], func() { remainders <- remainder }) {
			return
		}
		objects = objects[count:]
	}
	for range shardCount {
		for _, object := range <-remainders {
			if p.getFailureCount(object) >= maxShardFailureCount {
				break
			}
			if !p.startPrefetch(&fetches, object, func() {}) {
				return
			}
		}
	}
}

// startPrefetch returns false, and starts nothing, if the job must end.
func (p *puller) startPrefetch(fetches *sync.WaitGroup, object content.Object, onEnd func()) bool {
	windowBytes := p.countWindowBytes(object)
	releaseSlot, err := p.acquireSlot(windowBytes)
	if err != nil {
		p.isInterrupted.Store(true)
		return false
	}
	fetches.Go(func() {
		buffer := bytes.NewBuffer(make([]byte, 0, object.Size))
		err := p.fetch(p.prefetchCtx, object, buffer)
		releaseSlot()
		p.prefetches <- prefetch{object, windowBytes, buffer.Bytes(), err}
		onEnd()
	})
	return true
}

var errYielded = errors.New("an urgent job needs the worker")

func (p *puller) acquireSlot(windowBytes int64) (release func(), err error) {
	if p.service.queue.mustYield(p.job) {
		return nil, errYielded
	}
	if err := p.window.Acquire(p.prefetchCtx, windowBytes); err != nil {
		return nil, err
	}
	minWindow := 0
	if first := p.job.tasks[0]; first.IsUrgent {
		minWindow = urgentFetchWindow
	} else if first.HolderCount > 0 && first.HolderCount < p.service.config.Policy.RepairThreshold {
		minWindow = atRiskFetchWindow
	}
	return p.service.pacer.acquireSlot(p.prefetchCtx, minWindow)
}
