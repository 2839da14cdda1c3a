package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// readContents returns "" if path does not exist.
func readContents(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	if !errors.Is(err, fs.ErrNotExist) {
		require.ErrorIs(t, err, nil)
	}
	return string(data)
}

func requireNoTemporaryFile(t *testing.T, path string) {
	t.Helper()
	entries, err := os.ReadDir(filepath.Dir(path))
	require.ErrorIs(t, err, nil)
	for _, entry := range entries {
		if entry.Name() != filepath.Base(path) {
			t.Errorf("temporary file %s remains", entry.Name())
		}
	}
}

func TestWriteFileReplacesContentsAndMode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	for expected, mode := range map[string]fs.FileMode{"longer contents": 0o644, "short": 0o600, "": 0o640} {
		require.ErrorIs(t, WriteFile(path, []byte(expected), mode), nil)
		info, err := os.Stat(path)
		require.ErrorIs(t, err, nil)
		if actual := readContents(t, path); actual != expected || runtime.GOOS != "windows" && info.Mode() != mode {
			t.Errorf("contents=%q mode=%v, expected %q and %v", actual, info.Mode(), expected, mode)
		}
		requireNoTemporaryFile(t, path)
	}
}

func TestExactlyOneConcurrentCreateFileSucceeds(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	var writers sync.WaitGroup
	var successCount, successIndex atomic.Int64
	for index := range int64(8) {
		writers.Go(func() {
			if err := CreateFile(path, fmt.Append(nil, index), 0o600); err == nil {
				successCount.Add(1)
				successIndex.Store(index)
			} else if !errors.Is(err, fs.ErrExist) {
				t.Errorf("CreateFile = %v, expected nil or ErrExist", err)
			}
		})
	}
	writers.Wait()
	if actual := readContents(t, path); successCount.Load() != 1 || actual != fmt.Sprint(successIndex.Load()) {
		t.Errorf("successCount=%d contents=%q, expected 1 and %d", successCount.Load(), actual, successIndex.Load())
	}
	requireNoTemporaryFile(t, path)
}

func TestMissingParentIsNeverCreated(t *testing.T) {
	parent := filepath.Join(t.TempDir(), "unmounted")
	path := filepath.Join(parent, "child")
	for _, err := range []error{WriteFile(path, nil, 0o644), CreateFile(path, nil, 0o644), MakeDirectory(path)} {
		require.ErrorIs(t, err, fs.ErrNotExist)
	}
	require.ErrorIs(t, errors.Join(MakeDirectory(parent), MakeDirectory(parent), MakeDirectory(path)), nil)
}

func TestIsDiskFullMatchesOnlyLackOfSpace(t *testing.T) {
	for cause, expected := range map[error]bool{syscall.ENOSPC: true, syscall.EDQUOT: true, syscall.EFBIG: true, syscall.EIO: false, syscall.EROFS: false} {
		if actual := IsDiskFull(&fs.PathError{Op: "write", Err: cause}); actual != expected {
			t.Errorf("IsDiskFull(%v) = %t, expected %t", cause, actual, expected)
		}
	}
}
