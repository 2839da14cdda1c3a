package objectstore_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore/objectstoretest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// largeSize is above the size from which a tree is stored.
const largeSize = 300_000

type testObject struct {
	content.Object
	data []byte
}

func newObject(seed, size int) testObject {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8), byte(seed >> 16)}).Read(data)
	return testObject{content.DescribeBytes(data), data}
}

func (o testObject) formatPath(directory, kind string) string {
	return filepath.Join(directory, kind, o.ID.String()[:2], o.ID.String())
}

func openStore(t testing.TB, directory string, options objectstore.Options) *objectstore.Store {
	t.Helper()
	store, err := objectstore.Open(directory, options)
	require.ErrorIs(t, err, nil)
	return store
}

func openOnDisk(t testing.TB, disk *objectstoretest.Disk) *objectstore.Store {
	t.Helper()
	return openStore(t, objectstoretest.Directory, objectstore.Options{FileSystem: disk})
}

// putObjects stores objects under a pin of lastValidEpoch, as an upload does.
func putObjects(store *objectstore.Store, lastValidEpoch uint64, objects ...testObject) (err error) {
	pin, batch := store.Pin(0, lastValidEpoch, listIDs(objects), nil), store.NewBatch()
	defer pin.Close()
	for _, object := range objects {
		if batch.AddStored(object.Object) != nil {
			err = errors.Join(err, batch.Add(object.Object, bytes.NewReader(object.data)))
		}
	}
	return errors.Join(err, batch.Commit(pin))
}

func listIDs(objects []testObject) (ids []content.ID) {
	for _, object := range objects {
		ids = append(ids, object.ID)
	}
	return ids
}

// readObject checks the object's bytes, and a proof of its last chunk.
func readObject(store *objectstore.Store, object testObject) error {
	reader, err := store.Open(object.Object)
	if err != nil {
		return err
	}
	data, err := io.ReadAll(io.NewSectionReader(reader, 0, object.Size))
	_, proofErr := content.ProveChunk(reader, reader.Tree(), object.ID, object.Size, content.ChunkCount(object.Size)-1)
	return errors.Join(err, content.VerifyBytes(object.ID, data), proofErr, reader.Close())
}

func allowAll(content.ID) (bool, error) { return true, nil }

func TestObjectsArePlainFiles(t *testing.T) {
	directory := t.TempDir()
	store := openStore(t, directory, objectstore.Options{})
	var objects []testObject
	for seed, size := range []int{0, 1, 16 << 10, 16<<10 + 1, 128 << 10, 128<<10 + 1, 5<<20 + 3} {
		objects = append(objects, newObject(seed, size))
	}
	require.ErrorIs(t, putObjects(store, 5, objects...), nil)
	for _, object := range objects {
		require.ErrorIs(t, readObject(store, object), nil)
		if data, err := os.ReadFile(object.formatPath(directory, "objects")); err != nil || !bytes.Equal(data, object.data) {
			t.Errorf("size=%d: err=%v, or the file has other bytes", object.Size, err)
		}
	}
	require.ErrorIs(t, readObject(store, newObject(99, 10)), objectstore.ErrNotFound)
}

func TestBothHashesAndTheSizeAreChecked(t *testing.T) {
	for _, size := range []int{100, largeSize} {
		directory := t.TempDir()
		store, object := openStore(t, directory, objectstore.Options{}), newObject(1, size)
		wrongID, wrongSHA256, wrongSize := object.Object, object.Object, object.Object
		wrongID.ID[5]++
		wrongSHA256.SHA256[5]++
		wrongSize.Size--
		batch := store.NewBatch()
		for _, invalid := range []content.Object{wrongID, wrongSHA256, wrongSize} {
			require.ErrorIs(t, batch.Add(invalid, bytes.NewReader(object.data)), content.ErrMismatch)
		}
		require.ErrorIs(t, batch.Add(object.Object, bytes.NewReader(object.data[1:])), io.ErrUnexpectedEOF)
		require.ErrorIs(t, batch.Add(object.Object, bytes.NewReader(nil)), io.ErrUnexpectedEOF)
		require.ErrorIs(t, batch.Commit(nil), nil)
		if names, _ := filepath.Glob(filepath.Join(directory, "*", "*")); len(names) != 0 || store.Usage().UsedBytes != 0 {
			t.Errorf("refused objects left files=%v usage=%+v", names, store.Usage())
		}
		// A false description of a stored object is refused, and does not harm the object.
		require.ErrorIs(t, putObjects(store, 5, object), nil)
		require.ErrorIs(t, batch.AddStored(wrongSHA256), content.ErrMismatch)
		require.ErrorIs(t, batch.AddStored(wrongSize), content.ErrMismatch)
		require.ErrorIs(t, readObject(store, object), nil)
	}
}

