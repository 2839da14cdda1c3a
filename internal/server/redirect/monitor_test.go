package redirect

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/dialguard"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestOnlyARecentSuccessfulCheckMakesAMirrorHealthy(t *testing.T) {
	routes := http.NewServeMux()
	routes.HandleFunc("/ready/v1/epoch", func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set(download.LoadHeader, download.Load{FreeBytesPerSecond: 7}.String())
	})
	routes.HandleFunc("/starting/", func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusServiceUnavailable) })
	routes.Handle("/moved/", http.RedirectHandler("/ready/v1/epoch", http.StatusFound))
	server := httptest.NewServer(routes)
	defer server.Close()

	var checked monitor
	startedAt := time.Now()
	checked.health.Store(checkHealth(t.Context(), newCheckClient(nil), server.URL+"/ready"))
	if actual := checked.loadHealth(startedAt); actual == nil || actual.load.FreeBytesPerSecond != 7 {
		t.Errorf("health = %+v, expected a free rate of 7", actual)
	}
	if actual := checked.loadHealth(time.Now().Add(healthLifetime)); actual != nil {
		t.Errorf("health after %v without an answer = %+v, expected nil", healthLifetime, actual)
	}
	for _, prefix := range []string{"/starting", "/moved"} {
		if actual := checkHealth(t.Context(), newCheckClient(nil), server.URL+prefix); actual != nil {
			t.Errorf("checkHealth(%s) = %+v, expected nil", prefix, actual)
		}
	}
	guarded := newCheckClient(dialguard.New([]string{"http://192.0.2.1"}, ""))
	if actual := checkHealth(t.Context(), guarded, server.URL+"/ready"); actual != nil {
		t.Errorf("health = %+v for a loopback mirror of a public archive, expected nil", actual)
	}
}

func TestOpenConnectionHidesNoExpiredCertificate(t *testing.T) {
	server := httptest.NewTLSServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	checkClient := &http.Client{Transport: expiringTransport{server.Client().Transport}}
	if actual := checkHealth(t.Context(), checkClient, server.URL); actual != nil {
		t.Errorf("health = %+v after the certificate's expiry, expected nil", actual)
	}
	if checkHealth(t.Context(), server.Client(), server.URL) == nil {
		t.Error("a mirror with a valid certificate is not healthy")
	}
}

// expiringTransport simulates a certificate that has expired since the handshake.
type expiringTransport struct{ http.RoundTripper }

func (e expiringTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := e.RoundTripper.RoundTrip(request)
	if err == nil {
		response.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{{NotAfter: time.Unix(1, 0)}}}
	}
	return response, err
}
