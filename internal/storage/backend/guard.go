package backend

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

// syncTimeoutFactor times the timeout bounds a sync, which may have to write all dirty pages of the volume.
const syncTimeoutFactor = 20

// guard is a [FileSystem] that ends, for good, when an operation exceeds its timeout. No system call can be interrupted,
// so each runs on its own goroutine with its own buffer, and its caller returns without it. It does not cover links.
type guard struct {
	FileSystem
	timeout time.Duration
	// ended is done once the guard has ended. Its cause wraps [ErrUnmounted].
	ended        context.Context
	cancel       context.CancelCauseFunc
	runningCount atomic.Int64
	// hasFault is set by each error that is not about an absent or existing name, or about space.
	hasFault atomic.Bool
}

// end makes every running and later operation fail. Only the first cause is kept.
func (g *guard) end(cause error) {
	g.cancel(fmt.Errorf("%w: %s", ErrUnmounted, cause.Error())) // A wrapped ENOENT would mean that a file is absent.
}

func runGuarded[T any](g *guard, timeout time.Duration, operation func() (T, error)) (zero T, _ error) {
	g.runningCount.Add(1)
	if g.ended.Err() != nil {
		g.runningCount.Add(-1)
		return zero, context.Cause(g.ended)
	}
	var result T
	done := make(chan error, 1)
	go func() {
		defer g.runningCount.Add(-1)
		var err error
		result, err = operation()
		done <- err
	}()
	timer := time.NewTimer(timeout)
	defer timer.Stop()
	select {
	case err := <-done:
		if err != nil && isFault(err) {
			g.hasFault.Store(true)
		}
		return result, err
	case <-timer.C:
		g.end(fmt.Errorf("an operation exceeded timeout=%v", timeout))
	case <-g.ended.Done():
	}
	return zero, context.Cause(g.ended)
}

func isFault(err error) bool {
	return durable.ClassifyReadError(err) == durable.ReadRefused && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrExist) && !durable.IsDiskFull(err)
}

func (g *guard) run(timeout time.Duration, operation func() error) error {
	_, err := runGuarded(g, timeout, func() (struct{}, error) { return struct{}{}, operation() })
	return err
}

// open leaves a file that is opened too late to its finalizer.
func (g *guard) open(openFile func(string) (File, error), path string) (File, error) {
	file, err := runGuarded(g, g.timeout, func() (File, error) { return openFile(path) })
	if err != nil {
		return nil, err
	}
	return &guardedFile{file, g}, nil
}

func (g *guard) Stat(path string) (fs.FileInfo, error) {
	return runGuarded(g, g.timeout, func() (fs.FileInfo, error) { return g.FileSystem.Stat(path) })
}

func (g *guard) Lstat(path string) (fs.FileInfo, error) {
	return runGuarded(g, g.timeout, func() (fs.FileInfo, error) { return g.FileSystem.Lstat(path) })
}

func (g *guard) List(path string) ([]string, error) {
	return runGuarded(g, g.timeout, func() ([]string, error) { return g.FileSystem.List(path) })
}

func (g *guard) Rename(oldPath, newPath string) error {
	return g.run(g.timeout, func() error { return g.FileSystem.Rename(oldPath, newPath) })
}

func (g *guard) Remove(path string) error {
	return g.run(g.timeout, func() error { return g.FileSystem.Remove(path) })
}

func (g *guard) Mkdir(path string) error {
	return g.run(g.timeout, func() error { return g.FileSystem.Mkdir(path) })
}

func (g *guard) CheckWritable(path string) error {
	return g.run(g.timeout, func() error { return g.FileSystem.CheckWritable(path) })
}

func (g *guard) Open(path string) (File, error) { return g.open(g.FileSystem.Open, path) }

func (g *guard) Create(path string) (File, error) { return g.open(g.FileSystem.Create, path) }

func (g *guard) OpenForWrite(path string) (File, error) {
	return g.open(g.FileSystem.OpenForWrite, path)
}

func (g *guard) OpenVolume(path string) (File, error) { return g.open(g.FileSystem.OpenVolume, path) }

func (g *guard) Sync(paths []string) error {
	return g.run(syncTimeoutFactor*g.timeout, func() error { return g.FileSystem.Sync(paths) })
}

func (g *guard) DiskSpace(path string) (availableBytes, totalBytes int64, _ error) {
	space, err := runGuarded(g, g.timeout, func() (space Space, err error) {
		space.AvailableBytes, space.TotalBytes, err = g.FileSystem.DiskSpace(path)
		return space, err
	})
	return space.AvailableBytes, space.TotalBytes, err
}

func (g *guard) CountInodes(path string) (freeCount, totalCount uint64) {
	space, _ := runGuarded(g, g.timeout, func() (space Space, _ error) { // The next operation reports an error.
		space.FreeInodeCount, space.TotalInodeCount = g.FileSystem.CountInodes(path)
		return space, nil
	})
	return space.FreeInodeCount, space.TotalInodeCount
}
