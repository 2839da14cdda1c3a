package httpserver

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
)

// Request is a request and its response. It is valid until its handler returns.
type Request struct {
	exchange
	Context context.Context
	IsHead  bool
	// Path is decoded, and lacks the public URL's prefix.
	Path, RawQuery string
	// Socket is nil if the server does not own the connection.
	Socket *limits.Socket

	server *Server
	// remoteAddress is the other end of the connection, which may be a proxy.
	remoteAddress netip.AddrPort
	// paced is the storage of exchange, after startPacing.
	paced pacedExchange
	// isLast closes the connection after the response.
	isLast bool
}

// IsHTTPS reports whether the server, or by its own account a proxy, has received the request over TLS.
func (r *Request) IsHTTPS() bool {
	return r.server.config.TLS != nil || strings.Contains(strings.ToLower(r.GetHeader("X-Forwarded-Proto")), "https")
}

// StatusError is a refusal with its own HTTP status.
type StatusError struct {
	Status     int
	Message    string
	RetryAfter time.Duration
}

func (e *StatusError) Error() string { return e.Message }

// NewStatusError returns a StatusError, whose message is public.
func NewStatusError(status int, format string, arguments ...any) error {
	return &StatusError{Status: status, Message: fmt.Sprintf(format, arguments...)}
}

// WriteText sends a message that no cache may keep: a missing file may be saved
// in the next epoch, and a retired one published again.
func (r *Request) WriteText(status int, message string) {
	r.AddContentType("text/plain; charset=utf-8")
	r.AddHeader("Cache-Control", "no-store")
	r.WriteHeader(status, int64(len(message)+1))
	if !r.IsHead {
		_, _ = io.WriteString(r, message+"\n") // The server closes a broken connection.
	}
}

// AddContentType also forbids a browser to guess another type.
func (r *Request) AddContentType(contentType string) {
	r.AddHeader("Content-Type", contentType)
	r.AddHeader("X-Content-Type-Options", "nosniff")
}

// RedirectToDirectory appends a slash and query to path. The Location is relative, so it keeps the
// scheme, host and prefix that the client used in front of a proxy.
func (r *Request) RedirectToDirectory(path, query string) {
	location := httpwire.EscapeSegment(path[strings.LastIndexByte(path, '/')+1:]) + "/" + query
	r.AddHeader("Location", location)
	r.WriteText(http.StatusMovedPermanently, location)
}

// allowOtherOrigins lets a script of any origin read the response, whatever its status. Every route is
// public and none uses credentials.
func (r *Request) allowOtherOrigins() {
	r.AddHeader("Access-Control-Allow-Origin", "*")
	r.AddHeader("Access-Control-Expose-Headers", "*")
}

// answerPreflight permits the request fields that need a preflight, such as a suffix range, If-None-Match, or the Content-Type of a POST.
func (r *Request) answerPreflight() {
	r.AddHeader("Access-Control-Allow-Methods", "GET, HEAD")        // POST needs no permission.
	r.AddHeader("Access-Control-Allow-Headers", "*, Authorization") // The wildcard excludes that field.
	r.AddHeader("Access-Control-Max-Age", "86400")
	r.WriteHeader(http.StatusNoContent, -1)
}

// FindClientAddress looks behind the trusted proxies.
func (r *Request) FindClientAddress() netip.AddrPort {
	return findForwardedClient(r.remoteAddress, r.GetHeader("X-Forwarded-For"), r.server.config.TrustedProxies)
}

// findForwardedClient reads forwardedFor from the right, and only as far as trusted proxies wrote it.
func findForwardedClient(client netip.AddrPort, forwardedFor string, trustedProxies []netip.Prefix) netip.AddrPort {
	for forwardedFor != "" && slices.ContainsFunc(trustedProxies, func(prefix netip.Prefix) bool { return prefix.Contains(client.Addr().Unmap()) }) {
		separatorIndex := strings.LastIndexByte(forwardedFor, ',')
		address, err := netip.ParseAddr(strings.TrimSpace(forwardedFor[separatorIndex+1:]))
		if err != nil {
			break
		}
		client, forwardedFor = netip.AddrPortFrom(address, 0), forwardedFor[:max(separatorIndex, 0)]
	}
	return client
}

// identifyClient makes the bounds on each client apply to the one behind the trusted proxies.
func (r *Request) identifyClient() {
	if r.Socket != nil && len(r.server.config.TrustedProxies) > 0 {
		r.Socket.SetClient(r.FindClientAddress().Addr())
	}
}
