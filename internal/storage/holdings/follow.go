package holdings

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// announceShardCount is the number of scanned shards between announcements.
const announceShardCount = 1024

// entriesPerRecord is the number of changed entries whose scan costs as much as one record of a shard.
const entriesPerRecord = 4

var errLedgerBehind = errors.New("the ledger is behind the saved inventory")

// runFollower keeps the claims in step with the ledger and with the assignment.
func (k *inventoryKeeper) runFollower(ctx context.Context) {
	for ctx.Err() == nil {
		ledgerChanged := k.config.Ledger.Changed()
		err := k.confirmClaims(ctx)
		if err == nil {
			err = k.followLedger(ctx)
		}
		if err == nil {
			err = k.scanShards(ctx, needsScan)
		}
		k.announce()
		var retry <-chan time.Time
		if k.logFailure("follow the ledger", err) {
			retry = time.After(k.config.Policy.AttestationMinInterval)
		}
		select {
		case <-ctx.Done():
		case <-ledgerChanged:
		case <-k.scanTrigger:
		case <-retry:
		}
	}
}

// confirmClaims scans every claimed shard if the claims are unconfirmed.
func (k *inventoryKeeper) confirmClaims(ctx context.Context) error {
	var isUnconfirmed bool
	k.update(func(c *claims) { isUnconfirmed = c.isUnconfirmed })
	if !isUnconfirmed {
		return nil
	}
	if _, err := k.clampEpoch(); err != nil {
		return err
	}
	if err := k.scanShards(ctx, isClaimed); err != nil {
		return err
	}
	k.update(func(c *claims) {
		c.isUnconfirmed = false
		c.markChanged()
	})
	return nil
}

// clampEpoch lowers the epoch of the claims to the ledger's, and returns it.
// It returns errLedgerBehind instead while catch-up may still supply that epoch.
func (k *inventoryKeeper) clampEpoch() (epoch uint64, err error) {
	isCaughtUp := k.isCaughtUp()
	k.update(func(c *claims) {
		if ledgerEpoch := k.getLedgerEpoch(); ledgerEpoch >= c.epoch || isCaughtUp {
			c.epoch = min(c.epoch, ledgerEpoch)
			epoch = c.epoch
		} else {
			err = errLedgerBehind
		}
	})
	return epoch, err
}

// followLedger looks in the store for each object that was added to a claimed shard.
func (k *inventoryKeeper) followLedger(ctx context.Context) error {
	k.scanMutex.Lock()
	defer k.scanMutex.Unlock()
	throughEpoch := k.getLedgerEpoch()
	var afterEpoch uint64
	k.update(func(c *claims) { afterEpoch = c.epoch })
	if throughEpoch < afterEpoch {
		return nil
	}
	if err := k.markRetiredForScan(); err != nil || throughEpoch == afterEpoch {
		return err
	}
	var hasAdditions bool
	var visitErr error
	err := k.scanAdded(afterEpoch, func(record ledger.ObjectRecord) bool {
		visitErr = ctx.Err()
		if visitErr == nil && record.AddedEpoch <= throughEpoch {
			hasAdditions, visitErr = true, k.followObject(record)
		}
		return visitErr == nil
	})
	if err := errors.Join(err, visitErr); err != nil {
		return fmt.Errorf("scan additions after epoch=%d: %w", afterEpoch, err)
	}
	k.update(func(c *claims) {
		c.epoch = throughEpoch
		if hasAdditions { // Otherwise the epoch is not worth an attestation or a write.
			c.markChanged()
		}
	})
	return nil
}

// scanAdded is [ledger.Ledger.ScanAdded] for the claimed shards. That reads every changed entry of the archive, so after
// a large commit a server with a small part of it reads its changed shards instead. See journal/work-for-each-epoch.md.
// The caller holds scanMutex.
func (k *inventoryKeeper) scanAdded(afterEpoch uint64, visit func(ledger.ObjectRecord) bool) error {
	header := k.config.Ledger.Current().Header
	entryCount := header.FileCount - min(header.FileCount, k.followedFileCount)
	k.followedFileCount = header.FileCount
	var changed []uint32
	var recordCount uint64
	for _, shard := range k.listShards(isClaimed) {
		if summary := k.config.Ledger.ShardSummary(shard); summary.LastAddedEpoch > afterEpoch {
			changed, recordCount = append(changed, shard), recordCount+uint64(summary.FileCount)
		}
	}
	if entriesPerRecord*recordCount > entryCount {
		isInClaimedShard := func(id content.ID) bool { return k.hasFlags(k.getShard(id), isClaimed) }
		return k.config.Ledger.ScanAdded(afterEpoch, isInClaimedShard, visit)
	}
	isRunning := true
	for _, shard := range changed {
		err := k.config.Ledger.ScanShard(shard, func(record ledger.ObjectRecord) bool {
			isRunning = !record.IsLive() || record.AddedEpoch <= afterEpoch || visit(record)
			return isRunning
		})
		if err != nil || !isRunning {
			return err
		}
	}
	return nil
}

// markRetiredForScan requests a scan of each shard with a tracked missing object that has been retired,
// since a full server runs no repair that would scan it. The caller holds scanMutex.
func (k *inventoryKeeper) markRetiredForScan() error {
	roots := k.config.Ledger.Current().Header.ListRoots()
	if roots == k.checkedRoots {
		return nil
	}
	var ids []content.ID
	k.update(func(c *claims) {
		for _, lacked := range c.shortfalls {
			ids = slices.AppendSeq(ids, maps.Keys(lacked.objects))
		}
	})
	for _, id := range ids {
		record, isKnown, err := k.config.Ledger.LookupID(id)
		if err != nil {
			return fmt.Errorf("look up missing object %s: %w", id, err)
		}
		if isKnown && !record.IsLive() {
			k.update(func(c *claims) { c.shards[k.getShard(id)] |= needsScan })
		}
	}
	k.checkedRoots = roots
	return nil
}

