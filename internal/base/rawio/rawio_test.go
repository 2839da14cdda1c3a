package rawio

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
)

func requireSuccess(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func connectSockets(t *testing.T) (sender, receiver net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireSuccess(t, err)
	sender, err = net.Dial("tcp", listener.Addr().String())
	requireSuccess(t, err)
	receiver, err = listener.Accept()
	requireSuccess(t, errors.Join(err, listener.Close()))
	t.Cleanup(func() { _, _ = sender.Close(), receiver.Close() })
	return Wrap(sender), Wrap(receiver)
}

func createFile(t *testing.T, size int) (*os.File, []byte) {
	data := make([]byte, size)
	_, _ = rand.Read(data)
	file, err := os.Create(filepath.Join(t.TempDir(), "file"))
	requireSuccess(t, err)
	t.Cleanup(func() { _ = file.Close() })
	_, err = file.Write(data)
	requireSuccess(t, err)
	return file, data
}

func TestBytesAndFilesLargerThanTheSocketBufferArriveInOrder(t *testing.T) {
	sender, receiver := connectSockets(t)
	fileSender, ok := sender.(FileSender)
	if !ok {
		t.Skip("no sendfile on this system")
	}
	file, data := createFile(t, 9<<20)
	// A hole is not in the page cache, so it takes the blocking call.
	requireSuccess(t, file.Truncate(10<<20))
	sendError := make(chan error)
	go func() {
		err := fileSender.SendFile(data, file, 5, 11<<20)
		sendError <- errors.Join(err, sender.Close())
	}()
	actual, err := io.ReadAll(receiver)
	if expected := bytes.Join([][]byte{data, data[5:], make([]byte, 1<<20)}, nil); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("received %d bytes, %v; expected %d", len(actual), err, len(expected))
	}
	if err := <-sendError; !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("SendFile past the end of the file: error = %v, expected io.ErrUnexpectedEOF", err)
	}
}

func TestDeadlinesAndCloseEndBlockedCalls(t *testing.T) {
	sender, receiver := connectSockets(t)
	requireSuccess(t, sender.SetDeadline(time.Now().Add(50*time.Millisecond)))
	if count, err := sender.Write(make([]byte, 64<<20)); !errors.Is(err, os.ErrDeadlineExceeded) || count == 64<<20 {
		t.Errorf("Write to a full socket = %d, %v; expected a timeout", count, err)
	}
	if _, err := sender.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("Read: error = %v, expected a timeout", err)
	}
	time.AfterFunc(10*time.Millisecond, func() { _ = receiver.Close() })
	if _, err := io.Copy(io.Discard, receiver); !errors.Is(err, net.ErrClosed) {
		t.Errorf("Read during Close: error = %v, expected net.ErrClosed", err)
	}
}

func TestReadAtReportsAShortFile(t *testing.T) {
	file, data := createFile(t, 5000)
	actual := make([]byte, 100)
	if count, err := ReadAt(file, actual, 4050); count != 100 || err != nil || !bytes.Equal(actual, data[4050:4150]) {
		t.Errorf("ReadAt = %d, %v", count, err)
	}
	if count, err := ReadAt(file, actual, 4950); count != 50 || !errors.Is(err, io.EOF) {
		t.Errorf("ReadAt across the end = %d, %v; expected 50, EOF", count, err)
	}
}
