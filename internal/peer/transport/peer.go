package transport

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// minRedialDelay is how long messages fail without a dial after a failed dial.
	minRedialDelay = 100 * time.Millisecond
	// maxProbeDelay bounds the backoff of the dials that IsReachable starts.
	maxProbeDelay = 30 * time.Second
	// simultaneousOpenWindow is how long two links of one pair count as dialed at the same time.
	simultaneousOpenWindow = 2 * time.Second
	maxLinksPerPeer        = 4
	maxLinksPerOperator    = 256
	// maxClosingLinksPerOperator bounds the links beyond maxLinksPerOperator that have been retired and are still open.
	maxClosingLinksPerOperator = 32
)

var (
	errBlocked   = fmt.Errorf("%w: it is in blocked_servers", ErrUnreachable)
	errNoAddress = fmt.Errorf("%w: no address is known", ErrUnreachable)
	errLinkLimit = errors.New("closed for a newer link")
	errShutdown  = fmt.Errorf("%w: the local server is stopping", ErrUnreachable)
)

// peer is the state of one remote key. Transport.mutex guards it.
type peer struct {
	address string
	// current carries new messages. Other links finish their calls and close.
	current *link
	links   []*link
	// waiting is not nil during a dial.
	waiting *dialQueue

	failureCount int
	failedAt     time.Time
	dialError    error
}

type dialQueue struct {
	messages  []*message
	byteCount int
}

func (t *Transport) getPeer(key signing.PublicKey) *peer {
	if t.peers[key] == nil {
		t.peers[key] = &peer{}
	}
	return t.peers[key]
}

// SetAddress records the host:port at which key is dialed. The handshake checks the key, so
// a wrong address costs only a failed dial.
func (t *Transport) SetAddress(key signing.PublicKey, address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.getPeer(key); p.address != address {
		p.address, p.failureCount, p.dialError = address, 0, nil
	}
}

// SetBlocked replaces the deny list, and closes the links of the keys in it.
func (t *Transport) SetBlocked(keys []signing.PublicKey) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key := range t.blocked {
		if p := t.peers[key]; p != nil {
			p.failureCount, p.dialError = 0, nil
		}
	}
	t.blocked = make(map[signing.PublicKey]bool, len(keys))
	for _, key := range keys {
		t.blocked[key] = true
		if p := t.peers[key]; p != nil {
			for _, link := range p.links {
				link.cancel(errBlocked)
			}
		}
	}
}

// IsBlocked reports whether key is in the deny list.
func (t *Transport) IsBlocked(key signing.PublicKey) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.blocked[key]
}

