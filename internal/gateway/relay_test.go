package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestRelaySkipsADeadServerAndNeverRelaysScript(t *testing.T) {
	dead := httptest.NewServer(nil)
	dead.Close()
	hostile := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "text/html")
		_, _ = io.WriteString(writer, request.RequestURI)
	}))
	defer hostile.Close()
	server := startServer(t, newFakeCatalog(), func(config *Config) { config.Fallback = NewRelay([]string{dead.URL, hostile.URL}) })
	actual := server.fetch("GET", "/v1/epoch?x=1")
	if string(actual.body) != "/v1/epoch?x=1" || actual.header.Get(RelayHeader) != hostile.URL || actual.header.Get("Content-Type") != "text/plain; charset=utf-8" {
		t.Errorf("GET /v1/epoch = %d %v %q", actual.status, actual.header, actual.body)
	}
	server.expectStatus("/assets/app.js", http.StatusNotFound)
	server.expectStatus("/", http.StatusFound)
}
