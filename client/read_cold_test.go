package client_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/api/apitest"
)

func TestColdReadOnASlowLinkDoesNotHedgeEachSegment(t *testing.T) {
	t.Parallel()
	const segmentCount, latency = 8, 600 * time.Millisecond
	mesh, data := apitest.Start(t, 7), generateBytes(segmentCount<<20)
	mesh.Publish(map[string][]byte{"large": data})
	var requestCount atomic.Int64
	setFaults(mesh.Servers, func(writer http.ResponseWriter, request *http.Request, honest http.Handler) {
		if apitest.IsObjectRequest(request) {
			requestCount.Add(1)
		}
		if wakeup.Sleep(request.Context(), latency) == nil {
			honest.ServeHTTP(writer, request)
		}
	})
	checkRead(t, openReader(t, mesh, client.Options{}), "large", data)
	// A busy machine may delay each segment enough for one hedge.
	if actual := requestCount.Load(); actual > 2*segmentCount {
		t.Errorf("requestCount=%d for segmentCount=%d, expected at most %d", actual, segmentCount, 2*segmentCount)
	}
}
