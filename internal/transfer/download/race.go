package download

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// maxUnwatchedTime is how long the first attempt may run before the end of its context interrupts it.
const maxUnwatchedTime = 20 * time.Millisecond

// race is the attempts at one segment. The first verified segment wins.
type race struct {
	*Downloader
	ctx     context.Context
	query   ObjectQuery
	sources sources
	// maySearchWhileBusy is set once the segment has waited for a Retry-After.
	maySearchWhileBusy bool
	first              attempt
	isFirstLocated     bool
	admission          admission
	// firstConnection is the idle connection that first took. Whoever replaces it with nil owns it.
	firstConnection atomic.Pointer[connection]
	// coordinator is done when winner and err are set, if the hedge timer has fired.
	coordinator sync.WaitGroup
	winner      *attempt
	err         error

	expandOnce sync.Once
	*expansion
}

// expansion is the state that expand allocates, which most races never need.
type expansion struct {
	// attemptContext ends when ctx or the race does.
	attemptContext context.Context
	cancel         context.CancelFunc
	// listed holds the URL of each mirror that is or has been in untried.
	listed  map[string]bool
	untried []Mirror
	// deferred holds the untried mirrors that are saturated.
	deferred   []Mirror
	running    []*attempt
	finished   chan *attempt
	failures   []Failure
	retries    []retry
	retryCount int
	fallback   fallback
}

// raceMirrors makes the first attempt on the calling goroutine, because most
// races end with it. A coordinator takes over if it fails or is late.
func (d *Downloader) raceMirrors(ctx context.Context, query ObjectQuery, from sources, output *rangeWriter, maySearchWhileBusy bool) (*attempt, error) {
	if len(from.mirrors) == 0 && from.locator == nil {
		return nil, &Error{ID: query.Object.ID}
	} else if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	d.hedges.earn()
	r := &race{Downloader: d, ctx: ctx, query: query, sources: from, maySearchWhileBusy: maySearchWhileBusy, first: attempt{query: query, output: output, onProgress: from.onProgress}}
	if output != nil {
		if err := r.admission.acquire(ctx, d.admissions, query.Span.Length); err != nil {
			return nil, fmt.Errorf("read %s: wait behind other reads: %w", query.Object.ID, err)
		}
		defer r.admission.release()
	}
	first := &r.first
	first.start = time.Now()
	if !r.selectFirstMirror() {
		r.expand()
		return r.coordinate()
	}
	idle := d.pool.takeIdle(first.mirror.URL)
	r.firstConnection.Store(idle)
	r.coordinator.Add(1)
	timer := time.AfterFunc(min(d.computeHedgeTime([]*attempt{first}).Sub(first.start), maxUnwatchedTime), func() {
		defer r.coordinator.Done()
		r.starvation.recordTimer(first.start.Add(maxUnwatchedTime))
		if first.isWriting.Load() {
			r.admission.release() // A slow output delays only its own read.
		}
		r.expand()
		r.winner, r.err = r.coordinate()
	})
	r.runFirstAttempt(idle)
	isLate := !timer.Stop()
	if !isLate && first.err == nil {
		if r.expansion != nil {
			r.cancel()
		}
		d.recordSuccess(first)
		return first, nil
	}
	r.expand()
	r.finished <- first
	if !isLate {
		return r.coordinate()
	}
	r.coordinator.Wait()
	if _, isOutputError := errors.AsType[*outputError](first.err); isOutputError && r.winner != nil {
		r.winner.release()
		return nil, first.err
	}
	return r.winner, r.err
}

// selectFirstMirror selects a cache if the object has spread, the mirror that a Locator led to,
// or otherwise a holder. Every later attempt asks a holder. It reports false, and leaves the
// first attempt unused, if there is no mirror or the selected one is saturated.
func (r *race) selectFirstMirror() bool {
	first, candidates := &r.first, r.sources.mirrors
	if located, ok := r.searches.findLocation(r.query.Object.ID, first.start); ok && !r.isBlocked(located) && !r.health.lookup(located.URL).isAvoided(first.start) {
		candidates, r.isFirstLocated = []Mirror{located}, true
	}
	if r.options.AllMirrors != nil && r.query.IsSpreadable() {
		caches, width := r.spreads.sample(r.query.Object.ID)
		caches = slices.DeleteFunc(caches, func(cache Mirror) bool {
			return r.isBlocked(cache) || r.health.lookup(cache.URL).isAvoided(first.start)
		})
		if len(caches) > 0 {
			candidates, first.query.SpreadWidth = caches, width
		}
	}
	if len(candidates) == 0 {
		return false
	}
	// The segments of a longer read, which have no output, gain from many mirrors.
	prefersConnected := first.output != nil && !r.health.startExploration(first.start)
	mirror, health := r.health.selectBest(candidates, first.start, prefersConnected, true)
	if r.isSaturated(health, health.inFlight.Load()-1, false) {
		health.inFlight.Add(-1)
		return false
	}
	first.assignMirror(mirror, health)
	return true
}

// runFirstAttempt uses idle, which may be nil, without creating a context.
func (r *race) runFirstAttempt(idle *connection) {
	first := &r.first
	defer first.health.inFlight.Add(-1)
	if idle != nil {
		first.err = r.pool.exchange(idle, &first.query, first.readResponse, func() bool { return r.firstConnection.Swap(nil) != nil })
		if !isClosedByMirror(first.err) {
			return
		}
	}
	r.expand()
	first.err = r.pool.getOnNewConnection(r.attemptContext, first.mirror.URL, &first.query, first.readResponse)
}

// expand prepares the race for further attempts and for cancellation.
func (r *race) expand() {
	r.expandOnce.Do(func() {
		r.expansion = new(expansion)
		r.attemptContext, r.cancel = context.WithCancel(r.ctx)
		if r.firstConnection.Load() != nil {
			context.AfterFunc(r.attemptContext, func() {
				if interrupted := r.firstConnection.Swap(nil); interrupted != nil {
					interrupted.close()
				}
			})
		}
		// The first attempt may send before the coordinator starts.
		r.listed, r.finished = map[string]bool{}, make(chan *attempt, 1)
		if r.first.health != nil {
			r.listed[r.first.mirror.URL], r.running = true, []*attempt{&r.first}
		}
		r.addMirrors(r.sources.mirrors)
	})
}
