package holdings

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// RetractSurplus stops claiming an unassigned shard, ahead of [Service.DeleteRetracted]. It refuses
// one that had a recent upload, or that may have links, which take no space.
func (s *Service) RetractSurplus(shard uint32) (isRetracted bool) {
	s.inventory.update(func(c *claims) {
		isRetracted = s.isDisplaceableLocked(shard) && !c.has(shard, hasLinks)
		if isRetracted {
			c.retractShard(shard)
		}
	})
	s.inventory.announce()
	return isRetracted
}

// IsRetractable reports whether [Service.RetractSurplus] accepts shard once it is unassigned.
func (s *Service) IsRetractable(shard uint32) (isRetractable bool) {
	s.withLock(func() {
		isRetractable = s.inventory.claims.shards[shard]&(isOccupied|hasLinks) == isOccupied && !s.hasRecentUploadLocked(shard)
	})
	return isRetractable
}

func (s *Service) isDisplaceableLocked(shard uint32) bool {
	return s.inventory.claims.shards[shard]&(isOccupied|isAssigned) == isOccupied && !s.hasRecentUploadLocked(shard)
}

func (s *Service) hasRecentUploadLocked(shard uint32) bool {
	uploadedAt, hasUpload := s.uploadTimes[shard]
	return hasUpload && time.Since(uploadedAt) <= s.config.Policy.SurplusDelay
}

// DeleteRetracted deletes the live, unpinned objects of a shard that is neither assigned nor claimed, if
// isStillSafe, called just before each unlink, is true. It reports whether no live object remains.
func (s *Service) DeleteRetracted(shard uint32, isStillSafe func(content.ID) bool) (isEmpty bool, err error) {
	s.evictMutex.Lock()
	defer s.evictMutex.Unlock()
	defer s.updateFull()
	var ids []content.ID
	err = s.visitLive(shard, func(record ledger.ObjectRecord, isPresent bool) {
		if isPresent || s.store.MeasureQuarantined(record.Object) > 0 {
			ids = append(ids, record.Object.ID)
		}
	})
	if err != nil {
		return false, err
	}
	isUnused := func() (result bool) {
		s.withLock(func() { result = s.isDisplaceableLocked(shard) && !s.inventory.claims.has(shard, isClaimed) })
		return result
	}
	removed, err := s.removeSurplus(ids, func(id content.ID) bool { return isUnused() && !s.store.IsAdopted(id) && isStillSafe(id) })
	isEmpty = err == nil && len(removed) == len(ids)
	s.withLock(func() {
		if isEmpty && !s.inventory.claims.has(shard, isAssigned|isClaimed) {
			s.forgetShardLocked(shard)
		}
	})
	return isEmpty, err
}
