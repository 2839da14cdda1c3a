package holdings

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// maxRecoveryRetryDelay keeps a lasting error from making recoverState read the store continuously.
const maxRecoveryRetryDelay = time.Hour

// recoverState rebuilds what the state file held. It is repeated until it succeeds, also by each start.
func (s *Service) recoverState(ctx context.Context) error {
	if err := errors.Join(s.recoverOccupiedShards(ctx), s.recount(ctx)); err != nil {
		return err
	}
	hasObjects := len(s.listShards(isOccupied)) > 0
	if hasObjects {
		s.treeTrigger.fire()
	}
	if hasObjects && (s.IsFull() || s.IsDraining()) {
		if err := s.recoverClaims(ctx); err != nil {
			return err
		}
	}
	s.withLock(func() { s.needsRecovery, s.claims.isUnsaved = false, true })
	s.announce()
	return nil
}

// recoverOccupiedShards marks the shards that have objects.
func (s *Service) recoverOccupiedShards(ctx context.Context) error {
	for prefix := range objectstore.PrefixCount {
		ids, err := s.store.List(byte(prefix))
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		s.withLock(func() {
			for _, id := range ids {
				s.claims.markOccupied(s.getShard(id))
			}
		})
	}
	return nil
}

// recoverClaims claims the occupied shards, once the ledger has caught up. A full or draining server needs it
// after the loss of its state, since it is assigned no shard that it does not claim, and fetches no new files.
func (s *Service) recoverClaims(ctx context.Context) error {
	if err := s.waitUntilCaughtUp(ctx); err != nil {
		return err
	}
	defer s.announce()
	if err := s.followLedger(ctx); err != nil {
		return err
	}
	shards, epoch, err := s.planRecovery(ctx)
	if err != nil {
		return err
	}
	s.withLock(func() {
		s.claims.epoch, s.claims.isEpochHeld = min(s.claims.epoch, epoch), true
		s.claims.markChanged()
	})
	defer s.updateClaims(func(c *claims) { c.isEpochHeld = false })
	for _, shard := range shards {
		_, _, err := s.scanShardAndApply(shard, 0, func(c *claims, missing missingSet) {
			if c.has(shard, isOccupied) && !c.has(shard, isClaimed) && s.surplus[shard] == nil {
				c.claimStored(shard, missing, maxRecoveredListedCount)
			}
		})
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// planRecovery returns the occupied shards that have a live object or lack none, and the epoch
// through which the complete ones among them have the most objects.
func (s *Service) planRecovery(ctx context.Context) (shards []uint32, bestEpoch uint64, _ error) {
	countChanges := map[uint64]int{} // By epoch, the change in that number of objects.
	for _, shard := range s.listShards(isOccupied) {
		var storedEpochs []uint64
		missingEpoch := uint64(math.MaxUint64)
		err := s.visitLive(shard, func(record ledger.ObjectRecord, isPresent bool) {
			if isPresent {
				storedEpochs = append(storedEpochs, record.AddedEpoch)
			} else {
				missingEpoch = min(missingEpoch, record.AddedEpoch)
			}
		})
		if err := errors.Join(err, ctx.Err()); err != nil {
			return nil, 0, err
		}
		if len(storedEpochs) > 0 || missingEpoch == math.MaxUint64 {
			shards = append(shards, shard)
		}
		for _, epoch := range storedEpochs {
			if epoch < missingEpoch {
				countChanges[epoch]++
				countChanges[missingEpoch]--
			}
		}
	}
	var count, bestCount int
	for _, epoch := range slices.Sorted(maps.Keys(countChanges)) {
		count += countChanges[epoch]
		if count > bestCount {
			bestEpoch, bestCount = epoch, count
		}
	}
	return shards, bestEpoch, nil
}

// claimStored takes the missing objects of a scan. It claims shard if the inventory then lists
// none of them, or the partly claimed shards list at most limit IDs.
func (c *claims) claimStored(shard uint32, missing missingSet, limit int) {
	listedCount := 0
	for _, object := range missing {
		if c.isListed(object) {
			listedCount++
		}
	}
	if listedCount > 0 {
		if c.countPartialMissing()+listedCount > limit {
			return
		}
		c.shards[shard] |= isPartial
	}
	c.shards[shard] = c.shards[shard]&^isIncomplete | isClaimed
	for id, object := range missing {
		c.addMissing(id, object)
	}
	c.markChanged()
}
