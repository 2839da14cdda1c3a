package backend

import (
	"os"

	"golang.org/x/sys/unix"
)

// readCached reports whether it has filled output from the page cache. It never waits for the device.
func readCached(file *os.File, output []byte, offset int64) (isFilled bool) {
	if connection, err := file.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) { // It fails only after the close.
			byteCount, err := unix.Preadv2(int(descriptor), [][]byte{output}, offset, unix.RWF_NOWAIT)
			isFilled = err == nil && byteCount == len(output)
		})
	}
	return isFilled
}
