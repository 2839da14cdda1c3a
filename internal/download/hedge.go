package download

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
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
