package ledger

import (
	"bufio"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

const diskFullRetryInterval = 250 * time.Millisecond

// failure holds the first error that made a database unusable.
type failure struct {
	cause        atomic.Pointer[error]
	notification chan error
}

func (f *failure) get() error {
	if cause := f.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// set records err unless there is an earlier failure, and returns the recorded one.
func (f *failure) set(err error) error {
	if f.cause.CompareAndSwap(nil, &err) {
		f.notification <- err
	}
	return f.get()
}

// failStopFS hides write errors from Pebble, which would panic or exit the process on one.
// While the disk is full a write waits for space. After any other error, the failure is recorded
// and every later modification is dropped, so the directory stays as a crash at that instant would
// have left it. Every writer checks the failure after Pebble reports success.
type failStopFS struct {
	vfs.FS
	failure *failure
	logger  *slog.Logger
	// waitsForSpace is false while the database opens or closes, so that neither blocks.
	waitsForSpace atomic.Bool
	// waitingCount is the number of modifications that wait for space.
	waitingCount atomic.Int32
	// hasCreatedFile is set before the last List of an opening, which has then created its log.
	hasCreatedFile atomic.Bool
	accesses       accessTracker
}

// IsDiskFull reports whether new epochs wait for free space. It does not block.
func (l *Ledger) IsDiskFull() bool {
	return l.database.options.ReadOnly || l.database.fileSystem.waitingCount.Load() > 0
}

// modify runs operation unless the database has failed, and reports whether it succeeded.
func (f *failStopFS) modify(operation func() error) bool {
	defer f.accesses.beginAccess().Add(-1)
	var isWaiting bool
	defer func() {
		if isWaiting {
			f.waitingCount.Add(-1)
		}
	}()
	for f.failure.get() == nil {
		err := operation()
		if err == nil {
			return true
		}
		if !durable.IsDiskFull(err) || !f.waitsForSpace.Load() {
			_ = f.failure.set(fmt.Errorf("write to the ledger: %w", err))
			break
		}
		if !isWaiting {
			isWaiting = true
			f.waitingCount.Add(1)
			f.logger.Warn("the ledger's disk is full; new epochs wait for free space", "error", err)
		}
		time.Sleep(diskFullRetryInterval)
	}
	return false
}

func (f *failStopFS) createFile(create func() (vfs.File, error)) (vfs.File, error) {
	var file vfs.File
	if !f.modify(func() (err error) { file, err = create(); return err }) {
		file = vfs.NewMemFile(nil)
	}
	return &failStopFile{file, f}, nil
}

func (f *failStopFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f.hasCreatedFile.Store(true)
	// Pebble does not sync a new manifest's directory entry before the marker that names it.
	if strings.HasPrefix(f.PathBase(name), "marker.manifest.") {
		directory, _ := f.OpenDir(f.PathDir(name)) // These record their errors in f.failure.
		_, _ = directory.Sync(), directory.Close()
	}
	file, err := f.createFile(func() (vfs.File, error) { return f.FS.Create(name, category) })
	if strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, ".blob") {
		file = &bufferedFile{file, bufio.NewWriterSize(file, writeBufferBytes)}
	}
	return file, err
}

// ReuseForWrite creates a new file instead, so that an idle server keeps no recycled logs on disk.
func (f *failStopFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	_ = f.Remove(oldName) // Pebble removes an obsolete log when it next opens.
	return f.Create(newName, category)
}

func (f *failStopFS) OpenDir(name string) (vfs.File, error) {
	return f.createFile(func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f *failStopFS) Rename(oldName, newName string) error {
	f.modify(func() error { return f.FS.Rename(oldName, newName) })
	return nil
}

// Link, Remove and RemoveAll return their errors, which Pebble tolerates.
func (f *failStopFS) Link(oldName, newName string) error {
	defer f.accesses.beginAccess().Add(-1)
	if err := f.failure.get(); err != nil {
		return err
	}
	return f.FS.Link(oldName, newName)
}

func (f *failStopFS) Remove(name string) error {
	defer f.accesses.beginAccess().Add(-1)
	if f.failure.get() != nil {
		return nil
	}
	return f.FS.Remove(name)
}

func (f *failStopFS) RemoveAll(name string) error {
	defer f.accesses.beginAccess().Add(-1)
	if f.failure.get() != nil {
		return nil
	}
	return f.FS.RemoveAll(name)
}

func (f *failStopFS) Stat(name string) (vfs.FileInfo, error) {
	defer f.accesses.beginAccess().Add(-1)
	return f.FS.Stat(name)
}

func (f *failStopFS) MkdirAll(directory string, mode os.FileMode) error {
	f.modify(func() error { return f.FS.MkdirAll(directory, mode) })
	return nil
}

func (f *failStopFS) Unwrap() vfs.FS { return f.FS }

type failStopFile struct {
	vfs.File
	fileSystem *failStopFS
}

func (f *failStopFile) Write(data []byte) (int, error) {
	remainder := data
	f.fileSystem.modify(func() error {
		count, err := f.File.Write(remainder)
		remainder = remainder[max(0, count):]
		return err
	})
	return len(data), nil
}

// runOnce is for a sync, which is never retried: after a failed one the kernel may have dropped
// the dirty pages, and a second would succeed without writing them.
func (f *failStopFile) runOnce(operation func() error) error {
	defer f.fileSystem.accesses.beginAccess().Add(-1)
	if failure := f.fileSystem.failure; failure.get() == nil {
		if err := operation(); err != nil {
			_ = failure.set(fmt.Errorf("sync the ledger: %w", err))
		}
	}
	return nil
}

func (f *failStopFile) Sync() error { return f.runOnce(f.File.Sync) }

func (f *failStopFile) SyncData() error { return f.runOnce(f.File.SyncData) }

func (f *failStopFile) SyncTo(length int64) (isFullSync bool, err error) {
	err = f.runOnce(func() (err error) { isFullSync, err = f.File.SyncTo(length); return err })
	return isFullSync, err
}

func (f *failStopFile) Close() error {
	defer f.fileSystem.accesses.beginAccess().Add(-1)
	err := f.File.Close()
	return f.runOnce(func() error { return err })
}

// Preallocate does nothing: Pebble would reserve a whole memtable's size for each log.
func (f *failStopFile) Preallocate(_, _ int64) error { return nil }

// writeBufferBytes is the unit in which tables and blobs are written. Pebble would make a system call for each 4 KiB.
const writeBufferBytes = 64 << 10

// bufferedFile is a file that is only appended to, and read after it is closed.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f *bufferedFile) Write(data []byte) (int, error) { return f.buffer.Write(data) }
func (f *bufferedFile) Sync() error                    { return errors.Join(f.buffer.Flush(), f.File.Sync()) }
func (f *bufferedFile) SyncData() error                { return errors.Join(f.buffer.Flush(), f.File.SyncData()) }
func (f *bufferedFile) Close() error                   { return errors.Join(f.buffer.Flush(), f.File.Close()) }

func (f *bufferedFile) SyncTo(length int64) (isFullSync bool, _ error) {
	if err := f.buffer.Flush(); err != nil {
		return false, err
	}
	return f.File.SyncTo(length)
}
