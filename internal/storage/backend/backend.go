// Package backend stores named files durably on one disk. It knows nothing of hashes, pins or quotas.
//
// Invariant: a backend never creates its own directory, because a missing one is an unmounted disk.
package backend

import (
	"errors"
	"io/fs"
)

// ErrUnmounted is wrapped by the error for an operation while the backend's directory is missing, or after its [Removable] has ended.
var ErrUnmounted = errors.New("the disk is missing or has failed")

// Backend is one disk. It is safe for concurrent use. A name is a relative path with slashes, and its
// directories are created on first use. An error that wraps [fs.ErrNotExist] shows that a file is absent only
// if CheckMounted succeeds afterwards. The tests in conformance_test.go define the contract.
type Backend interface {
	// Open follows a link. The file stays readable after its name is removed or replaced.
	Open(name string) (File, error)
	Stat(name string) (fs.FileInfo, error)
	// Lstat describes a link, and not its target.
	Lstat(name string) (fs.FileInfo, error)
	// List returns the entries of a directory, in any order. An absent one is empty.
	List(directory string) ([]string, error)
	// Rename atomically replaces newName. It is durable after [Writer.Sync] of newName.
	Rename(oldName, newName string) error
	Remove(name string) error
	NewWriter() Writer
	MeasureSpace() (Space, error)
	// CheckMounted returns an error that wraps [ErrUnmounted] if the disk is missing.
	CheckMounted() error
}

// Writer creates files and makes them durable together. It is not safe for concurrent use, and is reusable after Close.
type Writer interface {
	// Create truncates an existing file. The caller closes the result, or passes it to Keep after its last write.
	Create(name string) (File, error)
	// Overwrite is Create for an existing file that keeps its bytes. It follows no link.
	Overwrite(name string) (File, error)
	// Keep takes over a file of this writer, for the next Sync.
	Keep(file File)
	// MakeDirectory creates directory ahead of its first use.
	MakeDirectory(directory string)
	// Sync makes names durable, and the contents of the kept files and of existingFiles. After a failure it fails until Close.
	Sync(names []string, existingFiles ...string) error
	// Close releases every descriptor without syncing.
	Close()
}

// Space describes the volume of a backend. The counts are zero if it has no limit on inodes.
type Space struct {
	AvailableBytes, TotalBytes      int64
	FreeInodeCount, TotalInodeCount uint64
}
