package gateway

import (
	"crypto/tls"
	"time"

	"golang.org/x/net/http2"
)

// serveHTTP2 reports false unless Config.TLS offers "h2" and the client has chosen it.
func (c *connection) serveHTTP2() bool {
	secured, ok := c.stream.(*tls.Conn)
	if !ok || secured.ConnectionState().NegotiatedProtocol != http2.NextProtoTLS {
		return false
	}
	if c.socket.SetDeadline(time.Time{}) == nil {
		c.socket.markBusy()
		server := &http2.Server{IdleTimeout: idleTimeout}
		server.ServeConn(secured, &http2.ServeConnOpts{Context: c.server.running, Handler: c.server.gateway})
	}
	return true
}
