// Package dialguard keeps the URLs that mirrors supply from reaching the local machine or a private network.
package dialguard

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"
)

const (
	// maxResolvedHostCount bounds the hosts that decide whether an archive is private.
	maxResolvedHostCount = 16
	resolveTimeout       = 5 * time.Second
	// publicResultLifetime is how long an archive counts as public before its hosts are resolved again.
	publicResultLifetime = 10 * time.Second
)

// ErrPrivateAddress is the error of a refused connection.
var ErrPrivateAddress = errors.New("the address is private, and the archive's servers are public; use an archive file that lists this server, or name it with --server")

// sharedAddressSpace is the range of RFC 6598, which carrier NATs and overlay networks use.
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// Guard permits a connection to a private address only if the user has named its host and port, or if the
// archive itself is private. A nil Guard permits every connection.
type Guard struct {
	// PermitsPrivateNetworks limits the refusals to the local machine and link-local addresses. Set it before the first use.
	PermitsPrivateNetworks bool
	// ListVoterPrefixes, if not nil, returns the certified network prefixes of the archive's voters, or none if they
	// are unknown. They classify an archive whose hosts only a proxy resolves. Set it before the first use.
	ListVoterPrefixes func() []netip.Prefix

	archiveHosts     []string
	trustedAddresses map[string]bool
	proxyAddresses   map[string]bool
	proxiedLookups   lookupCache
	lookUpHost       func(ctx context.Context, network, host string) ([]netip.Addr, error)

	resolution singleflight.Group
	// privateArchive is nil unless the archive has been found to be private.
	privateArchive atomic.Pointer[privateArchive]
	foundPublicAt  atomic.Pointer[time.Time]
}

// privateArchive says which addresses an archive may use besides those of private networks.
type privateArchive struct {
	// isExplicit means that most hosts are private without a resolver, which may map a public name to the local machine.
	isExplicit    bool
	hostAddresses []netip.Addr
}

// permitsAddress is false for a nil a. address is unmapped.
func (a *privateArchive) permitsAddress(address netip.Addr) bool {
	if a == nil {
		return false
	}
	// Services for the local machine listen on 127.0.0.1 or ::1, and not on an alias such as Debian's 127.0.1.1.
	isAlias := address.IsLoopback() && address.Is4() && address != netip.AddrFrom4([4]byte{127, 0, 0, 1})
	return a.isExplicit || address.IsGlobalUnicast() || (isAlias && slices.Contains(a.hostAddresses, address))
}

// New returns the Guard of an archive file that lists archiveURLs. It also trusts serverURL, which
// may be empty, and the proxies of HTTP_PROXY and HTTPS_PROXY. It resolves no name.
func New(archiveURLs []string, serverURL string) *Guard {
	guard := &Guard{trustedAddresses: map[string]bool{}, proxyAddresses: map[string]bool{}, lookUpHost: net.DefaultResolver.LookupNetIP}
	for index, rawURL := range append(slices.Clone(archiveURLs), serverURL) {
		parsed, err := url.Parse(rawURL)
		if err != nil || parsed.Host == "" {
			continue
		}
		guard.trustedAddresses[FormatAddress(parsed)] = true
		// An operator's local serverURL says nothing about the archive, unless the file lists no server.
		if index < max(len(archiveURLs), 1) && len(guard.archiveHosts) < maxResolvedHostCount && !slices.Contains(guard.archiveHosts, parsed.Hostname()) {
			guard.archiveHosts = append(guard.archiveHosts, parsed.Hostname())
		}
	}
	for _, scheme := range []string{"http", "https"} {
		if proxy, _ := http.ProxyFromEnvironment(&http.Request{URL: &url.URL{Scheme: scheme, Host: "mirror.invalid"}}); proxy != nil { // A request reports an invalid proxy.
			guard.proxyAddresses[FormatAddress(proxy)] = true
		}
	}
	return guard
}

// FormatAddress returns HOST:PORT, with the scheme's default port.
func FormatAddress(target *url.URL) string {
	switch {
	case target.Port() != "":
		return target.Host
	case target.Scheme == "https":
		return net.JoinHostPort(target.Hostname(), "443")
	case target.Scheme == "socks5", target.Scheme == "socks5h":
		return net.JoinHostPort(target.Hostname(), "1080")
	default:
		return net.JoinHostPort(target.Hostname(), "80")
	}
}

