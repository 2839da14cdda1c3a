package download

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/descriptors"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/dialguard"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/tcpsocket"
)

const (
	maxEndpointCount            = 1 << 14
	maxIdleConnectionsPerMirror = 64
	// A process with connectionSoftLimit, however many Downloaders it has, keeps only one idle
	// connection to a mirror.
	connectionSoftLimit = 10_000
	// An idle connection is closed after between one and two of these intervals,
	// which is before the mirror closes it.
	idleEvictionInterval = 45 * time.Second
)

// openConnectionCount counts the connections of the process, idle or not.
var openConnectionCount atomic.Int32

// connectionPool keeps idle connections to mirrors. An idle connection has no
// goroutine and no buffer.
type connectionPool struct {
	tlsConfig    *tls.Config
	dialer       dialFunc
	stallTimeout time.Duration
	findProxy    func(*http.Request) (*url.URL, error)
	guard        *dialguard.Guard

	mutex         sync.Mutex
	endpoints     map[string]*endpoint
	idle          map[*endpoint][]*connection
	idleCount     int
	evictionTimer *time.Timer
}

func newConnectionPool(options Options) *connectionPool {
	pool := &connectionPool{
		tlsConfig: options.TLS.Clone(), stallTimeout: options.StallTimeout, findProxy: http.ProxyFromEnvironment,
		endpoints: map[string]*endpoint{}, idle: map[*endpoint][]*connection{},
	}
	pool.dialer = options.DialContext
	if pool.dialer == nil {
		pool.guard = options.Guard
		// Idle connections are closed before a TCP keepalive would matter.
		pool.dialer = options.Guard.WrapDialer(net.Dialer{KeepAlive: -1, Control: tcpsocket.EnlargeReceiveWindow})
	}
	if pool.tlsConfig == nil {
		pool.tlsConfig = new(tls.Config)
	}
	pool.tlsConfig.NextProtos = []string{"http/1.1"}
	return pool
}

func (p *connectionPool) findEndpoint(baseURL string) (*endpoint, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if known := p.endpoints[baseURL]; known != nil {
		return known, nil
	}
	created, err := newEndpoint(baseURL, p.findProxy)
	if err != nil {
		return nil, err
	}
	if len(p.endpoints) >= maxEndpointCount {
		clear(p.endpoints)
	}
	p.endpoints[baseURL] = created
	return created, nil
}

// takeIdle returns the connection with the largest TCP window, and of those the one that was used last, or nil.
func (p *connectionPool) takeIdle(baseURL string) *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target := p.endpoints[baseURL]
	idle := p.idle[target]
	if len(idle) == 0 {
		return nil
	}
	bestIndex := 0
	for index, next := range idle {
		if min(next.maxResponseBytes, PieceSize) >= min(idle[bestIndex].maxResponseBytes, PieceSize) {
			bestIndex = index
		}
	}
	best := idle[bestIndex]
	p.idle[target] = slices.Delete(idle, bestIndex, bestIndex+1)
	p.idleCount--
	return best
}

// discardIdle closes the idle connections to one mirror.
func (p *connectionPool) discardIdle(baseURL string) {
	for idle := p.takeIdle(baseURL); idle != nil; idle = p.takeIdle(baseURL) {
		idle.close()
	}
}

// putIdle keeps c for the next request to its mirror. A full pool closes its least recently used connection instead
// of c, so that connections to many rarely used mirrors do not make every request to a busy one dial.
func (p *connectionPool) putIdle(c *connection) {
	select {
	case c.endpoint.returnedConnections <- c:
		return
	default:
	}
	c.idleSince = time.Now()
	closed := c
	p.mutex.Lock()
	count := len(p.idle[c.endpoint])
	if count == 0 || (count < maxIdleConnectionsPerMirror && openConnectionCount.Load() < connectionSoftLimit) {
		p.idle[c.endpoint], closed = append(p.idle[c.endpoint], c), nil
		if p.idleCount < descriptors.GetBudget().IdleConnectionCount {
			p.idleCount++
		} else {
			closed = removeOldestConnection(p.idle)
		}
		if p.evictionTimer == nil {
			p.evictionTimer = time.AfterFunc(idleEvictionInterval, func() { p.closeIdle(idleEvictionInterval) })
		}
	}
	p.mutex.Unlock()
	if closed != nil {
		closed.close()
	}
}

// removeOldestConnection returns the connection that has been idle longest. idle must have one.
func removeOldestConnection(idle map[*endpoint][]*connection) (oldest *connection) {
	for _, connections := range idle {
		if len(connections) > 0 && (oldest == nil || connections[0].idleSince.Before(oldest.idleSince)) {
			oldest = connections[0]
		}
	}
	idle[oldest.endpoint] = slices.Delete(idle[oldest.endpoint], 0, 1)
	return oldest
}

// closeIdle closes the connections that have been idle for at least minIdleTime.
func (p *connectionPool) closeIdle(minIdleTime time.Duration) {
	var expired []*connection
	p.mutex.Lock()
	for target, idle := range p.idle {
		count := 0
		for count < len(idle) && time.Since(idle[count].idleSince) >= minIdleTime {
			count++
		}
		expired = append(expired, idle[:count]...)
		p.idle[target] = slices.Delete(idle, 0, count)
		if count == len(idle) {
			delete(p.idle, target)
		}
	}
	p.idleCount -= len(expired)
	if p.idleCount > 0 {
		p.evictionTimer.Reset(idleEvictionInterval)
	} else if p.evictionTimer != nil {
		p.evictionTimer.Stop()
		p.evictionTimer = nil
	}
	p.mutex.Unlock()
	for _, c := range expired {
		c.close()
	}
}
