package transport

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// startPair returns two members. Only the first knows the other's address.
func startPair(t testing.TB, modifiers ...func(*Config)) (first, second testServer) {
	archive := membershiptest.New(2, 2)
	first = startServer(t, archive.ServerKeys[0], archive.Genesis.Members, modifiers...)
	second = startServer(t, archive.ServerKeys[1], archive.Genesis.Members, modifiers...)
	first.learnAddress(second)
	return first, second
}

func TestConcurrentCallsShareOneLinkInBothDirections(t *testing.T) {
	first, second := startPair(t)
	first.requireEcho(t, second)
	var calls sync.WaitGroup
	for _, size := range []int{0, 1, fragmentBytes - 1, fragmentBytes, fragmentBytes + 1, 2 * fragmentBytes, maxSmallBytes + 1, 3 << 20} {
		for _, pair := range [][2]testServer{{first, second}, {second, first}, {first, first}} {
			calls.Go(func() {
				expected := make([]byte, size)
				_, _ = rand.Read(expected)
				if actual, err := pair[0].Call(t.Context(), pair[1].self, echoMethod, expected); err != nil || !bytes.Equal(actual, expected) {
					t.Errorf("Call(size=%d) returned %d other bytes, err=%v", size, len(actual), err)
				}
			})
		}
	}
	calls.Wait()
	if first.countLinks() != 1 || second.countLinks() != 1 {
		t.Errorf("link counts = %d and %d, expected 1", first.countLinks(), second.countLinks())
	}
}

func TestSendNamesTheAuthenticatedSender(t *testing.T) {
	first, second := startPair(t)
	senders := make(chan signing.PublicKey, 1)
	second.Handle("test.note/1", Options{}, func(_ context.Context, from signing.PublicKey, _ []byte) ([]byte, error) {
		senders <- from
		return nil, nil
	})
	first.Send(second.self, "test.note/1", nil)
	if actual := <-senders; actual != first.self {
		t.Errorf("from = %s, expected %s", actual, first.self)
	}
}

func TestRefusalNamesItsCauseAndKeepsTheLink(t *testing.T) {
	first, second := startPair(t)
	second.Handle("test.small/1", Options{MaxBytes: 10}, echoRequest)
	second.Handle("test.fail/1", Options{}, func(context.Context, signing.PublicKey, []byte) ([]byte, error) {
		return nil, errors.New("disk is full" + strings.Repeat("!", 2*maxErrorBytes))
	})
	for _, test := range []struct {
		method   string
		size     int
		expected string
	}{
		{"test.small/1", 3 * fragmentBytes, "size=48000 exceeds 10 bytes"},
		{"test.absent/1", 1, "is unknown"},
		{"test.fail/1", 1, "disk is full"},
		{echoMethod, MaxMessageBytes + 1, "must be at most"},
	} {
		if _, err := first.Call(t.Context(), second.self, test.method, make([]byte, test.size)); err == nil || !strings.Contains(err.Error(), test.expected) {
			t.Errorf("Call(%s, size=%d) = %v, expected %q", test.method, test.size, err, test.expected)
		}
	}
	if first.countLinks() != 1 {
		t.Errorf("link count = %d, expected 1", first.countLinks())
	}
	first.requireEcho(t, second)
}

func TestKeyOutsideTheMembershipIsRefused(t *testing.T) {
	_, member := startPair(t)
	outsider := startServer(t, signing.GenerateKey(), member.config.Members())
	outsider.learnAddress(member)
	if _, err := outsider.Call(t.Context(), member.self, echoMethod, nil); !errors.Is(err, ErrNotMember) {
		t.Errorf("Call = %v, expected ErrNotMember", err)
	}
	if member.countLinks() != 0 {
		t.Errorf("link count = %d, expected 0", member.countLinks())
	}
}

func TestDialRefusesAServerWithAnotherKey(t *testing.T) {
	first, second := startPair(t)
	first.SetAddress(signing.PublicKey{1}, second.config.Listener.Addr().String())
	if _, err := first.Call(t.Context(), signing.PublicKey{1}, echoMethod, nil); err == nil || !strings.Contains(err.Error(), "has key "+second.self.String()) {
		t.Errorf("Call = %v, expected an error that names the actual key", err)
	}
}

func TestServerWithAnOldLedgerCallsAPeerThatItDoesNotKnow(t *testing.T) {
	oldArchive, newArchive := membershiptest.New(1, 1), membershiptest.New(2, 2)
	behind := startServer(t, newArchive.ServerKeys[0], oldArchive.Genesis.Members)
	newcomer := startServer(t, newArchive.ServerKeys[1], newArchive.Genesis.Members)
	behind.learnAddress(newcomer)
	behind.requireEcho(t, newcomer)
	if _, err := newcomer.Call(t.Context(), behind.self, echoMethod, nil); !errors.Is(err, ErrNotMember) {
		t.Errorf("Call over the outbound link = %v, expected ErrNotMember", err)
	}
}