func (k *inventoryKeeper) followObject(record ledger.ObjectRecord) error {
	shard, object := k.getShard(record.Object.ID), newMissingObject(record.AddedEpoch)
	if !record.IsLive() || !k.hasFlags(shard, isClaimed) {
		return nil
	}
	isPresent, err := k.store.Has(record.Object)
	if err != nil {
		return err
	}
	isLink := isPresent && k.store.IsAdopted(record.Object.ID)
	k.update(func(c *claims) {
		if isLink {
			c.setAttestedFlag(shard, hasLinks, true)
		}
		if isPresent {
			c.markOccupied(shard)
			c.storedEpochs[shard] = c.storedEpochs[shard].Extend(object.epochs)
			if c.shortfalls[shard] != nil {
				c.shards[shard] |= needsScan // It finds the ranges to retain.
			}
		} else {
			c.addMissing(record.Object.ID, object)
		}
	})
	return nil
}

// requestShortfallScan looks for the missing objects, which may have returned without a write of this server.
func (k *inventoryKeeper) requestShortfallScan() {
	k.update(func(c *claims) {
		for shard := range c.shortfalls {
			c.shards[shard] |= needsScan
		}
	})
	k.scanTrigger.fire()
}

// scanShards scans every shard that has one of flags.
func (k *inventoryKeeper) scanShards(ctx context.Context, flags shardFlags) error {
	return k.scanListedShards(ctx, k.listShards(flags), k.urgentScan.RLocker())
}

// scanListedShards passes through gate before each shard.
func (k *inventoryKeeper) scanListedShards(ctx context.Context, shards []uint32, gate sync.Locker) error {
	defer k.announce()
	for index, shard := range shards {
		gate.Lock()
		gate.Unlock() //nolint:staticcheck // It only waits.
		if _, _, err := k.scanShard(shard, 0); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		if (index+1)%announceShardCount == 0 {
			k.announce()
		}
	}
	return nil
}

// scanShard compares the live objects of shard with the store, by name and size, and updates the
// claims. It returns up to limit missing objects, and whether the inventory covered a missing one.
func (k *inventoryKeeper) scanShard(shard uint32, limit int) (objects []content.Object, wasCovered bool, err error) {
	return k.scanShardAndApply(shard, limit, func(*claims, missingSet) {})
}

// scanShardAndApply is scanShard, and also passes the missing objects to apply in the same update of the claims.
func (k *inventoryKeeper) scanShardAndApply(shard uint32, limit int, apply func(*claims, missingSet)) (objects []content.Object, wasCovered bool, err error) {
	k.scanMutex.Lock()
	defer k.scanMutex.Unlock()
	throughEpoch, err := k.clampEpoch()
	if err != nil {
		return nil, false, err
	}
	k.update(func(*claims) { k.duringScan = map[content.ID]*missingObject{} })
	defer k.update(func(*claims) { k.duringScan = nil })
	missing := missingSet{}
	var stored attestation.EpochRange
	var storedObjects []storedObject
	var isLinked, hasSkipped, hasFitting bool
	err = k.visitLive(shard, func(record ledger.ObjectRecord, isPresent bool) {
		object := newMissingObject(record.AddedEpoch)
		if isPresent {
			storedObjects = append(storedObjects, storedObject{attestation.GetIDPrefix(record.Object.ID), record.AddedEpoch})
			stored, isLinked = stored.Extend(object.epochs), isLinked || k.store.IsAdopted(record.Object.ID)
		} else if record.AddedEpoch <= throughEpoch {
			object.byteCount, object.isOversized = objectstore.Footprint(record.Object.Size), k.space.isOversized(record.Object)
			missing[record.Object.ID] = object
			hasSkipped, hasFitting = hasSkipped || object.isOversized, hasFitting || !object.isOversized
			if len(objects) < limit && !object.isOversized {
				objects = append(objects, record.Object)
			}
		}
	})
	if err != nil {
		return nil, false, err
	}
	if k.space.IsFull() && stored.IsZero() && !hasFitting {
		// There is nothing to claim. The server stays a repairer of the shard while it displaces other copies.
		for id, object := range missing {
			object.isOversized = false
			missing[id] = object
		}
	}
	k.update(func(c *claims) {
		isOutdated := false
		for id, object := range k.duringScan {
			if k.getShard(id) != shard {
				continue
			}
			if object != nil {
				missing[id] = *object
				continue
			}
			stored, isLinked = stored.Extend(missing[id].epochs), isLinked || c.has(shard, hasLinks)
			isOutdated = true
			delete(missing, id)
		}
		if !stored.IsZero() {
			c.markOccupied(shard)
		}
		if limit > 0 {
			c.skipped[shard] = hasSkipped
		}
		c.setAttestedFlag(shard, hasLinks, isLinked)
		wasIncomplete := c.has(shard, isIncomplete)
		wasCovered = c.applyScan(shard, stored, missing)
		apply(c, missing)
		c.setRetained(shard, storedObjects, missing)
		if isOutdated && c.shortfalls[shard] != nil { // storedObjects may lack an object.
			c.shards[shard] |= needsScan
		}
		c.isChanged = c.isChanged || wasIncomplete != c.has(shard, isIncomplete)
	})
	return objects, wasCovered, nil
}
