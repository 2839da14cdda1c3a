package gateway

import (
	"net/http"
	"net/netip"
	"testing"
)

// A proxy appends the address of its client to whatever that client sent.
func FuzzClientCannotChooseItsForwardedAddress(f *testing.F) {
	f.Add("")
	f.Add("10.0.0.2, 198.51.100.7")
	f.Add("::ffff:10.0.0.2,fe80::1%zone,")
	g := &Gateway{config: Config{TrustedProxies: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}}}
	f.Fuzz(func(t *testing.T, sent string) {
		for remoteAddress, values := range map[string][]string{
			"10.0.0.1:1": {sent + ", 192.0.2.1"}, "10.0.0.1:2": {sent, "192.0.2.1, 10.0.0.2"}, "192.0.2.1:0": {sent},
		} {
			received := &netHTTPExchange{request: &http.Request{Header: http.Header{"X-Forwarded-For": values}}}
			r := &request{exchange: received, remoteAddress: netip.MustParseAddrPort(remoteAddress)}
			if actual, expected := g.findClientAddress(r).String(), "192.0.2.1:0"; actual != expected {
				t.Errorf("findClientAddress(%s, %q) = %s, expected %s", remoteAddress, values, actual, expected)
			}
		}
	})
}
