package workqueue

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func newClientContext(t *testing.T, index byte) context.Context {
	return WithClient(t.Context(), func() netip.Prefix { return netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, index}), 32) })
}

func TestClientsGetSlotsInTurnAndAdmittedStepsComeFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := New(Config{SlotCount: 1})
		held, err := queue.Acquire(t.Context())
		require.NoError(t, err)
		var actual []string
		var requests sync.WaitGroup
		for _, name := range []string{"a1", "a2", "aX", "aY", "b1", "c1"} {
			requests.Go(func() {
				slot, err := queue.acquireSlot(newClientContext(t, name[0]), name[1] > '9')
				require.NoError(t, err)
				defer slot.Release()
				actual = append(actual, name)
			})
			synctest.Wait()
		}
		held.Release()
		requests.Wait()
		if expected := []string{"aX", "b1", "c1", "aY", "a1", "a2"}; !slices.Equal(actual, expected) {
			t.Errorf("order = %q, expected %q", actual, expected)
		}
	})
}

func TestWaitEndsWithItsContextOrMaxWaitAndABacklogIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := New(Config{SlotCount: 1})
		held, err := queue.Acquire(t.Context())
		require.NoError(t, err)
		checkWait := func(ctx context.Context, expectedErr error, expected time.Duration) {
			startedAt := time.Now()
			if _, err := queue.Acquire(ctx); !errors.Is(err, expectedErr) || time.Since(startedAt) != expected {
				t.Errorf("Acquire = %v after %v, expected %v after %v", err, time.Since(startedAt), expectedErr, expected)
			}
		}
		ctx, cancel := context.WithTimeout(newClientContext(t, 1), time.Second)
		defer cancel()
		checkWait(ctx, context.DeadlineExceeded, time.Second)
		go checkWait(newClientContext(t, 1), ErrBusy, DefaultMaxWait)
		time.Sleep(DefaultMaxWait/2 + time.Second)
		checkWait(newClientContext(t, 1), ErrBusy, 0)
		checkWait(newClientContext(t, 2), ErrBusy, DefaultMaxWait)
		held.Release()
		held.Release()
		if queue.usedCount != 0 || len(queue.clients) != 0 || queue.turns.Len() != 0 {
			t.Errorf("usedCount=%d clientCount=%d turnCount=%d, expected an empty queue", queue.usedCount, len(queue.clients), queue.turns.Len())
		}
	})
}

func TestFloodOfOneClientLeavesAnotherItsShareOfTheCPU(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const floodDuration, workDuration = 1000 * time.Second, 100 * time.Millisecond
		queue, startedAt := New(Config{SlotCount: 1, CoreShare: 0.1}), time.Now()
		var busyTime time.Duration
		work := func() error { time.Sleep(workDuration); busyTime += workDuration; return nil }
		var flood sync.WaitGroup
		for range 100 {
			flood.Go(func() {
				for time.Since(startedAt) < floodDuration {
					_ = queue.Run(newClientContext(t, 1), work)
					time.Sleep(time.Second)
				}
			})
		}
		for time.Since(startedAt) < floodDuration {
			require.NoError(t, queue.Run(newClientContext(t, 2), work))
		}
		flood.Wait()
		if expected := BurstDuration + time.Since(startedAt)/10; (busyTime - expected).Abs() > time.Second {
			t.Errorf("busyTime=%v, expected %v", busyTime, expected)
		}
	})
}

func TestPanicReleasesItsSlot(t *testing.T) {
	queue := New(Config{SlotCount: 1, MaxWait: NoWait})
	func() {
		defer func() { _ = recover() }()
		_ = queue.Run(t.Context(), func() error { panic("fault") })
	}()
	require.NoError(t, queue.Run(t.Context(), func() error { return nil }))
}

func TestWorkWithinItsAllowanceRefusesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := New(Config{SlotCount: 1, CoreShare: 0.1})
		for range 20 {
			slot, err := queue.Acquire(newClientContext(t, 1))
			require.NoError(t, err)
			if slot.ExtraTime = slot.ComputeAllowance(); slot.ExtraTime < time.Second {
				t.Errorf("allowance=%v, expected at least 1s", slot.ExtraTime)
			}
			slot.Release()
			require.NoError(t, queue.Run(newClientContext(t, 2), func() error { return nil }))
		}
	})
}
