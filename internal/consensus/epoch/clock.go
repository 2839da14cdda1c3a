package epoch

import (
	"math"
	"time"
)

// Never is the deadline of a machine that waits for nothing.
const Never = time.Duration(math.MaxInt64)

// maxResendShift caps the interval between resends at one round timeout, which bounds the delay after a quorum's return.
const maxResendShift = 2

// clock holds the time of a step, and collects the earliest deadline that the step waits for.
type clock struct{ now, deadline time.Duration }

// hasElapsed reports whether deadline has passed. If not, it schedules a Tick no later than it.
func (c *clock) hasElapsed(deadline time.Duration) bool {
	if c.now >= deadline {
		return true
	}
	c.deadline = min(c.deadline, deadline)
	return false
}

// resendTimer spaces the copies of a message that awaits answers. The zero value has expired.
type resendTimer struct {
	expiresAt time.Duration
	// count is the number of times that it has expired.
	count int
}

// expire reports whether a copy is due, and schedules the next.
func (t *resendTimer) expire(c *clock, roundTimeout time.Duration) bool {
	if !c.hasElapsed(t.expiresAt) {
		return false
	}
	t.expiresAt = c.now + roundTimeout/4<<min(t.count, maxResendShift)
	t.count++
	c.hasElapsed(t.expiresAt)
	return true
}
