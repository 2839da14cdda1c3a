package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
)

func TestRateCapCoversAnswersToSavesAndChallenges(t *testing.T) {
	const bytesPerSecond, pacedDuration = 200_000, 400 * time.Millisecond
	answer := make([]byte, bytesPerSecond*pacedDuration/time.Second)
	server := startServer(t, newFakeCatalog(), func(config *Config) {
		config.Bandwidth = bandwidth.New(bandwidth.Config{BytesPerSecond: bytesPerSecond})
		config.Fallback = http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { _, _ = writer.Write(answer) })
	})
	for _, route := range []string{protocol.UploadRoute, protocol.ChangesRoute, challenge.Route} {
		startedAt := time.Now()
		if response := server.fetch(http.MethodPost, route); response.status != http.StatusOK || len(response.body) != len(answer) {
			t.Fatalf("%s: status=%d size=%d, expected 200 and %d", route, response.status, len(response.body), len(answer))
		}
		if duration := time.Since(startedAt); duration < pacedDuration*3/4 {
			t.Errorf("%s: size=%d took duration=%v with bytesPerSecond=%d", route, len(answer), duration, bytesPerSecond)
		}
	}
}
