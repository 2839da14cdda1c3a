package client_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/sitecache"
)

// stalledWriter calls onWrite, and then fails.
type stalledWriter struct {
	http.ResponseWriter
	onWrite func()
}

func (w stalledWriter) Write([]byte) (int, error) {
	w.onWrite()
	return 0, io.ErrClosedPipe
}

func TestStalledSiteCacheRequestsHoldLittleMemory(t *testing.T) {
	const requestCount, maxBytesPerRequest = 2048, 100 << 10
	s := startSite(t, t.TempDir())
	var target atomic.Value
	s.setFault(func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if strings.HasPrefix(request.URL.Path, sitecache.SpansRoute) {
			target.Store(request.URL.String())
		}
		honest.ServeHTTP(writer, request)
	})
	s.checkRange(s.openJob(false), "medium", 0, int64(len(s.files["medium"])))
	measureHeap := func() int64 {
		var statistics runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&statistics)
		return int64(statistics.HeapAlloc)
	}
	handler, released, initialBytes := client.NewSiteHandler(s.cache), make(chan struct{}), measureHeap()
	var stalled, requests sync.WaitGroup
	for range requestCount {
		stalled.Add(1)
		reportStall := sync.OnceFunc(stalled.Done)
		requests.Go(func() {
			defer reportStall()
			handler.ServeHTTP(stalledWriter{httptest.NewRecorder(), func() { reportStall(); <-released }}, httptest.NewRequest(http.MethodGet, target.Load().(string), nil))
		})
	}
	stalled.Wait()
	if actual := (measureHeap() - initialBytes) / requestCount; actual > maxBytesPerRequest {
		t.Errorf("each stalled request holds %d bytes, expected at most %d", actual, maxBytesPerRequest)
	}
	close(released)
	requests.Wait()
}
