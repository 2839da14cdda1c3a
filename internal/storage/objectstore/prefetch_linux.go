package objectstore

import (
	"golang.org/x/sys/unix"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// The kernel reads up to minPrefetchBytes in one operation anyway.
const minPrefetchBytes, maxPrefetchBytes = 64 << 10, 1 << 20

// Prefetch starts one disk read of span. The kernel's own read-ahead starts small, and needs several.
// It skips a file that is probably in the page cache, and one that is read whole for its tree.
func (r *Reader) Prefetch(span content.Span) {
	if r.wasOpen || !HasStoredTree(r.object.Size) {
		return
	}
	if file := r.File(); file != nil && span.Length > minPrefetchBytes {
		_ = unix.Fadvise(int(file.Fd()), span.Offset, min(span.Length, maxPrefetchBytes), unix.FADV_WILLNEED) // It is only advice.
	}
}
