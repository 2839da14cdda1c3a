package tcpsocket

import (
	"bytes"
	"crypto/rand"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

type socketReader struct{ *Socket }

func (r socketReader) Read(data []byte) (int, error) { return r.Socket.Read(data, nil) }

func TestWriteBeyondTheSendBufferArrivesWholeBeforeTheEnd(t *testing.T) {
	sender, receiver := connectPair(t)
	expected, written := make([]byte, 32<<20), make(chan error, 1)
	_, _ = rand.Read(expected)
	go func() {
		_, err := New(sender).Write(expected)
		written <- errors.Join(err, sender.Close())
	}()
	actual, err := io.ReadAll(socketReader{New(receiver)})
	require.NoError(t, errors.Join(err, <-written))
	if !bytes.Equal(actual, expected) {
		t.Errorf("byteCount=%d arrived, expected the %d that were written", len(actual), len(expected))
	}
}

func TestReadFailsWithTheErrorsOfPackageNet(t *testing.T) {
	for expected, cause := range map[error]func(sender, receiver net.Conn) error{
		os.ErrDeadlineExceeded: func(_, receiver net.Conn) error { return receiver.SetReadDeadline(time.Now().Add(time.Millisecond)) },
		net.ErrClosed:          func(_, receiver net.Conn) error { return receiver.Close() },
		syscall.ECONNRESET:     func(sender, _ net.Conn) error { return errors.Join(sender.(*net.TCPConn).SetLinger(0), sender.Close()) },
	} {
		sender, receiver := connectPair(t)
		socket := New(receiver)
		require.NoError(t, cause(sender, receiver))
		count, err := socket.Read(make([]byte, 1), nil)
		if failure, ok := errors.AsType[*net.OpError](err); count != 0 || !ok || failure.Op != "read" || !errors.Is(err, expected) {
			t.Errorf("Read = %d, %v; expected a *net.OpError of a read with %v", count, err, expected)
		}
	}
}

func TestWaitingReadEndsAtTheLowWaterMark(t *testing.T) {
	const partBytes, partCount = 1000, 8
	sender, receiver := connectPair(t)
	socket, written := New(receiver), make(chan error, 1)
	require.NoError(t, socket.SetReceiveLowWater(partCount*partBytes))
	writeParts := func() (err error) {
		for index := 0; index < partCount && err == nil; index++ {
			time.Sleep(time.Millisecond)
			_, err = sender.Write(make([]byte, partBytes))
		}
		return err
	}
	waitCount := 0
	count, err := socket.Read(make([]byte, 2*partCount*partBytes), func() bool {
		if waitCount++; waitCount == 1 {
			go func() { written <- writeParts() }()
		}
		return false
	})
	require.NoError(t, errors.Join(err, <-written))
	if count != partCount*partBytes {
		t.Errorf("Read returned byteCount=%d, expected %d", count, partCount*partBytes)
	}
}
