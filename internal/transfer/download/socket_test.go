package download

import (
	"bytes"
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"runtime/debug"
	"strconv"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/tcpsocket"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// The mirror sends each part only when the scheduler knows of the last one. The second read reuses the connection.
func TestBytesBelowTheLowWaterMarkReachTheScheduler(t *testing.T) {
	t.Parallel()
	const partBytes = 3 * content.GroupSize
	for _, startServer := range []func(http.Handler) *httptest.Server{httptest.NewServer, httptest.NewTLSServer} {
		object := newTestObject(16 * partBytes)
		var downloader *Downloader
		server := startServer(object.newHandler(t, new(mockMirror), func(writer http.ResponseWriter, request *http.Request, body []byte) {
			writer.Header().Set("Content-Length", strconv.Itoa(len(body)))
			for expectedBytes := downloader.Statistics().VerifiedBytes; len(body) > 0; {
				length := partBytes + len(body)%partBytes // The proof precedes the first part.
				_, _ = writer.Write(body[:length])
				writer.(http.Flusher).Flush()
				body, expectedBytes = body[length:], expectedBytes+partBytes
				for len(body) > 0 && downloader.Statistics().VerifiedBytes < expectedBytes && request.Context().Err() == nil {
					time.Sleep(time.Millisecond)
				}
			}
		}))
		t.Cleanup(server.Close)
		downloader = newTestDownloader(t, Options{TLS: server.Client().Transport.(*http.Transport).TLSClientConfig, StallTimeout: time.Hour, HedgeDelay: time.Hour})
		for range 2 {
			expectWholeRead(t, downloader, object, Mirror{URL: server.URL, Verified: true})
		}
		if statistics := downloader.Statistics(); statistics.FailureCount != 0 {
			t.Errorf("url=%s: failureCount=%d, expected 0", server.URL, statistics.FailureCount)
		}
	}
}

func TestLowWaterMarkNeverExceedsTheRestOfTheResponse(t *testing.T) {
	t.Parallel()
	mirror := newTestObject(1).startMirror(t, sendBody)
	connection, err := net.Dial("tcp", mirror.server.Listener.Addr().String())
	require.NoError(t, err)
	s := newReaderSocket(connection, func() {})
	defer func() { _ = s.Close() }()
	if tcpsocket.New(connection) == nil {
		t.Skip("only Linux has a low-water mark")
	}
	s.response = socketResponse{contentLength: schedule.PieceSize, maxLowWaterBytes: 50_000}
	for _, step := range []struct {
		name     string
		apply    func()
		expected int
	}{
		{"the header", func() {}, 1},
		{"the body", s.startCoalescing, 50_000},
		{"after the short deadline", s.pauseCoalescing, 1},
		{"after further bytes", func() { s.response.receivedBytes += minCoalescingBytes }, 50_000},
		{"the last bytes", func() { s.response.receivedBytes = schedule.PieceSize - 700 }, 700},
		{"the next response", func() { s.response = socketResponse{} }, 1},
	} {
		step.apply()
		if s.prepareWait(); s.lowWaterBytes != step.expected {
			t.Errorf("%s: lowWaterBytes=%d, expected %d", step.name, s.lowWaterBytes, step.expected)
		}
	}
}

func TestTimelyLookupRunsOnTheCallingGoroutine(t *testing.T) {
	t.Parallel()
	mirror := newTestObject(1).startMirror(t, sendBody)
	downloader := newTestDownloader(t, Options{HedgeDelay: time.Hour})
	var stack []byte
	send := func(context.Context, *Call) ([]byte, error) { return debug.Stack(), nil }
	require.NoError(t, Ask(t.Context(), downloader, Lookup{Mirrors: []Mirror{mirror.Mirror}}, send, func(actual []byte) int {
		stack = actual
		return 0
	}))
	if !bytes.Contains(stack, []byte("testing.tRunner")) {
		t.Errorf("the request ran on another goroutine:\n%s", stack)
	}
}
