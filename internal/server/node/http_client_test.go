package node

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// startPrivateService returns a loopback service and the number of connections that it has accepted.
func startPrivateService(t *testing.T) (*httptest.Server, *atomic.Int64) {
	service, connectionCount := httptest.NewUnstartedServer(http.NotFoundHandler()), new(atomic.Int64)
	service.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
		connectionCount.Add(1)
		return ctx
	}
	service.Start()
	t.Cleanup(service.Close)
	return service, connectionCount
}

func TestServerOfAPublicArchiveSendsNoRequestToAnAttestedPrivateURL(t *testing.T) {
	t.Parallel()
	service, connectionCount := startPrivateService(t)
	n := createMachine(t).start(Options{})
	n.waitUntilCertified(0)
	query := download.ObjectQuery{Object: content.DescribeBytes(savedContent), Span: content.Span{Length: content.GroupSize}}
	if err := n.services.Load().downloader.Probe(t.Context(), download.Mirror{URL: service.URL}, query, false); connectionCount.Swap(0) != 0 {
		t.Errorf("an audit's read connected to url=%s, with error=%v", service.URL, err)
	}
	if n.fetchCause(t.Context(), service.URL, n.key.Public()); connectionCount.Load() != 0 {
		t.Errorf("fetchCause connected to url=%s", service.URL)
	}
}

func TestBootstrapFollowsNoRedirect(t *testing.T) {
	t.Parallel()
	service, connectionCount := startPrivateService(t)
	var requestCount atomic.Int64
	listed := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		http.Redirect(writer, request, service.URL, http.StatusFound)
	}))
	t.Cleanup(listed.Close)
	m := createMachine(t)
	m.require(trustfile.File{Genesis: soleArchive.Genesis, ServerURLs: []string{listed.URL}}.Save(m.joinPath("archive.json")))
	m.start(Options{})
	m.waitUntil("a second bootstrap request", func() bool { return requestCount.Load() > 1 })
	if count := connectionCount.Load(); count != 0 {
		t.Errorf("the redirect's target has connectionCount=%d, expected 0", count)
	}
}

func TestMemberCannotDirectAPeerHandshakeToTheLocalMachine(t *testing.T) {
	t.Parallel()
	service, connectionCount := startPrivateService(t)
	n := createMachine(t).start(Options{})
	n.waitUntilCertified(0)
	network, peer := n.services.Load().transport, membershiptest.DeriveKey("peer").Public()
	network.SetAddress(peer, service.Listener.Addr().String())
	_, err := network.Call(t.Context(), peer, gossip.MethodExchange, nil)
	if connectionCount.Load() != 0 {
		t.Errorf("the server connected to a loopback peer address, with error=%v", err)
	}
}
