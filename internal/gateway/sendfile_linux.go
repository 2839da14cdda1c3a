package gateway

import (
	"errors"
	"io"
	"net"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// fileSender sends part of a file without a copy. Unlike io.Copy it passes the
// offset to sendfile, so one descriptor serves concurrent requests, and it puts
// the header in the same packet as the first bytes.
type fileSender struct{ socket syscall.RawConn }

// newFileSender returns nil unless connection is a TCP socket.
func newFileSender(connection net.Conn) *fileSender {
	if tcp, ok := connection.(*net.TCPConn); ok {
		if socket, err := tcp.SyscallConn(); err == nil {
			return &fileSender{socket}
		}
	}
	return nil
}

// send writes prefix and then length bytes of file, which stays open meanwhile.
func (s *fileSender) send(prefix []byte, file *os.File, offset, length int64) error {
	source, end := int(file.Fd()), offset+length
	var sendError error
	err := s.socket.Write(func(socket uintptr) (isDone bool) {
		for sendError == nil && offset < end {
			var count int
			if len(prefix) > 0 {
				count, sendError = unix.SendmsgN(int(socket), prefix, nil, nil, unix.MSG_MORE|unix.MSG_NOSIGNAL)
				prefix = prefix[max(count, 0):]
			} else if count, sendError = unix.Sendfile(int(socket), source, &offset, int(end-offset)); count == 0 && sendError == nil {
				sendError = io.ErrUnexpectedEOF
			}
			if isFull := errors.Is(sendError, unix.EAGAIN); isFull || errors.Is(sendError, unix.EINTR) {
				if sendError = nil; isFull {
					return false
				}
			}
		}
		return true
	})
	return errors.Join(err, sendError)
}

// createMemoryFile returns an anonymous file in memory, or nil. Each copy has its
// own, because a socket may refer to its pages after it is closed.
func createMemoryFile() *os.File {
	descriptor, err := unix.MemfdCreate("mirrormesh-cache", unix.MFD_CLOEXEC)
	if err != nil {
		return nil
	}
	return os.NewFile(uintptr(descriptor), "mirrormesh-cache")
}
