package gateway

import (
	"net/netip"
	"sync"
)

// byteBudget bounds the memory that connections hold for their clients. Below the limit it restricts
// no client. Above it, it closes the longest stalled connection of the client that holds the most.
type byteBudget struct {
	limit int64

	mutex   sync.Mutex
	charges map[*clientSocket]byteCharge
	// totalBytes is the sum over charges.
	totalBytes      int64
	progressCounter int64
}

type byteCharge struct {
	byteCount int64
	// progressOrder is lower for a connection that has been stalled for longer.
	progressOrder int64
}

func newByteBudget(limit int64) *byteBudget {
	return &byteBudget{limit: limit, charges: map[*clientSocket]byteCharge{}}
}

// setCharge records that socket has made progress and holds byteCount, which may be 0. It may close
// any charged connection, except the only one.
func (b *byteBudget) setCharge(socket *clientSocket, byteCount int64) {
	var evicted []*clientSocket
	b.mutex.Lock()
	b.removeLocked(socket)
	if byteCount > 0 && !socket.isClosed.Load() {
		b.progressCounter++
		b.charges[socket] = byteCharge{byteCount: byteCount, progressOrder: b.progressCounter}
		b.totalBytes += byteCount
	}
	for b.totalBytes > b.limit && len(b.charges) > 1 {
		selected := b.selectSocketToClose()
		b.removeLocked(selected)
		evicted = append(evicted, selected)
	}
	b.mutex.Unlock()
	for _, selected := range evicted {
		_ = selected.Close()
	}
}

func (b *byteBudget) removeLocked(socket *clientSocket) {
	b.totalBytes -= b.charges[socket].byteCount
	delete(b.charges, socket)
}

func (b *byteBudget) selectSocketToClose() (selected *clientSocket) {
	clientBytes := map[netip.Prefix]int64{}
	for socket, charge := range b.charges {
		clientBytes[socket.client] += charge.byteCount
	}
	var selectedBytes, selectedOrder int64
	for socket, charge := range b.charges {
		byteCount := clientBytes[socket.client]
		if byteCount > selectedBytes || (byteCount == selectedBytes && charge.progressOrder < selectedOrder) {
			selected, selectedBytes, selectedOrder = socket, byteCount, charge.progressOrder
		}
	}
	return selected
}
