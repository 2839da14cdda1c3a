package limits

import (
	"context"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/tcpsocket"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
)

// sweepInterval is the time between two searches for abandoned requests. A shorter request causes no system call.
const sweepInterval = time.Second

// CloseAbandoned closes, until ctx ends, the connections whose client has left during a request. That ends the request's context.
func (t *Table) CloseAbandoned(ctx context.Context) {
	for wakeup.Sleep(ctx, sweepInterval) == nil {
		for _, socket := range t.listLongRequests() {
			// A client that has only shut down its sending side still reads. Once the response has begun, one that has left resets the connection.
			if state := socket.tcp.ReadPeerState(); state == tcpsocket.PeerReset || (state == tcpsocket.PeerFinished && !socket.hasResponded.Load()) {
				_ = socket.Close()
			}
		}
	}
}

// listLongRequests returns the connections whose request was already in progress at its previous call.
func (t *Table) listLongRequests() (found []*Socket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for socket := range t.sockets {
		requestCount := socket.requestCount.Load()
		if requestCount == socket.sweptRequestCount && socket.idleOrder.Load() == 0 && socket.DetectsDisconnect() {
			found = append(found, socket)
		}
		socket.sweptRequestCount = requestCount
	}
	return found
}
