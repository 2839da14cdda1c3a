package download

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"
)

var usesLowWater, usesRawCalls = os.Getenv("LOW_WATER") != "", os.Getenv("RAW_CALLS") != ""

type experimentSocket struct {
	net.Conn
	raw                           syscall.RawConn
	remainingBytes, lowWaterBytes int
}

func wrapExperiment(socket net.Conn) (net.Conn, *experimentSocket) {
	pending, ok := socket.(*pendingSocket)
	if !ok {
		return socket, nil
	}
	tcp, ok := pending.Conn.(*net.TCPConn)
	if !ok {
		return socket, nil
	}
	raw, _ := tcp.SyscallConn()
	wrapped := &experimentSocket{Conn: tcp, raw: raw, lowWaterBytes: 1}
	pending.Conn = wrapped
	return socket, wrapped
}

func (s *experimentSocket) call(trap, descriptor uintptr, data []byte) (int, syscall.Errno) {
	run := syscall.Syscall
	if usesRawCalls {
		run = syscall.RawSyscall
	}
	count, _, errno := run(trap, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)))
	return int(count), errno
}

func (s *experimentSocket) Read(data []byte) (count int, err error) {
	var errno syscall.Errno
	err = s.raw.Read(func(descriptor uintptr) bool {
		count, errno = s.call(syscall.SYS_READ, descriptor, data)
		if expected := int32(min(max(s.remainingBytes, 1), 256<<10)); usesLowWater && errno == syscall.EAGAIN && int(expected) != s.lowWaterBytes {
			s.lowWaterBytes = int(expected)
			_, _, _ = syscall.RawSyscall6(syscall.SYS_SETSOCKOPT, descriptor, syscall.SOL_SOCKET, syscall.SO_RCVLOWAT, uintptr(unsafe.Pointer(&expected)), 4, 0)
		}
		return errno != syscall.EAGAIN
	})
	switch {
	case err != nil:
		return 0, err
	case errno != 0:
		return 0, &net.OpError{Op: "read", Err: errno}
	case count == 0:
		return 0, io.EOF
	}
	s.remainingBytes -= count
	return count, nil
}

func (s *experimentSocket) Write(data []byte) (count int, err error) {
	s.remainingBytes = 0
	_ = s.raw.Write(func(descriptor uintptr) bool {
		count, _ = s.call(syscall.SYS_WRITE, descriptor, data)
		return true
	})
	if count == len(data) {
		return count, nil
	}
	count = max(count, 0)
	restCount, err := s.Conn.Write(data[count:])
	return count + restCount, err
}
