package governance

import (
	"context"
	"net/netip"
	"strings"
	"testing"
)

// fixedResolver resolves every name to its space-separated addresses.
type fixedResolver string

func (r fixedResolver) LookupNetIP(context.Context, string, string) (addresses []netip.Addr, err error) {
	for text := range strings.FieldsSeq(string(r)) {
		addresses = append(addresses, netip.MustParseAddr(text))
	}
	return addresses, nil
}

func TestFindPrefixUsesOnlyThePublicAddressesOfAName(t *testing.T) {
	for _, test := range []struct {
		host     string
		resolver fixedResolver
		expected string // Empty for an error.
	}{
		{"mirror.example.org", "127.0.1.1", ""},
		{"mirror.example.org", "::ffff:127.0.1.1 ::1 fe80::1 169.254.0.5", ""},
		{"mirror.example.org", "10.0.0.4 172.17.0.2 fd00::2 ::ffff:100.64.0.1", ""},
		{"mirror.example.org", "127.0.1.1 ::ffff:192.0.2.7", "192.0.2.0/24"},
		{"mirror.example.org", "2001:db8:1::1 198.51.100.1 192.0.2.7", "192.0.2.0/24"},
		{"mirror.example.org", "10.0.0.4 2001:db8:1::1", "2001:db8:1::/48"},
		{"10.0.5.4", "", "10.0.5.0/24"},
		{"localhost", "::1", "127.0.0.0/24"},
	} {
		actual, err := FindPrefix(t.Context(), test.resolver, test.host)
		if actual != test.expected || (err == nil) != (test.expected != "") {
			t.Errorf("FindPrefix(%q) with addresses %q = %q, %v, expected %q", test.host, test.resolver, actual, err, test.expected)
		}
	}
}
