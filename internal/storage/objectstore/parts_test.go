package objectstore_test

import (
	"bytes"
	"io"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// callbackReader calls itself, and has no bytes.
type callbackReader func()

func (r callbackReader) Read([]byte) (int, error) {
	r()
	return 0, io.EOF
}

const prefixSize = 1 << 20

func commitAndCheck(t *testing.T, store *objectstore.Store, batch *objectstore.Batch, object content.Object) {
	t.Helper()
	require.ErrorIs(t, batch.Commit(nil), nil)
	_, err := store.Check(object.ID, io.Discard)
	require.ErrorIs(t, err, nil)
}

// A reload opens the second store while a write of the first has the part open, and later receives wrong bytes.
func TestWriteOfThePreviousStoreCannotChangeARestoredPart(t *testing.T) {
	directory, data := t.TempDir(), bytes.Repeat([]byte{1}, 2*prefixSize)
	object := content.DescribeBytes(data)
	var store *objectstore.Store
	var batch *objectstore.Batch
	reloadAndResume := callbackReader(func() {
		store = openStore(t, directory, objectstore.Options{})
		batch = store.NewBatch()
		part := store.TakeParts()[0]
		defer func() { _ = part.File.Close() }()
		source := io.MultiReader(io.NewSectionReader(part.File, 0, part.Size), bytes.NewReader(data[prefixSize:]))
		require.ErrorIs(t, batch.AddResumable(object, source, part), nil)
	})
	previous := openStore(t, directory, objectstore.Options{}).NewBatch()
	source := io.MultiReader(bytes.NewReader(data[:prefixSize]), reloadAndResume, bytes.NewReader(make([]byte, prefixSize)))
	err := previous.AddResumable(object, source, objectstore.Part{})
	require.ErrorIs(t, previous.Commit(nil), nil)
	commitAndCheck(t, store, batch, object)
	require.ErrorIs(t, err, objectstore.ErrCancelled)
}

func TestLateWriteOfThePreviousStoreUsesAnotherTemporaryFile(t *testing.T) {
	directory, data, lateData := t.TempDir(), []byte("current"), []byte("late")
	previous := openStore(t, directory, objectstore.Options{}).NewBatch()
	store := openStore(t, directory, objectstore.Options{})
	batch := store.NewBatch()
	require.ErrorIs(t, batch.Add(content.DescribeBytes(data), bytes.NewReader(data)), nil)
	require.ErrorIs(t, previous.Add(content.DescribeBytes(lateData), bytes.NewReader(lateData)), nil)
	commitAndCheck(t, store, batch, content.DescribeBytes(data))
	require.ErrorIs(t, previous.Commit(nil), nil)
}
