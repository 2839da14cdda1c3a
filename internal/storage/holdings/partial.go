package holdings

import (
	"maps"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

// maxPartialListedCount bounds the missing IDs of the partly claimed shards. The rest of the list is for the
// other shards, and for newly added files.
const maxPartialListedCount = attestation.MaxMissingCount - maxListedCount - maxListedNewCount

// maxRecoveredListedCount is the share of that for shards that are claimed again. The rest is for first copies.
const maxRecoveredListedCount = maxPartialListedCount / 2

// ClaimPartially claims an assigned shard whose remaining objects no server can supply, and lists those as
// missing, so that the stored ones are audited and counted. It does nothing if the list has no room, or the
// inventory's epoch is behind those objects. Half of the room is kept for claims with isFirstCopy.
func (s *Service) ClaimPartially(shard uint32, isFirstCopy bool) (hasClaim bool, err error) {
	limit := maxPartialListedCount
	if !isFirstCopy {
		limit /= 2
	}
	defer s.announce()
	_, _, err = s.scanShardAndApply(shard, 0, func(c *claims, missing missingSet) {
		c.claimPartially(shard, missing, limit)
		hasClaim = c.has(shard, isClaimed)
	})
	return hasClaim, err
}

// claimPartially follows applyScan with the same missing. It claims an incomplete shard if the partly claimed
// shards then list at most limit IDs, and if no missing object would hold the inventory's epoch back.
func (c *claims) claimPartially(shard uint32, missing missingSet, limit int) {
	if !c.has(shard, isIncomplete) || !c.has(shard, isOccupied) || c.countPartialMissing()+len(missing) > limit {
		return
	}
	for _, object := range missing {
		if !c.isListed(object) {
			return
		}
	}
	c.shards[shard] = c.shards[shard]&^isIncomplete | isClaimed | isPartial
	c.missing[shard], c.missingCount = maps.Clone(missing), c.missingCount+len(missing)
	c.markChanged()
}

// countPartialMissing returns the number of missing IDs of the partly claimed shards.
func (c *claims) countPartialMissing() (count int) {
	for shard, objects := range c.missing {
		if c.has(shard, isPartial) {
			count += len(objects)
		}
	}
	return count
}

// skipOversized ends applyScan. It claims a shard that lacks only oversized objects, so that they block no other.
func (c *claims) skipOversized(shard uint32, missing missingSet) {
	oversizedCount := 0
	for _, object := range missing {
		if object.isOversized {
			oversizedCount++
		}
	}
	c.setAttestedFlag(shard, hasOversized, oversizedCount > 0 && c.has(shard, isAssigned|isClaimed))
	switch {
	case oversizedCount == 0:
	case c.has(shard, isClaimed):
		c.shards[shard] |= isPartial
	case oversizedCount == len(missing):
		c.claimPartially(shard, missing, maxPartialListedCount)
	}
}