// WrapDialer returns dialer.DialContext, restricted by g. It checks each resolved address before
// any packet is sent to it, so a name cannot change its address after the check.
func (g *Guard) WrapDialer(dialer net.Dialer) func(ctx context.Context, network, address string) (net.Conn, error) {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		guarded := dialer
		if g != nil && !g.trustedAddresses[address] && !g.proxyAddresses[address] {
			guarded.ControlContext = func(ctx context.Context, network, resolved string, socket syscall.RawConn) error {
				if err := g.checkAddress(ctx, resolved); err != nil || dialer.Control == nil {
					return err
				}
				return dialer.Control(network, resolved, socket)
			}
		}
		return guarded.DialContext(ctx, network, address)
	}
}

func (g *Guard) checkAddress(ctx context.Context, resolved string) error {
	address, err := netip.ParseAddrPort(resolved)
	isPermitted := !isPrivate(address.Addr()) || (g.PermitsPrivateNetworks && address.Addr().Unmap().IsGlobalUnicast())
	if err == nil && isPermitted {
		return nil
	}
	if foundAt := g.foundPublicAt.Load(); g.privateArchive.Load() == nil && (foundAt == nil || time.Since(*foundAt) > publicResultLifetime) {
		select {
		case <-g.resolution.DoChan("", func() (any, error) { g.classifyArchive(); return nil, nil }):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	if !g.privateArchive.Load().permitsAddress(address.Addr().Unmap()) {
		return ErrPrivateAddress
	}
	return nil
}

// classifyArchive marks the archive as private if over half of the hosts that resolve have a private address.
// Operators choose their hosts, so one among several decides nothing. If none resolves, the voters' prefixes decide.
func (g *Guard) classifyArchive() {
	ctx, cancel := context.WithTimeout(context.Background(), resolveTimeout)
	defer cancel()
	results := make([][]netip.Addr, len(g.archiveHosts))
	var lookups sync.WaitGroup
	for index, host := range g.archiveHosts {
		lookups.Go(func() {
			if len(g.proxyAddresses) > 0 && internalHostPattern.MatchString(host) {
				results[index] = g.predictAddresses(ctx, host)
			} else if addresses, err := g.lookUpHost(ctx, "ip", host); err == nil {
				results[index] = addresses
			}
		})
	}
	lookups.Wait()
	var resolvedCount, privateCount, explicitCount int
	var hostAddresses []netip.Addr
	for index, addresses := range results {
		resolvedCount += min(len(addresses), 1)
		if !slices.ContainsFunc(addresses, isPrivate) {
			continue
		}
		privateCount++
		if isExplicitHost(g.archiveHosts[index]) {
			explicitCount++
		}
		for _, address := range addresses {
			hostAddresses = append(hostAddresses, address.Unmap())
		}
	}
	if 2*privateCount > resolvedCount {
		g.privateArchive.Store(&privateArchive{isExplicit: 2*explicitCount > resolvedCount, hostAddresses: hostAddresses})
	} else if resolvedCount > 0 {
		g.foundPublicAt.Store(new(time.Now()))
	} else if len(g.proxyAddresses) > 0 && g.areVotersPrivate() {
		g.privateArchive.Store(&privateArchive{})
	}
}

// areVotersPrivate reports whether over half of the voters are in private networks, not counting loopback or link-local ones.
func (g *Guard) areVotersPrivate() bool {
	if g.ListVoterPrefixes == nil {
		return false
	}
	prefixes, privateCount := g.ListVoterPrefixes(), 0
	for _, prefix := range prefixes {
		if isPrivate(prefix.Addr()) && prefix.Addr().IsGlobalUnicast() {
			privateCount++
		}
	}
	return 2*privateCount > len(prefixes)
}

// isExplicitHost reports whether host is an IP address or a localhost name of RFC 6761.
func isExplicitHost(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || strings.HasSuffix("."+strings.TrimSuffix(strings.ToLower(host), "."), ".localhost")
}

func isPrivate(address netip.Addr) bool {
	address = address.Unmap()
	return !address.IsGlobalUnicast() || address.IsPrivate() || sharedAddressSpace.Contains(address)
}
