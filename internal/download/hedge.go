package download

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"
)

// maxBusyWait bounds the total time that one segment waits for mirrors that
// answered with Retry-After.
const maxBusyWait = 10 * time.Second

// fetchSegment returns an attempt with a verified buffer, which the caller
// releases. It asks each mirror once, and again while some are only busy.
func (d *Downloader) fetchSegment(ctx context.Context, query ObjectQuery, mirrors []Mirror) (*attempt, error) {
	for waited := time.Duration(0); ; {
		segment, err := d.raceMirrors(ctx, query, mirrors)
		delay := findRetryDelay(err)
		if waited += delay; delay == 0 || waited > maxBusyWait {
			return segment, err
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(delay/2 + rand.N(delay)):
		}
	}
}

// findRetryDelay returns the shortest Retry-After among the failures, or zero.
func findRetryDelay(err error) (delay time.Duration) {
	readError, ok := errors.AsType[*Error](err)
	if !ok || errors.Is(err, ErrRetired) {
		return 0
	}
	for _, failure := range readError.Failures {
		if status, ok := errors.AsType[*statusError](failure.Err); ok && status.retryAfter > 0 && (delay == 0 || status.retryAfter < delay) {
			delay = status.retryAfter
		}
	}
	return delay
}

// raceMirrors asks the best mirror, and one more whenever an attempt fails or
// all running attempts are behind schedule. The first verified segment wins.
func (d *Downloader) raceMirrors(ctx context.Context, query ObjectQuery, mirrors []Mirror) (winner *attempt, err error) {
	untried := slices.Clone(mirrors)
	finished := make(chan *attempt, len(mirrors))
	var running []*attempt
	var failures []Failure
	attemptContext, cancel := context.WithCancel(ctx)
	defer func() {
		cancel()
		for range running {
			loser := <-finished
			d.recordLoser(loser, winner)
			loser.buffer.release()
		}
	}()
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	for {
		if len(untried) > 0 && !time.Now().Before(d.computeHedgeTime(running)) {
			if len(running) > 0 {
				d.counters.hedgeCount.Add(1)
			}
			next := &attempt{query: query, start: time.Now()}
			next.mirror, next.health = d.health.takeBest(&untried, next.start)
			running = append(running, next)
			go func() {
				next.err = d.runAttempt(attemptContext, next)
				next.health.inFlight.Add(-1)
				finished <- next
			}()
		}
		if len(running) == 0 {
			return nil, &Error{ID: query.Object.ID, Failures: failures}
		}
		if len(untried) > 0 {
			timer.Reset(time.Until(d.computeHedgeTime(running)))
		}
		select {
		case <-timer.C:
		case done := <-finished:
			running = slices.DeleteFunc(running, func(other *attempt) bool { return other == done })
			if done.err == nil {
				d.recordSuccess(done)
				return done, nil
			}
			done.buffer.release()
			if ctx.Err() != nil {
				return nil, ctx.Err()
			}
			if errors.Is(done.err, ErrStale) {
				return nil, done.err
			}
			d.recordFailure(done)
			failures = append(failures, Failure{Mirror: done.mirror, Err: done.err})
		}
	}
}

// computeHedgeTime returns the time at which every running attempt is behind
// schedule unless it receives more bytes. With none running it is the zero time.
func (d *Downloader) computeHedgeTime(running []*attempt) (latest time.Time) {
	delay := d.options.HedgeDelay
	if delay == 0 {
		delay = d.timing.computeHedgeDelay()
	}
	for _, current := range running {
		due := current.start.Add(delay + d.timing.computeTransferAllowance(current.receivedBytes.Load()))
		if due.After(latest) {
			latest = due
		}
	}
	return latest
}
