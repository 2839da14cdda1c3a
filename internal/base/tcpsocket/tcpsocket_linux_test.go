package tcpsocket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func connectPair(t *testing.T) (sender, receiver net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	sender, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	receiver, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _ = errors.Join(listener.Close(), sender.Close(), receiver.Close()) })
	return sender, receiver
}

func createFile(t *testing.T, size int) (*os.File, []byte) {
	data, path := make([]byte, size), filepath.Join(t.TempDir(), "file")
	_, _ = rand.Read(data)
	require.NoError(t, os.WriteFile(path, data, 0o600))
	file, err := os.Open(path)
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	return file, data
}

func waitForProgress(t *testing.T, socket *Socket, condition func(Progress) bool) Progress {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); ; time.Sleep(time.Millisecond) {
		progress, err := socket.ReadProgress()
		require.NoError(t, err)
		if condition(progress) {
			return progress
		}
		if time.Now().After(deadline) {
			t.Fatalf("timeout at %+v", progress)
		}
	}
}

func TestSendFileQueuesLittleForAStalledReaderAndThenCompletes(t *testing.T) {
	sender, receiver := connectPair(t)
	file, data := createFile(t, 16<<20)
	socket, sent := New(sender), make(chan error, 1)
	require.NoError(t, socket.LimitUnsentBytes(32<<10))
	go func() { sent <- socket.SendFile([]byte("prefix"), file, 5, int64(len(data)-10)) }()
	stalled := waitForProgress(t, socket, func(p Progress) bool { return p.ReceiverLimited > 50*time.Millisecond })
	if stalled.QueuedBytes == 0 || stalled.QueuedBytes > 256<<10 {
		t.Errorf("queuedBytes=%d, expected about 32 KiB", stalled.QueuedBytes)
	}
	expected := append([]byte("prefix"), data[5:len(data)-5]...)
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(receiver, actual)
	require.NoError(t, errors.Join(err, <-sent))
	if !bytes.Equal(actual, expected) {
		t.Error("received other bytes than the prefix and the range")
	}
	waitForProgress(t, socket, func(p Progress) bool { return p.QueuedBytes == 0 && p.AcknowledgedBytes >= int64(len(expected)) })
}

func TestSendFileFailsAtTheEndOfTheFileAndAtTheDeadline(t *testing.T) {
	sender, _ := connectPair(t)
	file, data := createFile(t, 16<<20)
	socket, size := New(sender), int64(len(data))
	if err := socket.SendFile(nil, file, size-1, 2); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("error = %v, expected io.ErrUnexpectedEOF", err)
	}
	require.NoError(t, errors.Join(socket.LimitUnsentBytes(32<<10), sender.SetWriteDeadline(time.Now().Add(20*time.Millisecond))))
	if err := socket.SendFile(nil, file, 0, size); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("error = %v, expected os.ErrDeadlineExceeded", err)
	}
}
