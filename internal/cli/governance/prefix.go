package governance

import (
	"context"
	"fmt"
	"net/netip"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// sharedAddressSpace is the range of carrier-grade NAT (RFC 6598), which overlay networks use too.
var sharedAddressSpace = netip.MustParsePrefix("100.64.0.0/10")

// Resolver is implemented by net.Resolver.
type Resolver interface {
	LookupNetIP(ctx context.Context, network, host string) ([]netip.Addr, error)
}

// FindPrefix returns the network prefix under which other servers reach host.
//
// A literal address and "localhost" are taken as given. Of any other name only public addresses
// count: a hosts file or split DNS gives the machine's own name a loopback or private address,
// which unrelated operators have too. The lowest one is used, IPv4 first, whatever their order.
func FindPrefix(ctx context.Context, resolver Resolver, host string) (string, error) {
	if host == "localhost" {
		host = "127.0.0.1"
	}
	if address, err := netip.ParseAddr(host); err == nil {
		return membership.PrefixOf(address), nil
	}
	addresses, err := resolver.LookupNetIP(ctx, "ip", host)
	if err != nil {
		return "", err
	}
	var public []netip.Addr
	for index, address := range addresses {
		addresses[index] = address.Unmap()
		if isPublic(addresses[index]) {
			public = append(public, addresses[index])
		}
	}
	if len(public) == 0 {
		return "", fmt.Errorf("on this machine it resolves to %v and to no public address (see /etc/hosts)", addresses)
	}
	return membership.PrefixOf(slices.MinFunc(public, netip.Addr.Compare)), nil
}

func isPublic(address netip.Addr) bool {
	return address.IsGlobalUnicast() && !address.IsPrivate() && !sharedAddressSpace.Contains(address)
}

// describePrefix marks a prefix that cannot identify an operator on the Internet.
func describePrefix(text string) string {
	if prefix, err := netip.ParsePrefix(text); err == nil && !isPublic(prefix.Addr()) {
		return fmt.Sprintf("network prefix %q (not a public network)", text)
	}
	return fmt.Sprintf("network prefix %q", text)
}