func TestQuotaCountsTemporaryFilesAndSurvivesARecount(t *testing.T) {
	directory, first, second := t.TempDir(), newObject(1, largeSize), newObject(2, largeSize)
	store := openStore(t, directory, objectstore.Options{QuotaBytes: largeSize * 3 / 2})
	batch := store.NewBatch()
	require.ErrorIs(t, batch.Add(first.Object, bytes.NewReader(first.data)), nil)
	require.ErrorIs(t, store.NewBatch().Add(second.Object, bytes.NewReader(second.data)), objectstore.ErrFull)
	require.ErrorIs(t, batch.Commit(nil), nil)
	reopened := openStore(t, directory, objectstore.Options{})
	require.ErrorIs(t, reopened.Recount(first.ID[0]), nil)
	if expected := objectstore.Footprint(largeSize); store.Usage().UsedBytes != expected || reopened.Usage().UsedBytes != expected {
		t.Errorf("usage=%+v recounted=%+v, expected usedBytes=%d", store.Usage(), reopened.Usage(), expected)
	}
	_, err := store.Remove([]content.ID{first.ID}, 0, allowAll)
	require.ErrorIs(t, err, nil)
	require.ErrorIs(t, putObjects(store, 5, second), nil)
}

func TestDiskReserveIsLeftFree(t *testing.T) {
	disk := objectstoretest.NewDisk()
	disk.AvailableBytes.Store(2<<30 + largeSize/2)
	store := openOnDisk(t, disk)
	require.ErrorIs(t, putObjects(store, 5, newObject(1, largeSize)), objectstore.ErrFull)
	require.ErrorIs(t, putObjects(store, 5, newObject(2, 100)), nil)
}

func TestCheckRebuildsTreesAndQuarantinesDamage(t *testing.T) {
	directory, object := t.TempDir(), newObject(1, largeSize)
	store := openStore(t, directory, objectstore.Options{})
	require.ErrorIs(t, putObjects(store, 5, object), nil)
	expectedUsage := store.Usage().UsedBytes
	treePath := object.formatPath(directory, "trees")
	for _, damageErr := range []func() error{
		func() error { return os.WriteFile(treePath, make([]byte, content.TreeSize(largeSize)), 0o644) },
		func() error { return os.Truncate(treePath, 10) },
		func() error { return os.RemoveAll(filepath.Join(directory, "trees")) },
	} {
		require.ErrorIs(t, damageErr(), nil)
		if readObject(store, object) == nil {
			t.Fatal("a damaged tree gave a proof")
		}
		_, err := store.Check(object.ID, io.Discard)
		require.ErrorIs(t, errors.Join(err, readObject(store, object)), nil)
	}
	rotten := slices.Concat(object.data[:1000], []byte{^object.data[1000]}, object.data[1001:])
	require.ErrorIs(t, os.WriteFile(object.formatPath(directory, "objects"), rotten, 0o644), nil)
	_, err := store.Check(object.ID, io.Discard)
	require.ErrorIs(t, err, objectstore.ErrDamaged)
	require.ErrorIs(t, readObject(store, object), objectstore.ErrNotFound)
	if kept, _ := os.ReadFile(object.formatPath(directory, "quarantine")); !bytes.Equal(kept, rotten) {
		t.Error("the damaged copy was not kept")
	}
	require.ErrorIs(t, errors.Join(putObjects(store, 5, object), store.Recount(object.ID[0])), nil)
	if actual := store.Usage().UsedBytes; actual != expectedUsage {
		t.Errorf("usedBytes=%d after the refetch, expected %d", actual, expectedUsage)
	}
}

func TestTransientErrorsAreNotDamage(t *testing.T) {
	disk, object := objectstoretest.NewDisk(), newObject(1, largeSize)
	store := openOnDisk(t, disk)
	require.ErrorIs(t, putObjects(store, 5, object), nil)
	for _, injected := range []error{syscall.EMFILE, syscall.ENOMEM, os.ErrNotExist} {
		disk.SetHook(func(string, string) error { return injected })
		_, checkErr := store.Check(object.ID, io.Discard)
		if _, hasErr := store.Has(object.Object); checkErr == nil || objectstore.IsLost(checkErr) || hasErr == nil {
			t.Errorf("injected=%v: Check err=%v, Has err=%v, expected transient errors", injected, checkErr, hasErr)
		}
	}
	disk.SetHook(func(string, string) error { return nil })
	require.ErrorIs(t, readObject(store, object), nil)
}

