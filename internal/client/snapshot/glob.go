package snapshot

import (
	"errors"
	"io/fs"
	"syscall"
)

// Glob implements [fs.GlobFS]. The generic [fs.Glob] would take every error for an absent path.
func (s Snapshot) Glob(pattern string) ([]string, error) {
	files := &globFS{snapshot: s}
	matches, err := fs.Glob(files, pattern)
	if files.err != nil {
		return nil, files.err
	}
	return matches, err
}

// globFS records the first error that proves no absence, and sends no request after it.
type globFS struct {
	snapshot Snapshot
	err      error
}

func callAndRecord[T any](f *globFS, call func(string) (T, error), name string) (result T, err error) {
	if f.err != nil {
		return result, f.err
	}
	if result, err = call(name); !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrInvalid) && !errors.Is(err, syscall.ENOTDIR) {
		f.err = err
	}
	return result, err
}

func (f *globFS) Open(name string) (fs.File, error) { return callAndRecord(f, f.snapshot.Open, name) }

func (f *globFS) Stat(name string) (fs.FileInfo, error) {
	return callAndRecord(f, f.snapshot.Stat, name)
}

func (f *globFS) ReadDir(name string) ([]fs.DirEntry, error) {
	return callAndRecord(f, f.snapshot.ReadDir, name)
}
