package holdings_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// limitedFileSystem has totalInodeCount inodes and 4 KiB for each, of which only links use any.
// It creates no file while isExhausted.
type limitedFileSystem struct {
	backend.FileSystem
	hasInodeLimit bool
	linkCount     atomic.Int64
	isExhausted   atomic.Bool
}

const totalInodeCount = 40

func (f *limitedFileSystem) Symlink(target, path string) error {
	err := f.FileSystem.Symlink(target, path)
	if err == nil {
		f.linkCount.Add(1)
	}
	return err
}

func (f *limitedFileSystem) Create(path string) (backend.File, error) {
	if f.isExhausted.Load() {
		return nil, syscall.ENOSPC
	}
	return f.FileSystem.Create(path)
}

func (f *limitedFileSystem) CountInodes(string) (freeCount, totalCount uint64) {
	if !f.hasInodeLimit {
		return 0, 0
	}
	return uint64(max(0, totalInodeCount-f.linkCount.Load())), totalInodeCount
}

func (f *limitedFileSystem) DiskSpace(string) (availableBytes, totalBytes int64, _ error) {
	if f.hasInodeLimit {
		return 1 << 30, 1 << 30, nil
	}
	return 4096 * (totalInodeCount - f.linkCount.Load()), 4096 * totalInodeCount, nil
}

// writeAdoptedFiles makes directory hold objects.
func (h *harness) writeAdoptedFiles(directory string, objects []content.Object) {
	require.ErrorIs(h.t, os.MkdirAll(directory, 0o755), nil)
	for index, object := range objects {
		require.ErrorIs(h.t, os.WriteFile(filepath.Join(directory, fmt.Sprint(index)), h.contents[object.ID], 0o644), nil)
	}
}

func (h *harness) countFiles(kind string) int {
	paths, err := filepath.Glob(filepath.Join(h.config.DataDirectory, kind, "*", "*"))
	require.ErrorIs(h.t, err, nil)
	return len(paths)
}

func TestAdoptionLeavesTheReserveOfBytesAndInodes(t *testing.T) {
	for _, hasInodeLimit := range []bool{false, true} {
		h, root := newHarness(t), t.TempDir()
		h.writeAdoptedFiles(root, h.newObjects(2*totalInodeCount, 100))
		h.config.AdoptDirectories, h.config.FileSystem = []string{root}, &limitedFileSystem{FileSystem: backend.OS, hasInodeLimit: hasInodeLimit}
		h.open()
		err := h.Adopt(t.Context())
		if count := h.countFiles("objects"); count < totalInodeCount/2 || count > totalInodeCount*19/20 || !errors.Is(err, objectstore.ErrFull) {
			t.Errorf("hasInodeLimit=%t: linkCount=%d of %d and err=%v, expected a stop at the reserve", hasInodeLimit, count, totalInodeCount, err)
		}
	}
}

// fixedVolume has a constant size, of which only the trees in dataDirectory use any.
type fixedVolume struct {
	backend.FileSystem
	dataDirectory string
	totalBytes    int64
}

func (v fixedVolume) DiskSpace(string) (availableBytes, totalBytes int64, err error) {
	paths, err := filepath.Glob(filepath.Join(v.dataDirectory, "trees", "*", "*"))
	return v.totalBytes - int64(len(paths))*objectstore.Footprint(0), v.totalBytes, err
}

func TestAdoptedTreesKeepTheReserveAndContinueOnALargerVolume(t *testing.T) {
	h, root := newHarness(t), t.TempDir()
	objects := append(h.newObjects(4, largeSize), h.newObjects(1, 100)...)
	h.writeAdoptedFiles(root, objects)
	h.config.AdoptDirectories = []string{root}
	h.config.FileSystem = fixedVolume{backend.OS, h.config.DataDirectory, 4 * objectstore.Footprint(0)}
	h.open()
	require.ErrorIs(t, h.Adopt(t.Context()), objectstore.ErrFull)
	require.Equal(t, "usedBytes", h.Usage().UsedBytes, 2*objectstore.Footprint(0))
	require.Equal(t, "linkCount", h.countFiles("objects"), 3)
	h.config.FileSystem = nil
	h.open()
	require.ErrorIs(t, h.Adopt(t.Context()), nil)
	require.Equal(t, "linkCount on a larger volume", h.countFiles("objects"), len(objects))
}

