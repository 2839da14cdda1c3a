package objectstore_test

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// lstatErrorDisk fails each Lstat with err, unless err is nil.
type lstatErrorDisk struct {
	backend.FileSystem
	err error
}

func (d *lstatErrorDisk) Lstat(path string) (fs.FileInfo, error) {
	if d.err != nil {
		return nil, d.err
	}
	return d.FileSystem.Lstat(path)
}

func TestRemoveReportsAFailedLstat(t *testing.T) {
	disk := &lstatErrorDisk{FileSystem: backend.OS}
	store, object := openStore(t, t.TempDir(), objectstore.Options{FileSystem: disk}), newObject(1, 100)
	require.ErrorIs(t, putObjects(store, 5, object), nil)
	disk.err = syscall.EIO
	_, err := store.Remove([]content.ID{object.ID}, 6, allowAll)
	require.ErrorIs(t, err, syscall.EIO)
}
