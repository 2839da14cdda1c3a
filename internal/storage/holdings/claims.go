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
	// maxListedCount bounds the missing IDs in an inventory, apart from those of partial claims. Past it, whole shards are retracted.
	maxListedCount = min(attestation.MaxMissingCount, 64)
	// maxListedNewCount is the length of that list up to which it takes newly added files. Past
	// it the inventory's epoch stays behind instead, which leaves room in the list for damage.
	maxListedNewCount = maxListedCount / 4
	// maxTrackedCount is the number of missing objects from which newly added ones are recorded
	// by shard instead of by ID.
	maxTrackedCount = 1024
)

// shardFlags is the state of one shard.
type shardFlags uint8

const (
	// isClaimed: every live object added up to followedEpoch is stored, or is in missing or backlog.
	isClaimed shardFlags = 1 << iota
	// isOccupied: the shard may have stored objects.
	isOccupied
	// isAssigned: the repairer has assigned the shard to this server.
	isAssigned
	// isIncomplete: the shard is assigned and unclaimed, and its last scan found missing objects.
	isIncomplete
	// needsScan: the shard lacked objects at its last scan, or had none, and may be complete.
	needsScan
	// isPartial: the shard was claimed with missing objects, which count against maxPartialListedCount.
	isPartial

	savedFlags = isClaimed | isOccupied
)

// missingObject is a live object that the store lacks.
type missingObject struct {
	addedEpoch uint64
	since      time.Time
}

type missingSet = map[content.ID]missingObject

// claims derives the inventory from what scans found. It does no I/O and has no clock. Its size
// depends on the number of shards and of missing objects, never on the number stored.
type claims struct {
	shardBits int
	shards    []shardFlags
	// followedEpoch is the last epoch whose additions were looked for in the claimed shards.
	followedEpoch uint64
	// epoch is the inventory's epoch. It never decreases and is at most followedEpoch.
	epoch uint64
	// missing has entries for claimed shards only.
	missing      map[uint32]missingSet
	missingCount int
	// backlog has the oldest missing object of each claimed shard that lacks more than missing
	// names. Only a scan clears an entry, and the inventory's epoch stays before it.
	backlog map[uint32]missingObject
	// inventory caches the result of getInventory, and is nil after a change.
	inventory *attestation.Inventory

	// isChanged, isRetracted and isUnsaved accumulate until the service resets them.
	isChanged, isRetracted, isUnsaved bool
	// coveredThroughEpoch is the newest added epoch of an object found in a claimed shard.
	coveredThroughEpoch uint64
}

func newClaims(shardBits int) *claims {
	return &claims{shardBits: shardBits, shards: make([]shardFlags, 1<<shardBits), missing: map[uint32]missingSet{}, backlog: map[uint32]missingObject{}}
}

func (c *claims) has(shard uint32, flags shardFlags) bool { return c.shards[shard]&flags != 0 }

func (c *claims) markChanged() { c.isChanged, c.isUnsaved, c.inventory = true, true, nil }

func (c *claims) markOccupied(shard uint32) {
	c.isUnsaved = c.isUnsaved || !c.has(shard, isOccupied)
	c.shards[shard] |= isOccupied
}

// lacksObjects reports whether shard is assigned or claimed, and known to lack objects.
func (c *claims) lacksObjects(shard uint32) bool {
	if !c.has(shard, isClaimed) {
		return c.has(shard, isIncomplete)
	}
	_, hasBacklog := c.backlog[shard]
	return hasBacklog || c.missing[shard] != nil
}

// listShards returns, in ascending order, the shards for which isSelected is true.
func (c *claims) listShards(isSelected func(shard uint32) bool) (shards []uint32) {
	for shard := range uint32(len(c.shards)) {
		if isSelected(shard) {
			shards = append(shards, shard)
		}
	}
	return shards
}

// assign records whether shard is assigned. An unassigned shard stays claimed while it has objects.
func (c *claims) assign(shard uint32, isNowAssigned bool) {
	switch {
	case !isNowAssigned:
		c.shards[shard] &^= isAssigned | isIncomplete | needsScan
		if !c.has(shard, isOccupied) {
			c.retractShard(shard)
		}
	case !c.has(shard, isAssigned|isClaimed):
		c.shards[shard] |= isAssigned | needsScan
	default:
		c.shards[shard] |= isAssigned
	}
}

