package cache

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// testObject is a source that counts its fetches.
type testObject struct {
	content.Object
	data, tree []byte
	fetchCount atomic.Int64
}

func newTestObject(seed byte, size int) *testObject {
	object := &testObject{data: make([]byte, size)}
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(object.data)
	object.tree, object.ID = content.ComputeTree(object.data)
	object.Size = int64(size)
	return object
}

func (o *testObject) encodeSpan(span content.Span) []byte {
	proof, _ := content.AppendProof(nil, bytes.NewReader(o.tree), o.Size, span)
	return append(proof, o.data[span.Offset:span.End()]...)
}

// fetchPiece uses writes that are not aligned to the proof or the groups.
func (o *testObject) fetchPiece(_ context.Context, piece content.Span, output io.Writer) error {
	o.fetchCount.Add(1)
	for part := range slices.Chunk(o.encodeSpan(piece), 50_001) {
		if _, err := output.Write(part); err != nil {
			return err
		}
	}
	return nil
}

func newTestCache(t *testing.T, config Config) *Cache {
	config.Directory = filepath.Join(t.TempDir(), "cache")
	config.HasProofs = true
	c := New(config)
	t.Cleanup(c.Close)
	return c
}

func openPiece(t *testing.T, c *Cache, object *testObject, offset int64, fetch FetchFunc) *Reader {
	t.Helper()
	reader, err := c.Open(object.Object, offset, fetch)
	if err != nil {
		t.Fatalf("Open(offset=%d): %v", offset, err)
	}
	return reader
}

// readPiece checks each byte that it gets. It returns the error that ends the read.
func readPiece(t *testing.T, reader *Reader, object *testObject) error {
	t.Helper()
	buffer := make([]byte, 4*content.GroupSize)
	for offset := reader.entry.piece.Offset; offset < reader.entry.piece.End(); {
		actual, err := reader.ReadVerified(t.Context(), offset, buffer)
		if err != nil {
			return err
		}
		if !bytes.HasPrefix(object.data[offset:], actual) {
			t.Errorf("ReadVerified(offset=%d) returned wrong bytes", offset)
		}
		offset += int64(len(actual))
	}
	return nil
}

// readObject reads every piece through c, and returns when their fetches have ended.
func readObject(t *testing.T, c *Cache, object *testObject) {
	t.Helper()
	for offset := int64(0); offset < object.Size; offset += PieceSize {
		reader := openPiece(t, c, object, offset, object.fetchPiece)
		if err := readPiece(t, reader, object); err != nil {
			t.Errorf("read piece at offset=%d: %v", offset, err)
		}
		reader.Close()
		c.fetches.Wait()
	}
}

func expectSentSpan(t *testing.T, reader *Reader, object *testObject, span content.Span) {
	t.Helper()
	proof, err := reader.ReadProof(t.Context(), span)
	actual := bytes.NewBuffer(proof)
	if err == nil {
		err = reader.Send(t.Context(), span, func(file *os.File, offset, length int64) error {
			_, err := io.CopyN(actual, io.NewSectionReader(file, offset, length), length)
			return err
		})
	}
	if err != nil || !bytes.Equal(actual.Bytes(), object.encodeSpan(span)) {
		t.Errorf("span=%+v: %d bytes, %v; expected its proof and bytes", span, actual.Len(), err)
	}
}

func listFiles(c *Cache) []string {
	paths, _ := filepath.Glob(filepath.Join(c.config.Directory, "*"))
	return paths
}

func measureFiles(c *Cache) (byteCount int64) {
	for _, path := range listFiles(c) {
		if info, err := os.Stat(path); err == nil {
			byteCount += info.Size()
		}
	}
	return byteCount
}
