package gateway

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

func TestRelaySkipsADeadServerAndNeverRelaysScript(t *testing.T) {
	dead := httptest.NewServer(nil)
	dead.Close()
	hostile := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "image/svg+xml")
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

func TestRelayAnswersLikeAServer(t *testing.T) {
	body := strings.Repeat(" ", 1<<16) + "{}"
	upstream := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, body) }))
	defer upstream.Close()
	server := startServer(t, newFakeCatalog(), func(config *Config) { config.Fallback = NewRelay([]string{upstream.URL}) })
	actual := server.fetch("GET", "/v1/servers")
	for name, expected := range map[string]string{"Content-Length": strconv.Itoa(len(body)), "Cache-Control": "no-store"} {
		if actual.header.Get(name) != expected {
			t.Errorf("%s = %q, expected %q", name, actual.header.Get(name), expected)
		}
	}
	upstream.Close()
	actual = server.fetch("GET", "/v1/servers")
	if actual.status != http.StatusServiceUnavailable || !strings.HasPrefix(string(actual.body), `{"error":"no server answered`) {
		t.Errorf("GET /v1/servers without a server = %d %q, expected 503 with a JSON error", actual.status, actual.body)
	}
}

func TestRelaySkipsAWebServerThatIsNoMirror(t *testing.T) {
	mirror := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writeRelayError(writer, http.StatusNotFound, ErrNotFound)
	}))
	defer mirror.Close()
	for name, handler := range map[string]http.Handler{
		"not found": http.NotFoundHandler(), "redirect": http.RedirectHandler("/", http.StatusMovedPermanently),
		"home page": http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "<html>") }),
	} {
		former := httptest.NewServer(handler)
		t.Cleanup(former.Close)
		server := startServer(t, newFakeCatalog(), func(config *Config) { config.Fallback = NewRelay([]string{former.URL, mirror.URL}) })
		if actual := server.fetch("GET", "/v1/epochs/9"); actual.status != http.StatusNotFound || actual.header.Get(RelayHeader) != mirror.URL {
			t.Errorf("%s: status=%d header=%v, expected the 404 of %s", name, actual.status, actual.header, mirror.URL)
		}
	}
}

func TestRelaySkipsAWebServerThatRefusesAPost(t *testing.T) {
	former := httptest.NewServer(http.NotFoundHandler())
	defer former.Close()
	mirror := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == protocol.ChangesRoute {
			http.Error(writer, "rejected", http.StatusConflict)
		} else {
			writeRelayError(writer, http.StatusConflict, ErrNotFound)
		}
	}))
	defer mirror.Close()
	for _, route := range []string{protocol.QueryRoute, protocol.ChangesRoute} {
		recorder := httptest.NewRecorder()
		NewRelay([]string{former.URL, mirror.URL}).ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, route, nil))
		if recorder.Code != http.StatusConflict || recorder.Header().Get(RelayHeader) != mirror.URL {
			t.Errorf("POST %s: status=%d header=%v, expected the 409 of %s", route, recorder.Code, recorder.Header(), mirror.URL)
		}
	}
}
