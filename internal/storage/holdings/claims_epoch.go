package holdings

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// advanceInventoryEpoch restores the bound on the list of missing IDs, and advances the inventory's epoch as far
// as that bound allows. It retracts shards that have held the epoch back since before staleTime.
func (c *claims) advanceInventoryEpoch(staleTime time.Time) {
	for shard, oldest := range c.backlog {
		if oldest.since.Before(staleTime) {
			c.retractShard(shard)
		}
	}
	c.boundList(staleTime, isPartial, maxPartialListedCount)
	c.advanceEpoch(max(0, maxListedNewCount-c.boundList(staleTime, 0, maxListedCount)))
}

// boundList retracts, among the shards whose isPartial flag equals partial, those that are stale and then those
// that list the most missing IDs. It returns the number that the others list, which is at most limit.
func (c *claims) boundList(staleTime time.Time, partial shardFlags, limit int) (listedCount int) {
	listedCounts := map[uint32]int{}
	for shard, objects := range c.missing {
		if c.shards[shard]&isPartial != partial {
			continue
		}
		for _, object := range objects {
			if c.isListed(object) {
				listedCounts[shard]++
			} else if object.since.Before(staleTime) {
				c.retractShard(shard)
				delete(listedCounts, shard)
				break
			}
		}
		listedCount += listedCounts[shard]
	}
	if listedCount > limit {
		mostMissingFirst := func(a, b uint32) int { return cmp.Or(listedCounts[b]-listedCounts[a], cmp.Compare(a, b)) }
		for _, shard := range slices.SortedFunc(maps.Keys(listedCounts), mostMissingFirst) {
			if listedCount <= limit {
				break
			}
			listedCount -= listedCounts[shard]
			c.retractShard(shard)
			c.reclaimable[shard] = true
		}
	}
	return listedCount
}

// advanceEpoch moves the epoch forward past at most newCount missing objects.
func (c *claims) advanceEpoch(newCount int) {
	if c.isEpochHeld {
		return
	}
	var addedEpochs []uint64
	for _, objects := range c.missing {
		for _, object := range objects {
			if !c.isListed(object) {
				addedEpochs = append(addedEpochs, object.addedEpoch)
			}
		}
	}
	epoch := c.followedEpoch
	for _, oldest := range c.backlog {
		epoch = min(epoch, oldest.addedEpoch-1)
	}
	if len(addedEpochs) > newCount {
		slices.Sort(addedEpochs)
		epoch = min(epoch, addedEpochs[newCount]-1)
	}
	// An epoch that adds nothing to the claimed shards is not worth an attestation or a write.
	if epoch > c.epoch && (c.coveredThroughEpoch > c.epoch || len(addedEpochs) > 0) {
		c.markChanged()
	}
	c.epoch = max(c.epoch, epoch)
}
