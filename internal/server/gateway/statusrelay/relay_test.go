package statusrelay_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/statusrelay"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
)

func TestRelaySkipsADeadServerAndNeverRelaysScript(t *testing.T) {
	dead := httptest.NewServer(nil)
	dead.Close()
	hostile := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Content-Type", "image/svg+xml")
		_, _ = io.WriteString(writer, request.RequestURI)
	}))
	defer hostile.Close()
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) { config.Fallback = statusrelay.New([]string{dead.URL, hostile.URL}) })
	actual := server.Fetch("GET", "/v1/epoch?x=1")
	if string(actual.Body) != "/v1/epoch?x=1" || actual.Header.Get(statusrelay.Header) != hostile.URL || actual.Header.Get("Content-Type") != "text/plain; charset=utf-8" {
		t.Errorf("GET /v1/epoch = %d %v %q", actual.Status, actual.Header, actual.Body)
	}
	server.ExpectStatus("/assets/app.js", http.StatusNotFound)
	if root := server.Fetch("GET", "/"); root.Status != http.StatusFound || root.Header.Get("Location") != "files/" {
		t.Errorf("GET / = %d %v, expected a relative redirect, which keeps a proxy's path prefix", root.Status, root.Header)
	}
}

func TestRelayAnswersLikeAServer(t *testing.T) {
	body := strings.Repeat(" ", 1<<16) + "{}"
	upstream := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, body) }))
	defer upstream.Close()
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) { config.Fallback = statusrelay.New([]string{upstream.URL}) })
	actual := server.Fetch("GET", "/v1/servers")
	for name, expected := range map[string]string{"Content-Length": strconv.Itoa(len(body)), "Cache-Control": "no-store"} {
		if actual.Header.Get(name) != expected {
			t.Errorf("%s = %q, expected %q", name, actual.Header.Get(name), expected)
		}
	}
	upstream.Close()
	actual = server.Fetch("GET", "/v1/servers")
	if actual.Status != http.StatusServiceUnavailable || !strings.HasPrefix(string(actual.Body), `{"error":"no server answered`) {
		t.Errorf("GET /v1/servers without a server = %d %q, expected 503 with a JSON error", actual.Status, actual.Body)
	}
}

func TestRelaySkipsAWebServerThatIsNoMirror(t *testing.T) {
	mirror := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		statusrelay.WriteError(writer, http.StatusNotFound, lookup.ErrNotFound)
	}))
	defer mirror.Close()
	for name, handler := range map[string]http.Handler{
		"not found": http.NotFoundHandler(), "redirect": http.RedirectHandler("/", http.StatusMovedPermanently),
		"home page": http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "<html>") }),
	} {
		former := httptest.NewServer(handler)
		t.Cleanup(former.Close)
		server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) { config.Fallback = statusrelay.New([]string{former.URL, mirror.URL}) })
		if actual := server.Fetch("GET", "/v1/epochs/9"); actual.Status != http.StatusNotFound || actual.Header.Get(statusrelay.Header) != mirror.URL {
			t.Errorf("%s: status=%d header=%v, expected the 404 of %s", name, actual.Status, actual.Header, mirror.URL)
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
			statusrelay.WriteError(writer, http.StatusConflict, lookup.ErrNotFound)
		}
	}))
	defer mirror.Close()
	for _, route := range []string{protocol.QueryRoute, protocol.ChangesRoute} {
		recorder := httptest.NewRecorder()
		statusrelay.New([]string{former.URL, mirror.URL}).ServeHTTP(recorder, httptest.NewRequest(http.MethodPost, route, nil))
		if recorder.Code != http.StatusConflict || recorder.Header().Get(statusrelay.Header) != mirror.URL {
			t.Errorf("POST %s: status=%d header=%v, expected the 409 of %s", route, recorder.Code, recorder.Header(), mirror.URL)
		}
	}
}
