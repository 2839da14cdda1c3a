package holdings_test

import (
	"io/fs"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// refusingFileSystem reports that directory is not writable. It refuses a file there only while isRefusing.
type refusingFileSystem struct {
	backend.FileSystem
	directory  string
	isRefusing atomic.Bool
}

func (f *refusingFileSystem) CheckWritable(directory string) error {
	if directory == f.directory {
		return fs.ErrPermission
	}
	return nil
}

func (f *refusingFileSystem) Create(path string) (backend.File, error) {
	if filepath.Dir(path) == f.directory && f.isRefusing.Load() {
		return nil, fs.ErrPermission
	}
	return f.FileSystem.Create(path)
}

func TestServerIsFullWhileAnObjectDirectoryRefusesWrites(t *testing.T) {
	h := newHarness(t).start()
	object := h.publish(1, 100)[0]
	disk := &refusingFileSystem{FileSystem: backend.OS, directory: filepath.Dir(h.formatPath("objects", object))}
	disk.isRefusing.Store(true)
	h.config.FileSystem = disk
	h.start()
	require.WaitUntil(t, waitTimeout, "the server is full", h.IsFull)
	require.ErrorIs(t, h.GetAccessError(), fs.ErrPermission)
	require.Equal(t, "coveredCount", h.countCovered(object), 1)
	disk.isRefusing.Store(false)
	require.WaitUntil(t, waitTimeout, "the server is not full", func() bool { return !h.IsFull() })
	h.stop()
	require.Equal(t, "fileCount", h.countFiles("objects"), 1)
}
