package publish

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func runCountedBatches(ctx context.Context, batchCount int, period time.Duration, save func(context.Context, int) error) error {
	return runBatches(ctx, period, func(ctx context.Context, window *batchWindow) (err error) {
		for index := 0; index < batchCount && err == nil; index++ {
			err = window.startBatch(ctx, func() error { return save(ctx, index) })
		}
		return err
	})
}

func TestBatchWindowGrowsOnlyOnAFastMesh(t *testing.T) {
	const period, batchCount = 10 * time.Second, 60
	// The mesh certifies one batch in each interval.
	for interval, expected := range map[time.Duration]int{period / 100: maxBatchWindow, 2 * period: minBatchWindow + 1} {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			runningCount, peakCount, savedCount, mesh := 0, 0, 0, make(chan struct{}, 1)
			err := runCountedBatches(t.Context(), batchCount, period, func(context.Context, int) error {
				mutex.Lock()
				runningCount++
				peakCount = max(peakCount, runningCount)
				mutex.Unlock()
				mesh <- struct{}{}
				time.Sleep(interval)
				<-mesh
				mutex.Lock()
				defer mutex.Unlock()
				runningCount, savedCount = runningCount-1, savedCount+1
				return nil
			})
			if err != nil || peakCount != expected || savedCount != batchCount {
				t.Errorf("interval=%v: err=%v peakCount=%d savedCount=%d, expected nil, %d and %d", interval, err, peakCount, savedCount, expected, batchCount)
			}
		})
	}
}

func TestRunBatchesReturnsTheFirstError(t *testing.T) {
	expected := errors.New("the batch failed")
	actual := runCountedBatches(t.Context(), 100, time.Second, func(ctx context.Context, index int) error {
		if index == 1 {
			return expected
		}
		<-ctx.Done()
		return ctx.Err()
	})
	if !errors.Is(actual, expected) {
		t.Errorf("runBatches = %v, expected %v", actual, expected)
	}
}