// retractShard stops claiming shard.
func (c *claims) retractShard(shard uint32) {
	if !c.has(shard, isClaimed) {
		return
	}
	c.shards[shard] &^= isClaimed | isPartial
	if c.has(shard, isAssigned) {
		c.shards[shard] |= isIncomplete
	}
	c.missingCount -= len(c.missing[shard])
	delete(c.missing, shard)
	delete(c.backlog, shard)
	c.markChanged()
	c.isRetracted = c.isRetracted || c.has(shard, isOccupied)
}

// addMissing records that a live object is absent, and reports whether the inventory covered it.
func (c *claims) addMissing(id content.ID, object missingObject) (wasCovered bool) {
	shard := content.Shard(id, c.shardBits)
	if !c.has(shard, isClaimed) {
		return false
	}
	if !c.has(shard, isOccupied) && object.addedEpoch > c.epoch {
		// The claim covers nothing. Without it, an empty disk does not hold the epoch back.
		c.retractShard(shard)
		return false
	}
	if known, ok := c.missing[shard][id]; ok {
		known.addedEpoch = min(known.addedEpoch, object.addedEpoch)
		c.missing[shard][id] = known
		return false
	}
	if object.addedEpoch > c.epoch && c.missingCount >= maxTrackedCount {
		if oldest, ok := c.backlog[shard]; !ok || object.addedEpoch < oldest.addedEpoch {
			c.backlog[shard] = object
		}
		return false
	}
	if c.missing[shard] == nil {
		c.missing[shard] = missingSet{}
	}
	c.missing[shard][id] = object
	c.missingCount++
	if object.addedEpoch > c.epoch {
		return false
	}
	c.markChanged()
	c.isRetracted = true
	return true
}

// addPresent records that the object is stored.
func (c *claims) addPresent(id content.ID) {
	shard := content.Shard(id, c.shardBits)
	c.markOccupied(shard)
	c.forgetMissing(shard, id)
	if _, hasBacklog := c.backlog[shard]; hasBacklog || c.has(shard, isIncomplete) {
		c.shards[shard] |= needsScan
	}
}

func (c *claims) forgetMissing(shard uint32, id content.ID) {
	if _, ok := c.missing[shard][id]; ok {
		delete(c.missing[shard], id)
		c.missingCount--
		c.markChanged()
	}
	if len(c.missing[shard]) == 0 {
		delete(c.missing, shard)
		c.shards[shard] &^= isPartial
	}
}

// applyScan takes every missing object of shard, as of followedEpoch, and claims the shard if it
// is assigned and complete. It reports whether the inventory covered one of them.
func (c *claims) applyScan(shard uint32, missing missingSet) (wasCovered bool) {
	c.shards[shard] &^= needsScan | isIncomplete
	switch {
	case c.has(shard, isClaimed):
		for id := range c.missing[shard] {
			if _, isStillMissing := missing[id]; !isStillMissing {
				c.forgetMissing(shard, id)
			}
		}
		oldest, hadBacklog := c.backlog[shard]
		delete(c.backlog, shard)
		for id, object := range missing {
			if hadBacklog && object.addedEpoch == oldest.addedEpoch {
				object.since = oldest.since
			}
			wasCovered = c.addMissing(id, object) || wasCovered
		}
	case !c.has(shard, isAssigned):
	case len(missing) > 0:
		c.shards[shard] |= isIncomplete
	default:
		c.shards[shard] |= isClaimed
		c.markChanged()
	}
	return wasCovered
}

// settle restores the bound on the list of missing IDs, and advances the inventory's epoch as far
// as that bound allows. It retracts shards that have held the epoch back since before staleTime.
func (c *claims) settle(staleTime time.Time) {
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
			if object.addedEpoch <= c.epoch {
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
		}
	}
	return listedCount
}

// advanceEpoch moves the epoch forward past at most newCount missing objects.
func (c *claims) advanceEpoch(newCount int) {
	var addedEpochs []uint64
	for _, objects := range c.missing {
		for _, object := range objects {
			if object.addedEpoch > c.epoch {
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

// getInventory returns the inventory. Callers share its Missing and do not modify it.
func (c *claims) getInventory() attestation.Inventory {
	if c.inventory == nil {
		var ids []content.ID
		for _, objects := range c.missing {
			for id, object := range objects {
				if object.addedEpoch <= c.epoch {
					ids = append(ids, id)
				}
			}
		}
		shards := c.listShards(func(shard uint32) bool { return c.has(shard, isClaimed) })
		c.inventory = &attestation.Inventory{Shards: attestation.NewShardSet(shards...), Missing: attestation.SortIDs(ids)}
	}
	c.inventory.Epoch = c.epoch
	return *c.inventory
}
