package limits

import (
	"context"
	"errors"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/tcpsocket"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
)

// sweepInterval is the time between two searches for abandoned requests. A shorter request causes no system call.
const sweepInterval = time.Second

var errProbeMismatch = errors.New("the write does not begin with the byte that was sent as a probe")

// CloseAbandoned closes, until ctx ends, the connections whose client has left during a request. That ends the request's context.
func (t *Table) CloseAbandoned(ctx context.Context) {
	for wakeup.Sleep(ctx, sweepInterval) == nil {
		for _, socket := range t.listLongRequests() {
			state := socket.tcp.ReadPeerState()
			if state == tcpsocket.PeerFinished && socket.sendProbe() {
				state = socket.tcp.ReadPeerState() // A local proxy has answered already.
			}
			if state == tcpsocket.PeerReset {
				_ = socket.Close()
			}
		}
	}
}

// sendProbe sends ResponseFirstByte ahead of a response that has not begun, once. A client that has left answers with
// a reset, and one that has only shut down its sending side reads it as the start of the response.
func (s *Socket) sendProbe() bool {
	s.probeMutex.Lock()
	defer s.probeMutex.Unlock()
	if s.hasResponded.Load() || s.hasProbed {
		return false
	}
	s.hasProbed = s.tcp.TrySendByte(s.ResponseFirstByte)
	return s.hasProbed
}

// skipProbe precedes each write, and returns the number of bytes of data that sendProbe has sent.
func (s *Socket) skipProbe(data []byte) (int, error) {
	if s.hasResponded.Load() {
		return 0, nil
	}
	s.probeMutex.Lock()
	defer s.probeMutex.Unlock()
	if s.hasProbed && (len(data) == 0 || data[0] != s.ResponseFirstByte) { // It is an alert of TLS 1.2.
		return 0, errProbeMismatch
	}
	s.hasResponded.Store(true)
	if !s.hasProbed {
		return 0, nil
	}
	s.hasProbed = false
	return 1, nil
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
