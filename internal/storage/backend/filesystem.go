package backend

import (
	"io"
	"io/fs"
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
)

// File is an open file. [*os.File] implements it.
type File interface {
	io.ReaderAt
	io.Writer
	io.WriterAt
	io.Closer
	Stat() (fs.FileInfo, error)
	Sync() error
}

// FileSystem is a [Directory]'s only access to the disk, so that tests can fail any operation and
// discard unsynced writes. Methods behave like their namesakes in package os.
type FileSystem interface {
	Open(path string) (File, error)
	Create(path string) (File, error)
	// OpenForWrite opens an existing file, without truncating it or following a link.
	OpenForWrite(path string) (File, error)
	Stat(path string) (fs.FileInfo, error)
	Lstat(path string) (fs.FileInfo, error)
	Rename(oldPath, newPath string) error
	Remove(path string) error
	Mkdir(path string) error
	Symlink(target, path string) error
	Readlink(path string) (string, error)
	// CheckWritable is access(2) for writing to a directory. It may fail although a write would succeed.
	CheckWritable(directory string) error
	// List returns the names in a directory, in any order.
	List(path string) ([]string, error)
	// Sync opens and syncs these files and directories. It may miss the failure of an earlier write.
	Sync(paths []string) error
	// OpenVolume returns a descriptor whose Sync makes the whole volume of path durable, and reports
	// every write that has failed since this call. It may return [errors.ErrUnsupported].
	OpenVolume(path string) (File, error)
	// DiskSpace returns the available and the total bytes of the volume that holds path.
	DiskSpace(path string) (availableBytes, totalBytes int64, err error)
	// CountInodes returns the free and the total inodes of that volume, or zeros if it has no such limit.
	CountInodes(path string) (freeCount, totalCount uint64)
}

// OS is the real disk.
var OS FileSystem = osFileSystem{}

type osFileSystem struct{}

func (osFileSystem) Open(path string) (File, error) { return openFile(path, os.O_RDONLY) }

func (osFileSystem) Create(path string) (File, error) {
	return openFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC)
}

func (osFileSystem) OpenForWrite(path string) (File, error) {
	return openFile(path, os.O_WRONLY|noFollowFlag)
}

// openFile sets O_NONBLOCK, which has no effect on a regular file. It saves four fcntl calls in
// package os, and keeps a FIFO in an adopted tree from blocking the caller.
func openFile(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags|syscall.O_NONBLOCK, 0o644)
	if err != nil {
		return nil, err
	}
	return file, nil
}

func (osFileSystem) Stat(path string) (fs.FileInfo, error)  { return os.Stat(path) }
func (osFileSystem) Lstat(path string) (fs.FileInfo, error) { return os.Lstat(path) }
func (osFileSystem) Rename(oldPath, newPath string) error   { return os.Rename(oldPath, newPath) }
func (osFileSystem) Remove(path string) error               { return os.Remove(path) }
func (osFileSystem) Mkdir(path string) error                { return os.Mkdir(path, 0o755) }
func (osFileSystem) Symlink(target, path string) error      { return os.Symlink(target, path) }
func (osFileSystem) Readlink(path string) (string, error)   { return os.Readlink(path) }
func (osFileSystem) List(path string) ([]string, error)     { return vfs.Default.List(path) }

func (osFileSystem) Sync(paths []string) error {
	var group errgroup.Group
	group.SetLimit(maxFileSyncCount)
	for _, path := range paths {
		group.Go(func() error { return durable.SyncDirectory(path) }) // Open and fsync: it suits a file too.
	}
	return group.Wait()
}

func (osFileSystem) DiskSpace(path string) (availableBytes, totalBytes int64, err error) {
	usage, err := vfs.Default.GetDiskUsage(path)
	return int64(usage.AvailBytes), int64(usage.TotalBytes), err
}

func (osFileSystem) CountInodes(path string) (freeCount, totalCount uint64) { return countInodes(path) }

// Truncate sets the size of file. It does nothing on the in-memory disk of tests.
func Truncate(file File, size int64) error {
	if truncater, ok := file.(interface{ Truncate(size int64) error }); ok {
		return truncater.Truncate(size)
	}
	return nil
}
