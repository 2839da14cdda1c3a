package client

import (
	"context"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/renewal"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// DisableReadHedging keeps a read that a busy machine delays from asking for further mirrors. Call it before the first read.
func (c *Client) DisableReadHedging() {
	c.downloader.Close()
	c.downloader = download.New(download.Options{OnWrongBytes: c.handleWrongBytes, HedgeDelay: time.Minute})
	c.servers.downloader = c.downloader
	c.downloader.UseScheduler(func(scheduler *schedule.Scheduler) { scheduler.SetSeeds(c.servers.seeds) })
}

// ListSearchedServers returns the servers of a search for id, in their order.
func (c *Client) ListSearchedServers(ctx context.Context, id Hash) []download.Mirror {
	return c.locator.ListServers(ctx, content.Object{ID: id})
}

// RefreshHolderMap runs the refresh that reads otherwise start in the background.
func (c *Client) RefreshHolderMap(ctx context.Context) { c.refreshHolderMap(ctx) }

// HasHolderMap reports whether c routes reads by a holder map.
func (c *Client) HasHolderMap() bool { return c.holders.Load() != nil }

// ExpireCertificate has the effect of the wait of a command: the certificate of c ends, once no renewal runs.
func (c *Client) ExpireCertificate() {
	c.lookups.waitOrStart(c.lifetime, certificateKey)()
	c.freshness.useState(func(state *renewal.State) { *state = renewal.State{} })
}

// ListAuditedObjects returns the objects that an audit samples if inventory has every shard.
func (c *Client) ListAuditedObjects(ctx context.Context, inventory attestation.Inventory, options AuditOptions) ([]content.Object, error) {
	var shards []uint32
	for shard := range c.genesis.Policy.ShardCount() {
		shards = append(shards, uint32(shard))
	}
	inventory.Shards = attestation.NewShardSet(shards...)
	return c.listClaimedObjects(ctx, &inventory, options)
}
