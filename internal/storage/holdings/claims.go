package holdings

import (
	"cmp"
	"maps"
	"slices"
	"sort"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// From maxTrackedCount missing objects, those of a shard beyond minShardTrackedCount are recorded by their epochs alone.
	maxTrackedCount      = 2048
	minShardTrackedCount = 4
)

// shardFlags is the state of one shard.
type shardFlags uint8

const (
	// isClaimed: every live object added up to claims.epoch is stored, or is in the shard's shortfall.
	isClaimed shardFlags = 1 << iota
	// isOccupied: the shard may have stored objects.
	isOccupied
	// isAssigned: the repairer has assigned the shard to this server.
	isAssigned
	// isIncomplete: the shard is assigned and unclaimed, and its last scan found missing objects.
	isIncomplete
	// needsScan: the shard lacked objects at its last scan, or had none, and may be complete.
	needsScan
	_ // The state files of formats 1 to 3 may have this bit.
	// hasLinks: a live object of the shard may be a link into an adopted tree.
	hasLinks
	// hasOversized: the shard is assigned or claimed, and its last scan found an oversized missing object.
	hasOversized

	savedFlags = isClaimed | isOccupied | hasLinks
)

// missingObject is a live object that the store lacks.
type missingObject struct {
	// epochs holds each added epoch that the object has had since the last scan.
	epochs attestation.EpochRange
	// byteCount is the space that the object needs. It is 0 until a scan has found it missing.
	byteCount int64
	// isOversized means that the object exceeds the available space, so nothing waits for it.
	isOversized bool
	// isLost means that the inventory has covered the object, or may have before a restart.
	isLost bool
}

func newMissingObject(addedEpoch uint64) missingObject {
	return missingObject{epochs: attestation.EpochRange{First: addedEpoch, Last: addedEpoch}}
}

type missingSet = map[content.ID]missingObject

// shortfall is what one claimed shard lacks.
type shortfall struct {
	objects missingSet
	// untracked holds the added epochs of further missing objects, or is zero. Only a scan narrows it.
	untracked attestation.EpochRange
	// retained is the result of findRetained at the last scan, without the ranges that have lacked an object since.
	retained []attestation.IDRange
}

// claims records what scans found. It does no I/O and has no clock. Its size depends on the number
// of shards and of scattered losses, never on the number of stored objects.
type claims struct {
	shardBits int
	shards    []shardFlags
	// storedEpochs holds, by shard, the added epochs of the live objects that were found stored. It starts at 1 unless
	// a scan has found a later start, and is zero if one found none. It decides what is worth claiming, never what is true.
	storedEpochs []attestation.EpochRange
	// epoch is the last one whose additions were looked for in the claimed shards.
	epoch uint64
	// isUnconfirmed means that the claims were loaded for epochs that the ledger lacked. They cover no object until they are scanned.
	isUnconfirmed bool
	// shortfalls has entries for claimed shards only, with trackedCount objects in all.
	shortfalls   map[uint32]*shortfall
	trackedCount int
	// inventory and shardFlags cache the results of their getters, and are nil after a change.
	inventory  *attestation.Inventory
	shardFlags *attestation.ShardFlags

	// isChanged, isRetracted and isUnsaved accumulate until the service resets them.
	isChanged, isRetracted, isUnsaved bool
	// skipped is true, by shard, if the last listing of missing objects left out an oversized one.
	skipped []bool
	// declinedCopies has the shards whose links were to be replaced with copies that do not fit.
	declinedCopies map[uint32]declinedCopy
}

