package simulation

import (
	"container/heap"
	"time"
)

// eventQueue runs actions in order of time, and of insertion at equal times.
type eventQueue struct {
	now        time.Duration
	eventCount int
	events     eventHeap
	sequence   int
}

type event struct {
	at       time.Duration
	sequence int
	action   func()
}

// eventHeap implements [heap.Interface]. The queue uses [heap.Fix] only, which allocates nothing.
type eventHeap []event

func (h eventHeap) Len() int      { return len(h) }
func (h eventHeap) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h eventHeap) Less(i, j int) bool {
	return h[i].at < h[j].at || h[i].at == h[j].at && h[i].sequence < h[j].sequence
}
func (h *eventHeap) Push(value any) { *h = append(*h, value.(event)) }
func (h *eventHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (q *eventQueue) runAfter(delay time.Duration, action func()) {
	q.sequence++
	q.events = append(q.events, event{q.now + delay, q.sequence, action})
	heap.Fix(&q.events, len(q.events)-1)
}

// runNext runs the next event. If none is due by deadline, it moves to deadline and returns false.
func (q *eventQueue) runNext(deadline time.Duration) bool {
	if len(q.events) == 0 || q.events[0].at > deadline {
		q.now = max(q.now, deadline)
		return false
	}
	next, last := q.events[0], len(q.events)-1
	q.events[0], q.events = q.events[last], q.events[:last]
	if last > 0 {
		heap.Fix(&q.events, 0)
	}
	q.now = next.at
	q.eventCount++
	next.action()
	return true
}
