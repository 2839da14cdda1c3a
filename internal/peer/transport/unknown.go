package transport

import (
	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Limits on the inbound links of keys outside the membership.
const (
	maxUnknownLinkCount   = 8
	unknownLinksPerSecond = 4
)

// unknownLinkLimiter bounds the links that are passed to [Config.OnUnknownPeer].
type unknownLinkLimiter struct {
	rate  *rate.Limiter
	slots chan struct{}
}

func newUnknownLinkLimiter() unknownLinkLimiter {
	return unknownLinkLimiter{rate.NewLimiter(unknownLinksPerSecond, maxUnknownLinkCount), make(chan struct{}, maxUnknownLinkCount)}
}

func (l unknownLinkLimiter) tryAcquire() bool {
	if !l.rate.Allow() {
		return false
	}
	select {
	case l.slots <- struct{}{}:
		return true
	default:
		return false
	}
}

func (l unknownLinkLimiter) release() { <-l.slots }

// serveUnknownLink keeps l open while [Config.OnUnknownPeer] runs, and returns when it has closed.
// Requests on l are refused for as long as its key is outside the membership.
func (t *Transport) serveUnknownLink(l *link) {
	t.attachLink(l)
	t.spawn(func() {
		t.config.OnUnknownPeer(l.ctx, l.peer)
		l.cancel(ErrNotMember) // A peer that has become a member dials again.
	})
	t.runLink(l)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.getPeer(l.peer); p.address == "" && len(p.links) == 0 {
		delete(t.peers, l.peer) // Anyone can create keys.
	}
}

// GetAddress returns the address that [Transport.SetAddress] recorded for key, or the empty string.
func (t *Transport) GetAddress(key signing.PublicKey) string {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if p := t.peers[key]; p != nil {
		return p.address
	}
	return ""
}
