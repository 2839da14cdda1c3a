// Package tcpsocket exposes the features of a TCP socket that package net lacks.
//
// Invariant: every system call that can block, such as sendfile from a stalled file system,
// goes through Go's scheduler, so it delays only its own goroutine.
package tcpsocket

import (
	"net"
	"syscall"
	"time"
)

// Socket is a TCP connection on Linux. It observes the connection's deadlines and Close.
type Socket struct {
	tcp              *net.TCPConn
	raw              syscall.RawConn
	reading, writing transferState
}

// Progress is the kernel's account of what a socket has sent.
type Progress struct {
	AcknowledgedBytes int64
	// QueuedBytes is written and not acknowledged.
	QueuedBytes int64
	// ReceiverLimited is the total time for which the receive window has stopped the sender.
	ReceiverLimited time.Duration
}

// PeerState is what the kernel knows of the other end of a connection.
type PeerState int

// PeerFinished has sent FIN. It has closed the connection or only its sending side, which the next write tells apart.
const (
	PeerOpen PeerState = iota
	PeerFinished
	PeerReset
)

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
	return &Socket{tcp: tcp, raw: raw}
}
