package client

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// minBatchWindow lets hashing, uploading and certifying of consecutive batches overlap.
	minBatchWindow = 4
	// maxBatchWindow fills more than two change sets: one being certified, and the next.
	maxBatchWindow = 16
)

// runBatches calls save for each index below batchCount, and stops at the first error. The window of
// concurrent calls is minBatchWindow plus the successes of the last period, up to maxBatchWindow.
// So a fast mesh gets full epochs, and on a slow one the window adds at most period to a batch's wait.
func runBatches(ctx context.Context, batchCount int, period time.Duration, save func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	successes := make(chan time.Time, maxBatchWindow)
	var recent []time.Time
	for index, runningCount := 0, 0; index < batchCount; {
		for len(recent) > 0 && time.Since(recent[0]) > period {
			recent = recent[1:]
		}
		if runningCount < min(maxBatchWindow, minBatchWindow+len(recent)) {
			batchIndex := index
			index, runningCount = index+1, runningCount+1
			group.Go(func() error {
				err := save(ctx, batchIndex)
				if err == nil {
					successes <- time.Now()
				}
				return err
			})
			continue
		}
		select {
		case successTime := <-successes:
			recent, runningCount = append(recent, successTime), runningCount-1
		case <-ctx.Done():
			group.Go(func() error { return context.Cause(ctx) })
			return group.Wait()
		}
	}
	return group.Wait()
}
