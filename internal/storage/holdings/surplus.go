package holdings

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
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

// SurplusShards returns, in ascending order, the unassigned shards that may have objects here.
func (s *Service) SurplusShards() (shards []uint32) {
	s.withLock(func() {
		shards = s.inventory.claims.listShards(func(shard uint32) bool { return s.inventory.claims.shards[shard]&(isOccupied|isAssigned) == isOccupied })
	})
	return shards
}

// SetReleasableShards names the unassigned shards that have enough other holders, and retracts them. After
// Policy.RetractionDelay their objects yield to any write that needs the space. Only a live, unpinned
// object is deleted, and only if isStillSafe, called just before the unlink, is true.
func (s *Service) SetReleasableShards(releasable attestation.ShardSet, isStillSafe func(content.ID) bool) {
	s.inventory.update(func(c *claims) {
		s.isStillSafe = isStillSafe
		for _, surplus := range s.surplus {
			surplus.isReleasable = false
		}
		now, wasRetracted := time.Now(), c.isRetracted
		for shard := range releasable.All() {
			if int(shard) >= len(c.shards) || c.has(shard, isAssigned) {
				continue
			}
			c.retractShard(shard)
			if s.surplus[shard] == nil {
				s.surplus[shard] = &surplusShard{retractedAt: s.takeRetractionTimeLocked(shard, now), evictableAt: now.Add(s.config.Policy.RetractionDelay)}
			}
			s.surplus[shard].isReleasable = true
		}
		c.isRetracted = wasRetracted // Not urgent: the bytes outlast the next attestations.
	})
	s.inventory.announce()
	s.evictTrigger.fire()
}

// HeadroomBytes returns the space that optional copies should leave to uploads and required copies.
func (s *Service) HeadroomBytes() int64 {
	usage := s.store.Usage()
	return min((usage.UsedBytes+usage.AvailableBytes)/spareDivisor, maxHeadroomBytes)
}

// recordUpload keeps the shard of id from eviction while auditors may still challenge a receipt for it.
func (s *Service) recordUpload(id content.ID) {
	s.withLock(func() { s.uploadTimes[s.getShard(id)] = time.Now() })
}

// listEvictableShards returns the shards that may be evicted now and that isSelected accepts, oldest first.
func (s *Service) listEvictableShards(isSelected func(*surplusShard) bool) (shards []uint32) {
	s.inventory.mutex.Lock()
	defer s.inventory.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(s.uploadTimes, func(_ uint32, uploadedAt time.Time) bool { return now.Sub(uploadedAt) > s.config.Policy.SurplusDelay })
	for shard, surplus := range s.surplus {
		_, hasRecentUpload := s.uploadTimes[shard]
		if surplus.isReleasable && !now.Before(surplus.evictableAt) && !hasRecentUpload && isSelected(surplus) {
			shards = append(shards, shard)
		}
	}
	slices.SortFunc(shards, func(a, b uint32) int {
		return cmp.Or(s.surplus[a].retractedAt.Compare(s.surplus[b].retractedAt), cmp.Compare(a, b))
	})
	return shards
}

// estimateEvictableBytes takes each shard for complete until an eviction has shown otherwise.
func (s *Service) estimateEvictableBytes() (byteCount int64) {
	for _, shard := range s.listEvictableShards(func(surplus *surplusShard) bool { return !surplus.wasEvicted }) {
		byteCount += s.config.Ledger.ShardSummary(shard).ByteCount
	}
	return byteCount
}

// evictInBackground deletes the expired surplus copies, and others until the spare share is available.
func (s *Service) evictInBackground(context.Context) error {
	defer func() { s.logFailure("save the times of surplus copies", s.saveRetractionTimes()) }()
	isExpired := func(surplus *surplusShard) bool {
		return time.Since(surplus.retractedAt)/surplusLifetimeFactor > s.config.Policy.SurplusDelay // The product may overflow.
	}
	if err := s.evictSelected(math.MaxInt64, isExpired); err != nil {
		return err
	}
	return s.restoreSpareSpace()
}

