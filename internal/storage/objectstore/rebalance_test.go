package objectstore_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// interruptedLookup runs onStat before the first Stat of path.
type interruptedLookup struct {
	backend.FileSystem
	path   string
	onStat func()
}

func (f interruptedLookup) Stat(path string) (fs.FileInfo, error) {
	if path == f.path {
		f.onStat()
	}
	return f.FileSystem.Stat(path)
}

func TestLookupFindsAnObjectThatMovesToADiskThatItHasTried(t *testing.T) {
	home, further, object := t.TempDir(), t.TempDir(), newObject(1, 100)
	store := openStore(t, home, objectstore.Options{})
	require.ErrorIs(t, errors.Join(putObjects(store, 5, object), store.Disks.Prepare(further, false)), nil)
	store = openStore(t, home, objectstore.Options{
		Disks: objectstore.DiskOptions{Layout: objectstore.DiskLayout{Directories: []string{further}, Draining: []string{home}}},
		FileSystem: interruptedLookup{backend.OS, objectstore.FormatObjectPath(home, object.ID), sync.OnceFunc(func() {
			require.ErrorIs(t, store.Rebalance(t.Context(), nil), nil)
		})},
	})
	if isPresent, err := store.Has(object.Object); !isPresent || err != nil {
		t.Errorf("isPresent=%t err=%v, expected the moved object", isPresent, err)
	}
	_, err := os.Stat(objectstore.FormatObjectPath(further, object.ID))
	require.ErrorIs(t, err, nil)
}

// A move from a directory to itself would delete the only copy. A link stands in for a device at two mount points.
func TestOneDiskAtTwoPathsLosesNoObject(t *testing.T) {
	for _, isLinkedWhileAttached := range []bool{false, true} {
		home, first, second, object := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "second"), newObject(1, 100)
		store := openStore(t, home, objectstore.Options{})
		require.ErrorIs(t, errors.Join(store.Disks.Prepare(first, false), store.Disks.Prepare(second, false)), nil)
		options := objectstore.Options{Disks: objectstore.DiskOptions{Layout: objectstore.DiskLayout{Directories: []string{first, second}, Draining: []string{home, second}}}}
		store = openStore(t, home, options)
		require.ErrorIs(t, errors.Join(putObjects(store, 5, object), os.RemoveAll(second), os.Symlink(first, second)), nil)
		options.Disks.Layout.Draining = []string{home, first}
		store.Disks.SetLayout(options.Disks.Layout)
		if !isLinkedWhileAttached {
			store = openStore(t, home, options)
			if disks := store.Disks.List(); (disks[1].State == objectstore.DiskOffline) == (disks[2].State == objectstore.DiskOffline) {
				t.Errorf("disks=%+v, expected exactly one offline", disks)
			}
			if errors.Join(store.Disks.Prepare(first, true), store.Disks.Prepare(second, true)) == nil {
				t.Error("Prepare = nil for both paths, expected an error for one")
			}
		}
		_ = store.Rebalance(t.Context(), nil) // It fails if only draining disks are online.
		if _, err := os.Stat(objectstore.FormatObjectPath(first, object.ID)); err != nil {
			t.Errorf("isLinkedWhileAttached=%t: %v, expected the committed object", isLinkedWhileAttached, err)
		}
	}
}
