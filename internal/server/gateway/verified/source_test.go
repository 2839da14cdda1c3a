package verified_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// fakeLocator has no candidates, so only a search reaches its servers.
type fakeLocator []download.Mirror

func (fakeLocator) FindCandidates(context.Context, content.Object) []download.Mirror { return nil }

func (l fakeLocator) ListServers(context.Context, content.Object) []download.Mirror {
	return slices.Clone(l)
}

// startMockMirror returns a mirror that answers with status, or never if status is 0.
func startMockMirror(t *testing.T, status int, requestCount *atomic.Int64) download.Mirror {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		if status == 0 {
			<-request.Context().Done()
			return
		}
		writer.WriteHeader(status)
	}))
	t.Cleanup(server.Close)
	return download.Mirror{ID: signing.GenerateKey().Public(), URL: server.URL, Verified: true}
}

func TestPlainReadFindsAnUnlistedHolder(t *testing.T) {
	for name, status := range map[string]int{"silent": 0, "empty": http.StatusNotFound, "falsely retired": http.StatusGone} {
		t.Run("behind a mirror that is "+name, func(t *testing.T) {
			catalog, data := gatewaytest.NewCatalog(), gatewaytest.GenerateData(40_000)
			catalog.Holders = []download.Mirror{startMockMirror(t, status, new(atomic.Int64))}
			holder := gatewaytest.StartServer(t, catalog)
			gatewaytest.Publish(catalog, "f", data, holder)
			gatewaytest.StartServer(t, catalog, func(config *gateway.Config) { config.Locator = fakeLocator{holder.Mirror} }).ExpectBody("/files/f", data)
		})
	}
}

func TestFailedCacheFillIsNotRepeated(t *testing.T) {
	const readCount = 5
	var requestCount atomic.Int64
	catalog := gatewaytest.NewCatalog()
	catalog.Holders = []download.Mirror{startMockMirror(t, http.StatusNotFound, &requestCount)}
	gatewaytest.Publish(catalog, "f", gatewaytest.GenerateData(100))
	server := gatewaytest.StartServer(t, catalog)
	for range readCount {
		server.ExpectStatus("/files/f", http.StatusServiceUnavailable)
	}
	if actual := requestCount.Load(); actual != readCount {
		t.Errorf("requestCount=%d, expected %d", actual, readCount)
	}
}
