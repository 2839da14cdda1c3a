package holdings

import (
	"fmt"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Change announces that the inventory, the incomplete shards, or the full or draining state changed.
type Change struct {
	// Retraction is set if the inventory stopped covering an object, which peers must learn at once.
	Retraction bool
}

// inventoryKeeper keeps the claims true: it follows the ledger, scans shards, and enters each write and each loss.
type inventoryKeeper struct {
	*environment
	space interface {
		isOversized(content.Object) bool
		IsFull() bool
	}
	// scanTrigger wakes runFollower, and saveTrigger the writer of the state file.
	scanTrigger, saveTrigger trigger
	// scanMutex serializes the scans that compare the ledger with the store. It guards checkedRoots,
	// those of the header in which the missing objects were last looked up, and followedFileCount, that of the last followed header.
	scanMutex         sync.Mutex
	checkedRoots      [2]signing.Hash
	followedFileCount uint64
	// urgentScan is held while the shards of a lost disk are scanned. Other scans of many shards wait for it.
	urgentScan sync.RWMutex

	// mutex guards the fields below and is never held during I/O, so a stalled disk does not block [Service.Inventory].
	mutex  sync.Mutex
	claims *claims
	// duringScan collects the objects that are lost, or stored (nil), while a shard is scanned.
	// They override what the scan saw. It is nil between scans.
	duringScan map[content.ID]*missingObject
	// storeCount counts the calls of recordStored.
	storeCount  uint64
	subscribers []chan Change
}

// Inventory returns what the server holds. It does no I/O. Its epoch is at most the ledger's.
func (k *inventoryKeeper) Inventory() (inventory attestation.Inventory) {
	ledgerEpoch := k.getLedgerEpoch()
	k.update(func(c *claims) { inventory = c.getInventory() })
	inventory.Epoch = min(inventory.Epoch, ledgerEpoch)
	return inventory
}

// ShardFlags returns the flags of an attestation. It does no I/O.
func (k *inventoryKeeper) ShardFlags() (flags attestation.ShardFlags) {
	k.update(func(c *claims) { flags = c.getShardFlags() })
	flags.HasAdoptedTree = len(k.config.AdoptDirectories) > 0
	return flags
}

// Changes returns a new channel of changes. Those that the receiver has not taken are merged, so
// it never blocks the service. An epoch that adds nothing to the claimed shards is no change.
func (k *inventoryKeeper) Changes() <-chan Change {
	changes := make(chan Change, 1)
	k.update(func(*claims) { k.subscribers = append(k.subscribers, changes) })
	return changes
}

// ClaimPartially claims an assigned shard whose remaining objects no server can supply, so that the stored ones are audited and counted.
func (k *inventoryKeeper) ClaimPartially(shard uint32) error {
	defer k.announce()
	_, _, err := k.scanShardAndApply(shard, 0, func(c *claims, missing missingSet) {
		if c.has(shard, isIncomplete) && c.has(shard, isOccupied) {
			c.claimShard(shard, missing)
		}
	})
	return err
}

// update runs access with the mutex held. It announces nothing.
func (k *inventoryKeeper) update(access func(*claims)) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	access(k.claims)
}

func (k *inventoryKeeper) hasFlags(shard uint32, flags shardFlags) (result bool) {
	k.update(func(c *claims) { result = c.has(shard, flags) })
	return result
}

func (k *inventoryKeeper) listShards(flags shardFlags) (shards []uint32) {
	k.update(func(c *claims) { shards = c.listShards(func(shard uint32) bool { return c.has(shard, flags) }) })
	return shards
}

// recordStored enters an object that was just renamed to its final name. The caller holds the mutex.
func (k *inventoryKeeper) recordStored(id content.ID) {
	k.storeCount++
	k.claims.addPresent(id)
	k.claims.isUnsaved = true // The usage counters changed.
	if k.duringScan != nil {
		k.duringScan[id] = nil
	}
}

// retractObject records id as missing if it is live and absent.
func (k *inventoryKeeper) retractObject(id content.ID) (wasCovered bool, err error) {
	record, isKnown, err := k.config.Ledger.LookupID(id)
	if err != nil {
		return false, fmt.Errorf("retract object %s: %w", id, err)
	}
	if !isKnown || !record.IsLive() {
		return false, nil
	}
	object := newMissingObject(record.AddedEpoch)
	// A repair may have stored the object since the caller looked, or may do so meanwhile.
	for isRecorded := false; !isRecorded; {
		var storeCount uint64
		k.update(func(*claims) { storeCount = k.storeCount })
		if isPresent, err := k.store.Has(record.Object); isPresent || err != nil {
			return false, err
		}
		k.update(func(c *claims) {
			isRecorded = k.storeCount == storeCount
			if !isRecorded {
				return
			}
			wasCovered = c.addMissing(id, object)
			if k.duringScan != nil {
				k.duringScan[id] = &object
			}
		})
	}
	k.announce()
	return wasCovered, nil
}

// announce tells the subscribers and the saver about the changes since its last call.
func (k *inventoryKeeper) announce() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.claims.isUnsaved {
		k.saveTrigger.fire()
	}
	if !k.claims.isChanged {
		return
	}
	for _, changes := range k.subscribers {
		change := Change{Retraction: k.claims.isRetracted}
		select {
		case pending := <-changes:
			change.Retraction = change.Retraction || pending.Retraction
		default:
		}
		changes <- change // The mutex makes this the only sender.
	}
	k.claims.isChanged, k.claims.isRetracted = false, false
}
