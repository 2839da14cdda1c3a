package gateway

import (
	"bytes"
	"context"
	"log/slog"
	"net/http"
	"regexp"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestKnownIssueShutdownCutsALongDownload(t *testing.T) {
	const downloadDuration = 10 * time.Minute
	gateway := startServer(t, newFakeCatalog()).gateway
	synctest.Test(t, func(t *testing.T) {
		download, cancel := context.WithTimeout(t.Context(), downloadDuration)
		defer cancel()
		go func() {
			for {
				select {
				case <-download.Done():
					return
				case <-time.After(shutdownTimeout / 4):
					gateway.connections.hasWritten.Store(true)
				}
			}
		}()
		startedAt := time.Now()
		gateway.waitWhileSending(t.Context())
		knownissue.ExpectFailure(t, download.Err() != nil, "the shutdown waited %v for downloadDuration=%v", time.Since(startedAt), downloadDuration)
	})
}

func TestKnownIssueRateCapOmitsAnswersToChanges(t *testing.T) {
	const bytesPerSecond, pacedDuration = 16_000, time.Minute
	answer := make([]byte, bytesPerSecond*pacedDuration/time.Second)
	server := startServer(t, newFakeCatalog(), func(config *Config) {
		config.Bandwidth = bandwidth.New(bandwidth.Config{BytesPerSecond: bytesPerSecond})
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(answer) })
	})
	startedAt := time.Now()
	if response := server.fetch(http.MethodPost, protocol.ChangesRoute); response.status != http.StatusOK || len(response.body) != len(answer) {
		t.Fatalf("status=%d size=%d, expected 200 and %d", response.status, len(response.body), len(answer))
	}
	duration := time.Since(startedAt)
	knownissue.ExpectFailure(t, duration > pacedDuration*3/4, "size=%d took duration=%v with bytesPerSecond=%d", len(answer), duration, bytesPerSecond)
}

func TestKnownIssueHandlerPanicIsLoggedAtDebugLevel(t *testing.T) {
	var log bytes.Buffer
	server := startServer(t, newFakeCatalog(), func(config *Config) {
		config.Logger = slog.New(slog.NewTextHandler(&log, &slog.HandlerOptions{Level: slog.LevelDebug}))
		config.Fallback = http.HandlerFunc(func(http.ResponseWriter, *http.Request) { panic("injected panic") })
	})
	if response, err := http.Post(server.URL+protocol.ChangesRoute, "", nil); err == nil {
		_ = response.Body.Close()
		t.Fatalf("status=%d, expected a closed connection", response.StatusCode)
	}
	server.stop()
	// The handler's mutex orders the log's writes before this one, and so before the read.
	server.gateway.config.Logger.Info("stopped")
	match := regexp.MustCompile(`level=(\w+) .*injected panic`).FindStringSubmatch(log.String())
	if match == nil {
		t.Fatalf("the log lacks the panic: %s", &log)
	}
	knownissue.ExpectFailure(t, match[1] != slog.LevelDebug.String(), "the panic has level=%s", match[1])
}
