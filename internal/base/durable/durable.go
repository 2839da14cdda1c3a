// Package durable writes small files so that a power loss leaves either the old or the
// new contents, and a successful return means that the new contents survive one.
package durable

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
)

// WriteFile atomically replaces path with data. The file is synced before the rename, so
// the name never refers to partial contents, and the directory after it, so the name persists.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	return publishFile(path, bytes.NewReader(data), mode, os.Rename, (*os.File).Sync)
}

// CreateFile is [WriteFile], but fails with [fs.ErrExist] if path exists. Like [WriteOutput], it needs no fsync.
func CreateFile(path string, data []byte, mode fs.FileMode) error {
	return publishFile(path, bytes.NewReader(data), mode, linkOrRename, SyncIfSupported)
}

// linkOrRename gives temporaryPath the name path, which must not exist. Without hard links, as on exFAT,
// an empty file reserves the name until the rename.
func linkOrRename(temporaryPath, path string) error {
	if err := os.Link(temporaryPath, path); !isUnsupported(err) {
		return err
	}
	placeholder, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	return errors.Join(placeholder.Close(), os.Rename(temporaryPath, path))
}

// isUnsupported reports whether err is how a file system refuses an optional operation on the caller's own file.
func isUnsupported(err error) bool {
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, syscall.EINVAL) || errors.Is(err, fs.ErrPermission)
}

func ignoreUnsupported(err error) error {
	if isUnsupported(err) {
		return nil
	}
	return err
}

// SyncIfSupported is [os.File.Sync], but succeeds on a file system that does not implement it.
func SyncIfSupported(file *os.File) error { return ignoreUnsupported(file.Sync()) }

func publishFile(path string, contents io.Reader, mode fs.FileMode, publish func(temporaryPath, path string) error, sync func(*os.File) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), ".tmp-*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer func() { _ = os.Remove(file.Name()) }() // Absent after a rename.
	_, err = io.Copy(file, contents)
	// A CIFS or exFAT mount has fixed modes.
	err = errors.Join(err, ignoreUnsupported(file.Chmod(mode)), sync(file), file.Close())
	if err == nil {
		err = publish(file.Name(), path)
	}
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return syncDirectory(filepath.Dir(path), sync)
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
func SyncDirectory(path string) error { return syncDirectory(path, (*os.File).Sync) }

func syncDirectory(path string, sync func(*os.File) error) error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot sync a directory handle.
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(sync(directory), directory.Close())
}

// IsDiskFull reports whether a write failed for lack of space: on the volume, in the user's
// quota, or under the process's file size limit.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}
