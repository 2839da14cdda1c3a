package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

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
