package download

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
)

const (
	// minSilenceTime is how long requests must stay unanswered before their mirror counts as silent.
	minSilenceTime = time.Second
	// A mirror gets no further request while this many are unanswered and it is silent, or, for a
	// hedge, suspected. The reads wait for its response without a goroutine for each mirror, and do
	// not all ask all of their mirrors at once when an outage ends.
	maxSilentInFlight    = 2
	maxSuspectedInFlight = 16
	// silencePollInterval is how often a waiting read checks for that response.
	silencePollInterval = 200 * time.Millisecond
	// maxPolledMirrorCount bounds the mirrors that it checks.
	maxPolledMirrorCount = 32
)

// silence tracks a mirror that accepts or drops requests without answering, as a paused or
// partitioned one does. Any response ends it, so an overloaded mirror does not count as silent.
type silence struct {
	// respondedAt is the time of the last response or refusal, in Unix nanoseconds.
	respondedAt atomic.Int64
	// suspectedSince is the start of the first late request since then, or 0.
	suspectedSince atomic.Int64
	// isConfirmed is set once requests have stayed unanswered for the threshold of recordTimeout.
	isConfirmed atomic.Bool
	// endedAt is the time of the last response that ended a confirmed silence.
	endedAt atomic.Int64
	// mutex orders the changes of the last three fields.
	mutex sync.Mutex
}

// isSuspected reports whether a request was late and the mirror has sent nothing since.
func (s *silence) isSuspected() bool { return s.suspectedSince.Load() != 0 }

// recordTimeout notes that a request that began at start is late and unanswered at now.
func (s *silence) recordTimeout(start, now time.Time, threshold time.Duration) {
	if s.respondedAt.Load() >= start.UnixNano() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.suspectedSince.CompareAndSwap(0, start.UnixNano())
	if time.Duration(now.UnixNano()-s.suspectedSince.Load()) >= threshold {
		s.isConfirmed.Store(true)
	}
}

func (s *silence) recordResponse(now time.Time) {
	s.respondedAt.Store(now.UnixNano())
	if !s.isSuspected() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.suspectedSince.Store(0)
	if s.isConfirmed.Swap(false) {
		s.endedAt.Store(now.UnixNano())
	}
}

// isSaturated reports whether a further request to a mirror with inFlight of them must be deferred.
func (d *Downloader) isSaturated(health *mirrorHealth, inFlight int32, isHedge bool) bool {
	since := health.silence.suspectedSince.Load()
	if since == 0 || inFlight < maxSilentInFlight {
		return false
	}
	return isHedge && inFlight >= maxSuspectedInFlight ||
		health.silence.isConfirmed.Load() && time.Since(time.Unix(0, since)) >= d.options.StallTimeout/10
}

// waitForDeferred returns when a mirror that failures lists as deferred has responded to another
// read, or after a quarter of the stall timeout. It reports false at once if nothing was deferred.
func (d *Downloader) waitForDeferred(ctx context.Context, failed *Error) bool {
	var deferred []*mirrorHealth
	for _, failure := range failed.Failures {
		if errors.Is(failure.Err, errDeferred) && len(deferred) < maxPolledMirrorCount {
			deferred = append(deferred, d.health.lookup(failure.Mirror.URL))
		}
	}
	if len(deferred) == 0 && !errors.Is(failed.SearchError, errFallbackBusy) {
		return false
	}
	hasResponded := func(health *mirrorHealth) bool { return !health.silence.isSuspected() }
	for start := time.Now(); time.Since(start) < d.options.StallTimeout/4; {
		interval := silencePollInterval
		if d.starvation.isActive(time.Now()) {
			interval = maxStarvationTime
		}
		if wakeup.Sleep(ctx, interval/2+rand.N(interval)) != nil || slices.ContainsFunc(deferred, hasResponded) {
			break
		}
	}
	return true
}

// IsSilent reports whether the mirror at baseURL has left reads unanswered for at least a second,
// and has not responded since.
func (d *Downloader) IsSilent(baseURL string) bool {
	return d.health.lookup(baseURL).silence.isConfirmed.Load()
}
