package download

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
)

// A new connection is pending until its first byte arrives. The scheduler needs seconds to find a
// server silent, in which a busy process could use up its descriptors on it.
const (
	// reservedPendingCount connections to one mirror may always be pending.
	reservedPendingCount = 2
	// maxSharedPendingCount bounds the further ones of the process, however many Downloaders it has.
	maxSharedPendingCount = 2048
	pendingPollInterval   = 50 * time.Millisecond
)

var sharedPendingCount atomic.Int32

func tryIncrement(count *atomic.Int32, limit int32) bool {
	if count.Add(1) <= limit {
		return true
	}
	count.Add(-1)
	return false
}

// acquirePending waits until a further connection to e may be pending, and returns the count that includes it.
func (e *endpoint) acquirePending(ctx context.Context) (*atomic.Int32, error) {
	for {
		if tryIncrement(&e.pendingCount, reservedPendingCount) {
			return &e.pendingCount, nil
		}
		if tryIncrement(&sharedPendingCount, maxSharedPendingCount) {
			return &sharedPendingCount, nil
		}
		if err := wakeup.Sleep(ctx, pendingPollInterval); err != nil {
			return nil, err
		}
	}
}

// limitPending returns dial within the bounds on pending connections.
func (e *endpoint) limitPending(dial dialFunc) dialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		count, err := e.acquirePending(ctx)
		if err != nil {
			return nil, err
		}
		release := sync.OnceFunc(func() { count.Add(-1) })
		socket, err := dial(ctx, network, address)
		if err != nil {
			release()
			return nil, err
		}
		return &pendingSocket{socket, release}, nil
	}
}

// pendingSocket calls release after each Read and Close.
type pendingSocket struct {
	net.Conn
	release func()
}

func (s *pendingSocket) Read(data []byte) (int, error) {
	defer s.release()
	return s.Conn.Read(data)
}

func (s *pendingSocket) Close() error {
	defer s.release()
	return s.Conn.Close()
}
