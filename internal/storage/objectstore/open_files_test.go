package objectstore_test

import (
	"bytes"
	"io"
	"io/fs"
	"os"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// openAndClose returns the descriptor that a reader of object has used.
func openAndClose(t *testing.T, store *objectstore.Store, object testObject) *os.File {
	t.Helper()
	reader, err := store.Open(object.Object)
	require.ErrorIs(t, err, nil)
	require.ErrorIs(t, reader.Close(), nil)
	require.ErrorIs(t, reader.Close(), fs.ErrClosed)
	return reader.File()
}

func TestCachedDescriptorIsClosedWhenItsObjectIsGone(t *testing.T) {
	object := newObject(1, 50_000)
	for name, removeObject := range map[string]func(t *testing.T, store *objectstore.Store, path string){
		"removed": func(t *testing.T, store *objectstore.Store, _ string) {
			_, err := store.Remove([]content.ID{object.ID}, 100, func(content.ID) (bool, error) { return true, nil })
			require.ErrorIs(t, err, nil)
		},
		"quarantined": func(t *testing.T, store *objectstore.Store, path string) {
			require.ErrorIs(t, os.WriteFile(path, make([]byte, object.Size), 0o600), nil)
			_, err := store.Check(object.ID, io.Discard)
			require.ErrorIs(t, err, objectstore.ErrDamaged)
		},
		"deleted by another program": func(t *testing.T, store *objectstore.Store, path string) {
			require.ErrorIs(t, os.Remove(path), nil)
			_, err := store.Open(object.Object)
			require.ErrorIs(t, err, objectstore.ErrNotFound)
		},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			store := openStore(t, directory, objectstore.Options{})
			require.ErrorIs(t, putObjects(store, 1, object), nil)
			file := openAndClose(t, store, object)
			if openAndClose(t, store, object) != file {
				t.Fatal("the second reader opened the file again")
			}
			removeObject(t, store, object.formatPath(directory, "objects"))
			_, err := file.Stat()
			require.ErrorIs(t, err, fs.ErrClosed)
			_, err = store.Open(object.Object)
			require.ErrorIs(t, err, objectstore.ErrNotFound)
		})
	}
}

func TestReplacedFileIsOpenedAgain(t *testing.T) {
	directory, object := t.TempDir(), newObject(1, 50_000)
	store, path := openStore(t, directory, objectstore.Options{}), object.formatPath(directory, "objects")
	require.ErrorIs(t, putObjects(store, 1, object), nil)
	readTree := func() error {
		reader, err := store.Open(object.Object)
		require.ErrorIs(t, err, nil)
		defer func() { _ = reader.Close() }()
		_, err = reader.CachedTree().ReadAt(make([]byte, 1), 0)
		return err
	}
	require.ErrorIs(t, readTree(), nil)
	original, err := os.Stat(path)
	require.ErrorIs(t, err, nil)
	require.ErrorIs(t, os.WriteFile(path+".new", make([]byte, object.Size), original.Mode()), nil)
	require.ErrorIs(t, os.Chtimes(path+".new", original.ModTime(), original.ModTime()), nil)
	require.ErrorIs(t, os.Rename(path+".new", path), nil)
	require.ErrorIs(t, readTree(), content.ErrMismatch)
}

func TestEvictedDescriptorIsClosedByItsLastReader(t *testing.T) {
	store := openStore(t, t.TempDir(), objectstore.Options{})
	var objects []testObject
	for seed := range 300 {
		objects = append(objects, newObject(seed, 100))
	}
	require.ErrorIs(t, putObjects(store, 1, objects...), nil)
	reader, err := store.Open(objects[0].Object)
	require.ErrorIs(t, err, nil)
	for _, object := range objects[1:] {
		openAndClose(t, store, object)
	}
	actual, err := io.ReadAll(io.NewSectionReader(reader, 0, objects[0].Size))
	if err != nil || !bytes.Equal(actual, objects[0].data) {
		t.Fatalf("read after the eviction: length=%d err=%v", len(actual), err)
	}
	require.ErrorIs(t, reader.Close(), nil)
	_, err = reader.File().Stat()
	require.ErrorIs(t, err, fs.ErrClosed)
}
