package gateway

import (
	"net/netip"
	"slices"
	"strings"
)

func (g *Gateway) findClientAddress(r *request) netip.AddrPort {
	return findForwardedClient(r.remoteAddress, r.requestHeader("X-Forwarded-For"), g.config.TrustedProxies)
}

// findForwardedClient reads forwardedFor from the right, and only as far as trusted proxies wrote it.
func findForwardedClient(client netip.AddrPort, forwardedFor string, trustedProxies []netip.Prefix) netip.AddrPort {
	if len(trustedProxies) == 0 {
		return client
	}
	chain := strings.Split(forwardedFor, ",")
	for _, text := range slices.Backward(chain) {
		isTrusted := slices.ContainsFunc(trustedProxies, func(prefix netip.Prefix) bool { return prefix.Contains(client.Addr().Unmap()) })
		address, err := netip.ParseAddr(strings.TrimSpace(text))
		if !isTrusted || err != nil {
			break
		}
		client = netip.AddrPortFrom(address, 0)
	}
	return client
}
