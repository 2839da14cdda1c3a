package gateway

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestKnownIssueShutdownCutsALongDownload(t *testing.T) {
	const downloadDuration = 10 * time.Minute
	gateway := &Gateway{connections: newConnectionTable()}
	socket := new(clientSocket)
	gateway.connections.add(socket)
	synctest.Test(t, func(t *testing.T) {
		download, cancel := context.WithTimeout(t.Context(), downloadDuration)
		defer cancel()
		go func() {
			for {
				_ = socket.recordTransfer(nil)
				select {
				case <-download.Done():
					return
				case <-time.After(shutdownTimeout / 4):
				}
			}
		}()
		synctest.Wait()
		startedAt := time.Now()
		gateway.WaitForRequests(t.Context())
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
