package rawio

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxSendfileBytes bounds the time for which one call keeps a processor.
const maxSendfileBytes = 1 << 20

// socket is a TCP connection with raw reads and writes. Deadlines and Close work
// as usual. It allows one Read and one write at a time.
type socket struct {
	net.Conn
	raw syscall.RawConn
	// The callbacks are bound once, because a closure would allocate in each call.
	readOnce, writeOnce func(descriptor uintptr) (isDone bool)

	readBuffer []byte
	readCount  int
	readError  error

	unwritten           []byte
	source              uintptr
	fileOffset, fileEnd int64
	writeError          error
}

// Wrap returns connection with raw reads and writes if it is a TCP socket. At
// most one goroutine may read from the result, and one write to it, at a time.
func Wrap(connection net.Conn) net.Conn {
	tcp, ok := connection.(*net.TCPConn)
	if !ok || !is64Bit {
		return connection
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return connection
	}
	if peer, ok := tcp.RemoteAddr().(*net.TCPAddr); ok && peer.IP.IsLoopback() {
		// A local proxy or reader shares no link with anyone, and BBR's pacing timers
		// would double the CPU cost of large responses. Reno is always permitted.
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
		})
	}
	s := &socket{Conn: connection, raw: raw}
	s.readOnce, s.writeOnce = s.tryRead, s.tryWrite
	return s
}

// CloseWrite shuts down the sending side.
func (s *socket) CloseWrite() error { return s.Conn.(*net.TCPConn).CloseWrite() }

func (s *socket) Read(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	s.readBuffer, s.readCount, s.readError = data, 0, nil
	err := s.raw.Read(s.readOnce)
	s.readBuffer = nil
	if err == nil {
		err = s.readError
	}
	return s.readCount, err
}

func (s *socket) tryRead(descriptor uintptr) (isDone bool) {
	for {
		count, _, errno := unix.RawSyscall6(unix.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(&s.readBuffer[0])), uintptr(len(s.readBuffer)), 0, 0, 0)
		switch {
		case errno == unix.EINTR:
			continue
		case errno == unix.EAGAIN:
			return false
		case errno != 0:
			s.readError = &net.OpError{Op: "read", Net: "tcp", Addr: s.RemoteAddr(), Err: errno}
		case count == 0:
			s.readError = io.EOF
		default:
			s.readCount = int(count)
		}
		return true
	}
}

func (s *socket) Write(data []byte) (int, error) {
	unwrittenCount, err := s.send(data, 0, 0, 0)
	return len(data) - unwrittenCount, err
}

// SendFile implements FileSender. The prefix shares a packet with the first bytes.
func (s *socket) SendFile(prefix []byte, file *os.File, offset, length int64) error {
	_, err := s.send(prefix, file.Fd(), offset, length)
	return err
}

func (s *socket) send(data []byte, source uintptr, offset, length int64) (unwrittenCount int, err error) {
	s.unwritten, s.source, s.fileOffset, s.fileEnd, s.writeError = data, source, offset, offset+length, nil
	err = s.raw.Write(s.writeOnce)
	if err == nil && s.writeError != nil {
		err = &net.OpError{Op: "write", Net: "tcp", Addr: s.RemoteAddr(), Err: s.writeError}
	}
	unwrittenCount, s.unwritten = len(s.unwritten), nil
	return unwrittenCount, err
}

func (s *socket) tryWrite(descriptor uintptr) (isDone bool) {
	for s.writeError == nil && (len(s.unwritten) > 0 || s.fileOffset < s.fileEnd) {
		var errno syscall.Errno
		if len(s.unwritten) > 0 {
			errno = s.sendBytes(descriptor)
		} else {
			errno = s.sendFilePart(descriptor)
		}
		if errno == unix.EAGAIN {
			return false
		} else if errno != 0 && errno != unix.EINTR {
			s.writeError = errno
		}
	}
	return true
}

func (s *socket) sendBytes(descriptor uintptr) syscall.Errno {
	flags := uintptr(unix.MSG_NOSIGNAL)
	if s.fileOffset < s.fileEnd {
		flags |= unix.MSG_MORE
	}
	count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(&s.unwritten[0])), uintptr(len(s.unwritten)), flags, 0, 0)
	if errno == 0 {
		s.unwritten = s.unwritten[count:]
	}
	return errno
}

func (s *socket) sendFilePart(descriptor uintptr) (errno syscall.Errno) {
	var count uintptr
	if length := min(s.fileEnd-s.fileOffset, maxSendfileBytes); isResident(s.source, s.fileOffset, length) {
		count, _, errno = unix.RawSyscall6(unix.SYS_SENDFILE, descriptor, s.source, uintptr(unsafe.Pointer(&s.fileOffset)), uintptr(length), 0, 0)
	} else {
		count, _, errno = unix.Syscall6(unix.SYS_SENDFILE, descriptor, s.source, uintptr(unsafe.Pointer(&s.fileOffset)), uintptr(length), 0, 0)
	}
	if errno == 0 && count == 0 {
		s.writeError = io.ErrUnexpectedEOF
	}
	return errno
}