func newClaims(shardBits int) *claims {
	return &claims{
		shardBits: shardBits, shards: make([]shardFlags, 1<<shardBits), skipped: make([]bool, 1<<shardBits),
		storedEpochs: slices.Repeat([]attestation.EpochRange{{First: 1, Last: 1}}, 1<<shardBits),
		shortfalls:   map[uint32]*shortfall{}, declinedCopies: map[uint32]declinedCopy{},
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

func (c *claims) markOccupied(shard uint32) {
	c.isUnsaved = c.isUnsaved || !c.has(shard, isOccupied)
	c.shards[shard] |= isOccupied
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
		if !c.has(shard, isOccupied) {
			c.retractShard(shard)
		}
		if !c.has(shard, isClaimed) {
			c.shards[shard] &^= needsScan
			c.setAttestedFlag(shard, hasOversized, false)
		}
	case !c.has(shard, isAssigned|isClaimed):
		c.shards[shard] |= isAssigned | needsScan
	default:
		c.shards[shard] |= isAssigned
	}
}

// claimShard claims shard except for missing, the result of a scan.
func (c *claims) claimShard(shard uint32, missing missingSet) {
	c.shards[shard] = c.shards[shard]&^isIncomplete | isClaimed
	c.replaceShortfall(shard, missing)
	c.markChanged()
}

// retractShard stops claiming shard.
func (c *claims) retractShard(shard uint32) {
	if !c.has(shard, isClaimed) {
		return
	}
	c.shards[shard] &^= isClaimed
	if c.has(shard, isAssigned) {
		c.shards[shard] |= isIncomplete
	} else {
		c.setAttestedFlag(shard, hasOversized, false)
	}
	c.replaceShortfall(shard, nil)
	c.markChanged()
	c.isRetracted = c.isRetracted || c.has(shard, isOccupied)
}

// replaceShortfall tracks the oldest of missing by ID.
func (c *claims) replaceShortfall(shard uint32, missing missingSet) {
	if previous := c.shortfalls[shard]; previous != nil {
		c.trackedCount -= len(previous.objects)
		delete(c.shortfalls, shard)
	}
	oldestFirst := func(a, b content.ID) int {
		return cmp.Or(cmp.Compare(missing[a].epochs.First, missing[b].epochs.First), slices.Compare(a[:], b[:]))
	}
	for _, id := range slices.SortedFunc(maps.Keys(missing), oldestFirst) {
		c.trackMissing(shard, id, missing[id])
	}
}

func (c *claims) trackMissing(shard uint32, id content.ID, object missingObject) {
	if c.shortfalls[shard] == nil {
		c.shortfalls[shard] = &shortfall{objects: missingSet{}}
	}
	lacked := c.shortfalls[shard]
	switch _, isKnown := lacked.objects[id]; {
	case isKnown:
		lacked.objects[id] = object
	case c.trackedCount < maxTrackedCount || len(lacked.objects) < minShardTrackedCount:
		lacked.objects[id] = object
		c.trackedCount++
	default:
		lacked.untracked = lacked.untracked.Extend(object.epochs)
	}
}

// findMissing returns what is recorded about object, which is missing from shard. isNewLoss means that the inventory may cover it.
func (c *claims) findMissing(shard uint32, id content.ID, object missingObject) (known missingObject, isNewLoss bool) {
	lacked := cmp.Or(c.shortfalls[shard], &shortfall{})
	known, isKnown := lacked.objects[id]
	return known, !isKnown && object.epochs.First <= c.epoch && !lacked.untracked.Contains(object.epochs.First)
}

// addMissing records that a live object is absent, and reports whether the inventory covered it.
func (c *claims) addMissing(id content.ID, object missingObject) (wasCovered bool) {
	shard := content.Shard(id, c.shardBits)
	if !c.has(shard, isClaimed) {
		return false
	}
	known, wasCovered := c.findMissing(shard, id, object)
	if !c.has(shard, isOccupied) && !wasCovered {
		c.retractShard(shard) // The claim covers nothing.
		return false
	}
	known.epochs, known.isLost = known.epochs.Extend(object.epochs), known.isLost || wasCovered
	c.trackMissing(shard, id, known)
	lacked, prefix := c.shortfalls[shard], attestation.GetIDPrefix(id)
	index := sort.Search(len(lacked.retained), func(index int) bool { return lacked.retained[index].Last >= prefix })
	if index < len(lacked.retained) && lacked.retained[index].First <= prefix {
		lacked.retained = slices.Delete(lacked.retained, index, index+1)
		c.shards[shard] |= needsScan
	}
	if object.epochs.First <= c.storedEpochs[shard].Last {
		c.shards[shard] |= needsScan // It finds the ranges to retain.
	}
	c.markChanged()
	c.isRetracted = c.isRetracted || wasCovered
	return wasCovered
}

// addPresent records that the object is stored.
func (c *claims) addPresent(id content.ID) {
	shard := content.Shard(id, c.shardBits)
	c.markOccupied(shard)
	lacked := cmp.Or(c.shortfalls[shard], &shortfall{})
	if object, isKnown := lacked.objects[id]; isKnown {
		delete(lacked.objects, id)
		c.trackedCount--
		c.storedEpochs[shard] = c.storedEpochs[shard].Extend(object.epochs)
		c.markChanged()
	}
	if len(lacked.objects) == 0 && lacked.untracked.IsZero() {
		delete(c.shortfalls, shard)
	}
	if !lacked.untracked.IsZero() || len(lacked.retained) > 0 || c.has(shard, isIncomplete|hasOversized) {
		c.shards[shard] |= needsScan
	}
}

// applyScan takes the epochs of the stored objects of shard, and every missing one as of c.epoch. It claims an assigned
// shard that lacks none, or only oversized ones, which must block no other. It reports whether the inventory covered one of missing.
func (c *claims) applyScan(shard uint32, stored attestation.EpochRange, missing missingSet) (wasCovered bool) {
	c.shards[shard] &^= needsScan | isIncomplete
	previousStored, oversizedCount := c.storedEpochs[shard], 0
	c.storedEpochs[shard] = stored
	for id, object := range missing {
		known, isNewLoss := c.findMissing(shard, id, object)
		isNewLoss = isNewLoss && c.has(shard, isClaimed)
		object.isLost, wasCovered = known.isLost || isNewLoss, wasCovered || isNewLoss
		missing[id] = object
		if object.isOversized {
			oversizedCount++
		}
	}
	switch {
	case c.has(shard, isClaimed):
		previous := cmp.Or(c.shortfalls[shard], &shortfall{})
		c.replaceShortfall(shard, missing)
		if len(missing) > 0 {
			c.shortfalls[shard].retained = previous.retained // setRetained compares it.
		}
		current := cmp.Or(c.shortfalls[shard], &shortfall{})
		if !maps.Equal(previous.objects, current.objects) || previous.untracked != current.untracked || (len(missing) > 0 && stored != previousStored) {
			c.markChanged()
		}
	case !c.has(shard, isAssigned):
	case len(missing) == 0 || (oversizedCount == len(missing) && c.has(shard, isOccupied)):
		c.claimShard(shard, missing)
	default:
		c.shards[shard] |= isIncomplete
	}
	c.setAttestedFlag(shard, hasOversized, oversizedCount > 0 && c.has(shard, isAssigned|isClaimed))
	c.isRetracted = c.isRetracted || wasCovered
	return wasCovered
}

// setRetained ends the scan of shard that found stored and missing.
func (c *claims) setRetained(shard uint32, stored []storedObject, missing missingSet) {
	lacked := c.shortfalls[shard]
	if lacked == nil {
		return
	}
	if retained := findRetained(stored, missing); !slices.Equal(retained, lacked.retained) {
		lacked.retained = retained
		c.markChanged()
	}
}

// getInventory returns the inventory. Callers share its slices and do not modify them.
func (c *claims) getInventory() attestation.Inventory {
	if c.inventory == nil {
		claimed := attestation.NewShardSet(c.listShards(func(shard uint32) bool { return c.has(shard, isClaimed) })...)
		c.inventory = new(buildInventory(claimed, c.shortfalls, c.storedEpochs))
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
