package client

import (
	"context"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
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

// DetectIsolation runs the probes of a read that waits for a confirmation.
func (c *Client) DetectIsolation(ctx context.Context) bool {
	return c.detectIsolation(ctx, protocol.Query{Paths: []string{probePath}})
}

// ProbeTimeout bounds one of those probes.
const ProbeTimeout = probeTimeout

// MaxReadLookupCount is the limit on the concurrent lookups of reads.
const MaxReadLookupCount = maxReadLookupCount

// CountDistrustedMirrors returns the number of mirrors that c has seen make a false claim.
func (c *Client) CountDistrustedMirrors() (mirrorCount int) {
	for range c.falseClaims.Range {
		mirrorCount++
	}
	return mirrorCount
}

// AgeFailedConfirmation moves the last failed confirmation into the past by duration.
func (c *Client) AgeFailedConfirmation(duration time.Duration) {
	c.epochs.unconfirmedAt.Store(new(c.epochs.unconfirmedAt.Load().Add(-duration)))
}

// IsRetryingConfirmation reports whether a confirmation runs in the background.
func (c *Client) IsRetryingConfirmation() bool { return c.epochs.isRetrying.Load() }

// MarkUnconfirmed records a failed confirmation.
func (c *Client) MarkUnconfirmed() { c.markUnconfirmed() }

// ExpireConfirmation has the effect of an epoch interval without a confirmation.
func (c *Client) ExpireConfirmation() { c.epochs.confirmedAt.Store(nil) }

// ListAuditedObjects returns the objects that an audit samples if inventory has every shard.
func (c *Client) ListAuditedObjects(ctx context.Context, inventory attestation.Inventory, options AuditOptions) ([]content.Object, error) {
	var shards []uint32
	for shard := range c.genesis.Policy.ShardCount() {
		shards = append(shards, uint32(shard))
	}
	inventory.Shards = attestation.NewShardSet(shards...)
	return c.listClaimedObjects(ctx, &inventory, options)
}
