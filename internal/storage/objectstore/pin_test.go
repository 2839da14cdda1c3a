package objectstore_test

import (
	"path"
	"strings"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore/objectstoretest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestReadErrorDeletesNoPinWhoseRenameWasLost(t *testing.T) {
	disk := objectstoretest.NewDisk()
	openStore := func() *objectstore.Store {
		store, err := objectstore.Open(objectstoretest.Directory, objectstore.Options{FileSystem: disk})
		require.NoError(t, err)
		return store
	}
	openStore().Pin(0, 10, []content.ID{{1}}, nil).Close()
	directory := path.Join(objectstoretest.Directory, "pins")
	names, err := disk.List(directory)
	if err != nil || disk.Rename(path.Join(directory, names[0]), path.Join(directory, names[0]+".new")) != nil {
		t.Fatalf("cannot undo the rename of %v: %v", names, err)
	}
	disk.SetHook(func(operation, filePath string) error {
		if operation == "ReadAt" && strings.HasSuffix(filePath, ".new") {
			return syscall.EIO
		}
		return nil
	})
	if actual := openStore().PinCount(); actual != 1 {
		t.Errorf("pinCount=%d, expected 1", actual)
	}
}
