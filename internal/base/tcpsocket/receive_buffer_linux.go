package tcpsocket

import (
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// receiveBufferBytes holds any response to a reader, which is at most 1 MiB and a proof.
const receiveBufferBytes = 2 << 20

// isReceiveBufferPermitted is false if net.core.rmem_max is lower. The kernel would then fix the
// buffer at that limit, which is slower than letting it grow.
var isReceiveBufferPermitted = sync.OnceValue(func() bool {
	descriptor, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(descriptor) }()
	setReceiveBuffer(uintptr(descriptor))
	size, err := unix.GetsockoptInt(descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF)
	return err == nil && size >= receiveBufferBytes
})

func setReceiveBuffer(descriptor uintptr) {
	_ = unix.SetsockoptInt(int(descriptor), unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferBytes) // The default works too.
}

// EnlargeReceiveWindow is a Control function of a [net.Dialer]. It opens the receive window fully
// from the first round trip; by default that starts at 64 KiB. See journal/receive-window.md.
func EnlargeReceiveWindow(_, _ string, raw syscall.RawConn) error {
	if !isReceiveBufferPermitted() {
		return nil
	}
	return raw.Control(setReceiveBuffer)
}
