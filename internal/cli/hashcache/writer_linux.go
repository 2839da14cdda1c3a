package hashcache

import (
	"cmp"
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// isOpenForWriting takes and releases a read lease, which Linux refuses while a descriptor or a mapping can write to file.
// It fails for a file of another user.
func isOpenForWriting(file *os.File) (bool, error) {
	var leaseErr error
	connection, err := file.SyscallConn()
	if err == nil {
		err = connection.Control(func(descriptor uintptr) {
			if _, leaseErr = unix.FcntlInt(descriptor, unix.F_SETLEASE, unix.F_RDLCK); leaseErr == nil {
				_, leaseErr = unix.FcntlInt(descriptor, unix.F_SETLEASE, unix.F_UNLCK)
			}
		})
	}
	if errors.Is(leaseErr, unix.EAGAIN) {
		return true, nil
	}
	return false, cmp.Or(err, leaseErr)
}
