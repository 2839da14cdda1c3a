package download

import (
	"context"
	"sync/atomic"
	"time"
)

// Reads of one segment wait in a queue when too many are in flight. Without it, a reader that
// falls behind gives each new read its own connection and buffer, which cost several reads, and so
// never catches up. See journal/read-cost.md.
const (
	// maxAdmittedBytes is 16 whole segments, or 1,024 small reads: 10,000 a second at a 100 ms round trip.
	maxAdmittedBytes = 16 * SegmentSize
	minAdmittedBytes = maxAdmittedBytes / 1024
	// maxAdmissionTime is how long a late read still counts, so that slow mirrors cannot stop the queue.
	maxAdmissionTime = 500 * time.Millisecond
)

// admission is one read's share of maxAdmittedBytes. The zero value holds none.
type admission struct {
	queue     *Queue
	byteCount atomic.Int64
}

func (a *admission) acquire(ctx context.Context, queue *Queue, length int64) error {
	byteCount := max(length, minAdmittedBytes)
	if !queue.TryAcquire(byteCount) {
		if err := queue.Acquire(ctx, byteCount); err != nil {
			return err
		}
	}
	a.queue = queue
	a.byteCount.Store(byteCount)
	return nil
}

// release may be called more than once, and concurrently.
func (a *admission) release() {
	if byteCount := a.byteCount.Swap(0); byteCount > 0 {
		a.queue.Release(byteCount)
	}
}
