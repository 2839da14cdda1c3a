//go:build !race

package tcpsocket

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// transferBytes makes the system call SYS_RECVFROM or SYS_SENDTO. data is not empty.
// The ordinary call would wake the monitor thread of an idle process, which costs more than the transfer.
// See journal/reader-wake-ups.md.
func transferBytes(trap, descriptor uintptr, data []byte) (int, unix.Errno) {
	for {
		//nolint:forbidigo // With MSG_DONTWAIT it waits for no peer, and it uses no file.
		count, _, errno := unix.RawSyscall6(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL, 0, 0)
		if errno == 0 {
			return int(count), 0
		} else if errno != unix.EINTR {
			return 0, errno
		}
	}
}
