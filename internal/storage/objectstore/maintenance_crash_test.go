package objectstore_test

import (
	"errors"
	"io"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore/objectstoretest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// The writes that follow an upload: a tree's rebuild, a quarantine and its refetch, and the deletion of orphans.
func TestPowerLossAtEveryMaintenanceWriteLosesNoLiveObject(t *testing.T) {
	live, treeless, rotten, orphan := newObject(1, 100), newObject(2, 140_000), newObject(3, 140_000), newObject(4, 140_000)
	isOrphan := func(id content.ID) (bool, error) { return id == orphan.ID, nil }
	maintain := func(store *objectstore.Store) error {
		_, rebuildErr := store.Check(treeless.ID, io.Discard)
		var refetchErr error
		if _, err := store.Check(rotten.ID, io.Discard); err != nil {
			refetchErr = putObjects(store, 5, rotten)
		}
		_, err := store.ExpirePins(5, isOrphan)
		return errors.Join(rebuildErr, refetchErr, err)
	}
	damaged := objectstoretest.NewDisk()
	require.ErrorIs(t, putObjects(openOnDisk(t, damaged), 5, live, treeless, rotten, orphan), nil)
	for _, path := range []string{treeless.formatPath(objectstoretest.Directory, "trees"), rotten.formatPath(objectstoretest.Directory, "objects")} {
		editFile(t, damaged, path, func(data []byte) []byte { data[0]++; return data })
	}
	for failureIndex := int64(0); ; failureIndex++ {
		disk := damaged.Crash(100, 0)
		store := openOnDisk(t, disk)
		mutationCount := failMutation(disk, failureIndex, true, syscall.EIO)
		err := maintain(store)
		for _, unsyncedPercent := range []int{0, 50, 100} {
			recovered := openOnDisk(t, disk.Crash(unsyncedPercent, uint64(failureIndex)))
			require.ErrorIs(t, readObject(recovered, live), nil)
			require.ErrorIs(t, maintain(recovered), nil)
			for _, object := range []testObject{live, treeless, rotten} {
				require.ErrorIs(t, readObject(recovered, object), nil)
			}
			if err := readObject(recovered, orphan); !errors.Is(err, objectstore.ErrNotFound) {
				t.Errorf("failureIndex=%d unsyncedPercent=%d: reading the orphan returned %v, expected ErrNotFound", failureIndex, unsyncedPercent, err)
			}
		}
		if mutationCount.Load() <= failureIndex {
			require.ErrorIs(t, err, nil)
			t.Logf("mutationCount=%d", failureIndex)
			return
		}
	}
}

// failingDisk is the real disk, which has links, until remainingCount mutations have succeeded.
type failingDisk struct {
	backend.FileSystem
	remainingCount atomic.Int64
}

func (d *failingDisk) mutate(perform func() error) error {
	if d.remainingCount.Add(-1) < 0 {
		return syscall.EIO
	}
	return perform()
}

func (d *failingDisk) Create(path string) (file backend.File, err error) {
	err = d.mutate(func() error { file, err = d.FileSystem.Create(path); return err })
	return file, err
}

func (d *failingDisk) Rename(oldPath, newPath string) error {
	return d.mutate(func() error { return d.FileSystem.Rename(oldPath, newPath) })
}

func (d *failingDisk) Symlink(target, path string) error {
	return d.mutate(func() error { return d.FileSystem.Symlink(target, path) })
}

func (d *failingDisk) Remove(path string) error {
	return d.mutate(func() error { return d.FileSystem.Remove(path) })
}

func (d *failingDisk) Sync([]string) error { return d.mutate(func() error { return nil }) }

func TestAdoptionThatStopsAtAnyWriteIsCompletedByTheNextWalk(t *testing.T) {
	objects := []testObject{newObject(1, 10), newObject(2, 140_000), newObject(3, 30)}
	tree := writeTree(t, objects)
	for failureIndex := int64(0); ; failureIndex++ {
		directory, disk := t.TempDir(), &failingDisk{FileSystem: backend.OS}
		disk.remainingCount.Store(1 << 30)
		store := openStore(t, directory, objectstore.Options{FileSystem: disk})
		disk.remainingCount.Store(failureIndex)
		_, _ = adoptTree(t, store, tree) // A file that cannot be written is skipped without an error.
		hasFailed := disk.remainingCount.Load() < 0

		disk.remainingCount.Store(1 << 30)
		store = openStore(t, directory, objectstore.Options{FileSystem: disk})
		counts, err := adoptTree(t, store, tree)
		checkAdopted(t, store, directory, objects)
		if err != nil || !store.HasAdopted([]string{tree}) {
			t.Fatalf("failureIndex=%d: the second walk returned %v, expected it to be recorded", failureIndex, err)
		}
		if !hasFailed {
			if counts.HashedCount != 0 {
				t.Errorf("hashedCount=%d after a complete walk, expected 0", counts.HashedCount)
			}
			t.Logf("mutationCount=%d", failureIndex)
			return
		}
	}
}
