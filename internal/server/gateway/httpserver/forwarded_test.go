package httpserver

import (
	"net/http"
	"net/netip"
	"testing"
)

func TestForwardedAddressIsBelievedOnlyFromTrustedProxies(t *testing.T) {
	trusted := []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}
	for _, test := range []struct{ remote, forwarded, expected string }{
		{"192.0.2.1:5", "198.51.100.1", "192.0.2.1:5"},
		{"10.0.0.1:5", "", "10.0.0.1:5"},
		{"10.0.0.1:5", "203.0.113.9, 2001:db8::1, 10.0.0.2", "[2001:db8::1]:0"},
	} {
		if actual := findForwardedClient(netip.MustParseAddrPort(test.remote), test.forwarded, trusted); actual.String() != test.expected {
			t.Errorf("findForwardedClient(%+v) = %s", test, actual)
		}
	}
}

// A proxy appends the address of its client to whatever that client sent.
func FuzzClientCannotChooseItsForwardedAddress(f *testing.F) {
	f.Add("")
	f.Add("10.0.0.2, 198.51.100.7")
	f.Add("::ffff:10.0.0.2,fe80::1%zone,")
	server := &Server{config: Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}}}
	f.Fuzz(func(t *testing.T, sent string) {
		for remoteAddress, values := range map[string][]string{
			"10.0.0.1:1": {sent + ", 192.0.2.1"}, "10.0.0.1:2": {sent, "192.0.2.1, 10.0.0.2"}, "192.0.2.1:0": {sent},
		} {
			received := &netHTTPExchange{request: &http.Request{Header: http.Header{"X-Forwarded-For": values}}}
			r := &Request{server: server, exchange: received, remoteAddress: netip.MustParseAddrPort(remoteAddress)}
			if actual, expected := r.FindClientAddress().String(), "192.0.2.1:0"; actual != expected {
				t.Errorf("findClientAddress(%s, %q) = %s, expected %s", remoteAddress, values, actual, expected)
			}
		}
	})
}
