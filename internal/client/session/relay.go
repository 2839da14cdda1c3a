package session

import (
	"cmp"
	"context"
	"crypto/sha256"
	"os"
	"strconv"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// maxRelayFetchBytes bounds the unpopular files that a relay fetches, since their bytes are then sent twice.
// See journal/relayed-lookups.md.
var maxRelayFetchBytes = func() int64 { n, _ := strconv.Atoi(os.Getenv("RELAY_KIB")); return int64(cmp.Or(n, 256)) << 10 }()

// RelayPlan makes the lookup of a read ask for the file's bytes too.
type RelayPlan struct {
	// lifetime ends with the read, which closes the responses that it has not used.
	lifetime context.Context
	// cache, if set, is asked first. All readers of a region choose the same one for a path.
	cache *download.Mirror
}

// PlanRelay returns the plan of a read of the whole live file of reference. lifetime must end with the read.
func (c *Client) PlanRelay(lifetime context.Context, reference string) *RelayPlan {
	plan := &RelayPlan{lifetime: lifetime}
	key := sha256.Sum256([]byte(reference))
	var region string
	c.Downloader.UseScheduler(func(scheduler *schedule.Scheduler) {
		plan.cache, region = scheduler.FindRelay(time.Now(), key), scheduler.Region()
	})
	if holders := c.Holders.Load(); holders != nil && plan.cache != nil {
		for _, cache := range c.connections.selectNext(holders.caches[region]) {
			c.StartBackground(func(ctx context.Context) { openConnection(ctx, c.Downloader, cache) })
		}
	}
	return plan
}

// mayRelay reports whether mirror may be asked for bytes. The archive file does not say whether a
// seed is verified, so one is asked only while its answer is also the only source of the holders.
func (c *Client) mayRelay(mirror *download.Mirror) bool {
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
