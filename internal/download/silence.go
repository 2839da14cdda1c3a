package download

import (
	"sync"
	"sync/atomic"
	"time"
)

// minSilenceTime is how long requests must stay unanswered before their mirror counts as silent.
const minSilenceTime = time.Second

// silence tracks a mirror that accepts or drops requests without answering, as a paused or
// partitioned one does. Any response ends it, so an overloaded mirror does not count as silent.
type silence struct {
	// respondedAt is the time of the last response or refusal, in Unix nanoseconds.
	respondedAt atomic.Int64
	// suspectedSince is the start of the first late request since then, or 0.
	suspectedSince atomic.Int64
	// isConfirmed is set once requests have stayed unanswered for the threshold of recordTimeout.
	isConfirmed atomic.Bool
	// mutex orders the changes of the last two fields.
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
	if s.respondedAt.Store(now.UnixNano()); !s.isSuspected() {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.suspectedSince.Store(0)
	s.isConfirmed.Store(false)
}

// IsSilent reports whether the mirror at baseURL has left reads unanswered for at least a second,
// and has not responded since.
func (d *Downloader) IsSilent(baseURL string) bool {
	return d.health.lookup(baseURL).silence.isConfirmed.Load()
}
