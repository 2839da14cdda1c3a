package localcopy

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
)

const (
	// queuedFileCount bounds how far the listing runs ahead of the downloads.
	queuedFileCount = 1 << 16
	// A download buffers at most fileBufferBytes, and all together at most treeBufferBytes.
	fileBufferBytes = 8 << 20
	treeBufferBytes = 32 << 20
	// A worker takes a run of at most maxRunCount files, which ends once it has maxRunBytes.
	maxRunCount = 128
	maxRunBytes = 1 << 20
	// maxFailureCount is the number of failed files at which a download stops.
	maxFailureCount = 20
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

// Summary counts the files of a completed download.
type Summary struct {
	FileCount int64 `json:"file_count"`
	// UnchangedCount is the number of files whose local copy was already correct.
	UnchangedCount      int64 `json:"unchanged_count"`
	DownloadedByteCount int64 `json:"downloaded_byte_count"`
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

// Download makes the local copy hold every file. It keeps files that are already correct, and
// deletes nothing. It continues after a failed file; the error then names each one.
func (t Tree) Download(ctx context.Context, archive *client.Client) (Summary, error) {
	var mutex sync.Mutex
	var summary Summary
	var failures []error
	buffers := semaphore.NewWeighted(treeBufferBytes)
	download := func(ctx context.Context, parent *parentDirectory, file client.File) error {
		if err := buffers.Acquire(ctx, min(file.Size, fileBufferBytes)); err != nil {
			return err
		}
		isUnchanged, byteCount, err := t.downloadFile(ctx, archive, parent, file)
		buffers.Release(min(file.Size, fileBufferBytes))
		mutex.Lock()
		defer mutex.Unlock()
		summary.DownloadedByteCount += byteCount
		switch {
		case err == nil:
			t.Observer.AddDone(1, 0)
			summary.FileCount++
			if isUnchanged {
				summary.UnchangedCount++
			}
		case ctx.Err() != nil:
			return ctx.Err()
		default:
			failures = append(failures, fmt.Errorf("save %q: %w", t.trimDirectory(file.Path), err))
			if len(failures) >= maxFailureCount {
				return fmt.Errorf("stopped after %d failed files", len(failures))
			}
		}
		return nil
	}
	err := t.visitRuns(ctx, func(ctx context.Context, run []*client.File) error {
		var parent parentDirectory
		defer parent.close()
		for _, file := range run {
			if err := download(ctx, &parent, *file); err != nil {
				return err
			}
		}
		return nil
	})
	return summary, errors.Join(append(failures, err)...)
}

// parentDirectory keeps the directory of the previous file open.
type parentDirectory struct {
	path string
	root *os.Root
}

// open returns the directory at path under local, and creates it if necessary.
func (p *parentDirectory) open(local *os.Root, path string) (_ *os.Root, err error) {
	if p.root != nil && p.path == path {
		return p.root, nil
	}
	p.close()
	p.path = path
	p.root, err = local.OpenRoot(path)
	if errors.Is(err, fs.ErrNotExist) {
		// Another worker may create the same directory, so only the second open decides.
		mkdirErr := local.MkdirAll(path, 0o777)
		p.root, err = local.OpenRoot(path)
		if err != nil && mkdirErr != nil {
			err = mkdirErr
		}
	}
	return p.root, err
}

func (p *parentDirectory) close() {
	if p.root != nil {
		_ = p.root.Close() // Nothing is written through a directory handle.
	}
}

func (t Tree) downloadFile(ctx context.Context, archive *client.Client, parent *parentDirectory, file client.File) (isUnchanged bool, byteCount int64, err error) {
	localPath, err := filepath.Localize(t.trimDirectory(file.Path))
	if err != nil {
		return false, 0, fmt.Errorf("the name is not valid on this system: %w", err)
	}
	name := filepath.Base(localPath)
	directory, err := parent.open(t.Local, filepath.Dir(localPath))
	if err != nil {
		return false, 0, err
	}
	// A local file that cannot be compared, such as a link out of the directory, is replaced.
	if state, _ := CompareFile(directory, name, file); state == Equal {
		t.Observer.AddDone(0, file.Size)
		return true, 0, nil
	}
	read := func(ctx context.Context, options client.ReadOptions, output io.Writer) (client.ReadResult, error) {
		return archive.ReadFile(ctx, file, options, output)
	}
	result, err := SaveFile(ctx, read, client.ReadOptions{}, directory, name, t.Observer)
	return false, result.ByteCount, err
}
