package download

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// minSilenceTime is how long requests must stay unanswered before their mirror counts as silent.
	minSilenceTime = time.Second
	// silentProbeInterval is the time between new connections to a mirror whose circuit is open.
	silentProbeInterval = time.Second
)

// silence tracks a mirror that accepts or drops requests without answering, as a paused or
// partitioned one does. Any response ends it, so an overloaded mirror does not count as silent.
type silence struct {
	// respondedAt is the time of the last response or refusal, in Unix nanoseconds.
	respondedAt atomic.Int64
	// duration is how long requests have been observed to stay unanswered since then.
	duration atomic.Int64
	// isConfirmed is set once duration reaches the threshold of recordTimeout.
	isConfirmed atomic.Bool

	mutex sync.Mutex
	since time.Time
	// probeCount requests have passed the open circuit and are running. The last started at probedAt.
	probeCount int
	probedAt   time.Time
	// changed, if not nil, is closed by a response or by the end of the last probe.
	changed chan struct{}
}

// isSuspected reports whether a request was late and the mirror has sent nothing since.
func (s *silence) isSuspected() bool { return s.duration.Load() > 0 }

// recordTimeout notes that a request that began at start is late and unanswered at now.
func (s *silence) recordTimeout(start, now time.Time, threshold time.Duration) {
	if s.respondedAt.Load() >= start.UnixNano() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isSuspected() {
		s.since = start
	}
	duration := max(now.Sub(s.since), 1)
	s.duration.Store(int64(duration))
	s.isConfirmed.Store(s.isConfirmed.Load() || duration >= threshold)
}

func (s *silence) recordResponse(now time.Time) {
	if s.respondedAt.Store(now.UnixNano()); !s.isSuspected() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.duration.Store(0)
	s.isConfirmed.Store(false)
	s.notifyWaiters()
}

func (s *silence) notifyWaiters() {
	if s.changed != nil {
		close(s.changed)
		s.changed = nil
	}
}

// isCircuitOpen reports whether the mirror has been silent for a quarter of stallTimeout.
func (s *silence) isCircuitOpen(stallTimeout time.Duration) bool {
	return s.isConfirmed.Load() && time.Duration(s.duration.Load()) >= stallTimeout/4
}

// passCircuit calls send, unless the circuit stays open for stallTimeout. An open circuit passes
// one probe in each silentProbeInterval, and the other requests once the mirror responds. Without
// it, each read of an unreachable file holds a socket to each holder for stallTimeout.
func (s *silence) passCircuit(ctx context.Context, stallTimeout time.Duration, send func() error) error {
	for start := time.Now(); s.isCircuitOpen(stallTimeout); {
		elapsed := time.Since(start)
		if elapsed >= stallTimeout {
			return errStalled
		}
		// A probe that starts late would double the time until its read fails.
		mayProbe := elapsed < stallTimeout/4
		isProbe, changed := s.startProbe(mayProbe)
		if isProbe {
			defer s.finishProbe()
			break
		}
		delay := stallTimeout - elapsed
		if mayProbe {
			delay = min(delay, silentProbeInterval)
		}
		select {
		case <-changed:
		case <-time.After(delay):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return send()
}

// startProbe reports whether the caller may send its request. If not, it waits for changed.
func (s *silence) startProbe(mayProbe bool) (isProbe bool, changed <-chan struct{}) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isSuspected() || mayProbe && (s.probeCount == 0 || time.Since(s.probedAt) >= silentProbeInterval) {
		s.probeCount, s.probedAt = s.probeCount+1, time.Now()
		return true, nil
	}
	if s.changed == nil {
		s.changed = make(chan struct{})
	}
	return false, s.changed
}

func (s *silence) finishProbe() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.probeCount--; s.probeCount == 0 {
		s.notifyWaiters()
	}
}

// IsSilent reports whether the mirror at baseURL has left reads unanswered for at least a second,
// and has not responded since.
func (d *Downloader) IsSilent(baseURL string) bool {
	return d.health.lookup(baseURL).silence.isConfirmed.Load()
}
