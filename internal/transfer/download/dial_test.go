package download

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestReadsGoThroughAnAuthenticatingProxy(t *testing.T) {
	object := newTestObject(50_000)
	handler := object.newHandler(t, new(mockMirror), sendBody)
	secured := httptest.NewTLSServer(handler)
	t.Cleanup(secured.Close)
	var tunnelCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.Header.Get("Proxy-Authorization") != "Basic dXNlcjpwYXNz":
			writer.WriteHeader(http.StatusProxyAuthRequired)
		case request.Method == http.MethodGet && request.URL.Host == "mirror.invalid":
			handler.ServeHTTP(writer, request)
		case request.Method == http.MethodConnect && request.Host == secured.Listener.Addr().String():
			tunnelCount.Add(1)
			relayTunnel(t, writer, request.Host)
		default:
			t.Errorf("the proxy received %s %s", request.Method, request.RequestURI)
		}
	}))
	t.Cleanup(proxy.Close)
	roots := x509.NewCertPool()
	roots.AddCert(secured.Certificate())
	downloader := newTestDownloader(t, Options{TLS: &tls.Config{RootCAs: roots}})
	downloader.pool.findProxy = http.ProxyURL(&url.URL{Scheme: "http", User: url.UserPassword("user", "pass"), Host: proxy.Listener.Addr().String()})
	for range 3 {
		expectWholeRead(t, downloader, object, Mirror{URL: "http://mirror.invalid"})
		expectWholeRead(t, downloader, object, Mirror{URL: secured.URL})
	}
	if actual := tunnelCount.Load(); actual != 1 {
		t.Errorf("%d tunnels for 3 reads in a row, expected 1", actual)
	}
}

func relayTunnel(t *testing.T, writer http.ResponseWriter, address string) {
	upstream, err := net.Dial("tcp", address)
	if err != nil {
		t.Error(err)
		return
	}
	client, _, _ := http.NewResponseController(writer).Hijack()
	_, _ = io.WriteString(client, "HTTP/1.1 200 OK\r\n\r\n")
	go func() { _, _ = io.Copy(client, upstream) }()
	_, _ = io.Copy(upstream, client)
	_, _ = upstream.Close(), client.Close()
}

func TestProbeFailsAMirrorThatAcceptsNoNewConnection(t *testing.T) {
	object := newTestObject(1000)
	server := httptest.NewServer(object.newHandler(t, new(mockMirror), sendBody))
	t.Cleanup(server.Close)
	downloader, mirror := newTestDownloader(t, Options{}), Mirror{URL: server.URL}
	query := ObjectQuery{Object: object.Object}
	query.Span.Length = object.Size
	require.NoError(t, downloader.Probe(t.Context(), mirror, query, false))
	_ = server.Listener.Close()
	downloader.pool.endpoints[server.URL].dialedAt.Store(new(time.Now().Add(-probeDialInterval)))
	if downloader.Probe(t.Context(), mirror, query, false) == nil {
		t.Error("Probe passed on an old connection")
	}
}

func TestProbeFollowsAChangedAddress(t *testing.T) {
	object := newTestObject(1000)
	former, current := httptest.NewServer(object.newHandler(t, new(mockMirror), sendBody)), httptest.NewServer(http.NotFoundHandler())
	t.Cleanup(former.Close)
	t.Cleanup(current.Close)
	var resolved atomic.Pointer[httptest.Server]
	downloader := newTestDownloader(t, Options{DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, resolved.Load().Listener.Addr().String())
	}})
	query := ObjectQuery{Object: object.Object}
	query.Span.Length = object.Size
	for _, server := range []*httptest.Server{former, current} {
		resolved.Store(server)
		if err := downloader.Probe(t.Context(), Mirror{URL: former.URL}, query, false); (err == nil) != (server == former) {
			t.Fatalf("Probe = %v with isMirror=%t", err, server == former)
		}
		downloader.pool.endpoints[former.URL].dialedAt.Store(new(time.Now().Add(-probeDialInterval)))
	}
}
