// Package tcpsocket exposes the features of a TCP socket that package net lacks.
//
// Invariant: every system call goes through Go's scheduler, so one that blocks, such as
// sendfile from a stalled file system, delays only its own goroutine.
package tcpsocket

import (
	"net"
	"syscall"
)

// Socket is a TCP connection on Linux. It observes the connection's deadlines and Close.
type Socket struct{ raw syscall.RawConn }

// New returns nil if connection is not a TCP socket, or the system is not Linux.
func New(connection net.Conn) *Socket {
	tcp, ok := connection.(*net.TCPConn)
	if !ok || !isSupported {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	return &Socket{raw: raw}
}
