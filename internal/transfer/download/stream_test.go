package download

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }

func TestReadContinuesAfterAMirrorFailsMidSegment(t *testing.T) {
	object := newTestObject(PieceSize - 7)
	sendHalf := func(writer http.ResponseWriter, request *http.Request, body []byte) {
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = writer.Write(body[:len(body)/2])
		<-request.Context().Done()
	}
	for _, fault := range []behavior{flipLastByte, truncateBody, sendHalf} {
		mirrors := []Mirror{object.startMirror(t, fault).Mirror, object.startMirror(t, sendBody).asUnverified()}
		var output bytes.Buffer
		request := Request{Object: object.Object, Offset: 100, Mirrors: mirrors}
		result, err := newTestDownloader(t, Options{}).Read(t.Context(), request, &output)
		if err != nil || result.ByteCount != object.Size-100 || !bytes.Equal(output.Bytes(), object.data[100:]) {
			t.Errorf("Read = %d bytes, %v; expected each byte once", output.Len(), err)
		}
	}
}

func TestOutputErrorEndsTheReadAndBlamesNoMirror(t *testing.T) {
	expected := errors.New("disk full")
	for _, size := range []int{100, PieceSize, 3 * PieceSize} {
		object, writeCount := newTestObject(size), 0
		downloader := newTestDownloader(t, Options{})
		request := Request{Object: object.Object, Mirrors: []Mirror{object.startMirror(t, sendBody).Mirror, object.startMirror(t, sendBody).Mirror}}
		_, err := downloader.Read(t.Context(), request, writerFunc(func([]byte) (int, error) {
			writeCount++
			return 0, expected
		}))
		if !errors.Is(err, expected) || writeCount != 1 || downloader.Statistics().FailureCount != 0 {
			t.Errorf("size=%d: error = %v after %d writes, %+v", size, err, writeCount, downloader.Statistics())
		}
	}
}

func TestCancellationEndsAReadOnAReusedConnection(t *testing.T) {
	object := newTestObject(100)
	ctx, cancel := context.WithCancel(t.Context())
	var isWarm atomic.Bool
	mirror := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
		if !isWarm.Swap(true) {
			sendBody(writer, request, body)
			return
		}
		cancel()
		neverRespond(writer, request, body)
	})
	downloader := newTestDownloader(t, Options{StallTimeout: time.Hour, HedgeDelay: time.Hour})
	for _, expected := range []error{nil, context.Canceled} {
		if _, err := downloader.Read(ctx, Request{Object: object.Object, Mirrors: []Mirror{mirror.Mirror}}, io.Discard); !errors.Is(err, expected) {
			t.Errorf("Read: error = %v, expected %v", err, expected)
		}
	}
}

func TestSlowOutputIsNotAReasonToHedge(t *testing.T) {
	t.Parallel()
	object, downloader := newTestObject(PieceSize), newTestDownloader(t, Options{HedgeDelay: 2 * time.Second})
	mirrors, countRequests := object.startMirrors(t, 2, sendBody)
	delayOnce := sync.OnceFunc(func() { time.Sleep(5 * time.Second) })
	_, err := downloader.Read(t.Context(), Request{Object: object.Object, Mirrors: mirrors}, writerFunc(func(data []byte) (int, error) {
		delayOnce()
		return len(data), nil
	}))
	if actual := countRequests(); err != nil || actual != 1 {
		t.Errorf("err=%v requestCount=%d, expected 1 request", err, actual)
	}
}

func TestOnlyTheRemainderOfAStalledResponseIsRequestedAgain(t *testing.T) {
	object := newTestObject(PieceSize)
	stalled := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
		writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
		_, _ = writer.Write(body[:len(body)-PieceSize/4])
		writer.(http.Flusher).Flush()
		<-request.Context().Done()
	})
	var requestedLength atomic.Value
	second := object.startMirror(t, func(writer http.ResponseWriter, request *http.Request, body []byte) {
		requestedLength.Store(request.URL.Query().Get("length"))
		sendBody(writer, request, body)
	})
	expectWholeRead(t, newTestDownloader(t, Options{HedgeDelay: 2 * time.Second, StallTimeout: time.Hour}), object, stalled.Mirror, second.asUnverified())
	if actual, expected := requestedLength.Load(), strconv.Itoa(PieceSize/4); actual != expected {
		t.Errorf("the second mirror was asked for length=%v, expected %s", actual, expected)
	}
}
