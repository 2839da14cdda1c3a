package limits

import (
	"math"
	"net/netip"
	"sync"
	"time"
)

// byteBudget bounds the memory or disk space that connections hold for their clients. Below the limit it restricts no client.
// Above it, it closes the longest stalled of the connections that have to yield, of the client that holds the most.
type byteBudget struct {
	mutex sync.Mutex
	// Only an answer under /v1/ may use the last reservedBytes of limit.
	limit, reservedBytes int64
	// stallTimeout is the time without progress after which a connection has to yield to any other.
	// Before that, it yields only to a client that would still hold less than its own.
	stallTimeout time.Duration
	charges      map[*Socket]byteCharge
	// totalBytes is the sum over charges.
	totalBytes      int64
	progressCounter int64
}

type byteCharge struct {
	byteCount int64
	client    netip.Prefix
	// progressOrder is lower for a connection that has been stalled for longer.
	progressOrder int64
	progressTime  time.Time
}

func newByteBudget(limit, reservedBytes int64, stallTimeout time.Duration) *byteBudget {
	return &byteBudget{limit: limit, reservedBytes: reservedBytes, stallTimeout: stallTimeout, charges: map[*Socket]byteCharge{}}
}

// setLimit applies to the charges that grow afterwards.
func (b *byteBudget) setLimit(limit, reservedBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.limit, b.reservedBytes = limit, reservedBytes
}

func (b *byteBudget) getTotalBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.totalBytes
}

// setCharge records that socket has made progress and holds byteCount, which may be 0. It reports false, and
// charges and closes nothing, if that does not fit even without the connections that have to yield. The only charge always fits.
func (b *byteBudget) setCharge(socket *Socket, byteCount int64) (isCharged bool) {
	evicted := map[*Socket]byteCharge{}
	var client netip.Prefix
	if byteCount > 0 {
		client = socket.getClient()
	}
	b.mutex.Lock()
	isGrowing, limit := byteCount > b.charges[socket].byteCount, b.limit
	if !socket.MayUseReserve.Load() {
		limit -= b.reservedBytes
	}
	b.removeLocked(socket)
	if byteCount > 0 && !socket.isClosed.Load() {
		b.progressCounter++
		b.charges[socket] = byteCharge{byteCount: byteCount, client: client, progressOrder: b.progressCounter, progressTime: time.Now()}
		b.totalBytes += byteCount
	}
	isCharged = true
	for isGrowing && b.totalBytes > limit && len(b.charges) > 1 && isCharged {
		selected := b.selectSocketToClose(client)
		if isCharged = selected != nil; isCharged {
			evicted[selected] = b.charges[selected]
			b.removeLocked(selected)
		}
	}
	if !isCharged {
		for spared, charge := range evicted {
			b.charges[spared] = charge
			b.totalBytes += charge.byteCount
		}
		clear(evicted)
		b.removeLocked(socket)
	}
	b.mutex.Unlock()
	for selected := range evicted {
		_ = selected.Close()
	}
	return isCharged
}

func (b *byteBudget) removeLocked(socket *Socket) {
	b.totalBytes -= b.charges[socket].byteCount
	delete(b.charges, socket)
}

// selectSocketToClose returns nil if no connection has to yield to requester.
func (b *byteBudget) selectSocketToClose(requester netip.Prefix) (selected *Socket) {
	clientBytes := map[netip.Prefix]int64{}
	for _, charge := range b.charges {
		clientBytes[charge.client] += charge.byteCount
	}
	now, selectedBytes, selectedOrder := time.Now(), int64(0), int64(math.MaxInt64)
	for socket, charge := range b.charges {
		byteCount := clientBytes[charge.client]
		if now.Sub(charge.progressTime) < b.stallTimeout && byteCount-charge.byteCount < clientBytes[requester] {
			continue
		}
		if byteCount > selectedBytes || (byteCount == selectedBytes && charge.progressOrder < selectedOrder) {
			selected, selectedBytes, selectedOrder = socket, byteCount, charge.progressOrder
		}
	}
	return selected
}
