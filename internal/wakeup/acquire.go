package wakeup

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxDeadlineMargin bounds the time before its deadline at which a waiter gives up its turn.
const maxDeadlineMargin = time.Second

// AcquireInTime is queue.Acquire, except that a caller whose wait has used four fifths of its time,
// and all but maxDeadlineMargin, passes its turn on and waits for its deadline. Otherwise a long
// queue admits only work that is then cancelled, and never becomes shorter.
func AcquireInTime(ctx context.Context, queue *semaphore.Weighted, weight int64) error {
	start := time.Now()
	if err := queue.Acquire(ctx, weight); err != nil {
		return err
	}
	if deadline, ok := ctx.Deadline(); !ok || time.Until(deadline) >= min(time.Since(start)/4, maxDeadlineMargin) {
		return nil
	}
	queue.Release(weight)
	<-ctx.Done()
	return ctx.Err()
}
