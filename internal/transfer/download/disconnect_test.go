package download

import (
	"bytes"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
)

// resetAfter sends the header and byteCount bytes of the body, or nothing if byteCount is negative, and resets the connection.
func resetAfter(byteCount int) behavior {
	return func(writer http.ResponseWriter, _ *http.Request, body []byte) {
		controller := http.NewResponseController(writer)
		if byteCount >= 0 {
			_, _ = writer.Write(body[:byteCount])
			_ = controller.Flush()
		}
		if connection, _, err := controller.Hijack(); err == nil {
			_ = connection.(*net.TCPConn).SetLinger(0)
			_ = connection.Close()
		}
	}
}

func TestReadFromTheOnlyHolderContinuesAfterOneReset(t *testing.T) {
	object := newTestObject(4 * PieceSize)
	for _, byteCount := range []int{-1, 0, 1000, 100_000} {
		for resetIndex := range int64(4) {
			var requestCount atomic.Int64
			mirror := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
				if requestCount.Add(1) == resetIndex+1 {
					resetAfter(byteCount)(writer, request, body)
				} else {
					sendBody(writer, request, body)
				}
			})
			var output bytes.Buffer
			_, err := newTestDownloader(t, Options{}).Read(t.Context(), Request{Object: object.Object, Mirrors: []Mirror{mirror.Mirror}}, &output)
			if err != nil || !bytes.Equal(output.Bytes(), object.data) {
				t.Errorf("reset of request %d after byteCount=%d: length=%d err=%v, expected the object", resetIndex, byteCount, output.Len(), err)
			}
		}
	}
}

func TestHolderThatResetsEveryConnectionIsAskedTwice(t *testing.T) {
	object := newTestObject(100_000)
	mirror := object.startMirror(t, resetAfter(1000))
	_, err := newTestDownloader(t, Options{}).Read(t.Context(), Request{Object: object.Object, Mirrors: []Mirror{mirror.Mirror}}, new(bytes.Buffer))
	if actual := mirror.requestCount.Load(); !errors.Is(err, ErrUnavailable) || actual != 2 {
		t.Errorf("err=%v requestCount=%d, expected ErrUnavailable and 2", err, actual)
	}
}
