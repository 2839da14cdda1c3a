package gateway

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// findClientAddress returns the client's HOST:PORT, for rate limits. It reads
// X-Forwarded-For from the right, and only as far as trusted proxies wrote it.
func findClientAddress(request *http.Request, trustedProxies []netip.Prefix) string {
	client, err := netip.ParseAddrPort(request.RemoteAddr)
	if err != nil || len(trustedProxies) == 0 {
		return request.RemoteAddr
	}
	chain := strings.Split(strings.Join(request.Header.Values("X-Forwarded-For"), ","), ",")
	for _, text := range slices.Backward(chain) {
		isTrusted := slices.ContainsFunc(trustedProxies, func(prefix netip.Prefix) bool { return prefix.Contains(client.Addr().Unmap()) })
		address, err := netip.ParseAddr(strings.TrimSpace(text))
		if !isTrusted || err != nil {
			break
		}
		client = netip.AddrPortFrom(address, 0)
	}
	return client.String()
}
