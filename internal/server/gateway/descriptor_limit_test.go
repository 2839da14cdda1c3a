package gateway

import (
	"net/http"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/descriptors"
)

func TestIdleConnectionsStayWithinTheDescriptorBudget(t *testing.T) {
	const connectionCount = 8
	server := startServer(t, newFakeCatalog())
	table := server.gateway.connections
	table.mutex.Lock()
	table.readBudget = func() descriptors.Budget { return descriptors.Budget{ConnectionCount: connectionCount} }
	table.mutex.Unlock()
	for range 3 * connectionCount {
		server.dialFrom("127.0.0.1").requestAll("/files/", http.StatusOK)
	}
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if len(table.sockets) > connectionCount {
		t.Errorf("%d connections are open, expected at most %d", len(table.sockets), connectionCount)
	}
}
