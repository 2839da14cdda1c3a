// Package durable writes small files so that a power loss leaves either the old or the
// new contents, and a successful return means that the new contents survive one.
package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
)

// WriteFile atomically replaces path with data. The file is synced before the rename, so
// the name never refers to partial contents, and the directory after it, so the name persists.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	return publishFile(path, data, mode, os.Rename)
}

// CreateFile is [WriteFile], but fails with [fs.ErrExist] if path exists.
func CreateFile(path string, data []byte, mode fs.FileMode) error {
	return publishFile(path, data, mode, os.Link)
}

func publishFile(path string, data []byte, mode fs.FileMode, publish func(temporaryPath, path string) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".tmp-*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer func() { _ = os.Remove(file.Name()) }() // Absent after a rename.
	_, err = file.Write(data)
	err = errors.Join(err, file.Chmod(mode), file.Sync(), file.Close())
	if err == nil {
		err = publish(file.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(filepath.Dir(path))
}

// MakeDirectory creates path if it is absent. It never creates the parent: a missing
// parent may be an unmounted disk.
func MakeDirectory(path string) error {
	if err := os.Mkdir(path, 0o755); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDirectory(filepath.Dir(path))
}

// SyncDirectory makes the creations, renames and removals in path durable.
func SyncDirectory(path string) error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot sync a directory handle.
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

// IsDiskFull reports whether a write failed for lack of space: on the volume, in the user's
// quota, or under the process's file size limit.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
