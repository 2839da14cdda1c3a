package localcopy

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

type totalObserver struct {
	silentObserver
	fileCount atomic.Int64
}

func (o *totalObserver) AddTotal(fileCount, _ int64) { o.fileCount.Add(fileCount) }

func TestTotalIncludesEveryVisitedFileWhileTheSecondListingIsSlow(t *testing.T) {
	const fileCount = 2 * queuedFileCount
	var listingCount, visitedCount, lastTotal atomic.Int64
	observer, isQueueFull, isVisited := &totalObserver{}, make(chan struct{}), make(chan struct{})
	tree := Tree{Observer: observer, Files: func(yield func(client.File, error) bool) {
		if listingCount.Add(1) == 2 {
			close(isQueueFull)
			<-isVisited
		}
		for index := range fileCount {
			if !yield(client.File{Path: fmt.Sprintf("%06d", index)}, nil) {
				return
			}
		}
	}}
	err := tree.visitRuns(t.Context(), func(*Target) (bool, error) { return true, nil }, func(_ context.Context, _ string, run []*Target) error {
		if <-isQueueFull; visitedCount.Add(int64(len(run))) == fileCount {
			lastTotal.Store(observer.fileCount.Load())
			close(isVisited)
		}
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, "total at the last file", lastTotal.Load(), fileCount)
	require.Equal(t, "total", observer.fileCount.Load(), fileCount)
}
