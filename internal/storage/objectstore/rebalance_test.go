package objectstore_test

import (
	"errors"
	"io/fs"
	"os"
	"sync"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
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
	requireError(t, errors.Join(putObjects(store, 5, object), store.Disks.Prepare(further, false)), nil)
	store = openStore(t, home, objectstore.Options{
		Disks: objectstore.DiskOptions{Layout: objectstore.DiskLayout{Directories: []string{further}, Draining: []string{home}}},
		FileSystem: interruptedLookup{backend.OS, objectstore.FormatObjectPath(home, object.ID), sync.OnceFunc(func() {
			requireError(t, store.Rebalance(t.Context(), nil), nil)
		})},
	})
	if isPresent, err := store.Has(object.Object); !isPresent || err != nil {
		t.Errorf("isPresent=%t err=%v, expected the moved object", isPresent, err)
	}
	_, err := os.Stat(objectstore.FormatObjectPath(further, object.ID))
	requireError(t, err, nil)
}
