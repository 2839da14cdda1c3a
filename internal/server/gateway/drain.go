package gateway

import (
	"context"
	"maps"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
)

const (
	// A stop waits for each request that has transferred something within drainStallTimeout, for up to maxDrainDuration.
	drainStallTimeout, maxDrainDuration = 10 * time.Second, time.Minute
	drainPollInterval                   = 20 * time.Millisecond
)

// WaitForRequests returns once the requests that are in progress have ended or stalled, after a minute, or when
// ctx ends. Call it before the context of [Gateway.Serve] ends, so that the server stays available meanwhile.
func (g *Gateway) WaitForRequests(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxDrainDuration)
	defer cancel()
	requestCounts := map[*clientSocket]int64{}
	g.connections.mutex.Lock()
	for socket := range g.connections.sockets {
		requestCounts[socket] = socket.requestCount.Load()
	}
	g.connections.mutex.Unlock()
	for {
		maps.DeleteFunc(requestCounts, func(socket *clientSocket, requestCount int64) bool {
			hasEnded := socket.isClosed.Load() || socket.idleOrder.Load() != 0 || socket.requestCount.Load() != requestCount
			return hasEnded || time.Since(time.Unix(0, socket.progressUnixNano.Load())) > drainStallTimeout
		})
		if len(requestCounts) == 0 || wakeup.Sleep(ctx, drainPollInterval) != nil {
			return
		}
	}
}
