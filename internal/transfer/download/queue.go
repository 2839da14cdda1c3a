package download

import (
	"container/list"
	"context"
	"sync"
	"time"
)

const (
	// A Queue admits the newest caller first once the oldest has less than minRemainingTime, and less than
	// it has waited, until its deadline. For a caller without a deadline, that is after maxOrderedWait.
	minRemainingTime = 2 * time.Second
	maxOrderedWait   = 4 * time.Second
	// starvedCapacityDivisor divides a Queue's capacity while the process is starved.
	starvedCapacityDivisor = 4
)

// Queue is a weighted semaphore for work that has deadlines. It admits callers in order while the oldest
// can still finish. After that it admits the newest first: the oldest would be cancelled in progress,
// which costs its connection, and the backlog would never end. It is safe for concurrent use.
type Queue struct {
	capacity   int64
	starvation *starvation

	mutex sync.Mutex
	used  int64
	// waiters holds a *queueWaiter for each blocked caller, the newest last.
	waiters list.List
}

type queueWaiter struct {
	weight int64
	// orderedUntil is when this waiter, if it is the oldest, makes the queue admit the newest first.
	orderedUntil time.Time
	admitted     chan struct{}
}

func computeOrderedUntil(ctx context.Context) time.Time {
	deadline, ok := ctx.Deadline()
	if !ok {
		return time.Now().Add(maxOrderedWait)
	}
	return deadline.Add(-min(minRemainingTime, time.Until(deadline)/2))
}

// NewQueue returns a Queue that admits less while d finds that the process lacks CPU time.
func (d *Downloader) NewQueue(capacity int64) *Queue {
	return &Queue{capacity: capacity, starvation: &d.starvation}
}

func (q *Queue) hasRoom(weight int64) bool {
	total := q.used + weight
	return q.used == 0 || total <= q.capacity/starvedCapacityDivisor || total <= q.capacity && !q.starvation.isActive(time.Now())
}

// TryAcquire takes weight if that needs no wait.
func (q *Queue) TryAcquire(weight int64) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.waiters.Len() > 0 || !q.hasRoom(weight) {
		return false
	}
	q.used += weight
	return true
}

// Acquire takes weight, or returns the error of ctx.
func (q *Queue) Acquire(ctx context.Context, weight int64) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	waiter := &queueWaiter{weight: weight, orderedUntil: computeOrderedUntil(ctx), admitted: make(chan struct{})}
	q.mutex.Lock()
	element := q.waiters.PushBack(waiter)
	q.admitWaiters()
	q.mutex.Unlock()
	select {
	case <-waiter.admitted:
		return nil
	case <-ctx.Done():
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-waiter.admitted:
		q.used -= weight
	default:
		q.waiters.Remove(element)
	}
	q.admitWaiters()
	return ctx.Err()
}

// Release returns weight.
func (q *Queue) Release(weight int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.used -= weight
	q.admitWaiters()
}

func (q *Queue) admitWaiters() {
	for q.waiters.Len() > 0 {
		next := q.waiters.Front()
		if !time.Now().Before(next.Value.(*queueWaiter).orderedUntil) {
			next = q.waiters.Back()
		}
		waiter := next.Value.(*queueWaiter)
		if !q.hasRoom(waiter.weight) {
			return
		}
		q.used += waiter.weight
		q.waiters.Remove(next)
		close(waiter.admitted)
	}
}
