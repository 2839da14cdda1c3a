package durable

import (
	"os"

	"golang.org/x/sys/unix"
)

// DropPageCache makes later reads of a synced file come from its device. After a failed sync, Linux
// keeps the unwritten pages as clean ones, so a second sync succeeds and reads still return them.
func DropPageCache(descriptor uintptr) error {
	return os.NewSyscallError("fadvise", unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED))
}