func TestBlockingCutsBothDirectionsUntilItIsLifted(t *testing.T) {
	first, second := startPair(t)
	second.learnAddress(first)
	first.requireEcho(t, second)
	second.SetBlocked([]signing.PublicKey{first.self})
	for _, pair := range [][2]testServer{{first, second}, {second, first}} {
		if _, err := pair[0].Call(t.Context(), pair[1].self, echoMethod, nil); !errors.Is(err, ErrUnreachable) {
			t.Errorf("Call while blocked = %v, expected ErrUnreachable", err)
		}
	}
	require.WaitUntil(t, waitTimeout, "the blocked server notices", func() bool { return !first.IsReachable(second.self) })
	second.SetBlocked(nil)
	require.WaitUntil(t, waitTimeout, "the peer is reachable again", func() bool { return first.IsReachable(second.self) })
	first.requireEcho(t, second)
}

func TestHighPriorityMessageOvertakesALargeOne(t *testing.T) {
	var faults faultyLinks
	first, second := startPair(t, faults.install)
	const largeBytes = MaxMessageBytes
	for _, server := range []testServer{first, second} {
		server.Handle("test.vote/1", Options{Priority: PriorityHigh, MaxBytes: largeBytes}, echoRequest)
	}
	first.requireEcho(t, second)
	faults.writeDelay.Store(int64(10 * time.Millisecond))
	first.Send(second.self, "test.vote/1", make([]byte, largeBytes))
	require.WaitUntil(t, waitTimeout, "the large message is under way", func() bool { return faults.writtenBytes.Load() > 4*fragmentBytes })
	if _, err := first.Call(t.Context(), second.self, "test.vote/1", []byte("vote")); err != nil {
		t.Fatal(err)
	}
	if actual := faults.writtenBytes.Load(); actual >= largeBytes {
		t.Errorf("the vote was answered after %d bytes, expected before the %d of the large message", actual, largeBytes)
	}
}

func TestSilentPeerFailsItsCalls(t *testing.T) {
	var faults faultyLinks
	first, second := startPair(t, faults.install, func(c *Config) { c.PingTimeout = time.Second })
	first.requireEcho(t, second)
	faults.discardsWrites.Store(true)
	if _, err := first.Call(t.Context(), second.self, echoMethod, nil); !errors.Is(err, ErrUnreachable) || !strings.Contains(err.Error(), errSilent.Error()) {
		t.Errorf("Call = %v, expected %v", err, errSilent)
	}
	require.WaitUntil(t, waitTimeout, "the peer is unreachable", func() bool { return !first.IsReachable(second.self) })
}

func TestSlowHandlerIsNotMistakenForAnUnresponsivePeer(t *testing.T) {
	first, second := startPair(t, func(c *Config) { c.PingTimeout, c.IdleTimeout = time.Second, 100*time.Millisecond })
	second.Handle("test.slow/1", Options{}, func(context.Context, signing.PublicKey, []byte) ([]byte, error) {
		time.Sleep(2 * time.Second)
		return nil, nil
	})
	if _, err := first.Call(t.Context(), second.self, "test.slow/1", nil); err != nil {
		t.Error(err)
	}
}

func TestIdleLinkClosesAndThePeerStaysReachable(t *testing.T) {
	first, second := startPair(t, func(c *Config) { c.PingTimeout, c.IdleTimeout = time.Second, 100*time.Millisecond })
	first.requireEcho(t, second)
	require.WaitUntil(t, waitTimeout, "the link closes", func() bool { return first.countLinks()+second.countLinks() == 0 })
	if !first.IsReachable(second.self) {
		t.Error("IsReachable = false after an idle close")
	}
	first.requireEcho(t, second)
}

func TestSimultaneousOpenLeavesOneLink(t *testing.T) {
	first, second := startPair(t, func(c *Config) { c.PingTimeout = time.Second })
	second.learnAddress(first)
	first.Send(second.self, echoMethod, nil)
	second.requireEcho(t, first)
	first.requireEcho(t, second)
	require.WaitUntil(t, waitTimeout, "one link remains", func() bool { return first.countLinks() == 1 && second.countLinks() == 1 })
	first.requireEcho(t, second)
	second.requireEcho(t, first)
}

func TestRestartedPeerIsReachedAtItsNewAddress(t *testing.T) {
	first, second := startPair(t)
	first.requireEcho(t, second)
	second.stop()
	require.WaitUntil(t, waitTimeout, "the peer is unreachable", func() bool { return !first.IsReachable(second.self) })
	restarted := startServer(t, second.config.Key, second.config.Members())
	first.learnAddress(restarted)
	require.WaitUntil(t, waitTimeout, "a call succeeds", func() bool {
		_, err := first.Call(t.Context(), restarted.self, echoMethod, nil)
		return err == nil
	})
}

func BenchmarkCall(b *testing.B) {
	first, second := startPair(b)
	budget, _ := second.findBudget(first.self, PriorityNormal)
	budget.limiter.SetLimit(1e9)
	for b.Loop() {
		first.requireEcho(b, second)
	}
}
