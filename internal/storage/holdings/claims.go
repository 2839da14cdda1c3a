package holdings

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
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
	// hasLinks: a live object of the shard may be a link into an adopted tree.
	hasLinks
	// hasOversized: the shard is assigned or claimed, and its last scan found an oversized missing object.
	hasOversized

	savedFlags = isClaimed | isOccupied | isPartial | hasLinks
)

// missingObject is a live object that the store lacks.
type missingObject struct {
	addedEpoch uint64
	since      time.Time
	// byteCount is the space that the object needs. It is 0 until a scan has found it missing.
	byteCount int64
	// isOversized means that the object exceeds the available space, so nothing waits for it.
	isOversized bool
	// isLost means that the inventory has covered the object, or may have before a restart.
	isLost bool
}

// backlogEntry is the oldest missing object of a shard that lacks more than are tracked.
type backlogEntry struct {
	missingObject
	id content.ID
}

type missingSet = map[content.ID]missingObject

// claims derives the inventory from what scans found. It does no I/O and has no clock. Its size
// depends on the number of shards and of missing objects, never on the number stored.
type claims struct {
	shardBits int
	shards    []shardFlags
	// followedEpoch is the last epoch whose additions were looked for in the claimed shards.
	followedEpoch uint64
	// epoch is the inventory's epoch. It is at most followedEpoch, and decreases only while isUnconfirmed or isEpochHeld is set.
	epoch uint64
	// isEpochHeld keeps epoch from advancing while claims are recovered.
	isEpochHeld bool
	// isUnconfirmed means that the claims were loaded for epochs that the ledger lacked. They cover no object until they are scanned.
	isUnconfirmed bool
	// missing has entries for claimed shards only.
	missing      map[uint32]missingSet
	missingCount int
	// backlog has the oldest missing object of each claimed shard that lacks more than missing
	// names. Only a scan clears an entry, and the inventory's epoch stays before it.
	backlog map[uint32]backlogEntry
	// inventory and shardFlags cache the results of their getters, and are nil after a change.
	inventory  *attestation.Inventory
	shardFlags *attestation.ShardFlags

	// isChanged, isRetracted and isUnsaved accumulate until the service resets them.
	isChanged, isRetracted, isUnsaved bool
	// skipped is true, by shard, if the last listing of missing objects left out an oversized one.
	skipped []bool
	// declinedCopies has the shards whose links were to be replaced with copies that do not fit.
	declinedCopies map[uint32]declinedCopy
	// lostCounts has the number of lost objects of each shard at its last retraction in this process.
	lostCounts map[uint32]int64
	// reclaimable has the shards whose last retraction was for their losses. Each is claimed again when
	// those have returned, whether or not it is assigned: a full server is assigned only what it claims.
	reclaimable map[uint32]bool
	// checkedRoot is the manifest in which the missing objects were last looked up.
	checkedRoot signing.Hash
	// coveredThroughEpoch is the newest added epoch of an object found in a claimed shard.
	coveredThroughEpoch uint64
}

func newClaims(shardBits int) *claims {
	return &claims{
		shardBits: shardBits, shards: make([]shardFlags, 1<<shardBits), skipped: make([]bool, 1<<shardBits),
		missing: map[uint32]missingSet{}, backlog: map[uint32]backlogEntry{}, declinedCopies: map[uint32]declinedCopy{},
		lostCounts: map[uint32]int64{}, reclaimable: map[uint32]bool{},
	}
}

func (c *claims) has(shard uint32, flags shardFlags) bool { return c.shards[shard]&flags != 0 }

func (c *claims) markChanged() {
	c.isChanged, c.isUnsaved = true, true
	c.inventory, c.shardFlags = nil, nil
}

// setAttestedFlag sets or clears hasLinks or hasOversized.
func (c *claims) setAttestedFlag(shard uint32, flag shardFlags, isSet bool) {
	if c.has(shard, flag) != isSet {
		c.shards[shard] ^= flag
		c.shardFlags = nil
		c.isUnsaved = c.isUnsaved || flag&savedFlags != 0
	}
}

