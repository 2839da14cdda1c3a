//go:build !linux

package transport

import "net"

// newRawSocket returns socket: only Linux has a stable interface for raw system calls.
func newRawSocket(socket *net.TCPConn) net.Conn { return socket }
