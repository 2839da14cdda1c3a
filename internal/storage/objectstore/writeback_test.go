package objectstore_test

import (
	"bytes"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// writebackDisk models Linux after another process has seen a writeback error: only the descriptors
// that were open at the time report it. The first write fails in this way.
type writebackDisk struct {
	backend.FileSystem
	hasFailed atomic.Bool
}

type writebackFile struct {
	backend.File
	disk            *writebackDisk
	predatesFailure bool
}

func (d *writebackDisk) Create(path string) (backend.File, error) {
	file, err := d.FileSystem.Create(path)
	return &writebackFile{file, d, !d.hasFailed.Load()}, err
}

func (d *writebackDisk) OpenVolume(path string) (backend.File, error) {
	file, err := d.Open(path)
	return &writebackFile{file, d, !d.hasFailed.Load()}, err
}

func (d *writebackDisk) Sync([]string) error { return nil }

func (f *writebackFile) Write(data []byte) (int, error) {
	f.disk.hasFailed.Store(true)
	return f.File.Write(data)
}

func (f *writebackFile) Sync() error {
	if f.predatesFailure && f.disk.hasFailed.Load() {
		return syscall.EIO
	}
	return nil
}

func TestWritebackErrorFailsTheCommit(t *testing.T) {
	openFailingStore := func() *objectstore.Store {
		return openStore(t, t.TempDir(), objectstore.Options{FileSystem: &writebackDisk{FileSystem: backend.OS}})
	}
	for _, objectCount := range []int{1, 200} { // One fsync for each file, and one syncfs for all.
		batch := openFailingStore().NewBatch()
		for index := range objectCount {
			object := newObject(1, 100+index)
			require.ErrorIs(t, batch.Add(object.Object, bytes.NewReader(object.data)), nil)
		}
		if batch.Commit(nil) == nil {
			t.Errorf("objectCount=%d: Commit succeeded after a writeback error", objectCount)
		}
	}
	if openFailingStore().SaveRecord("state", []byte{1}) == nil {
		t.Error("SaveRecord succeeded after a writeback error")
	}
	if putObjects(openFailingStore(), 5) == nil {
		t.Error("a pin counted as durable after a writeback error")
	}
}

func TestOpenDeletesOnlyItsOwnTemporaryFiles(t *testing.T) {
	directory := t.TempDir()
	ownPath, foreignPath := filepath.Join(directory, "temporary", "17"), filepath.Join(directory, "temporary", "thesis.tex")
	require.ErrorIs(t, os.Mkdir(filepath.Dir(ownPath), 0o755), nil)
	require.ErrorIs(t, os.WriteFile(ownPath, nil, 0o644), nil)
	require.ErrorIs(t, os.WriteFile(foreignPath, nil, 0o644), nil)
	openStore(t, directory, objectstore.Options{})
	_, err := os.Stat(ownPath)
	require.ErrorIs(t, err, os.ErrNotExist)
	_, err = os.Stat(foreignPath)
	require.ErrorIs(t, err, nil)
}
