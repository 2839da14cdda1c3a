package tcpsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// transferState holds the argument and the results of one direction's system call. A closure would be allocated for each call.
type transferState struct {
	data       []byte
	count      int
	errno      unix.Errno
	beforeWait func() bool
	// attempt reports whether the call is complete.
	attempt func(descriptor uintptr) bool
}

func (t *transferState) attemptRead(descriptor uintptr) bool {
	t.count, t.errno = transferBytes(unix.SYS_RECVFROM, descriptor, t.data)
	if t.errno == unix.EAGAIN && t.beforeWait != nil && t.beforeWait() {
		t.count, t.errno = transferBytes(unix.SYS_RECVFROM, descriptor, t.data)
	}
	return t.errno != unix.EAGAIN
}

func (t *transferState) attemptWrite(descriptor uintptr) bool {
	for t.errno = 0; t.errno == 0 && t.count < len(t.data); {
		var count int
		count, t.errno = transferBytes(unix.SYS_SENDTO, descriptor, t.data[t.count:])
		t.count += count
	}
	return t.errno != unix.EAGAIN
}

// Read is [net.Conn.Read] for one goroutine at a time. It calls beforeWait, which may be nil, whenever it finds no bytes,
// and looks for them once more if that returns true.
func (s *Socket) Read(data []byte, beforeWait func() bool) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	state := &s.reading
	if state.attempt == nil {
		state.attempt = state.attemptRead
	}
	state.data, state.count, state.beforeWait = data, 0, beforeWait
	err := s.finishTransfer("read", state, s.raw.Read(state.attempt))
	if err == nil && state.count == 0 {
		err = io.EOF
	}
	return state.count, err
}

// Write is [net.Conn.Write] for one goroutine at a time.
func (s *Socket) Write(data []byte) (int, error) {
	state := &s.writing
	if state.attempt == nil {
		state.attempt = state.attemptWrite
	}
	state.data, state.count = data, 0
	err := s.finishTransfer("write", state, s.raw.Write(state.attempt))
	return state.count, err
}

// finishTransfer returns the error that package net has for the same failure.
func (s *Socket) finishTransfer(operation string, state *transferState, waitError error) error {
	state.data = nil
	if failure, ok := errors.AsType[*net.OpError](waitError); ok {
		failure.Op = operation
	}
	if waitError != nil || state.errno == 0 {
		return waitError
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: s.tcp.LocalAddr(), Addr: s.tcp.RemoteAddr(), Err: os.NewSyscallError(operation, state.errno)}
}

// SetReceiveLowWater makes a read that waits do so until byteCount bytes have arrived, the receive window
// is full, or the connection has ended. A read that finds fewer bytes still returns them. Before Linux 4.18,
// a lower value does not end a wait for bytes that have already arrived.
func (s *Socket) SetReceiveLowWater(byteCount int) error {
	return s.runControl(func(descriptor int) error {
		value := int32(byteCount)
		//nolint:forbidigo // It only sets a field of the socket.
		_, _, errno := unix.RawSyscall6(unix.SYS_SETSOCKOPT, uintptr(descriptor), unix.SOL_SOCKET, unix.SO_RCVLOWAT, uintptr(unsafe.Pointer(&value)), unsafe.Sizeof(value), 0)
		return convertErrno(errno)
	})
}

// ReadReceiveBufferSize returns the memory that the kernel allows for unread bytes, or 0 if that is unknown.
func (s *Socket) ReadReceiveBufferSize() int {
	var value int32
	_ = s.raw.Control(func(descriptor uintptr) { // value stays 0 after a failure.
		length := uint32(unsafe.Sizeof(value))
		//nolint:forbidigo // It only reads a field of the socket.
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, uintptr(unsafe.Pointer(&value)), uintptr(unsafe.Pointer(&length)), 0)
	})
	return int(value)
}

func convertErrno(errno unix.Errno) error {
	if errno == 0 {
		return nil
	}
	return errno
}
