package holdings_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// The first three names are in a different order as strings than in a walk.
var adoptedNames = []string{"a/b", "a-b", "a.b/é #?", "z/large"}

// newAdoptingHarness has a certified file at each of adoptedNames, and walks only on request.
func newAdoptingHarness(t *testing.T) (h *harness, objects []content.Object, paths []string) {
	h = newHarness(t, func(policy *membership.Policy) { policy.EpochInterval = time.Hour })
	root := t.TempDir()
	objects = slices.Concat(h.newObjects(3, 5000), h.newObjects(1, largeSize))
	for index, name := range adoptedNames {
		path := filepath.Join(root, name)
		require.ErrorIs(t, errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, h.contents[objects[index].ID], 0o644)), nil)
		paths = append(paths, path)
	}
	h.certify(objects...)
	h.config.AdoptDirectories = []string{filepath.Join(root, "z"), root}
	require.Equal(t, "fetched", len(h.start().repair(objects...)), 0)
	return h, objects, paths
}

func describeTree(t *testing.T, root string) (description string) {
	require.ErrorIs(t, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		data, _ := os.ReadFile(path) // Empty for a directory.
		description += fmt.Sprintln(path, info.Mode(), info.ModTime(), content.DescribeBytes(data))
		return err
	}), nil)
	return description
}

func TestAdoptedTreeIsServedWithoutACopyAndNeverChanged(t *testing.T) {
	h, objects, _ := newAdoptingHarness(t)
	root := h.config.AdoptDirectories[1]
	expected := describeTree(t, root)
	for _, object := range objects {
		_, err := h.ProveChunk(object, 3)
		require.ErrorIs(t, err, nil)
	}
	require.Equal(t, "usedBytes", h.Usage().UsedBytes, objectstore.Footprint(0)) // The large file's tree.
	require.ErrorIs(t, h.start().Adopt(t.Context()), nil)
	require.Equal(t, "counts after a restart", h.AdoptStatus().HashedCount+h.AdoptStatus().WithdrawnCount, 0)

	// A receipt needs a copy that the tree's owner cannot delete.
	_, result := h.post(h.encodeUpload(h.archive.PublisherKey, h.newOffer(objects[0])))
	require.Equal(t, "missing", len(result.Missing), 1)
	h.upload(objects[0])
	require.ErrorIs(t, h.Scrub(t.Context()), nil)

	h.config.AdoptDirectories = nil
	h.start().waitForCoverage(false, objects[1:]...)
	require.Equal(t, "covered copy", h.countCovered(objects[0]), 1)
	require.Equal(t, "tree", describeTree(t, root), expected)
}

func TestChangedAdoptedFilesAreWithdrawn(t *testing.T) {
	h, objects, paths := newAdoptingHarness(t)
	replacement := h.newObjects(1, 5000)[0]
	future := time.Now().Add(time.Hour)
	require.ErrorIs(t, errors.Join(os.WriteFile(paths[0], h.contents[replacement.ID], 0o644), os.Chtimes(paths[0], future, future),
		os.Remove(paths[1]), os.Rename(paths[3], paths[3]+" moved")), nil)
	require.ErrorIs(t, h.Adopt(t.Context()), nil)
	require.Equal(t, "covered", h.countCovered(objects[:2]...), 0)
	h.certify(replacement)
	h.waitForCoverage(true, objects[2], objects[3], replacement)
	require.Equal(t, "fetched", len(h.repair(objects...)), 2)
}

func TestAdoptedFileThatChangesUnnoticedIsNeverProven(t *testing.T) {
	h, objects, paths := newAdoptingHarness(t)
	info, err := os.Stat(paths[3])
	require.ErrorIs(t, errors.Join(err, flipByte(paths[3], 0), os.Chtimes(paths[3], info.ModTime(), info.ModTime())), nil)
	expected := describeTree(t, h.config.AdoptDirectories[1])
	_, err = h.ProveChunk(objects[3], 0)
	require.ErrorIs(t, err, holdings.ErrNotHeld)
	require.ErrorIs(t, h.Adopt(t.Context()), nil)
	require.Equal(t, "covered", h.countCovered(objects[3]), 0)
	require.Equal(t, "fetched", len(h.repair(objects...)), 1)
	require.Equal(t, "tree", describeTree(t, h.config.AdoptDirectories[1]), expected)
}

