package localcopy

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"os"
	"path"
	"runtime"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/cli/selection"
)

const (
	// queuedFileCount bounds how far the listing runs ahead of the comparisons.
	queuedFileCount = 1 << 15
	// A run has at most maxRunCount files, and ends once it has maxRunBytes.
	maxRunCount = 128
	maxRunBytes = 8 << 20
	// minInspectorCount goroutines compare files even on few cores, since they also wait for the disk.
	minInspectorCount = 8
)

// Tree is a directory of the archive and its local copy.
type Tree struct {
	// Files is the listing of the selected files of Directory. It may be iterated several times, also concurrently.
	Files iter.Seq2[client.File, error]
	// Directory is the archive path, without a trailing slash. "" is the root.
	Directory string
	// Selector has selected Files. A local file that it does not select is never extra. It may be nil.
	Selector *selection.Selector
	// Local is nil for a copy that does not exist, which only [Tree.Plan] accepts.
	Local    *os.Root
	Comparer Comparer
	Observer Observer
}

// visitRuns calls visit concurrently for runs of the files that filter keeps, until one returns an error.
// A run has consecutive files of one directory. The paths of its targets are relative to the tree.
func (t Tree) visitRuns(ctx context.Context, filter func(*Target) (bool, error), visit func(ctx context.Context, directory string, run []*Target) error) error {
	totalContext, cancelTotal := context.WithCancel(ctx)
	var totals errgroup.Group
	defer func() { cancelTotal(); _ = totals.Wait() }()
	group, ctx := errgroup.WithContext(ctx)
	queue, queuedFiles := make(chan []*Target, queuedFileCount), semaphore.NewWeighted(queuedFileCount)
	group.Go(func() error {
		defer close(queue)
		counter := &totalCounter{observer: t.Observer}
		startCounting := sync.OnceFunc(func() { totals.Go(func() error { return counter.countFiles(totalContext, t.Files) }) })
		for run, err := range t.listRuns(filter) {
			if err != nil {
				return err
			}
			for _, target := range run {
				counter.addFile(target.File)
			}
			if !queuedFiles.TryAcquire(int64(len(run))) {
				if startCounting(); queuedFiles.Acquire(ctx, int64(len(run))) != nil {
					return ctx.Err()
				}
			}
			queue <- run
		}
		return nil
	})
	for range max(minInspectorCount, runtime.GOMAXPROCS(0)) {
		group.Go(func() error {
			for run := range queue {
				queuedFiles.Release(int64(len(run)))
				if err := visit(ctx, path.Dir(run[0].Path), run); err != nil || ctx.Err() != nil {
					return cmp.Or(err, ctx.Err())
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func (t Tree) listRuns(filter func(*Target) (bool, error)) iter.Seq2[[]*Target, error] {
	return func(yield func([]*Target, error) bool) {
		var run []*Target
		for file, err := range t.Files {
			target, isKept := &Target{file, t.trimDirectory(file.Path)}, false
			if err == nil {
				isKept, err = filter(target)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			if len(run) > 0 && (len(run) == maxRunCount || sumSizes(run) >= maxRunBytes || path.Dir(target.Path) != path.Dir(run[0].Path)) {
				if !yield(run, nil) {
					return
				}
				run = nil
			}
			if isKept {
				run = append(run, target)
			}
		}
		if len(run) > 0 {
			yield(run, nil)
		}
	}
}

func sumSizes(run []*Target) (byteCount int64) {
	for _, target := range run {
		byteCount += target.File.Size
	}
	return byteCount
}

// totalCounter adds each file to the total once, for whichever read of the listing reaches it first. It is safe for concurrent use.
type totalCounter struct {
	observer Observer
	mutex    sync.Mutex
	lastPath string
}

func (c *totalCounter) addFile(file client.File) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if file.Path > c.lastPath {
		c.lastPath = file.Path
		c.observer.AddTotal(1, file.Size)
	}
}

// countFiles completes the total of a listing that is too long to queue, by reading it a second time.
func (c *totalCounter) countFiles(ctx context.Context, files iter.Seq2[client.File, error]) error {
	for file, err := range files {
		if err != nil || ctx.Err() != nil {
			return err
		}
		c.addFile(file)
	}
	return nil
}

func (t Tree) trimDirectory(path string) string { return strings.TrimPrefix(path, t.Directory+"/") }

// createDirectory returns the directory at path under local, and creates it if necessary.
func createDirectory(local *os.Root, path string) (*os.Root, error) {
	directory, err := local.OpenRoot(path)
	if errors.Is(err, fs.ErrNotExist) {
		// Another worker may create the same directory, so only the second open decides.
		mkdirErr := local.MkdirAll(path, 0o777)
		directory, err = local.OpenRoot(path)
		if err != nil && mkdirErr != nil {
			err = convertNameError(mkdirErr)
		}
	}
	return directory, err
}