// IsReachable implements [Network]. For a failed peer it starts a background dial, with
// exponential backoff, so that the answer becomes true again when the peer returns.
func (t *Transport) IsReachable(key signing.PublicKey) bool {
	if key == t.self {
		return true
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[key]
	switch {
	case p == nil || t.blocked[key]:
		return false
	case p.current != nil:
		return true
	case p.address == "":
		return false
	case p.failureCount > 0 && time.Since(p.failedAt) > backoff.ComputeDelay(minRedialDelay, maxProbeDelay, p.failureCount):
		t.startDial(key, p)
	}
	return p.failureCount == 0
}

// route queues m on the peer's link, or behind a dial.
func (t *Transport) route(key signing.PublicKey, m *message) error {
	if len(m.body) > MaxMessageBytes || len(m.name) > maxMethodLength {
		return fmt.Errorf("size=%d and methodLength=%d must be at most %d and %d", len(m.body), len(m.name), MaxMessageBytes, maxMethodLength)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	p := t.peers[key]
	switch {
	case t.blocked[key]:
		return errBlocked
	case p != nil && p.current != nil && p.current.ctx.Err() == nil:
		return p.current.enqueue(m)
	case p == nil || p.address == "":
		return errNoAddress
	case p.dialError != nil && time.Since(p.failedAt) < minRedialDelay:
		return p.dialError
	}
	t.startDial(key, p)
	if p.waiting == nil {
		return errShutdown
	}
	if p.waiting.byteCount+m.countQueuedBytes() > maxLaneBytes {
		return ErrOverloaded
	}
	p.waiting.messages = append(p.waiting.messages, m)
	p.waiting.byteCount += m.countQueuedBytes()
	return nil
}

func (t *Transport) startDial(key signing.PublicKey, p *peer) {
	if p.waiting != nil {
		return
	}
	queue, address := &dialQueue{}, p.address
	started := t.spawn(func() {
		connection, err := t.dialPeer(key, address)
		if err == nil {
			t.serveLink(newLink(t, key, connection, true))
			err = ErrUnreachable // For the queue of a link that was not attached.
		} else {
			t.metrics.failedDials.Inc()
			t.config.Logger.Debug("dial failed", "server", key, "address", address, "error", err)
		}
		t.failDial(p, queue, err)
	})
	if started {
		p.waiting = queue
	}
}

// failDial fails the messages in queue, unless a link has taken them.
func (t *Transport) failDial(p *peer, queue *dialQueue, err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p.waiting != queue {
		return
	}
	p.waiting, p.dialError, p.failedAt = nil, err, time.Now()
	p.failureCount++
	for _, m := range queue.messages {
		m.complete(nil, err)
	}
}

// serveLink reads from l until it closes.
func (t *Transport) serveLink(l *link) {
	t.attachLink(l)
	t.runLink(l)
}

// runLink reads from an attached link until it closes, and then detaches it.
func (t *Transport) runLink(l *link) {
	t.metrics.links.Inc()
	l.run()
	t.metrics.links.Dec()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isThisLink := func(other *link) bool { return other == l }
	p := t.getPeer(l.peer)
	p.links = slices.DeleteFunc(p.links, isThisLink)
	if l.account != nil {
		l.account.links = slices.DeleteFunc(l.account.links, isThisLink)
		l.account.closingLinks = slices.DeleteFunc(l.account.closingLinks, isThisLink)
	}
	if p.current == l {
		p.current, p.failureCount, p.failedAt = nil, 1, time.Now()
	}
}

// attachLink makes l the peer's current link. The newest link wins, since the older one may
// lead to a process that has vanished. After a simultaneous open, both ends keep the link
// that the lower key dialed.
func (t *Transport) attachLink(l *link) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.blocked[l.peer] {
		l.cancel(errBlocked)
		return
	}
	p := t.getPeer(l.peer)
	p.links = appendLink(p.links, l, maxLinksPerPeer, closeEvictedLink)
	l.account = t.findAccount(l.peer)
	if l.account != nil && !l.outbound {
		// A close without a goodbye is a failure, after which IsReachable dials again, and so evicts the next link.
		l.account.links = appendLink(l.account.links, l, maxLinksPerOperator, func(evicted *link) {
			t.retireLinkLocked(evicted)
			l.account.closingLinks = appendLink(l.account.closingLinks, evicted, maxClosingLinksPerOperator, closeEvictedLink)
		})
	}
	previous := p.current
	if previous != nil && previous.ctx.Err() == nil && time.Since(previous.openedAt) < simultaneousOpenWindow &&
		previous.isDialedByLowerKey() && !l.isDialedByLowerKey() {
		l.retire()
		return
	}
	if previous != nil {
		previous.retire()
	}
	p.current, p.failureCount, p.dialError = l, 0, nil
	if p.waiting != nil {
		for _, m := range p.waiting.messages {
			if err := l.enqueue(m); err != nil {
				m.complete(nil, err)
			}
		}
		p.waiting = nil
	}
}

func closeEvictedLink(l *link) { l.cancel(errLinkLimit) }

// appendLink passes the least recently used link to evict, and removes it, if links is at its limit.
func appendLink(links []*link, added *link, limit int, evict func(*link)) []*link {
	if len(links) >= limit {
		evicted := slices.MinFunc(links, func(a, b *link) int { return a.getLastActivity().Compare(b.getLastActivity()) })
		evict(evicted)
		links = slices.DeleteFunc(links, func(l *link) bool { return l == evicted })
	}
	return append(links, added)
}

// retireLink stops routing new messages to l. Its closing then does not mark the peer as failed.
func (t *Transport) retireLink(l *link) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.retireLinkLocked(l)
}

func (t *Transport) retireLinkLocked(l *link) {
	if p := t.getPeer(l.peer); p.current == l {
		p.current = nil
	}
	l.retire()
}
