package objectstore_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/gofrs/flock"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const damagedOffset = 5 * content.GroupSize

// wornDisk can make one directory read-only, and one block of its large files unreadable.
type wornDisk struct {
	backend.FileSystem
	directory                string
	isReadOnly, hasBadSector atomic.Bool
}

type badSectorFile struct{ backend.File }

func (f badSectorFile) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset <= damagedOffset && damagedOffset < offset+int64(len(buffer)) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(buffer, offset)
}

func (f *wornDisk) Open(path string) (backend.File, error) {
	file, err := f.FileSystem.Open(path)
	if err == nil && f.hasBadSector.Load() && strings.HasPrefix(path, f.directory) {
		return badSectorFile{file}, nil
	}
	return file, err
}

func (f *wornDisk) write(path string, run func() error) error {
	if f.isReadOnly.Load() && strings.HasPrefix(path, f.directory) {
		return syscall.EROFS
	}
	return run()
}

func (f *wornDisk) Remove(path string) error {
	return f.write(path, func() error { return f.FileSystem.Remove(path) })
}

func (f *wornDisk) Rename(oldPath, newPath string) error {
	return f.write(oldPath, func() error { return f.FileSystem.Rename(oldPath, newPath) })
}

// drainFixture has one large object on source, which is draining into target. The data directory takes no files.
type drainFixture struct {
	*objectstore.Store
	home, source, target string
	faults               *wornDisk
	object               testObject
}

func newDrainFixture(t *testing.T) *drainFixture {
	f := &drainFixture{home: t.TempDir(), source: t.TempDir(), target: t.TempDir(), object: newObject(1, 20*content.GroupSize)}
	f.faults = &wornDisk{FileSystem: backend.OS, directory: f.source}
	store := openStore(t, f.home, objectstore.Options{})
	require.NoError(t, store.Disks.Prepare(f.source, false), store.Disks.Prepare(f.target, false))
	layout := objectstore.DiskLayout{Directories: []string{f.source, f.target}, Draining: []string{f.home, f.target}}
	f.Store = openStore(t, f.home, objectstore.Options{FileSystem: f.faults, Disks: objectstore.DiskOptions{Layout: layout}})
	require.NoError(t, putObjects(f.Store, 5, f.object))
	layout.Draining = []string{f.home, f.source}
	f.Disks.SetLayout(layout)
	return f
}

func (f *drainFixture) drain(ctx context.Context) error {
	return f.Rebalance(ctx, func(content.ID, error) error { return nil })
}

func (f *drainFixture) getSourceState() objectstore.DiskState { return f.Disks.List()[1].State }

// writeDamaged stores the object in directory with a wrong byte at offset.
func (f *drainFixture) writeDamaged(t *testing.T, directory string, offset int) {
	data, path := bytes.Clone(f.object.data), objectstore.FormatObjectPath(directory, f.object.ID)
	data[offset] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o644))
}

func TestDrainMovesTheIntactBlocksOfADamagedFile(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, *drainFixture){
		"wrong byte": func(t *testing.T, f *drainFixture) { f.writeDamaged(t, f.source, damagedOffset) },
		"bad sector": func(_ *testing.T, f *drainFixture) { f.faults.hasBadSector.Store(true) },
	} {
		for _, isReadOnly := range []bool{false, true} {
			f := newDrainFixture(t)
			damage(t, f)
			f.faults.isReadOnly.Store(isReadOnly)
			require.NoError(t, f.drain(t.Context()), f.drain(t.Context()))
			require.Equal(t, name+": state", f.getSourceState(), objectstore.DiskDrained)

			f.Disks.SetLayout(objectstore.DiskLayout{Directories: []string{f.target}})
			damaged, err := f.OpenDamaged(f.object.Object)
			require.NoError(t, err)
			headBytes, _ := damaged.CopyIntact(io.Discard, 0, f.object.Size)
			tailBytes, _ := damaged.CopyIntact(io.Discard, damagedOffset+content.GroupSize, f.object.Size)
			damaged.Close()
			require.Equal(t, name+": intact bytes", headBytes+tailBytes, f.object.Size-content.GroupSize)
		}
	}
}

