package dialguard

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"syscall"
)

// ErrLocalPeerAddress is the error of a refused peer connection.
var ErrLocalPeerAddress = errors.New("the address is loopback or link-local, and this server's peer.address is not")

// hostNameAlias is the address that Debian gives a machine's own name, even a public one. It reaches
// no service that listens only on 127.0.0.1 or ::1.
var hostNameAlias = netip.AddrFrom4([4]byte{127, 0, 1, 1})

// PeerGuard keeps peer connections from loopback and link-local addresses, unless the server is itself
// dialed at one. Private networks are permitted, since a public archive may run its peer links there.
type PeerGuard struct {
	ownHost    string
	lookUpHost func(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// NewPeerGuard returns the PeerGuard of a server that attests ownAddress, a HOST:PORT.
func NewPeerGuard(ownAddress string) *PeerGuard {
	host, _, _ := net.SplitHostPort(ownAddress) // An empty host resolves to nothing.
	return &PeerGuard{ownHost: host, lookUpHost: net.DefaultResolver.LookupNetIP}
}

// CheckConnection is a [net.Dialer.ControlContext].
func (g *PeerGuard) CheckConnection(ctx context.Context, _, resolved string, _ syscall.RawConn) error {
	parsed, _ := netip.ParseAddrPort(resolved) // An empty host means the local machine.
	target := parsed.Addr().Unmap()
	if target.IsGlobalUnicast() || target == hostNameAlias {
		return nil
	}
	ownAddresses, err := g.lookUpHost(ctx, "ip", g.ownHost)
	if err == nil && slices.ContainsFunc(ownAddresses, func(own netip.Addr) bool {
		return !own.IsGlobalUnicast() && (own.Unmap() != hostNameAlias || isExplicitHost(g.ownHost))
	}) {
		return nil
	}
	return ErrLocalPeerAddress
}
