package objectstore_test

import (
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore/objectstoretest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// The syncfs of procfs does nothing, as that of FUSE may.
func TestVolumeSyncIsRefusedOnAnUnlistedFileSystem(t *testing.T) {
	_, err := backend.OS.OpenVolume("/proc")
	require.ErrorIs(t, err, errors.ErrUnsupported)
}

// recordOperations returns a function that lists "OPERATION PATH" for each use of disk since this call.
func recordOperations(disk *objectstoretest.Disk) func() []string {
	var mutex sync.Mutex
	var operations []string
	disk.SetHook(func(operation, path string) error {
		mutex.Lock()
		defer mutex.Unlock()
		operations = append(operations, operation+" "+path)
		return nil
	})
	return func() []string { mutex.Lock(); defer mutex.Unlock(); return slices.Clone(operations) }
}

func TestCommitSyncsTheBytesOfAnExistingCopy(t *testing.T) {
	disk, object := objectstoretest.NewDisk(), newObject(1, 100)
	store := openOnDisk(t, disk)
	require.ErrorIs(t, putObjects(store, 5, object), nil)
	listOperations, batch := recordOperations(disk), store.NewBatch()
	require.ErrorIs(t, errors.Join(batch.AddStored(object.Object), batch.Commit(nil)), nil)
	if operations := listOperations(); !slices.ContainsFunc(operations, func(operation string) bool {
		return strings.HasPrefix(operation, "Sync ") && strings.HasSuffix(operation, object.ID.String())
	}) {
		t.Errorf("operations=%v, expected a sync of the object", operations)
	}
}

func TestQuarantinedCopyIsDeletedOnlyAfterItsReplacementIsSynced(t *testing.T) {
	disk, object := objectstoretest.NewDisk(), newObject(1, 100)
	store := openOnDisk(t, disk)
	require.ErrorIs(t, putObjects(store, 5, object), nil)
	disk.SetHook(func(operation, _ string) error { return map[string]error{"ReadAt": syscall.EIO}[operation] })
	_, err := store.Check(object.ID, io.Discard)
	require.ErrorIs(t, err, objectstore.ErrDamaged)
	listOperations := recordOperations(disk)
	require.ErrorIs(t, putObjects(store, 6, object), nil)
	operations := listOperations()
	index := slices.IndexFunc(operations, func(operation string) bool {
		return strings.HasPrefix(operation, "Remove ") && strings.Contains(operation, "quarantine")
	})
	if index < 0 || slices.ContainsFunc(operations[index:], func(operation string) bool { return strings.HasPrefix(operation, "Sync ") }) {
		t.Errorf("operations=%v, expected the removal after every sync", operations)
	}
}
