package download

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
)

// These bound the total time that one segment waits for mirrors that answered
// with Retry-After: for an overloaded or starting one, and for a capped one.
const (
	maxBusyWait   = 10 * time.Second
	maxCappedWait = 2 * time.Minute
)

// fetchSegment returns an attempt with a verified buffer, which the caller releases. It asks
// each mirror once, and again while some are only busy or, for the stall timeout, deferred.
// If output is set, it may receive some or all of the bytes instead of the buffer.
func (d *Downloader) fetchSegment(ctx context.Context, query ObjectQuery, from sources, output *rangeWriter) (*attempt, error) {
	for start, waited := time.Now(), time.Duration(0); ; {
		segment, err := d.raceMirrors(ctx, query, from, output, waited > 0)
		failed, ok := errors.AsType[*Error](err)
		if !ok || from.stopsAtRetirement && errors.Is(err, ErrRetired) {
			return segment, err
		}
		if delay := findRetryDelay(failed.Failures, waited); delay > 0 {
			waited += delay
			_ = wakeup.Sleep(ctx, delay+rand.N(delay/4)) // The context is checked below.
		} else if time.Since(start) >= d.options.StallTimeout || !d.waitForDeferred(ctx, failed) {
			return nil, err
		}
		if ctx.Err() != nil {
			return nil, describeInterruption(ctx, *failed)
		}
	}
}

// findRetryDelay returns the shortest Retry-After among the failures that is
// worth waiting for, or zero.
func findRetryDelay(failures []Failure, waited time.Duration) (delay time.Duration) {
	for _, failure := range failures {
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

func (d *Downloader) computeHedgeDelay() time.Duration {
	if d.options.HedgeDelay != 0 {
		return d.options.HedgeDelay
	}
	return d.timing.computeHedgeDelay()
}

// computeColdHedgeDelay returns the least hedge delay of a large segment while no latency estimate
// exists, and otherwise 0. It follows the connections that lookups or probes have opened, since
// initialHedgeDelay would fetch each segment several times on a slow link. See journal/cold-hedging.md.
func (d *Downloader) computeColdHedgeDelay(current *attempt) time.Duration {
	if d.options.HedgeDelay != 0 || current.query.Span.Length < minTransferSample || d.timing.latency.load(0) != 0 {
		return 0
	}
	return min(2*time.Duration(d.pool.minConnectLatency.Load()), maxHedgeDelay)
}

// computeSilenceThreshold returns how long a mirror must leave requests unanswered to count as silent.
func (d *Downloader) computeSilenceThreshold() time.Duration {
	return max(minSilenceTime, 4*d.computeHedgeDelay())
}

// computeHedgeTime returns the time at which every running attempt is behind
// schedule unless it receives more bytes. With none running it is the zero time.
func (d *Downloader) computeHedgeTime(running []*attempt) (latest time.Time) {
	promptDelay, hasBudget := d.computeHedgeDelay(), d.hedges.isAvailable()
	// Beside a silent mirror, the long delay for a missing budget must not add up over further ones.
	hasSilentMirror := slices.ContainsFunc(running, (*attempt).isSilent)
	for _, current := range running {
		delay := promptDelay
		switch {
		case current.isSilent() && current.isLastResort:
			continue
		case hasBudget || current.isSilent():
		case hasSilentMirror && !current.hasResponse.Load():
			delay = max(delay, minUnbudgetedDelay)
		default:
			delay = max(delay, minUnbudgetedDelay, min(unbudgetedDelayFactor*delay, maxUnbudgetedDelay))
		}
		delay = max(delay, d.computeColdHedgeDelay(current))
		if !current.isSilent() && d.starvation.isActive(time.Now()) {
			delay = max(delay, min(d.starvation.computeRemainingTime(current.start), maxUnbudgetedDelay))
		}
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