func TestMissingAdoptedDirectoryIsAnErrorAndKeepsTheIndex(t *testing.T) {
	h, _, _ := newAdoptingHarness(t)
	root := h.config.AdoptDirectories[1]
	require.ErrorIs(t, h.Adopt(t.Context()), nil)
	h.open()
	require.ErrorIs(t, os.Rename(root, root+"-unmounted"), nil)
	require.ErrorIs(t, h.Adopt(t.Context()), fs.ErrNotExist)
	require.ErrorIs(t, errors.Join(os.Rename(root+"-unmounted", root), h.Adopt(t.Context())), nil)
	require.Equal(t, "counts", h.AdoptStatus().AdoptCounts, objectstore.AdoptCounts{FileCount: 4, ByteCount: 15000 + largeSize})
}

func TestMissingAdoptedDirectoryDoesNotStopTheOthers(t *testing.T) {
	h, objects, paths := newAdoptingHarness(t)
	root, otherRoot, added := h.config.AdoptDirectories[1], t.TempDir(), h.newObjects(1, 5000)[0]
	h.stop()
	require.ErrorIs(t, errors.Join(os.Rename(root, root+"-unmounted"), os.WriteFile(filepath.Join(otherRoot, "added"), h.contents[added.ID], 0o644)), nil)
	h.certify(added)
	h.config.AdoptDirectories = []string{root, otherRoot}
	h.open()
	require.ErrorIs(t, h.Adopt(t.Context()), fs.ErrNotExist)
	require.Equal(t, "file of the other directory is stored", h.isStored(added), true)

	require.ErrorIs(t, errors.Join(os.Rename(root+"-unmounted", root), h.Adopt(t.Context())), nil)
	require.Equal(t, "hashedCount", h.AdoptStatus().HashedCount, 0)
	require.Equal(t, paths[0]+" is stored", h.isStored(objects[0]), true)
}

func TestRemovedDirectoryLosesItsLinksWhileAnotherIsMissing(t *testing.T) {
	h, objects, _ := newAdoptingHarness(t)
	mountPoint, link := t.TempDir(), filepath.Join(t.TempDir(), "link")
	missingRoot, missingObject := filepath.Join(mountPoint, "tree"), h.newObjects(1, 5000)[0]
	require.ErrorIs(t, errors.Join(os.Mkdir(missingRoot, 0o755), os.Symlink(missingRoot, link),
		os.WriteFile(filepath.Join(missingRoot, "file"), h.contents[missingObject.ID], 0o644)), nil)
	h.stop()
	h.certify(missingObject)
	h.config.AdoptDirectories = append(h.config.AdoptDirectories, link)
	h.open()
	require.ErrorIs(t, errors.Join(h.Adopt(t.Context()), os.Rename(missingRoot, missingRoot+"-unmounted")), nil)

	h.config.AdoptDirectories = []string{link}
	h.open()
	require.ErrorIs(t, h.Adopt(t.Context()), fs.ErrNotExist)
	_, err := os.Lstat(h.formatPath("objects", objects[0]))
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.ErrorIs(t, errors.Join(os.Rename(missingRoot+"-unmounted", missingRoot), h.Adopt(t.Context())), nil)
	require.Equal(t, "hashedCount", h.AdoptStatus().HashedCount, 0)
}

// cancellingFileSystem cancels a context when the first link is created.
type cancellingFileSystem struct {
	backend.FileSystem
	cancel context.CancelFunc
}

func (f cancellingFileSystem) Symlink(target, path string) error {
	f.cancel()
	return f.FileSystem.Symlink(target, path)
}

func TestRemovedDirectoryLosesItsLinksAfterAnInterruptedWalk(t *testing.T) {
	h, root := newHarness(t), t.TempDir()
	objects := h.newObjects(2, 5000)
	for index, object := range objects {
		require.ErrorIs(t, os.WriteFile(filepath.Join(root, fmt.Sprint(index)), h.contents[object.ID], 0o644), nil)
	}
	h.certify(objects...)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	h.config.AdoptDirectories, h.config.FileSystem = []string{root}, cancellingFileSystem{backend.OS, cancel}
	h.open()
	require.ErrorIs(t, h.Adopt(ctx), context.Canceled)
	require.Equal(t, "linked", h.isStored(objects[0]), true)
	require.ErrorIs(t, os.Remove(filepath.Join(h.config.DataDirectory, "adopted.index1")), nil) // A killed process writes no index.

	h.config.AdoptDirectories = nil
	h.start()
	require.WaitUntil(t, waitTimeout, "the link is removed", func() bool {
		_, err := os.Lstat(h.formatPath("objects", objects[0]))
		return errors.Is(err, fs.ErrNotExist)
	})
}

