package download

import (
	"fmt"
	"net"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/descriptors"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestFullPoolKeepsTheConnectionsOfABusyMirror(t *testing.T) {
	const busyURL, concurrentCount = "http://busy.invalid", 8
	pool, maxIdleCount := newConnectionPool(Options{}), descriptors.GetBudget().IdleConnectionCount
	defer pool.closeIdle(0)
	addConnection := func(url string) {
		target, err := pool.findEndpoint(url)
		require.NoError(t, err)
		socket, _ := net.Pipe()
		openConnectionCount.Add(1)
		pool.putIdle(&connection{socket: newReaderSocket(socket, func() {}), stream: socket, endpoint: target})
	}
	for index := range maxIdleCount {
		addConnection(fmt.Sprint("http://mirror-", index, ".invalid"))
	}
	for range concurrentCount {
		addConnection(busyURL)
	}
	if actual := len(pool.idle[pool.endpoints[busyURL]]); actual != concurrentCount || pool.idleCount != maxIdleCount {
		t.Errorf("the busy mirror has %d of idleCount=%d connections, expected %d of %d", actual, pool.idleCount, concurrentCount, maxIdleCount)
	}
	if newestURL := fmt.Sprint("http://mirror-", maxIdleCount-1, ".invalid"); len(pool.idle[pool.endpoints[newestURL]]) != 1 {
		t.Errorf("the connection to url=%s was closed before older ones", newestURL)
	}
}
