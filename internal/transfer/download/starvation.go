package download

import (
	"sync/atomic"
	"time"
)

const (
	// minStarvationLag is the lateness of a timer from which this process counts as starved.
	minStarvationLag  = 100 * time.Millisecond
	maxStarvationTime = time.Second
)

// starvation tracks whether this process lacks CPU time. Every mirror then seems late or silent, and
// each further request makes that worse, so races postpone their hedges and keep their admission.
type starvation struct {
	// until is in Unix nanoseconds.
	until atomic.Int64
}

// recordTimer takes the time at which a timer that has just woken its goroutine was due.
func (s *starvation) recordTimer(dueAt time.Time) {
	now := time.Now()
	if lag := now.Sub(dueAt); lag >= minStarvationLag {
		s.until.Store(max(s.until.Load(), now.Add(min(2*lag, maxStarvationTime)).UnixNano()))
	}
}

// computeRemainingTime returns the time from start to the end of the starvation, which may be negative.
func (s *starvation) computeRemainingTime(start time.Time) time.Duration {
	return time.Duration(s.until.Load() - start.UnixNano())
}

// isActive ignores a time that a backward step of the clock has left far in the future.
func (s *starvation) isActive(now time.Time) bool {
	remaining := s.computeRemainingTime(now)
	return remaining > 0 && remaining <= 2*maxStarvationTime
}