func TestAdoptedFileOutsideTheArchiveIsNotServed(t *testing.T) {
	h, _, paths := newAdoptingHarness(t)
	private := h.newObjects(1, 5000)[0]
	require.ErrorIs(t, errors.Join(os.WriteFile(paths[0]+".private", h.contents[private.ID], 0o644), h.Adopt(t.Context())), nil)
	require.Equal(t, "served before it is certified", h.isStored(private), false)
	h.certify(private)
	require.Equal(t, "served after it is certified", h.isStored(private), true)
}

func TestAdoptedFileThatBecameALinkOutOfTheTreeIsNotServed(t *testing.T) {
	h, objects, paths := newAdoptingHarness(t)
	h.open() // No walk runs.
	root, outside := h.config.AdoptDirectories[1], t.TempDir()
	require.ErrorIs(t, errors.Join(os.WriteFile(filepath.Join(outside, "b"), make([]byte, 5000), 0o600),
		os.RemoveAll(filepath.Dir(paths[0])), os.Symlink(outside, filepath.Dir(paths[0])),
		os.Remove(paths[1]), os.Symlink(filepath.Join(outside, "b"), paths[1])), nil)
	require.Equal(t, "served through a linked directory", h.isStored(objects[0]), false)
	require.Equal(t, "served through a linked file", h.isStored(objects[1]), false)

	require.ErrorIs(t, errors.Join(os.Rename(root, root+"-moved"), os.Symlink(root+"-moved", root)), nil)
	require.Equal(t, "served from a moved tree", h.isStored(objects[2]), true)
}

func TestOpenCopyStaysUntrustedAfterItsQuarantine(t *testing.T) {
	h, root := newHarness(t), t.TempDir()
	objects := h.newObjects(2, largeSize)
	h.writeAdoptedFiles(root, objects)
	h.certify(objects...)
	h.config.AdoptDirectories = []string{root}
	h.open()
	require.ErrorIs(t, h.Adopt(t.Context()), nil)
	path := h.formatPath("objects", objects[0])
	require.ErrorIs(t, errors.Join(os.Remove(path), os.WriteFile(path, make([]byte, largeSize), 0o644)), nil)
	restored, restoredErr := h.Open(objects[0])
	linked, linkedErr := h.Open(objects[1])
	require.ErrorIs(t, errors.Join(restoredErr, linkedErr, os.Rename(path, filepath.Join(h.config.DataDirectory, "moved"))), nil)
	require.Equal(t, "MayBeRestoredLink of the moved copy", restored.MayBeRestoredLink(), true)
	require.Equal(t, "MayBeRestoredLink of the adopted file", linked.MayBeRestoredLink(), false)
	require.ErrorIs(t, errors.Join(restored.Close(), linked.Close()), nil)
}

func TestAdoptResultDescribesTheLastWalk(t *testing.T) {
	h, root := newHarness(t), filepath.Join(t.TempDir(), "tree")
	h.config.AdoptDirectories = []string{root}
	h.open()
	require.ErrorIs(t, h.Adopt(t.Context()), fs.ErrNotExist)
	require.Equal(t, "hasError", h.GetAdoptResult().Error != "", true)
	require.ErrorIs(t, errors.Join(os.Mkdir(root, 0o755), os.WriteFile(filepath.Join(root, "file"), []byte{1}, 0o644)), nil)
	require.ErrorIs(t, h.Adopt(t.Context()), nil)
	require.Equal(t, "result", h.GetAdoptResult(), holdings.AdoptResult{AdoptCounts: objectstore.AdoptCounts{FileCount: 1, ByteCount: 1, HashedCount: 1}})
}

func TestPurgeNamesTheAdoptedFileThatKeepsItsBytes(t *testing.T) {
	h, objects, paths := newAdoptingHarness(t)
	require.Equal(t, "hasAdoptedTree", h.ShardFlags().HasAdoptedTree, true)
	h.ledger.Retire("test", objects[1].ID.String())
	h.purge(objects[0], 1)
	for range 2 {
		require.WaitUntil(t, waitTimeout, "the purged file is named", func() bool { return slices.Equal(h.ListPurgedAdopted(), paths[:1]) })
		h.start()
	}
	require.WaitUntil(t, waitTimeout, "the purged file is named", func() bool { return len(h.ListPurgedAdopted()) > 0 })
	require.ErrorIs(t, os.Remove(paths[0]), nil)
	require.Equal(t, "purgedCount after the deletion", len(h.ListPurgedAdopted()), 0)
}
