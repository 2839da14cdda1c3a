package holdings_test

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// unlistableFileSystem fails the listing of directory remainingCount times.
type unlistableFileSystem struct {
	backend.FileSystem
	directory      string
	remainingCount atomic.Int64
}

func (f *unlistableFileSystem) List(path string) ([]string, error) {
	if path == f.directory && f.remainingCount.Add(-1) >= 0 {
		return nil, syscall.EIO
	}
	return f.FileSystem.List(path)
}

func TestUsageIsCountedAfterAnErrorInTheRecoveryOfTheState(t *testing.T) {
	h := newHarness(t).start()
	object := h.publish(1, largeSize)[0]
	h.deleteState()
	disk := &unlistableFileSystem{FileSystem: backend.OS, directory: filepath.Dir(h.formatPath("trees", object))}
	disk.remainingCount.Store(1)
	h.config.FileSystem = disk
	h.start()
	require.WaitUntil(t, waitTimeout, "the object is counted", func() bool { return h.Usage().UsedBytes >= objectstore.Footprint(largeSize) })
}

func TestLinkIsNotReadAfterItsDirectoryFailedToBeRemoved(t *testing.T) {
	h, objects, _ := newAdoptingHarness(t)
	h.config.AdoptDirectories = nil
	disk := &unremovableFileSystem{limitedFileSystem{FileSystem: backend.OS, hasInodeLimit: true}}
	disk.isExhausted.Store(true)
	h.config.FileSystem = disk
	h.start()
	require.WaitUntil(t, waitTimeout, "the first walk has failed", func() bool { return h.GetAdoptResult().Error != "" && !h.IsAdopting() })
	_, err := os.Readlink(h.formatPath("objects", objects[3]))
	require.ErrorIs(t, err, nil)
	_, err = h.Open(objects[3])
	require.ErrorIs(t, err, objectstore.ErrNotFound)
}

// unremovableFileSystem removes no file.
type unremovableFileSystem struct{ limitedFileSystem }

func (*unremovableFileSystem) Remove(string) error { return syscall.EIO }

func TestLinkThatAScrubRestoresIsAttestedAsALink(t *testing.T) {
	h, objects, paths := newAdoptingHarness(t)
	object, shard := objects[3], h.getShard(objects[3])
	for _, other := range objects[:3] { // It must be the only link of its shard.
		h.upload(other)
	}
	for _, isIntact := range []bool{false, true} {
		info, err := os.Stat(paths[3])
		require.ErrorIs(t, err, nil)
		require.ErrorIs(t, errors.Join(flipByte(paths[3], 0), os.Chtimes(paths[3], time.Time{}, info.ModTime())), nil)
		if !isIntact {
			require.ErrorIs(t, h.Scrub(t.Context()), nil)
			h.stop()
			h.open()
		}
		require.ErrorIs(t, h.Scrub(t.Context()), nil)
		require.Equal(t, "isStored and isLinked", [2]bool{h.isStored(object), h.ShardFlags().Linked.Contains(shard)}, [2]bool{isIntact, isIntact})
	}
}