// isListed reports whether the inventory names object as missing. Otherwise it may hold the epoch back.
func (c *claims) isListed(object missingObject) bool {
	return object.addedEpoch <= c.epoch || object.isOversized
}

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
		c.shards[shard] &^= isAssigned | isIncomplete
		if !c.isReclaimable(shard) {
			c.shards[shard] &^= needsScan
		}
		if !c.has(shard, isOccupied) {
			c.retractShard(shard)
		}
		if !c.has(shard, isClaimed) {
			c.setAttestedFlag(shard, hasOversized, false)
		}
	case !c.has(shard, isAssigned|isClaimed):
		c.shards[shard] |= isAssigned | needsScan
	default:
		c.shards[shard] |= isAssigned
	}
}

func (c *claims) isReclaimable(shard uint32) bool {
	return c.shards[shard]&(isOccupied|isClaimed) == isOccupied && c.reclaimable[shard]
}

// retractShard stops claiming shard.
func (c *claims) retractShard(shard uint32) {
	c.isUnsaved = c.isUnsaved || c.reclaimable[shard]
	delete(c.reclaimable, shard)
	if !c.has(shard, isClaimed) {
		return
	}
	c.shards[shard] &^= isClaimed | isPartial
	if c.has(shard, isAssigned) {
		c.shards[shard] |= isIncomplete
	} else {
		c.setAttestedFlag(shard, hasOversized, false)
	}
	delete(c.lostCounts, shard)
	for _, object := range c.missing[shard] {
		if object.isLost {
			c.lostCounts[shard]++
		}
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
		if known.isOversized != object.isOversized {
			known.isOversized = object.isOversized
			c.markChanged()
		}
		known.addedEpoch, known.byteCount = min(known.addedEpoch, object.addedEpoch), max(known.byteCount, object.byteCount)
		c.missing[shard][id] = known
		return false
	}
	if !c.isListed(object) && c.missingCount >= maxTrackedCount {
		if oldest, ok := c.backlog[shard]; !ok || object.addedEpoch < oldest.addedEpoch {
			c.backlog[shard] = backlogEntry{object, id}
		}
		return false
	}
	if c.missing[shard] == nil {
		c.missing[shard] = missingSet{}
	}
	wasCovered = object.addedEpoch <= c.epoch
	object.isLost = wasCovered
	c.missing[shard][id] = object
	c.missingCount++
	if c.isListed(object) {
		c.markChanged()
	}
	c.isRetracted = c.isRetracted || wasCovered
	return wasCovered
}

// addPresent records that the object is stored.
func (c *claims) addPresent(id content.ID) {
	shard := content.Shard(id, c.shardBits)
	c.markOccupied(shard)
	c.forgetMissing(shard, id)
	if _, hasBacklog := c.backlog[shard]; hasBacklog || c.has(shard, isIncomplete|hasOversized) || c.isReclaimable(shard) {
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
		if c.isReclaimable(shard) {
			c.claimStored(shard, missing, 0)
		}
	case len(missing) > 0:
		c.shards[shard] |= isIncomplete
	default:
		c.shards[shard] |= isClaimed
		c.markChanged()
	}
	c.skipOversized(shard, missing)
	return wasCovered
}

// getInventory returns the inventory. Callers share its Missing and do not modify it.
func (c *claims) getInventory() attestation.Inventory {
	if c.inventory == nil {
		var ids []content.ID
		for _, objects := range c.missing {
			for id, object := range objects {
				if c.isListed(object) {
					ids = append(ids, id)
				}
			}
		}
		shards := c.listShards(func(shard uint32) bool { return c.has(shard, isClaimed) })
		c.inventory = &attestation.Inventory{Shards: attestation.NewShardSet(shards...), Missing: attestation.SortIDs(ids)}
	}
	c.inventory.Epoch = c.epoch
	if c.isUnconfirmed {
		c.inventory.Epoch = 0
	}
	return *c.inventory
}

func (c *claims) getShardFlags() attestation.ShardFlags {
	if c.shardFlags == nil {
		linked := c.listShards(func(shard uint32) bool { return c.has(shard, hasLinks) && c.has(shard, isClaimed) })
		oversized := c.listShards(func(shard uint32) bool {
			_, isDeclined := c.declinedCopies[shard]
			return c.has(shard, hasOversized) || (isDeclined && c.has(shard, hasLinks) && c.has(shard, isClaimed))
		})
		c.shardFlags = &attestation.ShardFlags{Linked: attestation.NewShardSet(linked...), Oversized: attestation.NewShardSet(oversized...)}
	}
	return *c.shardFlags
}
