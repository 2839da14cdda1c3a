package objectstore_test

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore/objectstoretest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

var crashBatches = [][]testObject{
	{newObject(1, 0), newObject(2, 5000), newObject(3, 140_000)},
	{newObject(2, 5000), newObject(4, 100)},
	{newObject(1, 0), newObject(2, 5000), newObject(3, 140_000)}, // A repeat, with the same pin.
}

// acknowledgements is what a workload was told is durable.
type acknowledgements struct {
	objects     []testObject
	recordValue byte
}

func runWorkload(store *objectstore.Store) (acknowledged acknowledgements) {
	for index, batch := range crashBatches {
		if putObjects(store, 5, batch...) == nil {
			acknowledged.objects = append(acknowledged.objects, batch...)
		}
		if store.SaveRecord("state", []byte{byte(index + 1)}) == nil {
			acknowledged.recordValue = byte(index + 1)
		}
	}
	return acknowledged
}

func checkAfterCrash(t *testing.T, disk *objectstoretest.Disk, acknowledged acknowledgements) {
	t.Helper()
	store := openOnDisk(t, disk)
	removed, err := store.Remove(listIDs(acknowledged.objects), 4, allowAll)
	require.ErrorIs(t, err, nil) // No torn pin blocks deletion.
	if len(removed) > 0 {
		t.Fatalf("acknowledged objects were not pinned: %v", removed)
	}
	for _, object := range acknowledged.objects {
		require.ErrorIs(t, readObject(store, object), nil)
	}
	for _, object := range slices.Concat(crashBatches...) {
		if _, err := store.Check(object.ID, io.Discard); err != nil {
			require.ErrorIs(t, err, objectstore.ErrNotFound) // Never a partial file under a final name.
		}
	}
	if value, err := store.LoadRecord("state"); acknowledged.recordValue > 0 && (err != nil || value[0] < acknowledged.recordValue) {
		t.Fatalf("record=%v err=%v, expected at least %d", value, err, acknowledged.recordValue)
	}
	// Every object that remains is named by a pin, so nothing leaks.
	_, err = store.ExpirePins(5, allowAll)
	require.ErrorIs(t, err, nil)
	for _, object := range slices.Concat(crashBatches...) {
		require.ErrorIs(t, readObject(store, object), objectstore.ErrNotFound)
	}
	if names, _ := disk.List(objectstoretest.Directory + "/temporary"); len(names) > 0 {
		t.Fatalf("temporary files remain: %v", names)
	}
}

// failMutation makes mutation number failureIndex fail, and with isPermanent every later one.
func failMutation(disk *objectstoretest.Disk, failureIndex int64, isPermanent bool, failure error) (mutationCount *atomic.Int64) {
	mutationCount = new(atomic.Int64)
	disk.SetHook(func(operation, _ string) error {
		if !slices.Contains([]string{"Create", "Write", "Sync", "Rename", "Mkdir", "Remove"}, operation) {
			return nil
		}
		if index := mutationCount.Add(1) - 1; index == failureIndex || isPermanent && index > failureIndex {
			return failure
		}
		return nil
	})
	return mutationCount
}

func TestPowerLossAtEveryMutationKeepsWhatWasAcknowledged(t *testing.T) {
	for failureIndex := int64(0); ; failureIndex++ {
		disk := objectstoretest.NewDisk()
		store := openOnDisk(t, disk)
		mutationCount := failMutation(disk, failureIndex, true, syscall.EIO)
		acknowledged := runWorkload(store)
		for _, unsyncedPercent := range []int{0, 50, 100} {
			checkAfterCrash(t, disk.Crash(unsyncedPercent, uint64(failureIndex)), acknowledged)
		}
		// A process crash keeps unsynced writes, and the next process must not take them for durable.
		disk.SetHook(func(string, string) error { return nil })
		acknowledged = runWorkload(openOnDisk(t, disk))
		if len(acknowledged.objects) != len(slices.Concat(crashBatches...)) {
			t.Fatalf("failureIndex=%d: the repeat after a restart failed", failureIndex)
		}
		checkAfterCrash(t, disk.Crash(0, 0), acknowledged)
		if mutationCount.Load() <= failureIndex {
			t.Logf("mutationCount=%d", failureIndex)
			return
		}
	}
}

func TestOneFailedMutationLosesNothingAndLeaksNoQuota(t *testing.T) {
	for failureIndex := int64(0); ; failureIndex++ {
		disk := objectstoretest.NewDisk()
		store := openOnDisk(t, disk)
		mutationCount := failMutation(disk, failureIndex, false, syscall.ENOSPC)
		acknowledged := runWorkload(store)
		checkAfterCrash(t, disk.Crash(0, 0), acknowledged)
		if mutationCount.Load() <= failureIndex {
			return
		}
		disk.SetHook(func(string, string) error { return nil })
		_, err := store.ExpirePins(5, allowAll)
		err = errors.Join(err, store.RefreshSpace())
		if err != nil || store.Usage().UsedBytes != 0 {
			t.Fatalf("failureIndex=%d: usage=%+v err=%v after everything was deleted", failureIndex, store.Usage(), err)
		}
	}
}
