package emulator

import (
	"net"
	"os"
	"slices"
	"testing"
)

func TestSocketIsFoundInItsProcessUntilItIsClosed(t *testing.T) {
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	connection, err := net.Dial("tcp4", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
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
