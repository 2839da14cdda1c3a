package holdings

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// lossTracker enters each object that arrives or disappears in the claims, and tells the repairer what is missing.
type lossTracker struct {
	*environment
	inventory *inventoryKeeper
	links     *linkGuard

	claimScanTrigger trigger

	// inventory.mutex guards the fields below.
	// claimScanRequestCount counts the requests for scanClaimedObjects that no finished scan has followed.
	claimScanRequestCount int
	// quarantinedIDs holds the live objects in the quarantine of a full or draining server, as of the collector's last pass.
	quarantinedIDs map[content.ID]bool
}

// IncompleteShards returns, in ascending order, the assigned or claimed shards that are known to
// lack objects. It does no I/O. It is empty until the adopted trees have been read.
func (t *lossTracker) IncompleteShards() (shards []uint32) {
	if t.links.isAdopting.Load() {
		return nil
	}
	t.inventory.update(func(c *claims) {
		shards = slices.Collect(maps.Keys(c.shortfalls)) // The repairer polls this, and a lookup for each shard would be most of its cost.
		for shard, flags := range c.shards {
			if flags&isIncomplete != 0 {
				shards = append(shards, uint32(shard))
			}
		}
	})
	slices.Sort(shards)
	return slices.Compact(shards)
}

// MissingObjects scans shard and returns up to limit of the live objects that the store lacks and has
// the space for. If there are none and the shard is assigned, it is claimed before the call returns.
func (t *lossTracker) MissingObjects(shard uint32, limit int) ([]content.Object, error) {
	if int(shard) >= t.config.Policy.ShardCount() {
		return nil, fmt.Errorf("list missing objects: shard=%d must be less than %d", shard, t.config.Policy.ShardCount())
	}
	objects, wasCovered, err := t.inventory.scanShard(shard, limit)
	t.inventory.announce()
	if wasCovered {
		t.requestClaimScan()
	}
	return objects, err
}

// HasSkippedObjects reports whether the last [Service.MissingObjects] of shard left out an object for its size.
func (t *lossTracker) HasSkippedObjects(shard uint32) (hasSkipped bool) {
	t.inventory.update(func(c *claims) { hasSkipped = c.skipped[shard] })
	return hasSkipped
}

// MeasureMissing returns the space of the objects that scans have found missing in a claimed shard. It does no I/O.
func (t *lossTracker) MeasureMissing(shard uint32) (byteCount int64) {
	t.inventory.update(func(c *claims) {
		for _, object := range cmp.Or(c.shortfalls[shard], &shortfall{}).objects {
			byteCount += object.byteCount
		}
	})
	return byteCount
}

// ListLostObjects returns the missing objects of claimed shards that this server has held, and while it is full or draining,
// the quarantined ones of any shard. It may repeat an ID. It does no I/O.
func (t *lossTracker) ListLostObjects() (ids []content.ID) {
	if t.links.isAdopting.Load() {
		return nil
	}
	t.inventory.update(func(c *claims) {
		ids = slices.Collect(maps.Keys(t.quarantinedIDs))
		for _, lacked := range c.shortfalls {
			for id, object := range lacked.objects {
				if object.isLost {
					ids = append(ids, id)
				}
			}
		}
	})
	return ids
}

// recordStored enters an object that was just renamed to its final name. The caller holds the mutex.
func (t *lossTracker) recordStored(id content.ID) {
	t.inventory.recordStored(id)
	delete(t.quarantinedIDs, id)
}

// recordLoss makes the inventory stop covering id, whose file is absent or was quarantined.
func (t *lossTracker) recordLoss(id content.ID, cause error) error {
	if errors.Is(cause, objectstore.ErrDamaged) {
		t.metrics.damagedObjects.Inc()
		t.logger.Warn("damaged object was quarantined", "id", id, "error", cause)
	}
	wasCovered, err := t.inventory.retractObject(id)
	if wasCovered {
		t.logger.Warn("claimed object is lost and will be fetched again", "id", id, "error", cause)
		t.requestClaimScan()
	}
	return err
}

// afterRemoval retracts an object that became live between the decision and the unlink.
func (t *lossTracker) afterRemoval(removed []content.ID, err error) error {
	t.metrics.deletedObjects.Add(float64(len(removed)))
	for _, id := range removed {
		t.inventory.update(func(*claims) { delete(t.quarantinedIDs, id) })
		_, retractErr := t.inventory.retractObject(id)
		err = errors.Join(err, retractErr)
	}
	if len(removed) > 0 {
		t.inventory.update(func(c *claims) { c.isUnsaved = true })
	}
	return err
}

// requestClaimScan starts scanClaimedObjects, in this process or else in the next one.
func (t *lossTracker) requestClaimScan() {
	t.inventory.update(func(c *claims) { t.claimScanRequestCount, c.isUnsaved = t.claimScanRequestCount+1, true })
	t.claimScanTrigger.fire()
}

// recordLink enters a new link. The scan clears hasLinks again if the archive lacks that file.
func (t *lossTracker) recordLink(id content.ID) {
	t.inventory.update(func(c *claims) {
		shard := t.getShard(id)
		t.recordStored(id)
		c.setAttestedFlag(shard, hasLinks, true)
		if c.has(shard, isClaimed) {
			c.shards[shard] |= needsScan
		}
	})
}

// findQuarantined sets quarantinedIDs. The claims forget the losses of a retracted shard, and no repair assigns it to a full or draining server.
func (t *lossTracker) findQuarantined(isFullOrDraining bool) error {
	ids := map[content.ID]bool{}
	for prefix := 0; prefix < objectstore.PrefixCount && isFullOrDraining; prefix++ {
		quarantined, err := t.store.ListQuarantined(byte(prefix))
		if err != nil {
			return err
		}
		for _, id := range quarantined {
			record, isKnown, err := t.config.Ledger.LookupID(id)
			if err != nil {
				return err
			}
			if isKnown && record.IsLive() && t.store.MeasureQuarantined(record.Object) > 0 {
				ids[id] = true
			}
		}
	}
	t.inventory.update(func(*claims) { t.quarantinedIDs = ids })
	return nil
}
