package holdings_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// readlinkFailingFileSystem fails each Readlink.
type readlinkFailingFileSystem struct{ backend.FileSystem }

func (readlinkFailingFileSystem) Readlink(string) (string, error) { return "", syscall.EIO }

func TestFailedReadlinkChangesNoLinkFlag(t *testing.T) {
	h, objects, _ := newAdoptingHarness(t)
	own := h.publish(20, 100)
	h.config.FileSystem = readlinkFailingFileSystem{backend.OS}
	h.open()
	require.ErrorIs(t, h.Scrub(t.Context()), nil)
	var expected []uint32
	for _, object := range objects {
		expected = append(expected, h.getShard(object))
	}
	for _, object := range slices.Concat(objects, own) {
		shard := h.getShard(object)
		require.Equal(t, "isLinked", h.ShardFlags().Linked.Contains(shard), slices.Contains(expected, shard))
	}
}

func TestFailedReadlinkFailsTheRemovalOfADirectory(t *testing.T) {
	h, _, _ := newAdoptingHarness(t)
	h.config.AdoptDirectories, h.config.FileSystem = nil, readlinkFailingFileSystem{backend.OS}
	h.open()
	require.ErrorIs(t, h.Adopt(t.Context()), syscall.EIO)
	h.config.FileSystem = nil
	h.start()
	require.WaitUntil(t, waitTimeout, "the links are removed", func() bool { return h.countFiles("objects") == 0 })
}

// The objects are a live file, an upload, a file with another modification time, and an unrelated file.
func TestRestoredLinkOfAnUnrelatedFileBecomesALinkAgain(t *testing.T) {
	h, root := newHarness(t), t.TempDir()
	objects, ready := h.newObjects(4, 100), make(chan struct{})
	h.writeAdoptedFiles(root, objects)
	h.certify(objects[0])
	h.config.AdoptDirectories, h.config.Ready = []string{root}, ready
	h.open()
	require.ErrorIs(t, h.Adopt(t.Context()), nil)
	h.upload(objects[1])
	for index, object := range objects {
		info, err := os.Stat(filepath.Join(root, strconv.Itoa(index)))
		require.ErrorIs(t, err, nil)
		path, modifiedAt := h.formatPath("objects", object), info.ModTime().Truncate(time.Second)
		if index == 2 {
			modifiedAt = modifiedAt.Add(time.Hour)
		}
		require.ErrorIs(t, errors.Join(os.Remove(path), os.WriteFile(path, h.contents[object.ID], 0o644), os.Chtimes(path, time.Time{}, modifiedAt)), nil)
	}
	requireLinks := func(expected [4]bool) {
		t.Helper()
		require.ErrorIs(t, errors.Join(h.Adopt(t.Context()), h.Adopt(t.Context())), nil)
		var actual [4]bool
		for index, object := range objects {
			info, err := os.Lstat(h.formatPath("objects", object))
			require.ErrorIs(t, err, nil)
			actual[index] = info.Mode()&fs.ModeSymlink != 0
		}
		require.Equal(t, "links", actual, expected)
	}
	requireLinks([4]bool{})
	close(ready)
	requireLinks([4]bool{3: true})
}

func TestMovedTreeKeepsEveryLinkWhateverItsName(t *testing.T) {
	for _, name := range []string{"a", "c"} {
		h, root := newHarness(t), t.TempDir()
		objects := append(h.newObjects(2, 100), h.newObjects(1, largeSize)...)
		h.certify(objects...)
		for _, directory := range []string{filepath.Join(root, "b"), filepath.Join(root, name)} {
			h.writeAdoptedFiles(directory, objects)
			h.config.AdoptDirectories = []string{directory}
			h.open()
			h.isStored(objects[0]) // It caches the descriptor of the former target.
			require.ErrorIs(t, h.Adopt(t.Context()), nil)
			for _, object := range objects {
				require.Equal(t, "isStored in "+directory, h.isStored(object), true)
			}
			require.Equal(t, "treeCount", h.countFiles("trees"), 1)
		}
	}
}

func TestConcurrentScrubsAndWalksReportTheirOwnCounts(t *testing.T) {
	h, objects, _ := newAdoptingHarness(t)
	var calls sync.WaitGroup
	for range 20 {
		calls.Go(func() {
			scrub, scrubErr := h.ScrubAndReport(t.Context())
			walk, walkErr := h.AdoptAndReport(t.Context())
			if err, expected := errors.Join(scrubErr, walkErr), int64(len(objects)); err != nil || scrub.ObjectCount != expected || walk.FileCount != expected {
				t.Errorf("objectCount=%d fileCount=%d err=%v, expected %d", scrub.ObjectCount, walk.FileCount, err, expected)
			}
		})
	}
	calls.Wait()
}
