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
	idleSweepInterval = 45 * time.Second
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

	mutex      sync.Mutex
	endpoints  map[string]*endpoint
	idle       map[*endpoint][]*connection
	idleCount  int
	sweepTimer *time.Timer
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

func (p *connectionPool) putIdle(c *connection) {
	c.idleSince = time.Now()
	p.mutex.Lock()
	// Past connectionSoftLimit or half the total limit, only a mirror without an idle connection gets one.
	count, maxIdleConnections := len(p.idle[c.endpoint]), descriptors.GetBudget().IdleConnectionCount
	hasSpareRoom := p.idleCount < maxIdleConnections/2 && openConnectionCount.Load() < connectionSoftLimit
	hasRoom := count < maxIdleConnectionsPerMirror && hasSpareRoom || count == 0 && p.idleCount < maxIdleConnections
	if hasRoom {
		p.idle[c.endpoint] = append(p.idle[c.endpoint], c)
		p.idleCount++
		if p.sweepTimer == nil {
			p.sweepTimer = time.AfterFunc(idleSweepInterval, func() { p.closeIdle(idleSweepInterval) })
		}
	}
	p.mutex.Unlock()
	if !hasRoom {
		c.close()
	}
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
		p.sweepTimer.Reset(idleSweepInterval)
	} else if p.sweepTimer != nil {
		p.sweepTimer.Stop()
		p.sweepTimer = nil
	}
	p.mutex.Unlock()
	for _, c := range expired {
		c.close()
	}
}
