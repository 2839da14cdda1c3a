package download

import (
	"context"
	"errors"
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
	ctx       context.Context
	query     ObjectQuery
	mirrors   []Mirror
	first     attempt
	admission admission
	// firstConnection is the idle connection that first took. Whoever replaces it with nil owns it.
	firstConnection atomic.Pointer[connection]
	// coordinator is done when winner and err are set, if the hedge timer has fired.
	coordinator sync.WaitGroup
	winner      *attempt
	err         error

	// expand sets the remaining fields, which most races never need.
	expandOnce sync.Once
	// attemptContext ends when ctx or the race does.
	attemptContext context.Context
	cancel         context.CancelFunc
	untried        []Mirror
	running        []*attempt
	finished       chan *attempt
}

// raceMirrors makes the first attempt on the calling goroutine, because most
// races end with it. A coordinator takes over if it fails or is late.
func (d *Downloader) raceMirrors(ctx context.Context, query ObjectQuery, mirrors []Mirror, output *rangeWriter) (*attempt, error) {
	if len(mirrors) == 0 {
		return nil, &Error{ID: query.Object.ID}
	} else if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	d.hedges.earn()
	r := &race{Downloader: d, ctx: ctx, query: query, mirrors: mirrors, first: attempt{query: query, output: output}}
	if output != nil {
		if err := r.admission.acquire(ctx, d.admissions, query.Span.Length); err != nil {
			return nil, err
		}
		defer r.admission.release()
	}
	first := &r.first
	first.start = time.Now()
	r.selectFirstMirror()
	idle := d.pool.takeIdle(first.mirror.URL)
	r.firstConnection.Store(idle)
	r.coordinator.Add(1)
	timer := time.AfterFunc(min(d.computeHedgeTime([]*attempt{first}).Sub(first.start), maxUnwatchedTime), func() {
		defer r.coordinator.Done()
		if first.isWriting.Load() {
			r.admission.release() // A slow output delays only its own read.
		}
		r.expand()
		r.winner, r.err = r.coordinate()
	})
	r.runFirstAttempt(idle)
	isLate := !timer.Stop()
	if !isLate && first.err == nil {
		if r.cancel != nil {
			r.cancel()
		}
		d.recordSuccess(first)
		return first, nil
	}
	r.expand()
	if r.finished <- first; !isLate {
		return r.coordinate()
	}
	r.coordinator.Wait()
	if _, isOutputError := errors.AsType[*outputError](first.err); isOutputError && r.winner != nil {
		r.winner.release()
		return nil, first.err
	}
	return r.winner, r.err
}

// selectFirstMirror selects a cache if the object has spread, and otherwise a holder.
// Every later attempt asks a holder.
func (r *race) selectFirstMirror() {
	first, candidates := &r.first, r.mirrors
	if r.options.AllMirrors != nil && r.query.IsSpreadable() {
		caches, width := r.spreads.sample(r.query.Object.ID)
		caches = slices.DeleteFunc(caches, func(cache Mirror) bool {
			return r.isBlocked(cache) || r.health.lookup(cache.URL).isAvoided(first.start)
		})
		if len(caches) > 0 {
			candidates, first.query.SpreadWidth = caches, width
		}
	}
	// The segments of a longer read, which have no output, gain from many mirrors.
	prefersConnected := first.output != nil && !r.health.startExploration(first.start)
	first.mirror, first.health = r.health.selectBest(candidates, first.start, prefersConnected)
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
		r.attemptContext, r.cancel = context.WithCancel(r.ctx)
		if r.firstConnection.Load() != nil {
			context.AfterFunc(r.attemptContext, func() {
				if interrupted := r.firstConnection.Swap(nil); interrupted != nil {
					interrupted.close()
				}
			})
		}
		r.untried, r.running, r.finished = slices.Clone(r.mirrors), []*attempt{&r.first}, make(chan *attempt, len(r.mirrors)+1)
		r.markTried(r.first.mirror)
	})
}

func (r *race) markTried(tried Mirror) {
	r.untried = slices.DeleteFunc(r.untried, func(holder Mirror) bool { return holder.URL == tried.URL })
}

func (r *race) startAttempt() {
	next := &attempt{query: r.query, start: time.Now()}
	next.mirror, next.health = r.health.selectBest(r.untried, next.start, r.first.output != nil)
	r.markTried(next.mirror)
	r.running = append(r.running, next)
	go func() {
		next.err = r.runAttempt(r.attemptContext, next)
		next.health.inFlight.Add(-1)
		r.finished <- next
	}()
}

// coordinate asks one more mirror whenever an attempt fails or all running
// attempts are behind schedule. It returns after every attempt has ended.
func (r *race) coordinate() (winner *attempt, err error) {
	defer time.AfterFunc(maxAdmissionTime, r.admission.release).Stop()
	defer func() {
		r.cancel()
		for range r.running {
			loser := <-r.finished
			r.recordLoser(loser, winner)
			loser.release()
		}
	}()
	var failures []Failure
	for len(r.running) > 0 || len(r.untried) > 0 {
		done := r.waitForAttempt()
		if done == nil {
			if len(r.running) > 0 {
				r.counters.hedgeCount.Add(1)
				r.hedges.spend(r.query.Span.Length)
			}
			r.startAttempt()
			continue
		}
		r.running = slices.DeleteFunc(r.running, func(other *attempt) bool { return other == done })
		if done.err == nil {
			r.recordSuccess(done)
			return done, nil
		}
		done.release()
		if r.ctx.Err() != nil {
			return nil, r.ctx.Err()
		}
		if _, isOutputError := errors.AsType[*outputError](done.err); isOutputError || errors.Is(done.err, ErrStale) {
			return nil, done.err
		}
		r.recordFailure(done)
		failures = append(failures, Failure{Mirror: done.mirror, Err: done.err})
	}
	return nil, &Error{ID: r.query.Object.ID, Failures: failures}
}

// waitForAttempt returns an attempt that has ended, or nil when another is due.
func (r *race) waitForAttempt() *attempt {
	for len(r.finished) == 0 && len(r.untried) > 0 {
		delay := time.Until(r.computeHedgeTime(r.running))
		if delay <= 0 {
			return nil
		}
		select {
		case done := <-r.finished:
			return done
		case <-time.After(delay):
		}
	}
	return <-r.finished
}