// restoreSpareSpace evicts before it recomputes [Service.IsFull], so evictable copies never make the server full.
func (s *Service) restoreSpareSpace() error {
	defer s.updateFull()
	usage := s.store.Usage()
	spareBytes := (usage.UsedBytes + usage.AvailableBytes) / spareDivisor
	if usage.AvailableBytes >= spareBytes {
		return nil
	}
	return s.evictSurplus(spareBytes)
}

// evictSurplus deletes surplus shards until requiredBytes are available, or none is left.
func (s *Service) evictSurplus(requiredBytes int64) error {
	return s.evictSelected(requiredBytes, func(*surplusShard) bool { return true })
}

func (s *Service) evictSelected(requiredBytes int64, isSelected func(*surplusShard) bool) error {
	s.evictMutex.Lock()
	defer s.evictMutex.Unlock()
	for shards := s.listEvictableShards(isSelected); len(shards) > 0; {
		deficitBytes := requiredBytes - s.store.Usage().AvailableBytes
		if deficitBytes <= 0 {
			return nil
		}
		var ids []content.ID
		shardCount := 0
		for ; shardCount < len(shards) && deficitBytes > 0 && len(ids) < maxEvictionBatchCount; shardCount++ {
			err := s.visitLive(shards[shardCount], func(record ledger.ObjectRecord, isPresent bool) {
				if isPresent || s.store.MeasureQuarantined(record.Object) > 0 {
					ids = append(ids, record.Object.ID)
					deficitBytes -= record.Object.Size
				}
			})
			if err != nil {
				return err
			}
		}
		if err := s.deleteSurplus(shards[:shardCount], ids); err != nil {
			return err
		}
		shards = shards[shardCount:]
	}
	return nil
}

// deleteSurplus takes the stored objects of shards in ids.
func (s *Service) deleteSurplus(shards []uint32, ids []content.ID) error {
	removed, err := s.removeSurplus(ids, s.mayEvict)
	remainingCounts := map[uint32]int{}
	for _, id := range ids {
		remainingCounts[s.getShard(id)]++
	}
	for _, id := range removed {
		remainingCounts[s.getShard(id)]--
	}
	s.withLock(func() {
		for _, shard := range shards {
			switch surplus := s.surplus[shard]; {
			case surplus == nil:
			case err == nil && remainingCounts[shard] == 0:
				s.forgetShardLocked(shard)
			default:
				surplus.wasEvicted = true
				surplus.evictableAt = time.Now().Add(s.config.Policy.RetractionDelay)
			}
		}
	})
	return err
}

// removeSurplus deletes the unpinned objects among ids, of retracted shards, for which mayRemove is true.
func (s *Service) removeSurplus(ids []content.ID, mayRemove func(content.ID) bool) (removed []content.ID, err error) {
	// The retraction is durable before the first unlink, so a restart does not claim the shard.
	if err := s.saveState(); err != nil {
		return nil, err
	}
	removed, err = s.store.Remove(ids, s.getLedgerEpoch(), func(id content.ID) (bool, error) { return mayRemove(id), nil })
	s.metrics.evictedObjects.Add(float64(len(removed)))
	return removed, s.afterRemoval(removed, err)
}

// forgetShardLocked records that a retracted shard has no live object here.
func (s *Service) forgetShardLocked(shard uint32) {
	delete(s.surplus, shard)
	delete(s.loadedRetractionTimes, shard)
	s.inventory.claims.shards[shard] &^= isOccupied
}

// mayEvict is the last check before an unlink. The shard may have been assigned since it was listed.
func (s *Service) mayEvict(id content.ID) bool {
	var isStillSafe func(content.ID) bool
	s.withLock(func() {
		if surplus := s.surplus[s.getShard(id)]; surplus != nil && !time.Now().Before(surplus.evictableAt) {
			isStillSafe = s.isStillSafe
		}
	})
	return isStillSafe != nil && !s.store.IsAdopted(id) && isStillSafe(id)
}
