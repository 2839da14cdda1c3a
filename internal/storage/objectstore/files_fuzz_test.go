package objectstore_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore/objectstoretest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// replaceSpan returns data with removedCount bytes at offset replaced by inserted.
func replaceSpan(data []byte, offset, removedCount uint16, inserted []byte) []byte {
	start := int(offset) % (len(data) + 1)
	return slices.Concat(data[:start], inserted, data[min(start+int(removedCount), len(data)):])
}

// editFile replaces the contents of a file on disk, and reports whether they changed.
func editFile(t *testing.T, disk backend.FileSystem, filePath string, edit func([]byte) []byte) bool {
	t.Helper()
	file, err := disk.Open(filePath)
	require.ErrorIs(t, err, nil)
	info, err := file.Stat()
	require.ErrorIs(t, err, nil)
	data := make([]byte, info.Size())
	_, err = file.ReadAt(data, 0)
	require.ErrorIs(t, errors.Join(err, file.Close()), nil)
	edited := edit(bytes.Clone(data))
	file, err = disk.Create(filePath)
	require.ErrorIs(t, err, nil)
	_, err = file.Write(edited)
	require.ErrorIs(t, errors.Join(err, file.Close()), nil)
	return !bytes.Equal(edited, data)
}

// FuzzDamagedPinNeverReleasesItsObjectsEarly also adds a file of any name and contents to the pins.
func FuzzDamagedPinNeverReleasesItsObjectsEarly(f *testing.F) {
	f.Add(uint16(0), uint16(0), []byte{}, "5-00.new")
	f.Add(uint16(64), uint16(32), []byte{}, "9-00")
	f.Add(uint16(0), uint16(96), []byte{}, "not a pin")
	f.Add(uint16(40), uint16(1), []byte{1}, "18446744073709551616-00")
	objects := []testObject{newObject(1, 10), newObject(2, 10)}
	f.Fuzz(func(t *testing.T, offset, removedCount uint16, inserted []byte, otherName string) {
		disk, pinDirectory := objectstoretest.NewDisk(), objectstoretest.Directory+"/pins"
		require.ErrorIs(t, putObjects(openOnDisk(t, disk), 5, objects...), nil)
		names, err := disk.List(pinDirectory)
		require.ErrorIs(t, err, nil)
		isDamaged := editFile(t, disk, path.Join(pinDirectory, names[0]), func(data []byte) []byte { return replaceSpan(data, offset, removedCount, inserted) })
		hasOtherFile := strings.Trim(otherName, ".") != "" && !strings.Contains(otherName, "/") && otherName != names[0]
		if hasOtherFile {
			file, err := disk.Create(pinDirectory + "/" + otherName)
			require.ErrorIs(t, err, nil)
			_, err = file.Write(inserted)
			require.ErrorIs(t, errors.Join(err, file.Close()), nil)
		}

		store := openOnDisk(t, disk)
		expired, _ := store.ExpirePins(4, allowAll) // A damaged pin is an error.
		removed, err := store.Remove(listIDs(objects), 4, allowAll)
		if len(expired)+len(removed) > 0 || isDamaged != errors.Is(err, objectstore.ErrDamaged) {
			t.Fatalf("isDamaged=%t: removed %v and %v before the pin's epoch, err=%v", isDamaged, expired, removed, err)
		}
		for _, object := range objects {
			require.ErrorIs(t, readObject(store, object), nil)
		}
		if _, err := store.ExpirePins(1<<64-1, allowAll); err != nil || store.PinCount() != 0 {
			t.Errorf("after the last epoch, pinCount=%d err=%v, expected no pin", store.PinCount(), err)
		}
	})
}

