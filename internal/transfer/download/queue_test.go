package download

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestQueueAdmitsTheNewestFirstOnlyWithABacklog(t *testing.T) {
	for delay, expected := range map[time.Duration][]int{0: {0, 1, 2}, maxOrderedWait: {2, 1, 0}} {
		synctest.Test(t, func(t *testing.T) {
			queue := New(Options{}).NewQueue(1)
			queue.TryAcquire(1)
			var actual []int
			for index := range 3 {
				go func() {
					if err := queue.Acquire(t.Context(), 1); err == nil {
						actual = append(actual, index)
						queue.Release(1)
					}
				}()
				synctest.Wait()
			}
			time.Sleep(delay)
			queue.Release(1)
			synctest.Wait()
			if !slices.Equal(actual, expected) {
				t.Errorf("order after delay=%v is %v, expected %v", delay, actual, expected)
			}
		})
	}
}

func TestCancelledWaiterDoesNotBlockTheQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := New(Options{}).NewQueue(4)
		queue.TryAcquire(3)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := queue.Acquire(ctx, 2); !errors.Is(err, context.DeadlineExceeded) || !queue.TryAcquire(1) || queue.TryAcquire(1) {
			t.Errorf("err=%v used=%d, expected context.DeadlineExceeded and room for exactly 1", err, queue.used)
		}
	})
}

func TestStarvedProcessAdmitsLessAndPostponesHedges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		downloader := New(Options{})
		queue, running := downloader.NewQueue(starvedCapacityDivisor), []*attempt{{start: time.Now()}}
		queue.TryAcquire(1)
		time.Sleep(time.Second)
		downloader.starvation.recordTimer(running[0].start)
		for _, expected := range []bool{false, true} {
			isAdmitted, isHedged := queue.TryAcquire(1), downloader.computeHedgeTime(running).Before(time.Now())
			if isAdmitted != expected || isHedged != expected {
				t.Errorf("isAdmitted=%v isHedged=%v, expected %v", isAdmitted, isHedged, expected)
			}
			time.Sleep(maxStarvationTime)
		}
	})
}

// A cold client on a distant link finds every mirror late, and must not ask all of them.
func TestLateMirrorsWithoutBudgetAreReplacedAfterTheLongDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		downloader, start := New(Options{}), time.Now()
		downloader.hedges.debt.Store(1 << 30)
		running := []*attempt{{start: start, health: new(mirrorHealth), isHedged: true}, {start: start, health: new(mirrorHealth)}}
		for silentSeconds, expected := range []time.Duration{unbudgetedDelayFactor * initialHedgeDelay, minUnbudgetedDelay} {
			running[0].health.silence.recordTimeout(start, start.Add(time.Duration(silentSeconds)*time.Second), minSilenceTime)
			if actual := downloader.computeHedgeTime(running).Sub(start); actual != expected {
				t.Errorf("hedge delay with isSilent=%v is %v, expected %v", running[0].isSilent(), actual, expected)
			}
		}
	})
}

// countExpiredWaiters queues 1,000 reads a second, each with a 10 s deadline, for 30 s. After stallTime
// the queue serves ratePerSecond of them. It returns how many expired while waiting, and while being served.
func countExpiredWaiters(t *testing.T, stallTime time.Duration, ratePerSecond int) (waitingCount, runningCount int64) {
	const capacity = 100
	var waiting, running atomic.Int64
	synctest.Test(t, func(t *testing.T) {
		queue := New(Options{}).NewQueue(capacity)
		queue.TryAcquire(capacity)
		time.AfterFunc(stallTime, func() { queue.Release(capacity) })
		var reads sync.WaitGroup
		for range 30_000 / 10 {
			for range 10 {
				reads.Go(func() {
					ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
					defer cancel()
					if queue.Acquire(ctx, 1) != nil {
						waiting.Add(1)
						return
					}
					defer queue.Release(1)
					time.Sleep(capacity * time.Second / time.Duration(ratePerSecond))
					if ctx.Err() != nil {
						running.Add(1)
					}
				})
			}
			time.Sleep(10 * time.Millisecond)
		}
		reads.Wait()
	})
	return waiting.Load(), running.Load()
}

func TestBacklogThatCanMeetItsDeadlinesLosesNoRead(t *testing.T) {
	if waitingCount, runningCount := countExpiredWaiters(t, 6*time.Second, 1500); waitingCount+runningCount != 0 {
		t.Errorf("waitingCount=%d and runningCount=%d reads expired, expected none", waitingCount, runningCount)
	}
}

func TestOverloadedQueueWastesLittleOnReadsThatExpire(t *testing.T) {
	// In arrival order, every read from the 20th second on would expire while being served.
	if waitingCount, runningCount := countExpiredWaiters(t, 0, 500); waitingCount == 0 || runningCount > 200 {
		t.Errorf("waitingCount=%d and runningCount=%d reads expired, expected at most 200 of the latter", waitingCount, runningCount)
	}
}