func TestDrainWaitsWhileTwoCopiesHaveDifferentDamage(t *testing.T) {
	f := newDrainFixture(t)
	f.faults.isReadOnly.Store(true)
	require.NoError(t, f.drain(t.Context()))
	require.Equal(t, "state", f.getSourceState(), objectstore.DiskDrained)

	f.writeDamaged(t, f.target, 0)
	_, err := f.Check(f.object.ID, io.Discard)
	require.ErrorIs(t, err, objectstore.ErrDamaged)
	require.Equal(t, "state after the copy was damaged", f.getSourceState(), objectstore.DiskDraining)

	f.writeDamaged(t, f.source, damagedOffset)
	require.Equal(t, "the drain fails", f.drain(t.Context()) != nil, true)
	require.Equal(t, "state with two damaged copies", f.getSourceState(), objectstore.DiskDraining)

	require.NoError(t, putObjects(f.Store, 5, f.object), f.drain(t.Context()))
	require.Equal(t, "state after the repair", f.getSourceState(), objectstore.DiskDrained)
}

func TestDrainedStateEndsWithTheDiskThatHasTheCopies(t *testing.T) {
	f := newDrainFixture(t)
	f.faults.isReadOnly.Store(true)
	require.NoError(t, f.drain(t.Context()))
	require.Equal(t, "state", f.getSourceState(), objectstore.DiskDrained)
	f.Disks.SetLayout(objectstore.DiskLayout{Directories: []string{f.source}, Draining: []string{f.source}})
	require.Equal(t, "state without the target", f.getSourceState(), objectstore.DiskDraining)
}

func TestNoFileMovesDuringABackup(t *testing.T) {
	f := newDrainFixture(t)
	backupLock := flock.New(f.home, flock.SetFlag(os.O_RDONLY))
	require.NoError(t, backupLock.Lock())
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.ErrorIs(t, f.drain(ctx), context.DeadlineExceeded)
	_, err := os.Stat(objectstore.FormatObjectPath(f.source, f.object.ID))
	require.NoError(t, err, backupLock.Close(), f.drain(t.Context()))
	_, err = os.Stat(objectstore.FormatObjectPath(f.target, f.object.ID))
	require.NoError(t, err)
}

// secondMount gives the marker below one directory another inode, as a FUSE mount does.
type secondMount struct {
	backend.FileSystem
	directory string
}

type renumberedFile struct {
	backend.File
	info fs.FileInfo
}

func (f renumberedFile) Stat() (fs.FileInfo, error) { return f.info, nil }

func (m secondMount) Open(path string) (backend.File, error) {
	file, err := m.FileSystem.Open(path)
	if err != nil || path != filepath.Join(m.directory, backend.MarkerName) {
		return file, err
	}
	info, err := os.Lstat(m.directory)
	return renumberedFile{file, info}, err
}

func TestOneDiskUnderTwoDeviceNumbersIsUsedOnce(t *testing.T) {
	home, first, second := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "second")
	require.NoError(t, os.Symlink(first, second), openStore(t, home, objectstore.Options{}).Disks.Prepare(first, false))
	options := objectstore.Options{FileSystem: secondMount{backend.OS, second}, Disks: objectstore.DiskOptions{Layout: objectstore.DiskLayout{Directories: []string{first}}}}
	if err := openStore(t, home, options).Disks.Prepare(second, true); !errors.Is(err, backend.ErrUnmounted) || !strings.Contains(err.Error(), "same directory") {
		t.Errorf("Prepare = %v, expected a refusal of the second mount", err)
	}
	options.Disks.Layout.Directories = []string{first, second}
	require.Equal(t, "offline disks", openStore(t, home, options).Disks.CountOffline(), 1)
}
