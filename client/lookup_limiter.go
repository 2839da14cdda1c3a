package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxReadLookupCount bounds the concurrent lookups of one client's reads. Further reads wait, and often find their
	// pages cached by then. Without a bound, slow answers make a cold client send one lookup for every read.
	maxReadLookupCount = 128
	// lookupSlotTimeout frees the slot of a slow lookup, so that stalled servers cannot stop the other reads. It
	// applies only once another slot has been released within it: if all lookups are slow, more of them only add load.
	lookupSlotTimeout = 400 * time.Millisecond
	// probeSlotCount slots time out without that condition, to find out whether the waiting reads would be faster.
	probeSlotCount = maxReadLookupCount / 8
	// maxLookupSlotTime frees any slot.
	maxLookupSlotTime = 2 * time.Second
)

// lookupLimiter is a semaphore whose slots time out.
type lookupLimiter struct {
	// freeSlots holds the index of each free slot.
	freeSlots chan int
	// timelyRelease is closed and replaced whenever a slot is released within lookupSlotTimeout.
	timelyRelease atomic.Pointer[chan struct{}]
}

func newLookupLimiter() *lookupLimiter {
	l := &lookupLimiter{freeSlots: make(chan int, maxReadLookupCount)}
	for index := range maxReadLookupCount {
		l.freeSlots <- index
	}
	l.timelyRelease.Store(new(make(chan struct{})))
	return l
}

// acquireSlot waits until a read may send a lookup. release may be called more than once.
func (l *lookupLimiter) acquireSlot(ctx context.Context) (release func(), err error) {
	var index int
	select {
	case index = <-l.freeSlots:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	timelyRelease, released := *l.timelyRelease.Load(), make(chan struct{})
	timer := time.AfterFunc(lookupSlotTimeout, func() {
		if index >= probeSlotCount {
			select {
			case <-timelyRelease:
			case <-released:
			case <-time.After(maxLookupSlotTime - lookupSlotTimeout):
			}
		}
		l.freeSlots <- index
	})
	return sync.OnceFunc(func() {
		close(released)
		if timer.Stop() {
			close(*l.timelyRelease.Swap(new(make(chan struct{}))))
			l.freeSlots <- index
		}
	}), nil
}
