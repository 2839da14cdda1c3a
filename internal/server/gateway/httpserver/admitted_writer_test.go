package httpserver_test

import (
	"bytes"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/gatewaytest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestRateCapCoversAnswersToSavesAndChallenges(t *testing.T) {
	const bytesPerSecond, pacedDuration = 200_000, 400 * time.Millisecond
	answer := make([]byte, bytesPerSecond*pacedDuration/time.Second)
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) {
		config.Bandwidth = bandwidth.New(bandwidth.Config{BytesPerSecond: bytesPerSecond})
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(answer) })
	})
	for _, route := range []string{protocol.UploadRoute, protocol.RelayRoute, protocol.ChangesRoute, challenge.Route} {
		startedAt := time.Now()
		if response := server.Fetch(http.MethodPost, route); response.Status != http.StatusOK || len(response.Body) != len(answer) {
			t.Fatalf("%s: status=%d size=%d, expected 200 and %d", route, response.Status, len(response.Body), len(answer))
		}
		if duration := time.Since(startedAt); duration < pacedDuration*3/4 {
			t.Errorf("%s: size=%d took duration=%v with bytesPerSecond=%d", route, len(answer), duration, bytesPerSecond)
		}
	}
}

func TestOnlySavesAndChallengesNeedNoAdmission(t *testing.T) {
	var needsAdmission atomic.Bool
	server := gatewaytest.StartServer(t, gatewaytest.NewCatalog(), func(config *gateway.Config) {
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			needsAdmission.Store(httpserver.NeedsAdmission(writer))
		})
	})
	for route, expected := range map[string]bool{
		protocol.VersionsRoute: true, protocol.QueryRoute: true, protocol.EvidenceRoute: true, "/v1/unknown": true,
		protocol.UploadRoute: false, "/v1/changes": false, "/v1/challenge": false,
	} {
		response, err := (&http.Client{Transport: server.Transport}).Post(server.URL+route, "application/octet-stream", bytes.NewReader(nil))
		require.NoError(t, err)
		_ = response.Body.Close()
		if needsAdmission.Load() != expected {
			t.Errorf("POST %s: needsAdmission=%v, expected %v", route, needsAdmission.Load(), expected)
		}
	}
}
