package backend

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
)

// Directory is the [Backend] of plain files in one directory. It also keeps symbolic links.
type Directory struct {
	path       string
	fileSystem FileSystem
	// sentinelPath exists while the disk is mounted.
	sentinelPath string
	// syncedDirectories has the paths of the directories whose own entries are known to be durable.
	syncedDirectories sync.Map
	// writes covers the calls that create, write or rename a file.
	writes, fileSyncs callLimit
	// syncingPathCount counts the files and directories whose fsync is running or waiting.
	syncingPathCount atomic.Int64
	volume           sharedVolume
}

// NewDirectory does no I/O.
func NewDirectory(fileSystem FileSystem, path string) *Directory {
	path = filepath.Clean(path)
	return &Directory{
		path: path, fileSystem: fileSystem, sentinelPath: path,
		writes: newCallLimit(maxWriteCount), fileSyncs: newCallLimit(maxFileSyncCount), volume: sharedVolume{syncs: newCallLimit(1)},
	}
}

// FormatPath returns the path of the file with that name.
func (d *Directory) FormatPath(name string) string {
	return d.path + string(filepath.Separator) + filepath.FromSlash(name)
}

// Open implements [Backend].
func (d *Directory) Open(name string) (File, error) { return d.fileSystem.Open(d.FormatPath(name)) }

// Stat implements [Backend].
func (d *Directory) Stat(name string) (fs.FileInfo, error) {
	return d.fileSystem.Stat(d.FormatPath(name))
}

// Lstat implements [Backend].
func (d *Directory) Lstat(name string) (fs.FileInfo, error) {
	return d.fileSystem.Lstat(d.FormatPath(name))
}

// Remove implements [Backend].
func (d *Directory) Remove(name string) error { return d.fileSystem.Remove(d.FormatPath(name)) }

// NewWriter implements [Backend].
func (d *Directory) NewWriter() Writer { return &directoryWriter{directory: d} }

// List implements [Backend].
func (d *Directory) List(directory string) ([]string, error) {
	names, err := d.fileSystem.List(d.FormatPath(directory))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, d.CheckMounted()
	}
	return names, err
}

// Rename implements [Backend].
func (d *Directory) Rename(oldName, newName string) error {
	return d.createIn(d.FormatPath(newName), func(path string) error { return d.fileSystem.Rename(d.FormatPath(oldName), path) })
}

// Link makes name a symbolic link to target. The link is not synced.
func (d *Directory) Link(target, name string) error {
	return d.createIn(d.FormatPath(name), func(path string) error { return d.fileSystem.Symlink(target, path) })
}

// ReadLink returns the target of name, or "" if that is absent or no link.
func (d *Directory) ReadLink(name string) (string, error) {
	target, err := d.fileSystem.Readlink(d.FormatPath(name))
	if errors.Is(err, syscall.EINVAL) || errors.Is(err, fs.ErrInvalid) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return "", nil
	}
	return target, err
}

// MeasureSpace implements [Backend].
func (d *Directory) MeasureSpace() (space Space, err error) {
	space.AvailableBytes, space.TotalBytes, err = d.fileSystem.DiskSpace(d.path)
	if err != nil || d.sentinelPath != d.path { // An empty mount point has the space of its parent.
		err = errors.Join(d.CheckMounted(), err)
	}
	if err != nil {
		return Space{}, fmt.Errorf("measure free space of %s: %w", d.path, err)
	}
	space.FreeInodeCount, space.TotalInodeCount = d.fileSystem.CountInodes(d.path)
	return space, nil
}

// CheckMounted implements [Backend].
func (d *Directory) CheckMounted() error {
	if _, err := d.fileSystem.Stat(d.sentinelPath); err != nil {
		return fmt.Errorf("%w: %w", ErrUnmounted, err)
	}
	return nil
}

// createIn runs create, which makes an entry at path, and creates path's directories if needed.
func (d *Directory) createIn(path string, create func(path string) error) error {
	createEntry := func() error { return create(path) }
	err := d.writes.runCalls(1, createEntry)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	directory := filepath.Dir(path)
	if mountErr := d.CheckMounted(); mountErr != nil || directory == d.path {
		return cmp.Or(mountErr, err)
	}
	d.syncedDirectories.Delete(directory)
	if err := d.createIn(directory, d.fileSystem.Mkdir); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return d.writes.runCalls(1, createEntry)
}
