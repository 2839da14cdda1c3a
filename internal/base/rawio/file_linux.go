package rawio

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// is64Bit is true where a file offset fits one argument of a system call.
const is64Bit = unsafe.Sizeof(uintptr(0)) == 8

var pageSize = int64(os.Getpagesize())

// isResident reports whether a part of a file is in the page cache. It is false
// before Linux 6.5. A page that is evicted just afterwards costs one wait for the
// disk during which other goroutines cannot use this thread's processor.
func isResident(descriptor uintptr, offset, length int64) bool {
	span := unix.CachestatRange{Off: uint64(offset), Len: uint64(length)}
	var counts unix.Cachestat_t
	_, _, errno := unix.RawSyscall6(unix.SYS_CACHESTAT, descriptor, uintptr(unsafe.Pointer(&span)), uintptr(unsafe.Pointer(&counts)), 0, 0, 0)
	return errno == 0 && int64(counts.Cache) > (offset+length-1)/pageSize-offset/pageSize
}

// ReadAt is file.ReadAt. The caller keeps file open meanwhile.
func ReadAt(file *os.File, data []byte, offset int64) (int, error) {
	if descriptor := file.Fd(); is64Bit && len(data) > 0 && isResident(descriptor, offset, int64(len(data))) {
		count, _, errno := unix.RawSyscall6(unix.SYS_PREAD64, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), uintptr(offset), 0, 0)
		if errno == 0 && int(count) == len(data) {
			return len(data), nil
		}
	}
	return file.ReadAt(data, offset)
}

// ReadChangeTime returns a value that changes when an open file is written,
// renamed or unlinked, or 0. It uses only what the kernel has in memory.
func ReadChangeTime(file *os.File) int64 {
	var status unix.Statx_t
	var emptyPath byte
	_, _, errno := unix.RawSyscall6(unix.SYS_STATX, file.Fd(), uintptr(unsafe.Pointer(&emptyPath)),
		unix.AT_EMPTY_PATH|unix.AT_STATX_DONT_SYNC, unix.STATX_CTIME|unix.STATX_NLINK, uintptr(unsafe.Pointer(&status)), 0)
	if errno != 0 {
		return 0
	}
	return status.Ctime.Sec*1e9 + int64(status.Ctime.Nsec) + int64(status.Nlink)
}

// CreateMemoryFile returns an anonymous file in memory, or nil. A socket may
// refer to its pages after it is closed, so they must never be overwritten.
func CreateMemoryFile() *os.File {
	descriptor, err := unix.MemfdCreate("mirrormesh-cache", unix.MFD_CLOEXEC)
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(descriptor), "mirrormesh-cache")
}
