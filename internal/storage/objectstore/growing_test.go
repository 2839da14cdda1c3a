package objectstore_test

import (
	"bytes"
	"errors"
	"io"
	"math"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// readerFunc implements [io.Reader].
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestObjectIsReadableWhileItIsWritten(t *testing.T) {
	store, err := objectstore.Open(t.TempDir(), objectstore.Options{})
	require.NoError(t, err)
	data := bytes.Repeat([]byte("growing "), 1<<17)
	object := content.DescribeBytes(data)
	checkPrefix := func(expectedLength int) {
		t.Helper()
		file, err := store.OpenGrowing(object.ID)
		require.NoError(t, err)
		defer func() { _ = file.Close() }()
		if actual, err := io.ReadAll(io.NewSectionReader(file, 0, math.MaxInt64)); err != nil || !bytes.Equal(actual, data[:expectedLength]) {
			t.Errorf("read length=%d, %v; expected the first %d bytes", len(actual), err, expectedLength)
		}
	}
	source, batch := bytes.NewReader(data), store.NewBatch()
	if _, err := store.OpenGrowing(object.ID); !errors.Is(err, objectstore.ErrNotFound) {
		t.Errorf("OpenGrowing before the write = %v, expected ErrNotFound", err)
	}
	err = batch.Add(object, readerFunc(func(buffer []byte) (int, error) {
		checkPrefix(len(data) - source.Len())
		return source.Read(buffer)
	}))
	checkPrefix(len(data))
	require.NoError(t, errors.Join(err, batch.Commit(nil)))
	checkPrefix(len(data))
}