func TestChangedTimesAndPathsKeepTheirLinksAtTheReserve(t *testing.T) {
	h, root := newHarness(t), t.TempDir()
	objects := append(h.newObjects(3, largeSize), h.newObjects(2, 100)...)
	directory := filepath.Join(root, "2")
	h.writeAdoptedFiles(directory, objects)
	h.config.AdoptDirectories = []string{root}
	h.open()
	require.ErrorIs(t, h.Adopt(t.Context()), nil)
	h.config.FileSystem = &measuredVolume{backend.OS, 1 << 20}
	h.open()
	for index := range objects {
		require.ErrorIs(t, os.Chtimes(filepath.Join(directory, fmt.Sprint(index)), time.Time{}, time.Now().Add(time.Hour)), nil)
	}
	require.ErrorIs(t, h.Adopt(t.Context()), nil)
	for _, name := range []string{"1", "3"} {
		require.ErrorIs(t, os.Rename(directory, filepath.Join(root, name)), nil)
		directory = filepath.Join(root, name)
		require.ErrorIs(t, h.Adopt(t.Context()), nil)
		require.Equal(t, "linkCount and treeCount in "+name, [2]int{h.countFiles("objects"), h.countFiles("trees")}, [2]int{5, 3})
	}
	require.ErrorIs(t, os.Remove(filepath.Join(directory, "4")), nil)
	h.writeAdoptedFiles(filepath.Join(root, "4"), append(h.newObjects(1, largeSize), h.newObjects(2, 100)...))
	require.ErrorIs(t, h.Adopt(t.Context()), objectstore.ErrFull)
	require.Equal(t, "linkCount and treeCount with new files", [2]int{h.countFiles("objects"), h.countFiles("trees")}, [2]int{5, 3})
}

func TestMovedFilesPrecedeUnrelatedOnesAtTheReserve(t *testing.T) {
	h, root, volume := newHarness(t), t.TempDir(), &measuredVolume{backend.OS, 1 << 30}
	objects, directory := append(h.newObjects(2, largeSize), h.newObjects(2, 100)...), filepath.Join(root, "2")
	h.writeAdoptedFiles(directory, objects)
	h.config.AdoptDirectories, h.config.FileSystem = []string{root}, volume
	h.open()
	require.ErrorIs(t, h.Adopt(t.Context()), nil)
	volume.availableBytes = 40 << 20
	h.writeAdoptedFiles(filepath.Join(root, "0"), h.newObjects(2, 200))
	h.writeAdoptedFiles(filepath.Join(root, "3"), h.newObjects(2, 300))
	for _, name := range []string{"1", "4"} {
		require.ErrorIs(t, os.Rename(directory, filepath.Join(root, name)), nil)
		directory = filepath.Join(root, name)
		require.ErrorIs(t, h.Adopt(t.Context()), objectstore.ErrFull)
		require.ErrorIs(t, os.Chtimes(filepath.Join(directory, "3"), time.Time{}, time.Now().Add(time.Hour)), nil)
		require.ErrorIs(t, h.Adopt(t.Context()), objectstore.ErrFull)
		require.Equal(t, "linkCount in "+name, h.countFiles("objects"), len(objects))
		for _, object := range objects {
			_, err := os.Stat(objectstore.FormatObjectPath(h.config.DataDirectory, object.ID))
			require.ErrorIs(t, err, nil)
		}
	}
}

// measuredVolume has 1 GiB, of which availableBytes are free.
type measuredVolume struct {
	backend.FileSystem
	availableBytes int64
}

func (v *measuredVolume) DiskSpace(string) (availableBytes, totalBytes int64, _ error) {
	return v.availableBytes, 1 << 30, nil
}

func TestReturnedTreeReusesItsSpaceDownToHalfOfTheReserve(t *testing.T) {
	for availableBytes, expected := range map[int64]int{40 << 20: 5, 20 << 20: 0} {
		h, root, volume := newHarness(t), t.TempDir(), &measuredVolume{backend.OS, 1 << 30}
		objects := append(h.newObjects(3, largeSize), h.newObjects(2, 100)...)
		h.writeAdoptedFiles(root, objects)
		h.config.AdoptDirectories, h.config.FileSystem = []string{root}, volume
		h.open()
		require.ErrorIs(t, h.Adopt(t.Context()), nil)
		volume.availableBytes = availableBytes
		require.ErrorIs(t, errors.Join(os.RemoveAll(root), os.Mkdir(root, 0o755), h.Adopt(t.Context())), nil)
		h.writeAdoptedFiles(root, append(objects, h.newObjects(1, 100)...))
		require.ErrorIs(t, h.Adopt(t.Context()), objectstore.ErrFull)
		require.Equal(t, "linkCount", h.countFiles("objects"), expected)
	}
}

