//go:build linux || darwin

package transport

import (
	"net"

	"golang.org/x/sys/unix"
)

// maxUnsentBytes bounds the bytes that the kernel queues ahead of a high-priority message.
const maxUnsentBytes = 32 << 10

// limitUnsentBytes is best effort: without the option, only latency on slow links suffers.
func limitUnsentBytes(socket *net.TCPConn) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
}
