package dialguard

import (
	"context"
	"net/http"
	"net/netip"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/idna"
)

const (
	// proxiedLookupTimeout is short, since a network with a proxy may have no working resolver.
	proxiedLookupTimeout  = time.Second
	proxiedLookupLifetime = 10 * time.Minute
	maxProxiedLookupCount = 1 << 14
)

var (
	// numericHostPattern matches what inet_aton may read as an address, such as 127.1 or 0x7f000001.
	numericHostPattern = regexp.MustCompile(`(^|\.)(0x[0-9a-f]*|[0-9]*)$`)
	// internalHostPattern matches the names that the public DNS never has.
	internalHostPattern = regexp.MustCompile(`^[^.]*$|\.(local|localdomain|internal|lan|home|corp|home\.arpa)$`)
)

// FindProxy is [http.ProxyFromEnvironment] with [Guard.CheckTarget], for a transport that dials with [Guard.WrapDialer].
func (g *Guard) FindProxy(request *http.Request) (*url.URL, error) {
	proxy, err := http.ProxyFromEnvironment(request)
	if err != nil {
		return nil, err
	}
	return proxy, g.CheckTarget(request.Context(), request.URL, proxy)
}

// CheckTarget judges the targets that [Guard.WrapDialer] cannot: one behind proxy, which is nil for a direct
// connection, and a proxy's own address. The proxy resolves a name again, and may get another address.
func (g *Guard) CheckTarget(ctx context.Context, target, proxy *url.URL) error {
	if address := FormatAddress(target); g == nil || g.trustedAddresses[address] || (proxy == nil && !g.proxyAddresses[address]) {
		return nil
	}
	for _, address := range g.lookUpProxiedHost(ctx, target.Hostname()) {
		if err := g.checkAddress(ctx, netip.AddrPortFrom(address, 0).String()); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// lookupCache keeps a resolver's delay out of most requests. It discards all entries together.
type lookupCache struct {
	mutex     sync.Mutex
	expiry    time.Time
	addresses map[string][]netip.Addr
}

func (c *lookupCache) getAddresses(host string) ([]netip.Addr, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Now().After(c.expiry) || len(c.addresses) >= maxProxiedLookupCount {
		c.expiry, c.addresses = time.Now().Add(proxiedLookupLifetime), map[string][]netip.Addr{}
	}
	addresses, isCached := c.addresses[host]
	return addresses, isCached
}

// setAddresses must follow getAddresses.
func (c *lookupCache) setAddresses(host string, addresses []netip.Addr) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.addresses[host] = addresses
}

func (g *Guard) lookUpProxiedHost(ctx context.Context, host string) []netip.Addr {
	addresses, isCached := g.proxiedLookups.getAddresses(host)
	if !isCached {
		addresses = g.predictAddresses(ctx, host)
		if ctx.Err() == nil {
			g.proxiedLookups.setAddresses(host, addresses)
		}
	}
	return addresses
}

// predictAddresses returns the addresses that a proxy is expected to find for host. For a name that does
// not resolve here, it returns an address of the range that its syntax implies, or none.
func (g *Guard) predictAddresses(ctx context.Context, host string) []netip.Addr {
	if ascii, err := idna.Lookup.ToASCII(host); err == nil {
		host = ascii
	}
	if address, err := netip.ParseAddr(host); err == nil {
		return []netip.Addr{address}
	}
	name := strings.TrimSuffix(strings.ToLower(host), ".")
	if isExplicitHost(name) || numericHostPattern.MatchString(name) {
		return []netip.Addr{netip.IPv6Loopback()}
	}
	ctx, cancel := context.WithTimeout(ctx, proxiedLookupTimeout)
	defer cancel()
	if addresses, err := g.lookUpHost(ctx, "ip", host); err == nil {
		return addresses
	}
	if internalHostPattern.MatchString(name) {
		return []netip.Addr{sharedAddressSpace.Addr()}
	}
	return nil
}
