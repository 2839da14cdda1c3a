package download

import (
	"container/list"
	"context"
	"errors"
	"sync/atomic"
	"syscall"
	"time"
)

// A new connection is pending until its first response or its failure. Without a bound on them,
// each read holds a socket to each silent mirror for the stall timeout, and the process runs out
// of descriptors for the mirrors that answer. See journal/silent-servers.md.
const (
	// reservedPendingCount connections to one mirror may always be pending.
	reservedPendingCount = 2
	// maxSharedPendingCount bounds the further ones of the process, however many Downloaders it has.
	maxSharedPendingCount = 2048
	// After minRefusalCount refused dials in a row, requests get the last refusal for refusalLifetime.
	// A server that starts needs longer than that to catch up.
	minRefusalCount = 3
	refusalLifetime = 250 * time.Millisecond
)

var sharedPendingCount atomic.Int32

// dialGate admits the new connections to one mirror. The pool's mutex guards it.
type dialGate struct {
	pendingCount int
	// unansweredSince is the time of the first dial since the last response or refusal.
	unansweredSince time.Time
	// refusal is the error of the last of refusalCount dials in a row.
	refusal      error
	refusalCount int
	refusedAt    time.Time
	// waiters holds a channel with capacity 1 for each waiting request, the newest last.
	waiters list.List
}

// tryAcquire counts one more pending connection if the limits allow it. A mirror that has been
// silent for a quarter of stallTimeout gets only its reserved ones.
func (g *dialGate) tryAcquire(stallTimeout time.Duration) bool {
	if g.unansweredSince.IsZero() {
		g.unansweredSince = time.Now()
	}
	if g.pendingCount >= reservedPendingCount {
		if time.Since(g.unansweredSince) >= stallTimeout/4 || openConnectionCount.Load() >= maxAmpleConnections {
			return false
		}
		if sharedPendingCount.Add(1) > maxSharedPendingCount {
			sharedPendingCount.Add(-1)
			return false
		}
	}
	g.pendingCount++
	return true
}

// findRefusal returns the error of a mirror that has refused a dial within refusalLifetime, or nil.
func (g *dialGate) findRefusal() error {
	if g.refusalCount < minRefusalCount || time.Since(g.refusedAt) >= refusalLifetime {
		return nil
	}
	return g.refusal
}

// recordDial takes the result of a dial that was not cancelled.
func (p *connectionPool) recordDial(target *endpoint, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if gate := &target.gate; err == nil || isTimeout(err) || errors.Is(err, syscall.EMFILE) {
		gate.refusalCount = 0
	} else {
		gate.refusal, gate.refusalCount, gate.refusedAt = err, gate.refusalCount+1, time.Now()
		p.refusals.recordRefusal()
	}
}

// wakeWaiter wakes the newest waiter, which is the least likely to be near its deadline.
func (g *dialGate) wakeWaiter() {
	if newest := g.waiters.Back(); newest != nil {
		g.waiters.Remove(newest).(chan struct{}) <- struct{}{}
	}
}

// releasePending ends a pending connection to target.
func (p *connectionPool) releasePending(target *endpoint, isAnswered bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	gate := &target.gate
	gate.pendingCount--
	if gate.pendingCount >= reservedPendingCount {
		sharedPendingCount.Add(-1)
	}
	if isAnswered {
		gate.unansweredSince = time.Time{}
	}
	gate.wakeWaiter()
}

// waitForConnection returns nil when the caller may dial target, and must then call releasePending.
// If a connection becomes idle while it waits, it returns that one instead.
func (p *connectionPool) waitForConnection(ctx context.Context, target *endpoint) (*connection, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	gate := &target.gate
	if err := gate.findRefusal(); err != nil || gate.tryAcquire(p.stallTimeout) {
		return nil, err
	}
	woken, timeout := make(chan struct{}, 1), time.After(p.stallTimeout)
	for {
		waiter := gate.waiters.PushBack(woken)
		p.mutex.Unlock()
		var err error
		select {
		case <-woken:
		case <-timeout:
			err = errStalled
		case <-ctx.Done():
			err = ctx.Err()
		}
		p.mutex.Lock()
		gate.waiters.Remove(waiter)
		if err != nil {
			if len(woken) > 0 {
				gate.wakeWaiter()
			}
			return nil, err
		}
		if idle := p.removeIdle(target); idle != nil || gate.tryAcquire(p.stallTimeout) {
			gate.wakeWaiter() // There may be room for it too.
			return idle, nil
		}
	}
}
