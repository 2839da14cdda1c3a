package gateway

import (
	"os"

	"golang.org/x/sys/unix"
)

// readChangeTime returns a value that changes when an open file is written,
// renamed or unlinked, or 0. It uses only what the kernel has in memory.
func readChangeTime(file *os.File) int64 {
	var status unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_CTIME|unix.STATX_NLINK, &status)
	if err != nil {
		return 0
	}
	return status.Ctime.Sec*1e9 + int64(status.Ctime.Nsec) + int64(status.Nlink)
}

// createMemoryFile returns an anonymous file in memory, or nil. A socket may
// refer to its pages after it is closed, so they must never be overwritten.
func createMemoryFile() *os.File {
	descriptor, err := unix.MemfdCreate("mirrormesh-cache", unix.MFD_CLOEXEC)
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(descriptor), "mirrormesh-cache")
}
