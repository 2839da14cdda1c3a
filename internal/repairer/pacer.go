package repairer

import (
	"context"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
)

const (
	minFetchWindow, initialFetchWindow, maxFetchWindow = 3, 8, 64
	// targetQueueDelay is the median delay that repair may add to a small request.
	targetQueueDelay = 10 * time.Millisecond
	// maxSampleBytes is the largest object whose fetch is timed. It fits TCP's initial window.
	maxSampleBytes = 12 << 10
	// slotTimeout frees the slot of a fetch that stalls, so that unreachable sources cannot stop the others.
	slotTimeout = 500 * time.Millisecond
	// baselineLifetime lets a source's shortest fetch follow a changed route.
	baselineLifetime = 10 * time.Minute
)

// pacer limits the concurrent fetches of small objects by their queueing delay, as LEDBAT does for
// packets. Readers wait in the same queues: links, disks and CPUs. It is safe for concurrent use.
type pacer struct {
	mutex        sync.Mutex
	window       float64
	runningCount int
	// changed is closed when a slot may have become free.
	changed chan struct{}
	// baselines holds the shortest fetch from each source since baselineTime.
	baselines    map[signing.PublicKey]time.Duration
	baselineTime time.Time
}

func newPacer() *pacer { return &pacer{window: initialFetchWindow, changed: make(chan struct{})} }

// acquireSlot waits until the window has room. The caller calls release when its fetch ends.
func (p *pacer) acquireSlot(ctx context.Context) (release func(), err error) {
	p.mutex.Lock()
	for p.runningCount >= int(p.window) {
		changed := p.changed
		p.mutex.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
		p.mutex.Lock()
	}
	p.runningCount++
	p.mutex.Unlock()
	freeSlot := sync.OnceFunc(func() {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		close(p.changed)
		p.runningCount, p.changed = p.runningCount-1, make(chan struct{})
	})
	timer := time.AfterFunc(slotTimeout, freeSlot)
	return func() {
		timer.Stop()
		freeSlot()
	}, nil
}

// recordFetch moves the window by the same step in either direction, so it settles where the median
// delay is the target. A few slow sources or new connections therefore do not shrink it.
func (p *pacer) recordFetch(source signing.PublicKey, byteCount int64, duration time.Duration) {
	const step = 0.25
	if byteCount > maxSampleBytes {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.baselineTime) > baselineLifetime {
		p.baselines, p.baselineTime = map[signing.PublicKey]time.Duration{}, time.Now()
	}
	baseline, isKnown := p.baselines[source]
	if !isKnown || duration < baseline {
		p.baselines[source] = duration
	}
	switch {
	case !isKnown:
	case duration-baseline > targetQueueDelay:
		p.window = max(minFetchWindow, p.window-step)
	default:
		p.window = min(maxFetchWindow, p.window+step)
	}
}
