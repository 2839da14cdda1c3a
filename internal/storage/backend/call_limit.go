package backend

import (
	"context"

	"golang.org/x/sync/semaphore"
)

// A system call that waits for the disk occupies a thread, so each [Directory] bounds its running calls, whatever the
// number of its writers. A write does not queue behind a sync.
const (
	maxWriteCount = 8
	// Concurrent fsync calls share a journal commit.
	maxFileSyncCount = 16
)

// callLimit admits calls in their order of arrival.
type callLimit struct{ slots *semaphore.Weighted }

func newCallLimit(maxCount int64) callLimit { return callLimit{semaphore.NewWeighted(maxCount)} }

// runCalls runs operation, which makes up to callCount system calls at once.
func (l callLimit) runCalls(callCount int, operation func() error) error {
	_ = l.slots.Acquire(context.Background(), int64(callCount)) // Only a context can fail it.
	defer l.slots.Release(int64(callCount))
	return operation()
}

// limitedFile is a file of a [Writer].
type limitedFile struct {
	File
	writes callLimit
}

func (f limitedFile) Write(data []byte) (byteCount int, err error) {
	err = f.writes.runCalls(1, func() error {
		byteCount, err = f.File.Write(data)
		return err
	})
	return byteCount, err
}

func (f limitedFile) WriteAt(data []byte, offset int64) (byteCount int, err error) {
	err = f.writes.runCalls(1, func() error {
		byteCount, err = f.File.WriteAt(data, offset)
		return err
	})
	return byteCount, err
}

func (f limitedFile) Truncate(size int64) error { return Truncate(f.File, size) }
