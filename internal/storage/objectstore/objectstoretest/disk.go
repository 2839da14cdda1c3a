// Package objectstoretest provides an in-memory disk that fails on demand and loses unsynced writes.
package objectstoretest

import (
	"errors"
	"io/fs"
	"math/rand/v2"
	"path"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

// Directory is the data directory of every [Disk].
const Directory = "/data"

// Hook runs before each operation, which fails with its error. operation is a method's name.
type Hook func(operation, path string) error

// Disk implements [backend.FileSystem], without links.
type Disk struct {
	// Memory gives a test direct access to the files.
	Memory *vfs.MemFS
	// AvailableBytes is the free space that the disk reports.
	AvailableBytes atomic.Int64
	hook           atomic.Pointer[Hook]
}

// NewDisk returns a disk with an empty [Directory].
func NewDisk() *Disk {
	disk := newDisk(vfs.NewCrashableMem())
	if err := errors.Join(disk.Mkdir(Directory), disk.Sync([]string{"/"})); err != nil {
		panic(err)
	}
	return disk
}

func newDisk(memory *vfs.MemFS) *Disk {
	disk := &Disk{Memory: memory}
	disk.AvailableBytes.Store(1 << 40)
	disk.SetHook(func(string, string) error { return nil })
	return disk
}

// SetHook replaces the hook.
func (d *Disk) SetHook(hook Hook) { d.hook.Store(&hook) }

// Crash returns the disk as a power loss would leave it now, with unsyncedPercent of the
// unsynced blocks and directory entries.
func (d *Disk) Crash(unsyncedPercent int, seed uint64) *Disk {
	return newDisk(d.Memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: unsyncedPercent, RNG: rand.New(rand.NewPCG(seed, 0))}))
}

func (d *Disk) run(operation, path string, perform func() error) error {
	if err := (*d.hook.Load())(operation, path); err != nil {
		return err
	}
	return perform()
}

func runFor[T any](d *Disk, operation, path string, perform func(string) (T, error)) (result T, err error) {
	err = d.run(operation, path, func() (err error) {
		result, err = perform(path)
		return err
	})
	return result, err
}

// Open implements [backend.FileSystem].
func (d *Disk) Open(path string) (backend.File, error) {
	return runFor(d, "Open", path, func(string) (backend.File, error) {
		opened, err := d.Memory.Open(path)
		return &file{opened, d, path}, err
	})
}

// Create implements [backend.FileSystem].
func (d *Disk) Create(path string) (backend.File, error) {
	return runFor(d, "Create", path, func(string) (backend.File, error) {
		created, err := d.Memory.Create(path, vfs.WriteCategoryUnspecified)
		return &file{created, d, path}, err
	})
}

// OpenForWrite implements [backend.FileSystem].
func (d *Disk) OpenForWrite(path string) (backend.File, error) {
	return runFor(d, "OpenForWrite", path, func(string) (backend.File, error) {
		if _, err := d.Memory.Stat(path); err != nil {
			return nil, err
		}
		opened, err := d.Memory.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
		return &file{opened, d, path}, err
	})
}

// CountInodes implements [backend.FileSystem].
func (d *Disk) CountInodes(string) (freeCount, totalCount uint64) { return 0, 0 }

// CheckWritable implements [backend.FileSystem].
func (d *Disk) CheckWritable(string) error { return nil }

// Stat implements [backend.FileSystem].
func (d *Disk) Stat(path string) (fs.FileInfo, error) { return runFor(d, "Stat", path, d.Memory.Stat) }

// Lstat implements [backend.FileSystem].
func (d *Disk) Lstat(path string) (fs.FileInfo, error) { return d.Stat(path) }

// List implements [backend.FileSystem].
func (d *Disk) List(path string) ([]string, error) { return runFor(d, "List", path, d.Memory.List) }

// Rename implements [backend.FileSystem].
func (d *Disk) Rename(oldPath, newPath string) error {
	return d.run("Rename", newPath, func() error {
		// MemFS unlinks the source even when the destination's directory is missing.
		if _, err := d.Memory.Stat(path.Dir(newPath)); err != nil {
			return err
		}
		return d.Memory.Rename(oldPath, newPath)
	})
}

// Remove implements [backend.FileSystem].
func (d *Disk) Remove(path string) error {
	return d.run("Remove", path, func() error { return d.Memory.Remove(path) })
}

// Mkdir implements [backend.FileSystem].
func (d *Disk) Mkdir(directory string) error {
	return d.run("Mkdir", directory, func() error {
		if _, err := d.Memory.Stat(path.Dir(directory)); err != nil {
			return err
		}
		return d.Memory.MkdirAll(directory, 0o755)
	})
}

// Symlink implements [backend.FileSystem].
func (d *Disk) Symlink(string, string) error { return errors.ErrUnsupported }

// Readlink implements [backend.FileSystem].
func (d *Disk) Readlink(string) (string, error) { return "", fs.ErrInvalid }

// Sync implements [backend.FileSystem]. The hook runs for each path.
func (d *Disk) Sync(paths []string) error {
	for _, path := range paths {
		err := d.run("Sync", path, func() error {
			opened, err := d.Memory.Open(path)
			if err != nil {
				return err
			}
			return errors.Join(opened.Sync(), opened.Close())
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// OpenVolume implements [backend.FileSystem].
func (d *Disk) OpenVolume(string) (backend.File, error) { return nil, errors.ErrUnsupported }

// DiskSpace implements [backend.FileSystem].
func (d *Disk) DiskSpace(path string) (availableBytes, totalBytes int64, err error) {
	_, err = runFor(d, "DiskSpace", path, d.Memory.Stat)
	return d.AvailableBytes.Load(), 1 << 40, err
}

type file struct {
	vfs.File
	disk *Disk
	path string
}

func (f *file) Stat() (fs.FileInfo, error) { return f.File.Stat() }

func (f *file) Sync() error { return f.disk.run("Sync", f.path, f.File.Sync) }

func (f *file) ReadAt(buffer []byte, offset int64) (int, error) {
	return runFor(f.disk, "ReadAt", f.path, func(string) (int, error) { return f.File.ReadAt(buffer, offset) })
}

// Write passes a copy, since MemFS overwrites its argument in race builds.
func (f *file) Write(data []byte) (int, error) {
	return runFor(f.disk, "Write", f.path, func(string) (int, error) { return f.File.Write(append([]byte(nil), data...)) })
}

func (f *file) WriteAt(data []byte, offset int64) (int, error) {
	return runFor(f.disk, "Write", f.path, func(string) (int, error) { return f.File.WriteAt(data, offset) })
}
