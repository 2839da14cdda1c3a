package backend

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

// MarkerName is the file that shows that a [Removable] is mounted, and whose it is.
const MarkerName = "disk.json"

// ErrForeign is wrapped by the error for a directory with another marker.
var ErrForeign = errors.New("the disk belongs to another archive or server, or its " + MarkerName + " is damaged")

// markerSlackBytes bounds how much longer than [Marker.Content] an accepted marker is.
const markerSlackBytes = 256

// Marker identifies the disks of one server.
type Marker struct {
	// Content is that of [MarkerName] on a disk that the server marks.
	Content []byte
	// IsOwn, if set, reports whether a probe accepts other content. It is safe for concurrent use.
	IsOwn func(content []byte) bool
}

// Removable is the [Backend] of a disk that may fail, hang or be unmounted while the others are in use.
// It then ends: every running and later operation fails with [ErrUnmounted]. A disk that returns gets a new Removable.
type Removable struct {
	*Directory
	guard  *guard
	marker Marker
	// markerInfo is that of the first probe.
	markerInfo atomic.Pointer[fs.FileInfo]
}

// NewRemovable does no I/O. The caller first calls [Removable.Mark] or [Removable.Probe]. timeout bounds each operation but a sync.
func NewRemovable(fileSystem FileSystem, path string, marker Marker, timeout time.Duration) *Removable {
	guarded := &guard{FileSystem: fileSystem, timeout: timeout}
	guarded.ended, guarded.cancel = context.WithCancelCause(context.Background())
	directory := NewDirectory(guarded, path)
	directory.sentinelPath = directory.FormatPath(MarkerName)
	return &Removable{Directory: directory, guard: guarded, marker: marker}
}

// Mark makes the directory, which it creates in an existing parent, this server's. It refuses one with entries that
// isOwnEntry does not accept, and unless isForced one with another marker.
func (r *Removable) Mark(isOwnEntry func(name string) bool, isForced bool) error {
	if err := r.guard.Mkdir(r.path); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	names, err := r.guard.List(r.path)
	if err != nil {
		return err
	}
	if slices.Contains(names, MarkerName) {
		if _, err := r.readMarker(nil); !isForced || !errors.Is(err, ErrForeign) {
			return err
		}
	} else if index := slices.IndexFunc(names, func(name string) bool { return !isOwnEntry(name) }); index >= 0 {
		return fmt.Errorf("it contains %q, so the server could delete files that are not its own; use an empty directory, such as %s", names[index], r.FormatPath("mirrormesh"))
	}
	temporaryPath := r.FormatPath("." + MarkerName)
	if err := r.writeSynced(temporaryPath); err != nil {
		return err
	}
	return errors.Join(r.guard.Rename(temporaryPath, r.sentinelPath), r.guard.Sync([]string{r.path, filepath.Dir(r.path)}))
}

func (r *Removable) writeSynced(path string) error {
	file, err := r.guard.Create(path)
	if err != nil {
		return err
	}
	_, err = file.Write(r.marker.Content)
	return errors.Join(err, file.Sync(), file.Close())
}

// readMarker reads from the device, since the page cache outlasts its failure. isOwn may be nil.
func (r *Removable) readMarker(isOwn func(content []byte) bool) (fs.FileInfo, error) {
	file, err := r.Open(MarkerName)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }() // Read-only.
	if descriptor := GetOSFile(file); descriptor != nil {
		_ = r.guard.run(r.guard.timeout, func() error { return durable.DropPageCache(descriptor.Fd()) }) // It is only advice.
	}
	actual := make([]byte, len(r.marker.Content)+markerSlackBytes)
	byteCount, err := file.ReadAt(actual, 0)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	} else if !bytes.Equal(actual[:byteCount], r.marker.Content) && (isOwn == nil || !isOwn(actual[:byteCount])) {
		return nil, ErrForeign
	}
	return file.Stat()
}

// Probe ends the backend unless its marker is readable, and the same file as at the first call. An error that is due
// to a lack of descriptors or memory does not end it.
func (r *Removable) Probe() error {
	info, err := r.readMarker(r.marker.IsOwn)
	if err == nil && !r.markerInfo.CompareAndSwap(nil, &info) && !os.SameFile(info, *r.markerInfo.Load()) {
		err = errors.New("another disk was mounted at its path")
	}
	if err != nil && durable.ClassifyReadError(err) != durable.ReadPostponed {
		r.End(err)
	}
	return cmp.Or(r.Err(), err)
}

// IsSameDisk reports whether r has been probed, has not ended, and shares its files with other. Two mounts of one
// disk may have different device and inode numbers, and a union mount shares files in one direction only.
func (r *Removable) IsSameDisk(other *Removable) (isSame bool, err error) {
	info, otherInfo := r.markerInfo.Load(), other.markerInfo.Load()
	if r.Err() != nil || info == nil || otherInfo == nil {
		return false, nil
	}
	isSame = os.SameFile(*info, *otherInfo)
	if !isSame {
		isSame, err = r.isVisibleThrough(other)
	}
	if !isSame && err == nil {
		isSame, err = other.isVisibleThrough(r)
	}
	return isSame, err
}

// isVisibleThrough reports whether a new file of r appears in other. No cache knows its random name.
func (r *Removable) isVisibleThrough(other *Removable) (bool, error) {
	name := ".identity-" + rand.Text()
	file, err := r.guard.Create(r.FormatPath(name))
	if err != nil {
		return false, ignoreLasting(err)
	}
	defer func() { _ = r.Remove(name) }() // A file that remains is empty.
	_ = file.Close()                      // Only its name matters.
	_, err = other.Lstat(name)
	return err == nil, ignoreLasting(err)
}

// ignoreLasting returns err only if it is due to a lack of descriptors or memory.
func ignoreLasting(err error) error {
	if err != nil && durable.ClassifyReadError(err) == durable.ReadPostponed {
		return err
	}
	return nil
}

// ProbeWrites returns the error of a synced write, or of the first of directories that refuses one. Lack of space is no error.
func (r *Removable) ProbeWrites(directories []string) error {
	if err := r.Probe(); err != nil {
		return err
	}
	err := r.writeSynced(r.FormatPath(probeName))
	_ = r.Remove(probeName) // A file that remains is harmless.
	if err != nil && !durable.IsDiskFull(err) {
		return err
	}
	return r.CheckAccess(directories)
}

// TakeFault reports whether an operation has failed since the last call, other than for its name or for lack of space.
func (r *Removable) TakeFault() bool { return r.guard.hasFault.Swap(false) }

// End ends the backend for cause.
func (r *Removable) End(cause error) { r.guard.end(cause) }

// Err returns why the backend has ended, or nil.
func (r *Removable) Err() error {
	if r.guard.ended.Err() == nil {
		return nil
	}
	return context.Cause(r.guard.ended)
}

// IsBusy reports whether an operation is running. After the end, such a one may still change files.
func (r *Removable) IsBusy() bool { return r.guard.runningCount.Load() > 0 }
