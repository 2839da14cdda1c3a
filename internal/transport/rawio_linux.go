package transport

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

// rawSocket reads and writes without notifying the Go scheduler, which is sound because the
// socket never blocks. An ordinary system call wakes the runtime's monitor thread, which then
// polls every 20 µs until the process is idle again: a quarter of an idle server's CPU time.
// See journal/idle-cost.md.
type rawSocket struct {
	*net.TCPConn
	raw syscall.RawConn
}

func newRawSocket(socket *net.TCPConn) net.Conn {
	raw, err := socket.SyscallConn()
	if err != nil {
		return socket
	}
	return rawSocket{socket, raw}
}

// transfer performs one read or write of a buffer that is not empty. wait is the matching
// method of the raw connection, which applies deadlines and parks until the socket is ready.
func transfer(wait func(func(uintptr) bool) error, trap uintptr, name string, buffer []byte) (int, error) {
	var byteCount uintptr
	var errno syscall.Errno
	err := wait(func(descriptor uintptr) bool {
		for errno = syscall.EINTR; errno == syscall.EINTR; {
			byteCount, _, errno = syscall.RawSyscall(trap, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)))
		}
		return errno != syscall.EAGAIN
	})
	if err != nil {
		return 0, err
	}
	if errno != 0 {
		return 0, os.NewSyscallError(name, errno)
	}
	return int(byteCount), nil
}

func (s rawSocket) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	byteCount, err := transfer(s.raw.Read, syscall.SYS_READ, "read", buffer)
	if byteCount == 0 && err == nil {
		err = io.EOF
	}
	return byteCount, err
}

func (s rawSocket) Write(buffer []byte) (writtenCount int, err error) {
	for writtenCount < len(buffer) && err == nil {
		var byteCount int
		byteCount, err = transfer(s.raw.Write, syscall.SYS_WRITE, "write", buffer[writtenCount:])
		writtenCount += byteCount
	}
	return writtenCount, err
}
