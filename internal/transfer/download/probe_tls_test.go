package download

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestProbeFailsAMirrorWhoseCertificateHasExpired(t *testing.T) {
	object := newTestObject(1000)
	server := httptest.NewTLSServer(object.newHandler(t, new(mockMirror), sendBody))
	t.Cleanup(server.Close)
	config := server.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	now := server.Certificate().NotAfter.Add(-time.Second)
	config.Time = func() time.Time { return now }
	downloader, mirror := newTestDownloader(t, Options{TLS: config}), Mirror{URL: server.URL}
	query := ObjectQuery{Object: object.Object}
	query.Span.Length = object.Size
	require.NoError(t, downloader.Probe(t.Context(), mirror, query, false))
	now = now.Add(probeDialInterval)
	downloader.pool.endpoints[server.URL].dialedAt.Store(new(time.Now().Add(-probeDialInterval)))
	if downloader.Probe(t.Context(), mirror, query, false) == nil {
		t.Error("Probe passed after the expiry of the certificate")
	}
}