func FuzzRecordIsIntactOrReportedAsDamaged(f *testing.F) {
	f.Add([]byte("state"), uint16(0), uint16(0), []byte{})
	f.Add([]byte{}, uint16(31), uint16(1), []byte{})
	f.Add([]byte("state"), uint16(37), uint16(0), []byte{0})
	f.Fuzz(func(t *testing.T, expected []byte, offset, removedCount uint16, inserted []byte) {
		disk := objectstoretest.NewDisk()
		store := openOnDisk(t, disk)
		require.ErrorIs(t, store.SaveRecord("state", expected), nil)
		isDamaged := editFile(t, disk, objectstoretest.Directory+"/state", func(data []byte) []byte { return replaceSpan(data, offset, removedCount, inserted) })
		if actual, err := store.LoadRecord("state"); isDamaged && !errors.Is(err, objectstore.ErrDamaged) || !isDamaged && (err != nil || !bytes.Equal(actual, expected)) {
			t.Errorf("isDamaged=%t: LoadRecord = %x, %v; saved %x", isDamaged, actual, err, expected)
		}
	})
}

func adoptTree(t *testing.T, store *objectstore.Store, tree string) (counts objectstore.AdoptCounts, err error) {
	err = store.Adopt(t.Context(), []string{tree}, objectstore.AdoptHooks{
		IsExpired: func(content.ID) (bool, error) { return false, nil }, OnLink: func(content.ID) {},
		OnUnlink: func(content.ID) error { return nil }, OnProgress: func(actual objectstore.AdoptCounts) { counts = actual },
	})
	return counts, err
}

func writeTree(t testing.TB, objects []testObject) string {
	tree := t.TempDir()
	for index, object := range objects {
		require.ErrorIs(t, os.WriteFile(filepath.Join(tree, fmt.Sprint(index)), object.data, 0o644), nil)
	}
	return tree
}

// checkAdopted requires that the store has objects, and no other.
func checkAdopted(t *testing.T, store *objectstore.Store, directory string, objects []testObject) {
	t.Helper()
	for _, object := range objects {
		require.ErrorIs(t, readObject(store, object), nil)
	}
	if paths, err := filepath.Glob(filepath.Join(directory, "objects", "*", "*")); err != nil || len(paths) != len(objects) {
		t.Errorf("objects=%q, %v, expected %d", paths, err, len(objects))
	}
}

func FuzzDamagedAdoptIndexCostsOnlyHashing(f *testing.F) {
	objects := []testObject{newObject(1, 10), newObject(2, 20), newObject(3, 30)}
	tree := writeTree(f, objects)
	for offset := uint16(0); offset < 500; offset += 13 {
		f.Add(offset, uint16(1), []byte{0x7e})
	}
	f.Fuzz(func(t *testing.T, offset, removedCount uint16, inserted []byte) {
		directory := t.TempDir()
		store := openStore(t, directory, objectstore.Options{})
		_, err := adoptTree(t, store, tree)
		require.ErrorIs(t, err, nil)
		editFile(t, backend.OS, filepath.Join(directory, "adopted.index1"), func(data []byte) []byte {
			return replaceSpan(data, offset, removedCount, inserted)
		})
		_, err = adoptTree(t, store, tree)
		require.ErrorIs(t, err, nil)
		checkAdopted(t, store, directory, objects)
	})
}

func TestAdoptIndexWithoutChecksumsIsStillUsed(t *testing.T) {
	directory, object := t.TempDir(), newObject(1, 10)
	tree, err := filepath.EvalSymlinks(writeTree(t, []testObject{object}))
	require.ErrorIs(t, err, nil)
	info, err := os.Stat(filepath.Join(tree, "0"))
	require.ErrorIs(t, err, nil)
	entry := map[int]any{1: []byte(filepath.Join(tree, "0")), 2: info.Size(), 3: info.ModTime().UnixNano(), 4: object.ID}
	require.ErrorIs(t, os.WriteFile(filepath.Join(directory, "adopted.index1"), signing.Encode(entry), 0o644), nil)
	store := openStore(t, directory, objectstore.Options{})
	if counts, err := adoptTree(t, store, tree); err != nil || counts.HashedCount != 0 {
		t.Errorf("Adopt = %+v, %v, expected no file to be hashed", counts, err)
	}
	checkAdopted(t, store, directory, []testObject{object})
}
