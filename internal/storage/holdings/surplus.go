package holdings

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// Surplus copies leave a quarter of the space available: for the read cache, and for the repairs of a
	// partition, during which too few other holders are visible for an eviction.
	spareDivisor = 4
	// maxHeadroomBytes is about what a link of 500 Mbit/s receives in Policy.UnavailableDelay.
	maxHeadroomBytes = 100 << 30
	// surplusLifetimeFactor times Policy.SurplusDelay is how long a surplus copy stays if no space is needed.
	// Two days save a new transfer for each nightly or weekend outage.
	surplusLifetimeFactor = 48
	// maxEvictionBatchCount bounds the objects that share one reading of the pins.
	maxEvictionBatchCount = 4096
)

// surplusShard is an unassigned shard that is no longer claimed, and whose objects are a cache.
type surplusShard struct {
	retractedAt, evictableAt time.Time
	// isReleasable is false while the shard has too few other holders.
	isReleasable bool
	// wasEvicted means that the remaining objects were pinned, adopted or needed.
	wasEvicted bool
}

// surplusTable retracts unassigned shards, and knows from when their objects may be evicted.
type surplusTable struct {
	*environment
	inventory *inventoryKeeper

	evictTrigger trigger
	// savedRetractionTimes is the content of surplusRecordName. Only the background eviction uses it.
	savedRetractionTimes map[uint32]int64

	// inventory.mutex guards the fields below, since each decision about them depends on the claims.
	retracted   map[uint32]*surplusShard
	isStillSafe func(content.ID) bool
	// loadedRetractionTimes holds the entries of surplusRecordName that are not in retracted yet.
	loadedRetractionTimes map[uint32]int64
	// uploadTimes holds the time of the last receipt for each shard, for Policy.SurplusDelay.
	uploadTimes map[uint32]time.Time
}

// SurplusShards returns, in ascending order, the unassigned shards that may have objects here.
func (t *surplusTable) SurplusShards() (shards []uint32) {
	t.inventory.update(func(c *claims) {
		shards = c.listShards(func(shard uint32) bool { return c.shards[shard]&(isOccupied|isAssigned) == isOccupied })
	})
	return shards
}

// SetReleasableShards names the unassigned shards that have enough other holders, and retracts them. After
// Policy.RetractionDelay their objects yield to any write that needs the space. Only a live, unpinned
// object is deleted, and only if isStillSafe, called just before the unlink, is true.
func (t *surplusTable) SetReleasableShards(releasable attestation.ShardSet, isStillSafe func(content.ID) bool) {
	t.inventory.update(func(c *claims) {
		t.isStillSafe = isStillSafe
		for _, surplus := range t.retracted {
			surplus.isReleasable = false
		}
		now, wasRetracted := time.Now(), c.isRetracted
		for shard := range releasable.All() {
			if int(shard) >= len(c.shards) || c.has(shard, isAssigned) {
				continue
			}
			c.retractShard(shard)
			if t.retracted[shard] == nil {
				t.retracted[shard] = &surplusShard{retractedAt: t.takeRetractionTimeLocked(shard, now), evictableAt: now.Add(t.config.Policy.RetractionDelay)}
			}
			t.retracted[shard].isReleasable = true
		}
		c.isRetracted = wasRetracted // Not urgent: the bytes outlast the next attestations.
	})
	t.inventory.announce()
	t.evictTrigger.fire()
}

// recordReceipt keeps the shards of objects from eviction while auditors may still challenge their receipt.
func (t *surplusTable) recordReceipt(objects []content.Object) {
	now := time.Now()
	t.inventory.update(func(*claims) {
		for _, object := range objects {
			t.uploadTimes[t.getShard(object.ID)] = now
		}
	})
}

// listEvictableShards returns the shards that may be evicted now and that isSelected accepts, oldest first.
func (t *surplusTable) listEvictableShards(isSelected func(*surplusShard) bool) (shards []uint32) {
	t.inventory.mutex.Lock()
	defer t.inventory.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(t.uploadTimes, func(_ uint32, uploadedAt time.Time) bool { return now.Sub(uploadedAt) > t.config.Policy.SurplusDelay })
	for shard, surplus := range t.retracted {
		_, hasRecentUpload := t.uploadTimes[shard]
		if surplus.isReleasable && !now.Before(surplus.evictableAt) && !hasRecentUpload && isSelected(surplus) {
			shards = append(shards, shard)
		}
	}
	slices.SortFunc(shards, func(a, b uint32) int {
		return cmp.Or(t.retracted[a].retractedAt.Compare(t.retracted[b].retractedAt), cmp.Compare(a, b))
	})
	return shards
}

// estimateEvictableBytes takes each shard for complete until an eviction has shown otherwise.
func (t *surplusTable) estimateEvictableBytes() (byteCount int64) {
	for _, shard := range t.listEvictableShards(func(surplus *surplusShard) bool { return !surplus.wasEvicted }) {
		byteCount += t.config.Ledger.ShardSummary(shard).ByteCount
	}
	return byteCount
}

// forgetShardLocked records that a retracted shard has no live object here.
func (t *surplusTable) forgetShardLocked(shard uint32) {
	delete(t.retracted, shard)
	delete(t.loadedRetractionTimes, shard)
	t.inventory.claims.shards[shard] &^= isOccupied
}

// SetAssignedShards names the shards to hold. Each is claimed as soon as it is complete. A shard
// that is no longer assigned stays claimed, and keeps needing its new objects, until
// [Service.SetReleasableShards] names it: it may be the only complete copy.
func (t *surplusTable) SetAssignedShards(assigned attestation.ShardSet) {
	t.inventory.update(func(c *claims) {
		for shard := range uint32(len(c.shards)) {
			c.assign(shard, assigned.Contains(shard))
		}
		maps.DeleteFunc(t.loadedRetractionTimes, func(shard uint32, _ int64) bool { return assigned.Contains(shard) })
		for shard := range t.retracted {
			if c.has(shard, isAssigned) {
				delete(t.retracted, shard)
			}
		}
	})
	t.inventory.scanTrigger.fire()
}

// RetractSurplus stops claiming an unassigned shard, ahead of [Service.DeleteRetracted]. It refuses
// one that had a recent upload, or that may have links, which take no space.
func (t *surplusTable) RetractSurplus(shard uint32) (isRetracted bool) {
	t.inventory.update(func(c *claims) {
		isRetracted = t.isDisplaceableLocked(shard) && !c.has(shard, hasLinks)
		if isRetracted {
			c.retractShard(shard)
		}
	})
	t.inventory.announce()
	return isRetracted
}

// IsRetractable reports whether [Service.RetractSurplus] accepts shard once it is unassigned.
func (t *surplusTable) IsRetractable(shard uint32) (isRetractable bool) {
	t.inventory.update(func(c *claims) {
		isRetractable = c.shards[shard]&(isOccupied|hasLinks) == isOccupied && !t.hasRecentUploadLocked(shard)
	})
	return isRetractable
}

func (t *surplusTable) isDisplaceableLocked(shard uint32) bool {
	return t.inventory.claims.shards[shard]&(isOccupied|isAssigned) == isOccupied && !t.hasRecentUploadLocked(shard)
}

func (t *surplusTable) hasRecentUploadLocked(shard uint32) bool {
	uploadedAt, hasUpload := t.uploadTimes[shard]
	return hasUpload && time.Since(uploadedAt) <= t.config.Policy.SurplusDelay
}
