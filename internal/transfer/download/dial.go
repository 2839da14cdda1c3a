package download

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/net/proxy"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/dialguard"
)

// endpoint is a parsed mirror URL and the way to reach it.
type endpoint struct {
	url *url.URL
	// proxy is nil for a direct connection.
	proxy *url.URL
	// requestPrefix and requestSuffix surround a request's route. Further fields may follow.
	requestPrefix, requestSuffix string
	// reservedSlots has one element for each pending connection within reservedPendingCount.
	reservedSlots chan struct{}
	// returnedConnections is unbuffered, and passes a connection that has become idle to a waiting dial.
	returnedConnections chan *connection
	// dialedAt is the time of the last successful dial, or nil.
	dialedAt atomic.Pointer[time.Time]
}

func newEndpoint(baseURL string, findProxy func(*http.Request) (*url.URL, error)) (*endpoint, error) {
	parsed, err := url.Parse(baseURL)
	if err != nil {
		return nil, err
	}
	if parsed.Scheme != "http" && parsed.Scheme != "https" || parsed.Host == "" {
		return nil, fmt.Errorf("url=%q must start with http://HOST or https://HOST", baseURL)
	}
	e := &endpoint{url: parsed, reservedSlots: make(chan struct{}, reservedPendingCount), returnedConnections: make(chan *connection)}
	e.proxy, err = findProxy(&http.Request{URL: parsed})
	if err != nil {
		return nil, err
	}
	origin, proxyFields := "", ""
	if e.proxy != nil && !isSOCKS(e.proxy) && parsed.Scheme == "http" {
		origin, proxyFields = "http://"+parsed.Host, formatProxyAuthorization(e.proxy)
	}
	e.requestPrefix = "GET " + origin + strings.TrimRight(parsed.EscapedPath(), "/")
	e.requestSuffix = " HTTP/1.1\r\nHost: " + parsed.Host + "\r\n" + proxyFields
	return e, nil
}

func isSOCKS(proxyURL *url.URL) bool { return strings.HasPrefix(proxyURL.Scheme, "socks5") }

func formatProxyAuthorization(proxyURL *url.URL) string {
	if proxyURL.User == nil {
		return ""
	}
	password, _ := proxyURL.User.Password()
	return "Proxy-Authorization: Basic " + base64.StdEncoding.EncodeToString([]byte(proxyURL.User.Username()+":"+password)) + "\r\n"
}

// dialFunc implements [proxy.Dialer] and [proxy.ContextDialer].
type dialFunc func(ctx context.Context, network, address string) (net.Conn, error)

func (f dialFunc) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return f(ctx, network, address)
}

func (f dialFunc) Dial(network, address string) (net.Conn, error) {
	return f(context.Background(), network, address)
}

// dial connects directly, over IPv6 or IPv4, or through the proxy that
// HTTP_PROXY, HTTPS_PROXY and NO_PROXY select. At the limit of pending connections it may return a reused one.
func (p *connectionPool) dial(ctx context.Context, target *endpoint) (*connection, error) {
	ctx, cancel := context.WithTimeout(ctx, p.stallTimeout)
	defer cancel()
	if err := p.guard.CheckTarget(ctx, target.url, target.proxy); err != nil {
		return nil, err
	}
	release, reused, err := target.acquirePending(ctx)
	if release == nil {
		return reused, err
	}
	fresh, err := p.connect(ctx, target, release)
	if err != nil {
		release()
	}
	return fresh, err
}

// connect opens a connection that calls release when it is no longer pending.
func (p *connectionPool) connect(ctx context.Context, target *endpoint, release func()) (*connection, error) {
	var base *readerSocket
	direct := dialFunc(func(ctx context.Context, network, address string) (net.Conn, error) {
		socket, err := p.dialer(ctx, network, address)
		if err != nil {
			return nil, err
		}
		base = newReaderSocket(socket, release)
		return base, nil
	})
	var dialer proxy.ContextDialer = direct
	firstHop := target.url
	if target.proxy != nil && isSOCKS(target.proxy) {
		socks, err := proxy.FromURL(target.proxy, direct)
		if err != nil {
			return nil, err
		}
		dialer = socks.(proxy.ContextDialer)
	} else if target.proxy != nil {
		firstHop = target.proxy
	}
	socket, err := dialer.DialContext(ctx, "tcp", dialguard.FormatAddress(firstHop))
	if err != nil {
		return nil, err
	}
	c := &connection{socket: base, stream: socket, endpoint: target, stallTimeout: p.stallTimeout}
	openConnectionCount.Add(1)
	stopWatching := context.AfterFunc(ctx, c.close)
	err = secureConnection(c, p.tlsConfig, firstHop)
	if err == nil && firstHop != target.url && target.url.Scheme == "https" {
		err = openTunnel(c.stream, target)
		if err == nil {
			err = secureConnection(c, p.tlsConfig, target.url)
		}
	}
	if !stopWatching() {
		err = fmt.Errorf("connect: %w", ctx.Err())
	}
	if err != nil {
		c.close()
		return nil, err
	}
	target.dialedAt.Store(new(time.Now()))
	return c, nil
}

// secureConnection starts TLS on c if peer's scheme is https.
func secureConnection(c *connection, config *tls.Config, peer *url.URL) error {
	if peer.Scheme != "https" {
		return nil
	}
	config = config.Clone()
	if config.ServerName == "" {
		config.ServerName = peer.Hostname()
	}
	secured := tls.Client(c.stream, config)
	c.stream = secured
	return secured.Handshake()
}

func openTunnel(stream net.Conn, target *endpoint) error {
	address := dialguard.FormatAddress(target.url)
	if _, err := fmt.Fprintf(stream, "CONNECT %s HTTP/1.1\r\nHost: %[1]s\r\n%s\r\n", address, formatProxyAuthorization(target.proxy)); err != nil {
		return err
	}
	// The mirror sends nothing before the TLS handshake, so no byte stays in the buffer.
	reader := bufio.NewReader(io.LimitReader(stream, maxResponseHeaderBytes))
	response, err := http.ReadResponse(reader, &http.Request{Method: http.MethodConnect}) //nolint:bodyclose // The body is the tunnel.
	if err == nil && response.StatusCode != http.StatusOK {
		err = &StatusError{Status: response.StatusCode}
	}
	if err != nil {
		return fmt.Errorf("proxy %s: %v", target.proxy.Redacted(), err) //nolint:errorlint // A proxy's status is not the mirror's.
	}
	return nil
}
