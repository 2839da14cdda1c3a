package localcopy

import (
	"context"
	"iter"
	"os"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

const (
	// queuedFileCount bounds how far the listing runs ahead of the downloads.
	queuedFileCount = 1 << 16
	// MaxWorkerCount files of 25 kB fill 1,000 Mbit/s at a round trip of 200 ms.
	MaxWorkerCount = 1024
	// descriptorsPerWorker covers a directory, a file, and active and idle connections.
	descriptorsPerWorker = 8
	// A worker takes a run of at most maxRunCount files, which ends once it has maxRunBytes.
	maxRunCount = 128
	maxRunBytes = 1 << 20
)

// Tree is a directory of the archive and its local copy.
type Tree struct {
	// Files is the listing of Directory.
	Files iter.Seq2[client.File, error]
	// Directory is the archive path, without a trailing slash. "" is the root.
	Directory string
	Local     *os.Root
	// WorkerCount is the number of files that are processed at once.
	WorkerCount int
	Observer    Observer
}

// SelectWorkerCount returns the WorkerCount of a download that the descriptor limit allows.
func SelectWorkerCount() int {
	if limit := getDescriptorLimit(); limit > 0 {
		return min(max(1, limit/descriptorsPerWorker), MaxWorkerCount)
	}
	return MaxWorkerCount
}

// visitRuns calls visit concurrently for runs of consecutive files, until one returns an error.
// Runs keep the workers in different directories, which the kernel locks for each new file.
func (t Tree) visitRuns(ctx context.Context, visit func(context.Context, []*client.File) error) error {
	group, ctx := errgroup.WithContext(ctx)
	queue := make(chan *client.File, queuedFileCount)
	group.Go(func() error {
		defer close(queue)
		for file, err := range t.Files {
			if err != nil {
				return err
			}
			t.Observer.AddTotal(1, file.Size)
			select {
			case queue <- &file:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		return nil
	})
	var takeMutex sync.Mutex
	takeRun := func() (run []*client.File) {
		takeMutex.Lock()
		defer takeMutex.Unlock()
		// Runs shrink with the queue, so that every worker stays busy until the end.
		count, byteCount := min(maxRunCount, len(queue)/t.WorkerCount), int64(0)
		for file := range queue {
			run, byteCount = append(run, file), byteCount+file.Size
			if len(run) >= count || byteCount >= maxRunBytes {
				break
			}
		}
		return run
	}
	for range t.WorkerCount {
		group.Go(func() error {
			for run := takeRun(); len(run) > 0 && ctx.Err() == nil; run = takeRun() {
				if err := visit(ctx, run); err != nil {
					return err
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
}

func (t Tree) trimDirectory(path string) string { return strings.TrimPrefix(path, t.Directory+"/") }
