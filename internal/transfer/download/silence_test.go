package download

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// startMirrors returns count mirrors with one behavior, and a function that sums their requests.
func (o *testObject) startMirrors(t testing.TB, count int, respond behavior) (mirrors []Mirror, countRequests func() int64) {
	var started []*mockMirror
	for range count {
		mirror := o.startMirror(t, respond)
		started, mirrors = append(started, mirror), append(mirrors, mirror.Mirror)
	}
	return mirrors, func() (total int64) {
		for _, mirror := range started {
			total += mirror.requestCount.Load()
		}
		return total
	}
}

// expectRead fails if request does not deliver object within the 30 s that plain clients often allow.
func expectRead(t *testing.T, downloader *Downloader, object *testObject, request Request) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var output bytes.Buffer
	request.Object = object.Object
	if _, err := downloader.Read(ctx, request, &output); err != nil || !bytes.Equal(output.Bytes(), object.data) {
		t.Errorf("Read wrote %d of %d bytes, err=%v", output.Len(), object.Size, err)
	}
}

// refuseFirstRequest answers once with 503 and Retry-After.
func refuseFirstRequest() behavior {
	var hasRefused atomic.Bool
	return func(writer http.ResponseWriter, request *http.Request, body []byte) {
		if hasRefused.Swap(true) {
			sendBody(writer, request, body)
		} else {
			sendStatus(http.StatusServiceUnavailable, "Retry-After", "1")(writer, request, body)
		}
	}
}

func TestBusyMirrorIsAskedAgainWhileAnotherIsDown(t *testing.T) {
	t.Parallel()
	object := newTestObject(5000)
	mirrors := []Mirror{object.startMirror(t, refuseFirstRequest()).Mirror, object.startMirror(t, neverRespond).Mirror}
	expectRead(t, newTestDownloader(t, Options{StallTimeout: time.Hour}), object, Request{Mirrors: mirrors})
}

func TestRetirementClaimEndsTheWaitForASilentMirror(t *testing.T) {
	object := newTestObject(5000)
	mirrors := []Mirror{object.startMirror(t, sendStatus(http.StatusGone)).Mirror, object.startMirror(t, neverRespond).Mirror}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	request := Request{Object: object.Object, Mirrors: mirrors, StopsAtRetirement: true}
	if _, err := newTestDownloader(t, Options{StallTimeout: time.Hour}).Read(ctx, request, io.Discard); !errors.Is(err, ErrRetired) {
		t.Errorf("err=%v, expected ErrRetired", err)
	}
}

func TestReadsWaitForASilentMirrorWithoutRequests(t *testing.T) {
	t.Parallel()
	const firstReadCount, readCount = 2, 200
	object, resumed := newTestObject(100), make(chan struct{})
	mirror := object.startMirror(t, waitForResume(resumed))
	downloader := newTestDownloader(t, Options{StallTimeout: time.Hour})
	var reads sync.WaitGroup
	startReads := func(count int) {
		for range count {
			reads.Go(func() { expectRead(t, downloader, object, Request{Mirrors: []Mirror{mirror.Mirror}}) })
		}
	}
	startReads(firstReadCount)
	waitUntil(t, func() bool { return mirror.requestCount.Load() == firstReadCount && downloader.IsDown(mirror.URL) })
	startReads(readCount)
	time.Sleep(time.Second)
	if actual := mirror.requestCount.Load(); actual != firstReadCount {
		t.Errorf("requestCount=%d after %d further reads, expected %d", actual, readCount, firstReadCount)
	}
	close(resumed)
	reads.Wait()
	if downloader.IsDown(mirror.URL) {
		t.Error("the mirror counts as silent after a response")
	}
}

func TestDeadlineErrorNamesTheSilentMirror(t *testing.T) {
	t.Parallel()
	object := newTestObject(100)
	mirror := object.startMirror(t, neverRespond)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	_, err := newTestDownloader(t, Options{}).Read(ctx, Request{Object: object.Object, Mirrors: []Mirror{mirror.Mirror}}, io.Discard)
	if !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(err.Error(), mirror.URL) {
		t.Errorf("err=%v, expected context.DeadlineExceeded and %s", err, mirror.URL)
	}
}

func waitForResume(resumed <-chan struct{}) behavior {
	return func(writer http.ResponseWriter, request *http.Request, body []byte) {
		select {
		case <-resumed:
			sendBody(writer, request, body)
		case <-request.Context().Done():
		}
	}
}

func waitUntil(t *testing.T, isMet func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !isMet(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Error("the condition was not met within 20 s")
			return
		}
	}
}

func TestOldRefusalDoesNotFailAReadFromARestartedMirror(t *testing.T) {
	object, downloader := newTestObject(8*PieceSize), newTestDownloader(t, Options{})
	holder := object.startMirror(t, sendBody)
	address, request := holder.server.Listener.Addr().String(), Request{Object: object.Object, Mirrors: []Mirror{holder.Mirror}}
	holder.server.Close()
	for range 3 {
		_, _ = downloader.Read(t.Context(), request, io.Discard)
	}
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	restarted := &http.Server{Handler: object.newHandler(t, holder, sendBody)}
	go func() { _ = restarted.Serve(listener) }()
	defer func() { _ = restarted.Close() }()
	expectRead(t, downloader, object, request)
}
