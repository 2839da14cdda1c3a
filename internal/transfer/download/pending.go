package download

import (
	"context"
	"sync"
	"sync/atomic"
)

// A new connection is pending until its first byte arrives. The scheduler needs seconds to find a
// server silent, in which a busy process could use up its descriptors on it.
const (
	// reservedPendingCount connections to one mirror may always be pending.
	reservedPendingCount = 2
	// maxSharedPendingCount bounds the further ones of the process, however many Downloaders it has.
	maxSharedPendingCount = 2048
)

var sharedPendingCount atomic.Int32

func tryIncrement(count *atomic.Int32, limit int32) bool {
	if count.Add(1) <= limit {
		return true
	}
	count.Add(-1)
	return false
}

// acquirePending waits until a further connection to e may be pending, and returns the idempotent function that ends
// that state. If another request returns a connection to e first, it returns that as reused instead.
func (e *endpoint) acquirePending(ctx context.Context) (release func(), reused *connection, _ error) {
	releaseReserved := sync.OnceFunc(func() { <-e.reservedSlots })
	select {
	case e.reservedSlots <- struct{}{}:
		return releaseReserved, nil, nil
	default:
	}
	if tryIncrement(&sharedPendingCount, maxSharedPendingCount) {
		return sync.OnceFunc(func() { sharedPendingCount.Add(-1) }), nil, nil
	}
	select {
	case e.reservedSlots <- struct{}{}:
		return releaseReserved, nil, nil
	case reused = <-e.returnedConnections:
		return nil, reused, nil
	case <-ctx.Done():
		return nil, nil, context.Cause(ctx)
	}
}
