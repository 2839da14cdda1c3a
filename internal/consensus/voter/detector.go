package voter

import (
	"context"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// probeTimeout bounds one probe. A late answer still clears the suspicion.
const probeTimeout = 10 * time.Second

// detector suspects peers that are unreachable or slow to answer a probe. It sends probes
// only on request, and is safe for concurrent use.
type detector struct {
	network transport.Network
	// minDelay is the shortest wait for an answer before a peer is suspected.
	minDelay time.Duration
	// suspicions is signaled when a peer becomes suspected.
	suspicions chan struct{}
	ctx        context.Context
	cancel     context.CancelFunc
	probes     sync.WaitGroup

	mutex sync.Mutex
	peers map[signing.PublicKey]*peerHealth
}

type peerHealth struct {
	probedAt, contactAt    time.Time
	roundTripTime          time.Duration
	isProbing, isSuspected bool
}

func newDetector(network transport.Network, minDelay time.Duration) *detector {
	ctx, cancel := context.WithCancel(context.Background())
	return &detector{
		network: network, minDelay: minDelay, suspicions: make(chan struct{}, 1),
		ctx: ctx, cancel: cancel, peers: map[signing.PublicKey]*peerHealth{},
	}
}

// stop ends the probes. No call of probe may follow.
func (d *detector) stop() {
	d.cancel()
	d.probes.Wait()
}

func (d *detector) isSuspected(key signing.PublicKey) bool {
	d.mutex.Lock()
	peer := d.peers[key]
	isSuspected := peer != nil && peer.isSuspected
	d.mutex.Unlock()
	return isSuspected || !d.network.IsReachable(key)
}

// recordContact clears the suspicion of a peer that has sent a message.
func (d *detector) recordContact(key signing.PublicKey) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if peer := d.peers[key]; peer != nil {
		peer.isSuspected, peer.contactAt = false, time.Now()
	}
}

// probe calls the peer, unless a probe is open or began within maxAge.
func (d *detector) probe(key signing.PublicKey, maxAge time.Duration) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.peers[key] == nil {
		d.peers[key] = &peerHealth{}
	}
	peer, startedAt := d.peers[key], time.Now()
	if peer.isProbing || startedAt.Sub(peer.probedAt) < maxAge {
		return
	}
	peer.isProbing, peer.probedAt = true, startedAt
	// A distant peer gets three of its own round trips. The cap keeps one slow answer from hiding a later pause.
	timer := time.AfterFunc(min(max(d.minDelay, 3*peer.roundTripTime), 5*d.minDelay), func() {
		d.mutex.Lock()
		defer d.mutex.Unlock()
		if peer.isProbing && peer.probedAt.Equal(startedAt) && !peer.contactAt.After(startedAt) {
			d.suspect(peer)
		}
	})
	d.probes.Go(func() {
		ctx, cancel := context.WithTimeout(d.ctx, probeTimeout)
		defer cancel()
		_, err := d.network.Call(ctx, key, MethodProbe, proposerProbe)
		timer.Stop()
		d.mutex.Lock()
		defer d.mutex.Unlock()
		peer.isProbing = false
		if err != nil {
			d.suspect(peer)
			return
		}
		peer.isSuspected, peer.roundTripTime = false, time.Since(startedAt)
	})
}

func (d *detector) suspect(peer *peerHealth) {
	peer.isSuspected = true
	wakeup.Signal(d.suspicions)
}
