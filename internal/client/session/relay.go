package session

import (
	"context"
	"crypto/sha256"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// selectRelayFetchBytes bounds the unpopular files that a relay fetches. Their bytes are then sent twice, which gains
// time only in the first read of a client: that has no connection to a holder. See journal/shard-hints.md.
func selectRelayFetchBytes(c *Client) int64 {
	if c.refresher.readCount.Load() <= 1 {
		return schedule.PieceSize
	}
	return 0
}

// PlanRelay makes plan, the lookup of a read of the whole live file of reference, ask for the bytes too. path is
// empty if reference is a hash. lifetime must end with the read, which closes the responses that it has not used.
func (c *Client) PlanRelay(lifetime context.Context, plan *AskPlan, reference, path string) {
	plan.relayLifetime = lifetime
	holders := c.Holders.Load()
	if holders == nil || c.Servers.preferredURL != "" {
		return
	}
	var likelyHolders []download.Mirror
	if path != "" {
		likelyHolders = findLikelyHolders(c, path)
	}
	var region string
	key := sha256.Sum256([]byte(reference)) // All readers of a region choose the same cache for it.
	c.Downloader.UseScheduler(func(scheduler *schedule.Scheduler) {
		plan.Preferred, region = scheduler.FindRelay(time.Now(), key, likelyHolders), scheduler.Region()
	})
	if plan.Preferred == nil {
		plan.relayLifetime = nil
		return
	}
	c.connections.openNext(c, holders.caches[region])
}

// mayRelay reports whether mirror may be asked for bytes. The archive file does not say whether a
// seed is verified, so one is asked only while its answer is also the only source of the holders.
// A hedge asks for none: the reader's own link may be what delays the first response.
func (c *Client) mayRelay(plan AskPlan, mirror *download.Mirror) bool {
	if plan.relayLifetime == nil || (plan.Preferred != nil && plan.Preferred.URL != mirror.URL) {
		return false
	}
	return mirror.Verified && (mirror.ID != signing.PublicKey{} || c.Holders.Load() == nil)
}

// acceptRelay sets v.relay if relay, which may be nil, carries the file that v proves.
func (v *View) acceptRelay(relay *download.Relay, offer *protocol.RelayOffer) {
	if relay == nil || offer == nil || offer.ObjectID != v.FirstEntry().Object.ID {
		return
	}
	if relay.Mirror.ID == (signing.PublicKey{}) {
		relay.Mirror.ID = offer.ServerID
	}
	v.Relay = relay
}
