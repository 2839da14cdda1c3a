package client

import (
	"context"
	"sync"
	"time"
)

const (
	// maxReadLookupCount bounds the concurrent lookups of one client's reads. Further reads wait, and often find their
	// pages cached by then. Without a bound, slow answers make a cold client send one lookup for every read.
	maxReadLookupCount = 128
	// lookupSlotTimeout frees the slot of a slow lookup, so that stalled servers cannot stop the other reads.
	lookupSlotTimeout = 400 * time.Millisecond
)

// lookupLimiter has one element for each lookup that occupies a slot.
type lookupLimiter chan struct{}

func newLookupLimiter() lookupLimiter { return make(lookupLimiter, maxReadLookupCount) }

// acquireSlot waits until a read may send a lookup. release may be called more than once.
func (l lookupLimiter) acquireSlot(ctx context.Context) (release func(), err error) {
	select {
	case l <- struct{}{}:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	freeSlot := sync.OnceFunc(func() { <-l })
	timer := time.AfterFunc(lookupSlotTimeout, freeSlot)
	return func() {
		timer.Stop()
		freeSlot()
	}, nil
}