// The links are withdrawn above the reserve, and downloads then fill the volume up to it.
func TestKnownIssueDownloadsTakeTheSpaceOfAnAbsentTree(t *testing.T) {
	h, root, volume := newHarness(t), t.TempDir(), &measuredVolume{backend.OS, 1 << 30}
	objects := h.newObjects(3, largeSize)
	h.writeAdoptedFiles(root, objects)
	h.config.AdoptDirectories, h.config.FileSystem = []string{root}, volume
	h.open()
	require.ErrorIs(t, h.Adopt(t.Context()), nil)
	require.ErrorIs(t, errors.Join(os.RemoveAll(root), os.Mkdir(root, 0o755), h.Adopt(t.Context())), nil)
	volume.availableBytes /= 20
	h.writeAdoptedFiles(root, objects)
	if err := h.Adopt(t.Context()); !errors.Is(err, objectstore.ErrFull) {
		require.ErrorIs(t, err, nil)
	}
	linkCount := h.countFiles("objects")
	knownissue.ExpectFailure(t, linkCount == len(objects), "the returned tree has linkCount=%d, expected %d", linkCount, len(objects))
}

// inodeCache takes the spare inodes of disk until it is emptied.
type inodeCache struct {
	disk       *limitedFileSystem
	inodeCount int64
}

func (c *inodeCache) DiskBytes() int64 { return c.inodeCount * 4096 }

func (c *inodeCache) Shrink(maxBytes int64) {
	for ; c.DiskBytes() > maxBytes; c.inodeCount-- {
		c.disk.linkCount.Add(-1)
	}
}

func TestCacheYieldsItsInodesToAdoption(t *testing.T) {
	h, root, disk := newHarness(t), t.TempDir(), &limitedFileSystem{FileSystem: backend.OS, hasInodeLimit: true}
	h.writeAdoptedFiles(root, h.newObjects(5, 100))
	h.config.AdoptDirectories, h.config.FileSystem = []string{root}, disk
	h.open()
	h.SetCache(&inodeCache{disk, disk.linkCount.Add(totalInodeCount - 3)})
	require.ErrorIs(t, h.Adopt(t.Context()), nil)
	require.Equal(t, "linkCount", h.countFiles("objects"), 5)
}

func TestQuotaDoesNotLimitAdoption(t *testing.T) {
	h, root := newHarness(t), t.TempDir()
	objects := h.newObjects(4, largeSize)
	h.writeAdoptedFiles(root, objects)
	h.config.AdoptDirectories, h.config.QuotaBytes = []string{root}, 2*objectstore.Footprint(0)
	h.open()
	require.ErrorIs(t, h.Adopt(t.Context()), nil)
	require.Equal(t, "linkCount", h.countFiles("objects"), len(objects))
}

func TestRemovedDirectoryLosesItsLinksOnAFullVolume(t *testing.T) {
	h, root, disk := newHarness(t), t.TempDir(), &limitedFileSystem{FileSystem: backend.OS, hasInodeLimit: true}
	h.writeAdoptedFiles(root, h.newObjects(2, 100))
	h.config.AdoptDirectories, h.config.FileSystem = []string{root}, disk
	h.open()
	require.ErrorIs(t, h.Adopt(t.Context()), nil)
	h.config.AdoptDirectories = nil
	disk.isExhausted.Store(true)
	h.start()
	require.WaitUntil(t, waitTimeout, "the links are removed", func() bool { return h.countFiles("objects") == 0 })
	require.WaitUntil(t, waitTimeout, "the walk has failed", func() bool { return h.GetAdoptResult().Error != "" })
	disk.isExhausted.Store(false)
	require.WaitUntil(t, waitTimeout, "the walk is repeated", func() bool { return h.GetAdoptResult().Error == "" })
}

func TestDuplicateOfAWithdrawnFileGetsATree(t *testing.T) {
	h, root := newHarness(t), t.TempDir()
	objects := h.newObjects(1, largeSize)
	h.writeAdoptedFiles(filepath.Join(root, "1"), objects)
	h.writeAdoptedFiles(filepath.Join(root, "2"), objects)
	h.config.AdoptDirectories = []string{root}
	h.open()
	require.ErrorIs(t, errors.Join(h.Adopt(t.Context()), os.RemoveAll(filepath.Join(root, "1")), h.Adopt(t.Context())), nil)
	require.Equal(t, "linkCount and treeCount", [2]int{h.countFiles("objects"), h.countFiles("trees")}, [2]int{1, 1})
}

func TestEveryAbsentTreeIsRebuilt(t *testing.T) {
	for name, trigger := range map[string]func(*harness, content.ID){
		"after a failed read": func(h *harness, id content.ID) { h.ReportDamage(id) },
		"after a restore":     func(h *harness, _ content.ID) { h.deleteState(); h.start() },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t).start()
			objects := h.publish(5, largeSize)
			time.Sleep(100 * time.Millisecond) // The checks of the first start end.
			require.ErrorIs(t, os.RemoveAll(filepath.Join(h.config.DataDirectory, "trees")), nil)
			trigger(h, objects[0].ID)
			require.WaitUntil(t, waitTimeout, "every object has a tree", func() bool { return h.countFiles("trees") == len(objects) })
		})
	}
}
