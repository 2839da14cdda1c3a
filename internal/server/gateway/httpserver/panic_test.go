package httpserver_test

import (
	"bytes"
	"log/slog"
	"net/http"
	"regexp"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
)

func TestHandlerPanicIsLoggedAsAnError(t *testing.T) {
	var log bytes.Buffer
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) {
		config.Logger = slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug}))
		config.Fallback = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("injected panic") })
	})
	if response, err := http.Post(server.URL+protocol.ChangesRoute, "", nil); err == nil {
		_ = response.Body.Close()
		t.Fatalf("status=%d, expected a closed connection", response.StatusCode)
	}
	server.Stop()
	// The handler's mutex orders the log's writes before this one, and so before the read.
	server.Config.Logger.Info("stopped")
	match := regexp.MustCompile(`level=(\w+) .*injected panic`).FindStringSubmatch(log.String())
	if match == nil {
		t.Fatalf("the log lacks the panic: %s", &log)
	}
	if match[1] != slog.LevelError.String() {
		t.Errorf("the panic has level=%s, expected ERROR", match[1])
	}
}
