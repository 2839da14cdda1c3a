package download

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"
)

// These bound the total time that one segment waits for mirrors that answered
// with Retry-After: for an overloaded or starting one, and for a capped one.
const (
	maxBusyWait   = 10 * time.Second
	maxCappedWait = 2 * time.Minute
)

// fetchSegment returns an attempt with a verified buffer, which the caller
// releases. It asks each mirror once, and again while some are only busy.
// If output is set, it may receive some or all of the bytes instead of the buffer.
func (d *Downloader) fetchSegment(ctx context.Context, query ObjectQuery, mirrors []Mirror, output *rangeWriter) (*attempt, error) {
	for waited := time.Duration(0); ; {
		segment, err := d.raceMirrors(ctx, query, mirrors, output)
		delay := findRetryDelay(err, waited)
		if waited += delay; delay == 0 {
			return segment, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(delay + rand.N(delay/4)):
		}
	}
}

// findRetryDelay returns the shortest Retry-After among the failures that is
// worth waiting for, or zero.
func findRetryDelay(err error, waited time.Duration) (delay time.Duration) {
	readError, ok := errors.AsType[*Error](err)
	if !ok || errors.Is(err, ErrRetired) {
		return 0
	}
	for _, failure := range readError.Failures {
		status, ok := errors.AsType[*statusError](failure.Err)
		if !ok || status.retryAfter == 0 {
			continue
		}
		limit := maxBusyWait
		if status.status == http.StatusTooManyRequests {
			limit = maxCappedWait
		}
		if waited+status.retryAfter <= limit && (delay == 0 || status.retryAfter < delay) {
			delay = status.retryAfter
		}
	}
	return delay
}

// race is the attempts at one segment. The first verified segment wins.
type race struct {
	*Downloader
	query ObjectQuery
	// ctx is the caller's. attemptContext also ends when the race does.
	ctx, attemptContext context.Context
	cancel              context.CancelFunc
	untried             []Mirror
	running             []*attempt
	finished            chan *attempt
}

// raceMirrors makes the first attempt on the calling goroutine, because most
// races end with it. A coordinator takes over if it fails or is late.
func (d *Downloader) raceMirrors(ctx context.Context, query ObjectQuery, mirrors []Mirror, output *rangeWriter) (*attempt, error) {
	r := &race{Downloader: d, query: query, ctx: ctx, untried: slices.Clone(mirrors), finished: make(chan *attempt, len(mirrors)+1)}
	if len(mirrors) == 0 {
		return nil, &Error{ID: query.Object.ID}
	}
	r.attemptContext, r.cancel = context.WithCancel(ctx)
	defer r.cancel()
	d.hedges.earn()
	first := r.addFirstAttempt()
	first.output = output
	var winner *attempt
	var err error
	coordinated := make(chan struct{})
	timer := time.AfterFunc(time.Until(d.computeHedgeTime(r.running)), func() {
		winner, err = r.coordinate()
		close(coordinated)
	})
	r.run(first)
	if timer.Stop() {
		return r.coordinate()
	}
	<-coordinated
	if _, isOutputError := errors.AsType[*outputError](first.err); isOutputError && winner != nil {
		winner.release()
		return nil, first.err
	}
	return winner, err
}

// addFirstAttempt asks a cache if the object has spread, and otherwise a holder.
// Every later attempt asks a holder.
func (r *race) addFirstAttempt() *attempt {
	if r.options.AllMirrors == nil || !r.query.IsSpreadable() {
		return r.addAttempt(&r.untried)
	}
	caches, width := r.spreads.sample(r.query.Object.ID)
	caches = slices.DeleteFunc(caches, func(cache Mirror) bool {
		return r.isBlocked(cache) || r.health.lookup(cache.URL).isAvoided(time.Now())
	})
	if len(caches) == 0 {
		return r.addAttempt(&r.untried)
	}
	first := r.addAttempt(&caches)
	first.query.SpreadWidth = width
	r.untried = slices.DeleteFunc(r.untried, func(holder Mirror) bool { return holder.URL == first.mirror.URL })
	return first
}

func (r *race) addAttempt(candidates *[]Mirror) *attempt {
	next := &attempt{query: r.query, start: time.Now()}
	next.mirror, next.health = r.health.takeBest(candidates, next.start)
	r.running = append(r.running, next)
	return next
}

func (r *race) run(current *attempt) {
	current.err = r.runAttempt(r.attemptContext, current)
	current.health.inFlight.Add(-1)
	r.finished <- current
}

// coordinate asks one more mirror whenever an attempt fails or all running
// attempts are behind schedule. It returns after every attempt has ended.
func (r *race) coordinate() (winner *attempt, err error) {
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
				r.hedges.spend()
			}
			go r.run(r.addAttempt(&r.untried))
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

// computeHedgeTime returns the time at which every running attempt is behind
// schedule unless it receives more bytes. With none running it is the zero time.
func (d *Downloader) computeHedgeTime(running []*attempt) (latest time.Time) {
	delay := d.options.HedgeDelay
	if delay == 0 {
		delay = d.timing.computeHedgeDelay()
	}
	if !d.hedges.isAvailable() {
		delay = max(unbudgetedDelayFactor*delay, minUnbudgetedDelay)
	}
	for _, current := range running {
		allowance := d.timing.computeTransferAllowance(current.receivedBytes.Load())
		if current.isWriting.Load() {
			allowance = max(allowance, 2*time.Since(current.start))
		}
		due := current.start.Add(delay + allowance + time.Duration(current.outputTime.Load()))
		if due.After(latest) {
			latest = due
		}
	}
	return latest
}
