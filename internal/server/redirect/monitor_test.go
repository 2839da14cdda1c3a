package redirect

import (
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
