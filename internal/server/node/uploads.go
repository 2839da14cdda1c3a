package node

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/descriptors"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/receiver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/relay"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// uploadService receives uploads, and passes them on to other holders.
type uploadService struct {
	receiver   *receiver.Receiver
	httpClient *http.Client
}

// newUploadService adds its routes.
func newUploadService(n *node, s *Services) *uploadService {
	isPeer := func(key signing.PublicKey) bool {
		_, isActive := s.catalog.FindOperator(key)
		return isActive && key != n.key.Public() && !s.transport.IsBlocked(key)
	}
	findMember := func(key signing.PublicKey) membership.Server {
		members := s.Ledger.Current().Members
		if index, isMember := members.FindServer(key); isMember {
			return members.Servers[index]
		}
		return membership.Server{}
	}
	findPeer := func(serverIndex uint32) (download.Mirror, bool) {
		servers := s.Auditor.Snapshot().Servers
		if uint64(serverIndex) >= uint64(len(servers)) {
			return download.Mirror{}, false
		}
		server := servers[serverIndex]
		return download.Mirror{ID: server.Key, URL: server.PublicURL, Region: findMember(server.Key).Region}, server.PublicURL != "" && isPeer(server.Key)
	}
	isBlocked := func(id content.ID) bool {
		record, _, _ := s.Ledger.LookupID(id) // A new object has no path, and the list may name its ID.
		return s.gateway.Reader.CheckBlocked(lookup.File{Object: content.Object{ID: id}, Path: record.Path}) != nil
	}
	httpClient := &http.Client{CheckRedirect: refuseRedirect, Transport: &http.Transport{
		Proxy: n.guard.FindProxy, DialContext: n.guard.WrapDialer(net.Dialer{}), DisableCompression: true, MaxResponseHeaderBytes: 16 << 10,
		MaxIdleConns: descriptors.GetBudget().IdleConnectionCount, MaxIdleConnsPerHost: 64, IdleConnTimeout: 20 * time.Second,
	}}
	uploads := receiver.New(receiver.Config{
		ArchiveID: s.ArchiveID, Key: n.key, Policy: s.policy, Ledger: s.Ledger, Storage: s.Holdings, Inbound: s.inbound, Logger: n.logger, Metrics: s.metrics,
		Fetcher: &relay.Fetcher{
			ArchiveID: s.ArchiveID, Key: n.key, HTTPClient: httpClient, FindPeer: findPeer, Inbound: s.inbound,
			GetLink: func() (string, int) {
				server := findMember(n.key.Public())
				return server.Region, server.LinkMbit
			},
		},
	})
	s.routes.Handle("POST "+protocol.UploadRoute, uploads)
	s.routes.Handle("POST "+protocol.RelayRoute, relay.NewSource(relay.SourceConfig{
		ArchiveID: s.ArchiveID, Server: n.key.Public(), Offers: &uploads.Offers, Open: s.Holdings.OpenUploaded, IsPeer: isPeer, IsBlocked: isBlocked,
	}))
	return &uploadService{receiver: uploads, httpClient: httpClient}
}

// Run ends the background uploads with ctx.
func (u *uploadService) Run(ctx context.Context) error {
	<-ctx.Done()
	u.receiver.Close()
	u.httpClient.CloseIdleConnections()
	return ctx.Err()
}
