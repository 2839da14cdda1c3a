package download

import (
	"context"
	"errors"
	"slices"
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
			if synctest.Wait(); !slices.Equal(actual, expected) {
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