func TestDamageOnAReadOnlyDiskIsRemembered(t *testing.T) {
	disk, object := objectstoretest.NewDisk(), newObject(1, 100)
	store := openOnDisk(t, disk)
	require.ErrorIs(t, putObjects(store, 5, object), nil)
	disk.SetHook(func(operation, _ string) error {
		return map[string]error{"ReadAt": syscall.EIO, "Rename": syscall.EROFS}[operation]
	})
	_, err := store.Check(object.ID, io.Discard)
	require.ErrorIs(t, err, objectstore.ErrDamaged)
	if isPresent, err := store.Has(object.Object); isPresent || err != nil {
		t.Errorf("Has = %v, %v, expected false", isPresent, err)
	}
}

func TestMissingDirectoryIsNeverCreated(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "data")
	_, err := objectstore.Open(directory, objectstore.Options{})
	require.ErrorIs(t, err, backend.ErrUnmounted)
	require.ErrorIs(t, os.Mkdir(directory, 0o755), nil)
	store := openStore(t, directory, objectstore.Options{})
	require.ErrorIs(t, os.Remove(directory), nil)
	require.ErrorIs(t, putObjects(store, 5, newObject(1, 100)), backend.ErrUnmounted)
	_, err = os.Stat(directory)
	require.ErrorIs(t, err, os.ErrNotExist)
	if store.PinCount() != 0 {
		t.Error("a pin that was never written is still counted")
	}
}

func TestPinsProtectUntilTheirEpoch(t *testing.T) {
	directory, shared, early := t.TempDir(), newObject(1, 100), newObject(2, largeSize)
	store := openStore(t, directory, objectstore.Options{})
	require.ErrorIs(t, errors.Join(putObjects(store, 5, shared, early), putObjects(store, 9, shared)), nil)
	store = openStore(t, directory, objectstore.Options{})
	if removed, err := store.Remove([]content.ID{shared.ID, early.ID}, 4, allowAll); len(removed) != 0 || err != nil {
		t.Fatalf("Remove of pinned objects = %v, %v", removed, err)
	}
	for _, step := range []struct {
		epoch    uint64
		expected []content.ID
	}{{4, nil}, {5, []content.ID{early.ID}}, {8, nil}, {20, []content.ID{shared.ID}}} {
		if actual, err := store.ExpirePins(step.epoch, allowAll); err != nil || !slices.Equal(actual, step.expected) {
			t.Errorf("ExpirePins(%d) = %v, %v, expected %v", step.epoch, actual, err, step.expected)
		}
	}
	if store.PinCount() != 0 {
		t.Errorf("pinCount=%d, expected 0", store.PinCount())
	}
}

func TestDamagedPinBlocksDeletionUntilItExpires(t *testing.T) {
	directory, object := t.TempDir(), newObject(1, 100)
	store := openStore(t, directory, objectstore.Options{})
	require.ErrorIs(t, putObjects(store, 5, object), nil)
	pinPaths, _ := filepath.Glob(filepath.Join(directory, "pins", "5-*"))
	require.ErrorIs(t, os.Truncate(pinPaths[0], 40), nil)
	_, err := store.Remove([]content.ID{object.ID}, 4, allowAll)
	require.ErrorIs(t, err, objectstore.ErrDamaged)
	require.ErrorIs(t, readObject(store, object), nil)
	_, err = store.Remove([]content.ID{object.ID}, 5, allowAll)
	require.ErrorIs(t, err, nil)
	require.ErrorIs(t, readObject(store, object), objectstore.ErrNotFound)
}

func TestPinThatACrashToreBlocksNoDeletion(t *testing.T) {
	directory, object := t.TempDir(), newObject(1, 100)
	require.ErrorIs(t, putObjects(openStore(t, directory, objectstore.Options{}), 5, object), nil)
	require.ErrorIs(t, os.WriteFile(filepath.Join(directory, "pins", "900-00.new"), []byte("torn"), 0o644), nil)
	removed, err := openStore(t, directory, objectstore.Options{}).Remove([]content.ID{object.ID}, 5, allowAll)
	if len(removed) != 1 || err != nil {
		t.Errorf("Remove = %v, %v; expected one removed object", removed, err)
	}
}
