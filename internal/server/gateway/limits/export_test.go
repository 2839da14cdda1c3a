package limits

import (
	"maps"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/descriptors"
)

const (
	MaxLargeRequestBytes  = maxLargeRequestBytes
	MaxLargeResponseBytes = maxLargeResponseBytes
	SpareSpaceDivisor     = spareSpaceDivisor
	SpillReserveDivisor   = spillReserveDivisor
	DrainPollInterval     = drainPollInterval
)

type DrainedRequest = drainedRequest

func (r *drainedRequest) IsStalled(socket *Socket, now time.Time) bool {
	return r.isStalled(socket, now)
}

func (t *Table) Responses() *byteBudget { return t.responses }

func (t *Table) Spills() *SpillStore { return t.spills }

func (t *Table) SpillBudget() *byteBudget { return t.spills.budget }

func (t *Table) StallSpillWrites() { t.spills.writes.TryAcquire(maxSpillWriteBytes) }

func (t *Table) ListSockets() []*Socket {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.sockets))
}

func (t *Table) SetConnectionLimits(connectionCount, descriptorCount int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.connectionLimit = connectionCount
	t.readBudget = func() descriptors.Budget { return descriptors.Budget{ConnectionCount: descriptorCount} }
}

// NewIdleSocket returns a socket of the client 10.0.0.index, without a connection.
func (t *Table) NewIdleSocket(index byte) *Socket {
	return &Socket{table: t, client: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, index}), 32)}
}

func (b *byteBudget) GetTotalBytes() int64 { return b.getTotalBytes() }

func (b *byteBudget) SetStallTimeout(timeout time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.stallTimeout = timeout
}

func (b *byteBudget) HasCharge(clientAddress net.Addr) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for socket := range b.charges {
		if socket.RemoteAddr().String() == clientAddress.String() {
			return true
		}
	}
	return false
}

// BackdateProgress makes every charge look stalled.
func (b *byteBudget) BackdateProgress() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for socket, charge := range b.charges {
		charge.progressTime = charge.progressTime.Add(-2 * b.stallTimeout)
		b.charges[socket] = charge
	}
}
