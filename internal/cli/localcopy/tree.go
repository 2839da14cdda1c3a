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

	"golang.org/x/sync/errgroup"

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
	// A slot of queue has a run, and a slot of queuedFiles one of its files.
	queue, queuedFiles := make(chan []*Target, queuedFileCount), make(chan struct{}, queuedFileCount)
	group.Go(func() error {
		defer close(queue)
		var run []*Target
		var runBytes int64
		isCounting := true
		for file, err := range t.Files {
			if err != nil {
				return err
			}
			target := &Target{file, t.trimDirectory(file.Path)}
			if isCounting {
				t.Observer.AddTotal(1, file.Size)
				if isCounting = len(queuedFiles) < queuedFileCount; !isCounting {
					totals.Go(func() error { return t.countFilesAfter(totalContext, file.Path) })
				}
			}
			if isKept, err := filter(target); err != nil {
				return err
			} else if !isKept {
				continue
			}
			if len(run) > 0 && (len(run) == maxRunCount || runBytes >= maxRunBytes || path.Dir(target.Path) != path.Dir(run[0].Path)) {
				queue <- run
				run, runBytes = nil, 0
			}
			select {
			case queuedFiles <- struct{}{}:
			case <-ctx.Done():
				return ctx.Err()
			}
			run, runBytes = append(run, target), runBytes+file.Size
		}
		if len(run) > 0 {
			queue <- run
		}
		return nil
	})
	for range max(minInspectorCount, runtime.GOMAXPROCS(0)) {
		group.Go(func() error {
			for run := range queue {
				for range run {
					<-queuedFiles
				}
				if err := visit(ctx, path.Dir(run[0].Path), run); err != nil || ctx.Err() != nil {
					return cmp.Or(err, ctx.Err())
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// countFilesAfter completes the total of a listing that is too long to queue, by reading it a second time.
func (t Tree) countFilesAfter(ctx context.Context, lastPath string) error {
	for file, err := range t.Files {
		if err != nil || ctx.Err() != nil {
			return err
		}
		if file.Path > lastPath {
			t.Observer.AddTotal(1, file.Size)
		}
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
