package node

import (
	"net"
	"net/http"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/dialguard"
)

// newHTTPClient returns the client for occasional requests to other servers. It follows no redirect.
func newHTTPClient(guard *dialguard.Guard) *http.Client {
	return &http.Client{
		CheckRedirect: refuseRedirect,
		Transport:     &http.Transport{Proxy: guard.FindProxy, DialContext: guard.WrapDialer(net.Dialer{}), DisableKeepAlives: true},
	}
}

func refuseRedirect(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
