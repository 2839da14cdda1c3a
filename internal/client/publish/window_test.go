package publish

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func runCountedBatches(ctx context.Context, batchCount int, period time.Duration, save func(context.Context, int, submissionGate) error) error {
	return runBatches(ctx, period, func(ctx context.Context, window *batchWindow) (err error) {
		for index := 0; index < batchCount && err == nil; index++ {
			err = window.startBatch(ctx, func(gate submissionGate) error { return save(ctx, index, gate) })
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
			err := runCountedBatches(t.Context(), batchCount, period, func(ctx context.Context, _ int, gate submissionGate) error {
				if err := gate(ctx); err != nil {
					return err
				}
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

func TestUploadsDoNotWaitForEarlierCertificates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const uploadTime = 5 * time.Second
		var startedCount, submittedCount atomic.Int64
		certified, result := make(chan struct{}), make(chan error)
		go func() {
			result <- runCountedBatches(t.Context(), 60, 2*uploadTime, func(ctx context.Context, _ int, gate submissionGate) error {
				startedCount.Add(1)
				time.Sleep(uploadTime)
				err := errors.Join(gate(ctx), gate(ctx)) // A repeated submission keeps its slot.
				submittedCount.Add(1)
				<-certified
				return err
			})
		}()
		checkCounts := func(expectedStarted, expectedSubmitted int64) {
			t.Helper()
			if synctest.Wait(); startedCount.Load() != expectedStarted || submittedCount.Load() != expectedSubmitted {
				t.Errorf("startedCount=%d submittedCount=%d, expected %d and %d", startedCount.Load(), submittedCount.Load(), expectedStarted, expectedSubmitted)
			}
		}
		checkCounts(minBatchWindow, 0)
		time.Sleep(time.Hour)
		checkCounts(2*minBatchWindow, minBatchWindow)
		close(certified)
		if err := <-result; err != nil {
			t.Error(err)
		}
	})
}

func TestBatchWindowBoundsTheUploadsAndTheRunningBatches(t *testing.T) {
	for uploadTime, expected := range map[time.Duration]int{time.Millisecond: maxBatchWindow, time.Hour: minBatchWindow + 1} {
		synctest.Test(t, func(t *testing.T) {
			var mutex sync.Mutex
			runningCount, uploadCount, peakCount, peakUploadCount := 0, 0, 0, 0
			addCounts := func(runningDelta, uploadDelta int) {
				mutex.Lock()
				defer mutex.Unlock()
				runningCount, uploadCount = runningCount+runningDelta, uploadCount+uploadDelta
				peakCount, peakUploadCount = max(peakCount, runningCount), max(peakUploadCount, uploadCount)
			}
			uplink := make(chan struct{}, 1)
			err := runCountedBatches(t.Context(), 60, 10*time.Second, func(ctx context.Context, _ int, gate submissionGate) error {
				addCounts(1, 1)
				defer addCounts(-1, 0)
				uplink <- struct{}{}
				time.Sleep(uploadTime)
				<-uplink
				addCounts(0, -1)
				defer time.Sleep(time.Second)
				return gate(ctx)
			})
			if err != nil || peakCount != expected || peakUploadCount != minBatchWindow {
				t.Errorf("uploadTime=%v: err=%v peakCount=%d peakUploadCount=%d, expected nil, %d and %d", uploadTime, err, peakCount, peakUploadCount, expected, minBatchWindow)
			}
		})
	}
}

func TestRunBatchesReturnsTheFirstError(t *testing.T) {
	expected := errors.New("the batch failed")
	actual := runCountedBatches(t.Context(), 100, time.Second, func(ctx context.Context, index int, _ submissionGate) error {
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
