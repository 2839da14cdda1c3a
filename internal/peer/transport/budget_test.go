package transport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestServersOfOneOperatorShareABudgetThatOthersDoNot(t *testing.T) {
	archive := membershiptest.New(3, 6)
	start := func(index int) testServer { return startServer(t, archive.ServerKeys[index], archive.Genesis.Members) }
	target, flooder, sibling, other := start(0), start(2), start(3), start(4)
	var runningCount atomic.Int64
	unblock := make(chan struct{})
	target.Handle("test.vote/1", Options{Priority: PriorityHigh}, echoRequest)
	target.Handle("test.wait/1", Options{}, func(ctx context.Context, _ signing.PublicKey, _ []byte) ([]byte, error) {
		runningCount.Add(1)
		select {
		case <-unblock:
		case <-ctx.Done():
		}
		return nil, nil
	})
	for _, server := range []testServer{flooder, sibling, other} {
		server.learnAddress(target)
	}
	for range maxInFlightCount {
		flooder.Send(target.self, "test.wait/1", nil)
	}
	require.WaitUntil(t, waitTimeout, "the budget is in use", func() bool { return runningCount.Load() == maxInFlightCount })
	if _, err := sibling.Call(t.Context(), target.self, echoMethod, nil); !errors.Is(err, ErrOverloaded) {
		t.Errorf("Call from the same operator = %v, expected ErrOverloaded", err)
	}
	if _, err := sibling.Call(t.Context(), target.self, "test.vote/1", nil); err != nil {
		t.Errorf("Call at another priority = %v", err)
	}
	other.requireEcho(t, target)
	close(unblock)
	require.WaitUntil(t, waitTimeout, "the budget is released", func() bool {
		_, err := sibling.Call(t.Context(), target.self, echoMethod, nil)
		return err == nil
	})
}

func TestFloodIsThrottledWithBoundedDebt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flooded := &(&Transport{accounts: map[int]*account{}}).getAccount(0).budgets[PriorityNormal]
		admittedCount := 0
		for range 100_000 {
			if flooded.charge(0) <= maxThrottleDelay {
				admittedCount++
			}
		}
		if expected := burstTokenCount + int(tokensPerSecond[PriorityNormal]*2); admittedCount > expected+1 {
			t.Errorf("admittedCount = %d, expected %d", admittedCount, expected)
		}
		time.Sleep(maxThrottleDelay + time.Second)
		if delay := flooded.charge(0); delay != 0 {
			t.Errorf("delay after the flood = %v, expected 0", delay)
		}
	})
}

// fakeConnection has a source address and no socket.
type fakeConnection struct {
	net.Conn
	source   string
	isClosed bool
}

func (c *fakeConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.ParseIP(c.source)} }
func (c *fakeConnection) Close() error         { c.isClosed = true; return nil }

func TestUnadmittedKeysExhaustOnlyTheirOwnPrefix(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var limiter handshakeLimiter
		handshakeCount := 0
		for range 700 {
			if connection := (&fakeConnection{source: "192.0.2.7"}); limiter.begin(connection) {
				handshakeCount++
				limiter.end(connection, false)
			}
		}
		if handshakeCount != failedHandshakeBurst {
			t.Errorf("handshakeCount = %d, expected %d", handshakeCount, failedHandshakeBurst)
		}
		if limiter.begin(&fakeConnection{source: "192.0.2.8"}) || !limiter.begin(&fakeConnection{source: "198.51.100.1"}) {
			t.Error("the limit must apply to the whole /24, and to no other prefix")
		}
	})
}

func TestStalledHandshakesDisplaceOnlyTheirOwnPrefix(t *testing.T) {
	var limiter handshakeLimiter
	honest := &fakeConnection{source: "198.51.100.1"}
	limiter.begin(honest)
	for range 3 * maxPendingHandshakeCount {
		limiter.begin(&fakeConnection{source: "2001:db8::1"})
	}
	if honest.isClosed || limiter.pendingCount != maxPendingHandshakeCount {
		t.Errorf("isClosed = %v, pendingCount = %d, expected false and %d", honest.isClosed, limiter.pendingCount, maxPendingHandshakeCount)
	}
}

// FuzzReadFrames checks that no byte stream from a member panics or leaks a reservation.
func FuzzReadFrames(f *testing.F) {
	for kind := range kindCount {
		f.Add(append(frameHeader{kind: kind, lane: int(kind) % laneCount, id: 1, size: 2, name: echoMethod}.appendTo(nil), 1, 2))
	}
	f.Add(append(frameHeader{kind: kindRequest, size: 2 * fragmentBytes, name: echoMethod}.appendTo(nil), make([]byte, fragmentBytes+9)...))
	archive := membershiptest.New(2, 2)
	server := startServer(f, archive.ServerKeys[0], archive.Genesis.Members)
	peer := archive.ServerKeys[1].Public()
	f.Fuzz(func(t *testing.T, stream []byte) {
		local, remote := net.Pipe()
		_ = remote.Close()
		l := newLink(server.Transport, peer, tls.Server(local, server.newTLSConfig()), false)
		l.cancel(errIdle) // Nothing is queued or throttled on a closed link.
		l.idleTimer.Stop()
		if err := l.readFrames(bytes.NewReader(stream)); err == nil {
			t.Fatal("readFrames = nil at the end of the stream")
		}
		budget, _ := server.findBudget(peer, PriorityNormal)
		require.WaitUntil(t, waitTimeout, "every reservation is released", func() bool {
			budget.mutex.Lock()
			defer budget.mutex.Unlock()
			return budget.inFlightCount == 0 && budget.inFlightBytes == 0
		})
	})
}
