package holdings

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// evictor deletes surplus copies, when they expire or a write needs their space.
type evictor struct {
	*environment
	inventory *inventoryKeeper
	suspended *suspendedObjects
	losses    *lossTracker
	stateFile *stateFile
	surplus   *surplusTable
	space     *spaceMonitor

	// evictMutex serializes the deletions.
	evictMutex sync.Mutex
}

// DeleteRetracted deletes the live, unpinned objects of a shard that is neither assigned nor claimed, if
// isStillSafe, called just before each unlink, is true. It reports whether no live object remains.
func (e *evictor) DeleteRetracted(shard uint32, isStillSafe func(content.ID) bool) (isEmpty bool, err error) {
	e.evictMutex.Lock()
	defer e.evictMutex.Unlock()
	defer e.space.updateFull()
	var ids []content.ID
	err = e.visitLive(shard, func(record ledger.ObjectRecord, isPresent bool) {
		if isPresent || e.store.MeasureQuarantined(record.Object) > 0 {
			ids = append(ids, record.Object.ID)
		}
	})
	if err != nil {
		return false, err
	}
	isUnused := func() (result bool) {
		e.inventory.update(func(c *claims) { result = e.surplus.isDisplaceableLocked(shard) && !c.has(shard, isClaimed) })
		return result
	}
	removed, err := e.removeSurplus(ids, func(id content.ID) bool { return isUnused() && !e.store.IsAdopted(id) && isStillSafe(id) })
	isEmpty = err == nil && len(removed) == len(ids)
	e.inventory.update(func(c *claims) {
		if isEmpty && !c.has(shard, isAssigned|isClaimed) {
			e.surplus.forgetShardLocked(shard)
		}
	})
	return isEmpty, err
}

// reclaimSpace frees requiredBytes for a write, if it can: first from surplus copies, and then from interrupted uploads.
func (e *evictor) reclaimSpace(requiredBytes int64) {
	e.logFailure("evict surplus copies", e.evictSurplus(requiredBytes))
	if e.space.GetRepairBytes() >= requiredBytes {
		e.suspended.abortIf(func(content.Object, *incomingObject) bool { return e.store.Usage().AvailableBytes < requiredBytes })
	}
}

// evictInBackground deletes the expired surplus copies, and others until the spare share is available.
func (e *evictor) evictInBackground(context.Context) error {
	defer func() { e.logFailure("save the times of surplus copies", e.surplus.saveRetractionTimes()) }()
	isExpired := func(surplus *surplusShard) bool {
		return time.Since(surplus.retractedAt)/surplusLifetimeFactor > e.config.Policy.SurplusDelay // The product may overflow.
	}
	if err := e.evictSelected(math.MaxInt64, isExpired); err != nil {
		return err
	}
	return e.restoreSpareSpace()
}

// restoreSpareSpace evicts before it recomputes [Service.IsFull], so evictable copies never make the server full.
func (e *evictor) restoreSpareSpace() error {
	defer e.space.updateFull()
	usage := e.store.Usage()
	spareBytes := (usage.UsedBytes + usage.AvailableBytes) / spareDivisor
	if usage.AvailableBytes >= spareBytes {
		return nil
	}
	return e.evictSurplus(spareBytes)
}

// evictSurplus deletes surplus shards until requiredBytes are available, or none is left.
func (e *evictor) evictSurplus(requiredBytes int64) error {
	return e.evictSelected(requiredBytes, func(*surplusShard) bool { return true })
}

func (e *evictor) evictSelected(requiredBytes int64, isSelected func(*surplusShard) bool) error {
	e.evictMutex.Lock()
	defer e.evictMutex.Unlock()
	for shards := e.surplus.listEvictableShards(isSelected); len(shards) > 0; {
		deficitBytes := requiredBytes - e.store.Usage().AvailableBytes
		if deficitBytes <= 0 {
			return nil
		}
		var ids []content.ID
		shardCount := 0
		for ; shardCount < len(shards) && deficitBytes > 0 && len(ids) < maxEvictionBatchCount; shardCount++ {
			err := e.visitLive(shards[shardCount], func(record ledger.ObjectRecord, isPresent bool) {
				if isPresent || e.store.MeasureQuarantined(record.Object) > 0 {
					ids = append(ids, record.Object.ID)
					deficitBytes -= record.Object.Size
				}
			})
			if err != nil {
				return err
			}
		}
		if err := e.deleteSurplus(shards[:shardCount], ids); err != nil {
			return err
		}
		shards = shards[shardCount:]
	}
	return nil
}

// deleteSurplus takes the stored objects of shards in ids.
func (e *evictor) deleteSurplus(shards []uint32, ids []content.ID) error {
	removed, err := e.removeSurplus(ids, e.mayEvict)
	remainingCounts := map[uint32]int{}
	for _, id := range ids {
		remainingCounts[e.getShard(id)]++
	}
	for _, id := range removed {
		remainingCounts[e.getShard(id)]--
	}
	e.inventory.update(func(*claims) {
		for _, shard := range shards {
			switch surplus := e.surplus.retracted[shard]; {
			case surplus == nil:
			case err == nil && remainingCounts[shard] == 0:
				e.surplus.forgetShardLocked(shard)
			default:
				surplus.wasEvicted = true
				surplus.evictableAt = time.Now().Add(e.config.Policy.RetractionDelay)
			}
		}
	})
	return err
}

// removeSurplus deletes the unpinned objects among ids, of retracted shards, for which mayRemove is true.
func (e *evictor) removeSurplus(ids []content.ID, mayRemove func(content.ID) bool) (removed []content.ID, err error) {
	// The retraction is durable before the first unlink, so a restart does not claim the shard.
	if err := e.stateFile.saveState(); err != nil {
		return nil, err
	}
	removed, err = e.store.Remove(ids, e.getLedgerEpoch(), e.guardDeletion(func(id content.ID) (bool, error) { return mayRemove(id), nil }, false))
	e.metrics.evictedObjects.Add(float64(len(removed)))
	return removed, e.losses.afterRemoval(removed, err)
}

// mayEvict is the last check before an unlink. The shard may have been assigned since it was listed.
func (e *evictor) mayEvict(id content.ID) bool {
	var isStillSafe func(content.ID) bool
	e.inventory.update(func(*claims) {
		if surplus := e.surplus.retracted[e.getShard(id)]; surplus != nil && !time.Now().Before(surplus.evictableAt) {
			isStillSafe = e.surplus.isStillSafe
		}
	})
	return isStillSafe != nil && !e.store.IsAdopted(id) && isStillSafe(id)
}
