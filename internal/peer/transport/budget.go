package transport

import (
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/descriptors"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// The limits of one operator at one priority. A message costs one token, plus one for each
// bytesPerToken of a request or responseDiscount times that of a response.
const (
	bytesPerToken     = 16 << 10
	responseDiscount  = 8
	burstTokenCount   = 4096
	maxInFlightCount  = 512
	maxInFlightBytes  = 4 * MaxMessageBytes
	maxThrottleDelay  = 2 * time.Second
	inactiveAccountID = membership.UnknownOperator
)

var tokensPerSecond = [priorityCount]rate.Limit{PriorityNormal: 500, PriorityHigh: 2000, PriorityBulk: 2000}

// account holds what all the servers of one operator share.
type account struct {
	budgets [priorityCount]budget
	// links are the inbound ones, and closingLinks those that were evicted from links. Transport.mutex guards both.
	links, closingLinks []*link
}

type budget struct {
	limiter *rate.Limiter

	mutex                        sync.Mutex
	inFlightCount, inFlightBytes int
}

// findAccount returns nil for a key outside the membership. The caller holds t.mutex.
// Excluded and removed keys may still learn their state, from the account that they share.
func (t *Transport) findAccount(key signing.PublicKey) *account {
	members := t.config.Members()
	if _, isMember := members.FindServer(key); !isMember {
		return nil
	}
	return t.getAccount(members.FindAccount(key))
}

func (t *Transport) getAccount(id int) *account {
	if t.accounts[id] == nil {
		created := &account{}
		for priority, limit := range tokensPerSecond {
			created.budgets[priority].limiter = rate.NewLimiter(limit, burstTokenCount)
		}
		t.accounts[id] = created
	}
	return t.accounts[id]
}

// findBudget returns the budget that a message from key is charged to.
func (t *Transport) findBudget(key signing.PublicKey, priority Priority) (_ *budget, isMember bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.findAccount(key); found != nil {
		return &found.budgets[priority], true
	}
	return &t.getAccount(inactiveAccountID).budgets[priority], false
}

// charge returns how long the sender must wait for a message of size bytes. Past
// maxThrottleDelay it charges nothing, so the debt stays bounded.
func (b *budget) charge(size int) time.Duration {
	now := time.Now()
	reservation := b.limiter.ReserveN(now, 1+size/bytesPerToken)
	delay := reservation.DelayFrom(now)
	if delay > maxThrottleDelay {
		reservation.CancelAt(now)
	}
	return delay
}

func (b *budget) reserve(size int) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.inFlightCount >= maxInFlightCount || b.inFlightBytes+size > maxInFlightBytes {
		return false
	}
	b.inFlightCount++
	b.inFlightBytes += size
	return true
}

func (b *budget) release(size int) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.inFlightCount--
	b.inFlightBytes -= size
}

// The limits on connections whose key is not yet known, by source prefix (/24 or /48).
const (
	failedHandshakesPerSecond = 10
	failedHandshakeBurst      = 100
	maxTrackedPrefixCount     = 4096
)

var maxPendingHandshakeCount = descriptors.GetBudget().PendingHandshakeCount

// handshakeLimiter bounds the work of connections that no member opened. The zero value is ready.
type handshakeLimiter struct {
	mutex        sync.Mutex
	pending      map[netip.Prefix][]net.Conn // Oldest first.
	pendingCount int
	failures     map[netip.Prefix]*rate.Limiter
}

func findSourcePrefix(connection net.Conn) netip.Prefix {
	source, _ := connection.RemoteAddr().(*net.TCPAddr)
	address, bits := source.AddrPort().Addr().Unmap(), 48
	if address.Is4() {
		bits = 24
	}
	prefix, _ := address.Prefix(bits) // The zero prefix stands for every address that is not TCP.
	return prefix
}

// begin reports whether connection may start a handshake. At the limit it closes the oldest
// pending connection of the busiest prefix, so a flood displaces only itself.
func (h *handshakeLimiter) begin(connection net.Conn) bool {
	prefix := findSourcePrefix(connection)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if failures := h.failures[prefix]; failures != nil && failures.Tokens() < 1 {
		return false
	}
	if h.pendingCount >= maxPendingHandshakeCount {
		var busiest []net.Conn
		for _, connections := range h.pending {
			if len(connections) > len(busiest) {
				busiest = connections
			}
		}
		_ = busiest[0].Close()
		h.removePending(busiest[0])
	}
	if h.pending == nil {
		h.pending = map[netip.Prefix][]net.Conn{}
	}
	h.pending[prefix] = append(h.pending[prefix], connection)
	h.pendingCount++
	return true
}

// end charges a handshake that proved no member's key to its prefix. Loopback is exempt:
// behind a local TCP proxy, every peer has that address.
func (h *handshakeLimiter) end(connection net.Conn, isMember bool) {
	prefix := findSourcePrefix(connection)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.removePending(connection)
	if isMember || prefix.Addr().IsLoopback() || prefix.Addr().IsUnspecified() {
		return
	}
	if h.failures == nil || len(h.failures) > maxTrackedPrefixCount {
		h.failures = map[netip.Prefix]*rate.Limiter{}
	}
	if h.failures[prefix] == nil {
		h.failures[prefix] = rate.NewLimiter(failedHandshakesPerSecond, failedHandshakeBurst)
	}
	h.failures[prefix].Allow()
}

func (h *handshakeLimiter) removePending(connection net.Conn) {
	prefix := findSourcePrefix(connection)
	index := slices.Index(h.pending[prefix], connection)
	if index < 0 {
		return
	}
	h.pendingCount--
	h.pending[prefix] = slices.Delete(h.pending[prefix], index, index+1)
	if len(h.pending[prefix]) == 0 {
		delete(h.pending, prefix)
	}
}
