package objectstore

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// The kernel reads up to minPrefetchBytes in one operation anyway.
const minPrefetchBytes, maxPrefetchBytes = 64 << 10, 1 << 20

// Prefetch starts one disk read of span. The kernel's own read-ahead starts small, and needs several.
// It skips a file that an earlier reader has probably loaded whole, and one that is read whole for its tree.
func (r *Reader) Prefetch(span content.Span) {
	if (r.wasOpen && r.object.Size <= maxPrefetchBytes) || !HasStoredTree(r.object.Size) {
		return
	}
	if file := r.File(); file != nil && span.Length > minPrefetchBytes {
		_ = unix.Fadvise(int(file.Fd()), span.Offset, min(span.Length, maxPrefetchBytes), unix.FADV_WILLNEED) // It is only advice.
	}
}

// IsInPageCache reports whether the byte at offset can be read without the disk. It starts no read.
// The kernel reports true for any file that this process may not write.
func (r *Reader) IsInPageCache(offset int64) bool {
	file := r.File()
	if file == nil {
		return false
	}
	page, err := unix.Mmap(int(file.Fd()), offset-offset%int64(os.Getpagesize()), 1, unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Munmap(page) }() // It was never accessed.
	var residency byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&page[0])), 1, uintptr(unsafe.Pointer(&residency)))
	return errno == 0 && residency&1 != 0
}
