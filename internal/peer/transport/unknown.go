package transport

import (
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Limits on the inbound links of keys outside the membership.
const (
	maxUnknownLinkCount   = 8
	unknownLinksPerSecond = 4
)

// unknownLinkLimiter bounds the links that are passed to [Transport.OnUnknownPeer].
// A prefix has one at a time and one a second, so that it cannot keep out the servers from which a
// restored one learns of the archive. Loopback is exempt: behind a local TCP proxy, every peer has that address.
type unknownLinkLimiter struct {
	rate  *rate.Limiter
	slots chan struct{}
	// busyPrefixes has each netip.Prefix with an open or recent link.
	busyPrefixes *sync.Map
}

func newUnknownLinkLimiter() unknownLinkLimiter {
	return unknownLinkLimiter{rate.NewLimiter(unknownLinksPerSecond, maxUnknownLinkCount), make(chan struct{}, maxUnknownLinkCount), &sync.Map{}}
}

func (l unknownLinkLimiter) tryAcquire(prefix netip.Prefix) bool {
	if _, isBusy := l.busyPrefixes.LoadOrStore(prefix, true); isBusy && prefix.IsValid() && !prefix.Addr().IsLoopback() && !prefix.Addr().IsUnspecified() {
		return false
	}
	if l.rate.Allow() {
		select {
		case l.slots <- struct{}{}:
			return true
		default:
		}
	}
	l.busyPrefixes.Delete(prefix)
	return false
}

func (l unknownLinkLimiter) release(prefix netip.Prefix) {
	<-l.slots
	time.AfterFunc(time.Second, func() { l.busyPrefixes.Delete(prefix) })
}

// serveUnknownLink keeps l open while [Transport.OnUnknownPeer] runs, and returns when it has closed.
// Requests on l are refused for as long as its key is outside the membership.
func (t *Transport) serveUnknownLink(l *link) {
	t.attachLink(l)
	t.spawn(func() {
		defer l.cancel(ErrNotMember) // A peer that has become a member dials again.
		defer t.recoverPanic(l.peer, new(error))
		t.OnUnknownPeer(l.ctx, l.peer)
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
