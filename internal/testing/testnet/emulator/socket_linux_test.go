package emulator

import (
	"net"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestSocketIsFoundInItsProcessUntilItIsClosed(t *testing.T) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	connection, err := net.Dial("tcp4", listener.Addr().String())
	require.NoError(t, err)
	source, destination := connection.LocalAddr().(*net.TCPAddr).AddrPort(), listener.Addr().(*net.TCPAddr).AddrPort()
	for _, expected := range []bool{true, false} {
		inode, err := findSocketInode(source, destination)
		actual := slices.Contains(listSocketInodes(os.Getpid()), inode)
		if err != nil || actual != expected {
			t.Errorf("inode=%d err=%v: isListed=%t, expected %t", inode, err, actual, expected)
		}
		_ = connection.Close()
	}
}

func TestInitialWindowFollowsTheReceiver(t *testing.T) {
	listener, err := net.ListenTCP("tcp4", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	var windows []int
	for _, bufferBytes := range []int{16 << 10, 200 << 10} {
		dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
			return raw.Control(func(descriptor uintptr) {
				_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, bufferBytes)
			})
		}}
		receiver, err := dialer.Dial("tcp4", listener.Addr().String())
		require.NoError(t, err)
		sender, err := listener.AcceptTCP()
		require.NoError(t, err)
		windows = append(windows, newWindow(sender).sizeBytes)
		_, _ = sender.Close(), receiver.Close()
	}
	if windows[0] != segmentBytes || windows[1] <= segmentBytes {
		t.Errorf("windows=%v, expected %d for the small buffer and more for the large one", windows, segmentBytes)
	}
}
