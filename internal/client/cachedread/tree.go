package cachedread

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/blockcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// treePageBytes of an object's outboard tree are one block of the cache. They have the nodes of about one piece.
const treePageBytes = 4 << 10

// cachedTree is the known part of an object's outboard tree. Its other nodes read as zeros.
type cachedTree struct {
	cache  *blockcache.Cache
	object content.Object
}

// visitPages passes each part of data, which lies at offset, with the same part of its page. visit reports whether it has modified that.
func (t cachedTree) visitPages(data []byte, offset int64, visit func(part, stored []byte) bool) (int, error) {
	page := make([]byte, treePageBytes)
	for rest := data; len(rest) > 0; {
		key, start := blockcache.Key{ID: t.object.ID, Size: t.object.Size, Index: -1 - offset/treePageBytes}, int(offset%treePageBytes)
		if t.cache.ReadBlocks(key, page) == 0 {
			clear(page)
		}
		length := min(len(rest), treePageBytes-start)
		if visit(rest[:length], page[start:][:length]) {
			t.cache.WriteBlocks(key, page)
		}
		rest, offset = rest[length:], offset+int64(length)
	}
	return len(data), nil
}

// ReadAt implements [io.ReaderAt].
func (t cachedTree) ReadAt(data []byte, offset int64) (int, error) {
	return t.visitPages(data, offset, func(part, stored []byte) bool { copy(part, stored); return false })
}

// WriteAt implements [io.WriterAt]. Of two concurrent writes to one page, one may be lost.
func (t cachedTree) WriteAt(data []byte, offset int64) (int, error) {
	return t.visitPages(data, offset, func(part, stored []byte) bool { return !slices.Equal(part, stored) && copy(stored, part) > 0 })
}

// readProof returns the verified proof of span, or nil.
func (t cachedTree) readProof(span content.Span) []byte {
	proof, err := content.AppendProof([]byte{}, t, t.object.Size, span)
	if err == nil {
		_, err = content.NewSpanVerifier(t.object.ID, t.object.Size, span, proof)
	}
	if err != nil {
		return nil
	}
	return proof
}
