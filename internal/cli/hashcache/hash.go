package hashcache

import (
	"context"
	"errors"
	"io"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// hashThreads bounds the goroutines that help with large files, in the whole process.
var hashThreads = semaphore.NewWeighted(int64(runtime.NumCPU()))

// HashFile returns the BLAKE3 hash of size bytes. The cores take consecutive blocks, so a disk is read nearly in order.
func HashFile(ctx context.Context, data io.ReaderAt, size int64) (content.ID, error) {
	return content.ComputeID(data, size, func(count int, task func(int) error) error {
		var helpers errgroup.Group
		var startedCount atomic.Int64
		runTasks := func() (err error) {
			for index := int(startedCount.Add(1)) - 1; index < count && err == nil; index = int(startedCount.Add(1)) - 1 {
				if err = context.Cause(ctx); err == nil {
					err = task(index)
				}
			}
			return err
		}
		for helperCount := 1; helperCount < min(count/2, runtime.GOMAXPROCS(0)) && hashThreads.TryAcquire(1); helperCount++ {
			helpers.Go(func() error {
				defer hashThreads.Release(1)
				return runTasks()
			})
		}
		return errors.Join(runTasks(), helpers.Wait())
	})
}
