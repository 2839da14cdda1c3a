// Package limits bounds the connections of public clients, and the memory and disk space that their
// requests and responses hold.
package limits

import (
	"cmp"
	"math"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/descriptors"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
)

const (
	// evictionSampleCount is the number of connections that are compared to choose one to close.
	evictionSampleCount = 128
	// A client with at most this fraction of the connections never loses a request in progress.
	protectedShareDivisor = 64
	// Beyond the limit, this fraction of it is kept for audits, repairs and saves.
	reserveDivisor = 32
	// maxLargeRequestBytes bounds the sum of the requests above smallRequestBytes, admitted uploads excepted.
	maxLargeRequestBytes, smallRequestBytes = 32 << 20, 8 << 10
	// maxLargeResponseBytes bounds the sum of the responses above SmallResponseBytes that are built in memory.
	maxLargeResponseBytes = 32 << 20
	// SmallResponseBytes is the size up to which a response is not charged.
	SmallResponseBytes = 16 << 10
	// reservedResponseBytes of that sum are kept from listings and pages, for the answers that commands need.
	reservedResponseBytes = 8 << 20
	// responseStallTimeout is the time in which such a response must send ProgressBytes to keep its part of a full budget.
	responseStallTimeout = 3 * time.Second
	// maxStreamBytes bounds the sum of the charges of [Socket.ChargeStream].
	maxStreamBytes = 128 << 20
)

// Table bounds the connections, and the memory in their requests and responses. Below a bound, it
// limits no client. At the bound, it closes a connection of the client that uses the most.
type Table struct {
	idleCounter                  atomic.Int64
	requests, responses, streams *byteBudget
	spills                       *SpillStore

	mutex            sync.Mutex
	connectionLimit  int
	readBudget       func() descriptors.Budget
	sockets          map[*Socket]struct{}
	connectionCounts map[netip.Prefix]int
	// reserve has those of sockets that exceed the limit, oldest first.
	reserve []*Socket
}

// NewTable returns a Table that keeps the responses for which there is no memory in spills.
func NewTable(spills *SpillStore) *Table {
	return &Table{
		spills:          spills,
		connectionLimit: descriptors.MaxConnectionCount, readBudget: descriptors.ReadBudget, sockets: map[*Socket]struct{}{},
		connectionCounts: map[netip.Prefix]int{},
		requests:         newByteBudget(maxLargeRequestBytes, 0, 0), responses: newByteBudget(maxLargeResponseBytes, reservedResponseBytes, responseStallTimeout),
		streams: newByteBudget(maxStreamBytes, 0, math.MaxInt64),
	}
}

// Accept returns nil if the table and its reserve are full, and no connection has to yield. One goroutine calls it.
func (t *Table) Accept(connection net.Conn, limiter *bandwidth.Limiter) *Socket {
	if socket := t.newSocket(connection, limiter); t.add(socket) {
		return socket
	}
	return nil
}

func (t *Table) computeLimitLocked() int {
	return min(t.connectionLimit, t.readBudget().ConnectionCount)
}

func (t *Table) add(socket *Socket) bool {
	var evicted *Socket
	t.mutex.Lock()
	limit := t.computeLimitLocked()
	hasRoom := len(t.sockets)-len(t.reserve) < limit
	if !hasRoom {
		evicted = t.selectConnectionToClose(socket.client, limit)
		hasRoom = evicted != nil
	}
	if !hasRoom {
		evicted, hasRoom = t.addToReserveLocked(socket, max(limit/reserveDivisor, 1))
	}
	if hasRoom {
		t.sockets[socket] = struct{}{}
		t.connectionCounts[socket.client]++
	}
	t.mutex.Unlock()
	if evicted != nil {
		_ = evicted.Close()
	}
	return hasRoom
}

// selectConnectionToClose prefers the client with the most connections, and then the longest idle
// one. Map iteration starts at a random position, which gives the sample.
func (t *Table) selectConnectionToClose(newClient netip.Prefix, limit int) (selected *Socket) {
	protectedCount := max(limit/protectedShareDivisor, t.connectionCounts[newClient]+1)
	var sampleCount, selectedCount int
	var selectedOrder int64
	for socket := range t.sockets {
		sampleCount++
		if sampleCount > evictionSampleCount {
			break
		}
		count, order := t.connectionCounts[socket.client], socket.idleOrder.Load()
		if (order == 0 && count <= protectedCount) || socket.isInReserve.Load() {
			continue
		}
		order = cmp.Or(order, math.MaxInt64)
		if count > selectedCount || (count == selectedCount && order < selectedOrder) {
			selected, selectedCount, selectedOrder = socket, count, order
		}
	}
	return selected
}

func (t *Table) remove(socket *Socket) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeLocked(socket)
}

func (t *Table) removeLocked(socket *Socket) {
	if _, ok := t.sockets[socket]; !ok {
		return
	}
	delete(t.sockets, socket)
	t.removeFromReserveLocked(socket)
	t.uncountLocked(socket.client)
}

func (t *Table) uncountLocked(client netip.Prefix) {
	t.connectionCounts[client]--
	if t.connectionCounts[client] == 0 {
		delete(t.connectionCounts, client)
	}
}
