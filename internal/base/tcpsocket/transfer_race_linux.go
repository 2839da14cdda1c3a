//go:build race

package tcpsocket

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// transferBytes uses the ordinary system calls, from which the race detector learns of the accesses to data and of their order.
func transferBytes(trap, descriptor uintptr, data []byte) (int, unix.Errno) {
	transfer := syscall.Read // Package unix does not share its synchronization with package net.
	if trap == unix.SYS_SENDTO {
		transfer = syscall.Write
	}
	for {
		count, err := transfer(int(descriptor), data)
		if errno, _ := errors.AsType[unix.Errno](err); errno != unix.EINTR {
			return max(count, 0), errno
		}
	}
}
