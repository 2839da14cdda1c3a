package client

import (
	"context"
	"net"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/admin"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/renewal"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// DisableReadHedging keeps a read that a busy machine delays from asking for further mirrors. Call it before the first read.
func (c *Client) DisableReadHedging() { c.DisableReadHedgingWithDialer(nil) }

// DisableReadHedgingWithDialer is DisableReadHedging for a client whose [Options.DialContext] is dial.
func (c *Client) DisableReadHedgingWithDialer(dial func(ctx context.Context, network, address string) (net.Conn, error)) {
	c.session.Downloader.Close()
	c.session.Downloader = download.New(download.Options{DialContext: dial, OnWrongBytes: c.session.HandleWrongBytes, HedgeDelay: time.Minute})
	c.session.Servers.Downloader = c.session.Downloader
	c.session.Downloader.UseScheduler(func(scheduler *schedule.Scheduler) { scheduler.SetSeeds(c.session.Servers.Seeds) })
}

// ListSearchedServers returns the servers of a search for id, in their order.
func (c *Client) ListSearchedServers(ctx context.Context, id Hash) []download.Mirror {
	return c.session.Locator.ListServers(ctx, content.Object{ID: id})
}

// RefreshHolderMap runs the refresh that reads otherwise start in the background.
func (c *Client) RefreshHolderMap(ctx context.Context) { c.session.RefreshHolderMap(ctx) }

// HasHolderMap reports whether c routes reads by a holder map.
func (c *Client) HasHolderMap() bool { return c.session.Holders.Load() != nil }

// ExpireCertificate has the effect of the wait of a command: the certificate of c ends, once no renewal runs.
func (c *Client) ExpireCertificate() {
	c.session.Lookups.WaitOrStart(c.session.Lifetime, session.CertificateKey)()
	c.session.Freshness.UseState(func(state *renewal.State) { *state = renewal.State{} })
}

// ListAuditedObjects returns the objects that an audit samples if inventory has every shard.
func (c *Client) ListAuditedObjects(ctx context.Context, inventory attestation.Inventory, options AuditOptions) ([]content.Object, error) {
	var shards []uint32
	for shard := range c.session.Genesis.Policy.ShardCount() {
		shards = append(shards, uint32(shard))
	}
	inventory.Shards = attestation.NewShardSet(shards...)
	return admin.ListClaimedObjects(ctx, c.session, &inventory, options)
}
