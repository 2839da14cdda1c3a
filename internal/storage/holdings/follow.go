package holdings

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

const (
	// announceShardCount is the number of scanned shards between announcements.
	announceShardCount = 1024
)

var errLedgerBehind = errors.New("the ledger is behind the saved inventory")

// runFollower keeps the claims in step with the ledger and with the assignment.
func (s *Service) runFollower(ctx context.Context) {
	for ctx.Err() == nil {
		ledgerChanged := s.config.Ledger.Changed()
		err := s.confirmClaims(ctx)
		if err == nil {
			err = s.followLedger(ctx)
		}
		if err == nil {
			err = s.scanShards(ctx, needsScan)
		}
		s.announce()
		var retry <-chan time.Time
		if s.logFailure("follow the ledger", err) {
			retry = time.After(s.config.Policy.AttestationMinInterval)
		}
		select {
		case <-ctx.Done():
		case <-ledgerChanged:
		case <-s.scanTrigger:
		case <-retry:
		}
	}
}

// confirmClaims scans every claimed shard if the claims are unconfirmed.
func (s *Service) confirmClaims(ctx context.Context) error {
	var isUnconfirmed bool
	s.withLock(func() { isUnconfirmed = s.claims.isUnconfirmed })
	if !isUnconfirmed {
		return nil
	}
	if _, err := s.clampFollowedEpoch(); err != nil {
		return err
	}
	if err := s.scanShards(ctx, isClaimed); err != nil {
		return err
	}
	s.withLock(func() {
		s.claims.isUnconfirmed = false
		s.claims.markChanged()
	})
	return nil
}

// clampFollowedEpoch lowers the epochs of the claims to the ledger's, and returns followedEpoch.
// It returns errLedgerBehind instead while catch-up may still supply that epoch.
func (s *Service) clampFollowedEpoch() (uint64, error) {
	isCaughtUp := s.isCaughtUp()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c, ledgerEpoch := s.claims, s.getLedgerEpoch(); ledgerEpoch < c.followedEpoch {
		if !isCaughtUp {
			return 0, errLedgerBehind
		}
		c.followedEpoch, c.epoch = ledgerEpoch, min(c.epoch, ledgerEpoch)
	}
	return s.claims.followedEpoch, nil
}

// followLedger looks in the store for each object that was added to a claimed shard.
func (s *Service) followLedger(ctx context.Context) error {
	s.scanMutex.Lock()
	defer s.scanMutex.Unlock()
	throughEpoch := s.getLedgerEpoch()
	var afterEpoch uint64
	var hasClaims bool
	s.withLock(func() {
		afterEpoch = s.claims.followedEpoch
		hasClaims = slices.ContainsFunc(s.claims.shards, func(flags shardFlags) bool { return flags&isClaimed != 0 })
	})
	if throughEpoch < afterEpoch {
		return nil
	}
	if err := s.markRetiredForScan(); err != nil || throughEpoch == afterEpoch {
		return err
	}
	if hasClaims {
		var visitErr error
		isInClaimedShard := func(id content.ID) bool { return s.hasFlags(s.getShard(id), isClaimed) }
		err := s.config.Ledger.ScanAdded(afterEpoch, isInClaimedShard, func(record ledger.ObjectRecord) bool {
			visitErr = ctx.Err()
			if visitErr == nil && record.AddedEpoch <= throughEpoch {
				visitErr = s.followObject(record)
			}
			return visitErr == nil
		})
		err = errors.Join(err, visitErr)
		if err != nil {
			return fmt.Errorf("scan additions after epoch=%d: %w", afterEpoch, err)
		}
	}
	s.updateClaims(func(c *claims) { c.followedEpoch = throughEpoch })
	return nil
}

// markRetiredForScan requests a scan of each shard with a missing object that has been retired, since a full
// server runs no repair that would scan it. The caller holds scanMutex.
func (s *Service) markRetiredForScan() error {
	root := s.config.Ledger.Current().Header.ManifestRoot
	var ids []content.ID
	s.withLock(func() {
		if root == s.claims.checkedRoot {
			return
		}
		for _, objects := range s.claims.missing {
			ids = slices.AppendSeq(ids, maps.Keys(objects))
		}
		for _, oldest := range s.claims.backlog {
			ids = append(ids, oldest.id)
		}
	})
	var retired []content.ID
	for _, id := range ids {
		record, isKnown, err := s.config.Ledger.LookupID(id)
		if err != nil {
			return fmt.Errorf("look up missing object %s: %w", id, err)
		}
		if isKnown && !record.IsLive() {
			retired = append(retired, id)
		}
	}
	s.withLock(func() {
		s.claims.checkedRoot = root
		for _, id := range retired {
			s.claims.shards[s.getShard(id)] |= needsScan
		}
	})
	return nil
}

func (s *Service) followObject(record ledger.ObjectRecord) error {
	shard := s.getShard(record.Object.ID)
	if !record.IsLive() || !s.hasFlags(shard, isClaimed) {
		return nil
	}
	isPresent, err := s.store.Has(record.Object)
	if err != nil {
		return err
	}
	isLink := isPresent && s.isLink(record.Object.ID)
	s.withLock(func() {
		if isLink {
			s.claims.setAttestedFlag(shard, hasLinks, true)
		}
		if isPresent {
			s.claims.markOccupied(shard)
			s.claims.coveredThroughEpoch = max(s.claims.coveredThroughEpoch, record.AddedEpoch)
		} else {
			s.claims.addMissing(record.Object.ID, missingObject{addedEpoch: record.AddedEpoch, since: time.Now()})
			s.claims.isChanged = true // The repairer has work.
		}
	})
	return nil
}

// recordStored enters an object that was just renamed to its final name. The caller holds the mutex.
func (s *Service) recordStored(id content.ID) {
	s.storeCount++
	s.claims.addPresent(id)
	delete(s.quarantinedIDs, id)
	s.claims.isUnsaved = true // The usage counters changed.
	if s.duringScan != nil {
		s.duringScan[id] = nil
	}
}

func (s *Service) hasFlags(shard uint32, flags shardFlags) (result bool) {
	s.withLock(func() { result = s.claims.has(shard, flags) })
	return result
}

func (s *Service) listShards(flags shardFlags) (shards []uint32) {
	s.withLock(func() { shards = s.claims.listShards(func(shard uint32) bool { return s.claims.has(shard, flags) }) })
	return shards
}

// scanShards scans every shard that has one of flags.
func (s *Service) scanShards(ctx context.Context, flags shardFlags) error {
	defer s.announce()
	for index, shard := range s.listShards(flags) {
		if _, _, err := s.scanShard(shard, 0); err != nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		if (index+1)%announceShardCount == 0 {
			s.announce()
		}
	}
	return nil
}

// scanShard compares the live objects of shard with the store, by name and size, and updates the
// claims. It returns up to limit missing objects, and whether the inventory covered a missing one.
func (s *Service) scanShard(shard uint32, limit int) (objects []content.Object, wasCovered bool, err error) {
	return s.scanShardAndApply(shard, limit, func(*claims, missingSet) {})
}

// scanShardAndApply is scanShard, and also passes the missing objects to apply in the same update of the claims.
func (s *Service) scanShardAndApply(shard uint32, limit int, apply func(*claims, missingSet)) (objects []content.Object, wasCovered bool, err error) {
	s.scanMutex.Lock()
	defer s.scanMutex.Unlock()
	throughEpoch, err := s.clampFollowedEpoch()
	if err != nil {
		return nil, false, err
	}
	s.withLock(func() { s.duringScan = map[content.ID]*missingObject{} })
	defer s.withLock(func() { s.duringScan = nil })
	missing, now := missingSet{}, time.Now()
	var hasObjects, isLinked, hasSkipped, hasFitting bool
	err = s.visitLive(shard, func(record ledger.ObjectRecord, isPresent bool) {
		hasObjects = hasObjects || isPresent
		isLinked = isLinked || (isPresent && s.isLink(record.Object.ID))
		if !isPresent && record.AddedEpoch <= throughEpoch {
			isOversized := s.isOversized(record.Object)
			missing[record.Object.ID] = missingObject{
				addedEpoch: record.AddedEpoch, since: now, byteCount: objectstore.Footprint(record.Object.Size), isOversized: isOversized,
			}
			hasSkipped, hasFitting = hasSkipped || isOversized, hasFitting || !isOversized
			if len(objects) < limit && !isOversized {
				objects = append(objects, record.Object)
			}
		}
	})
	if err != nil {
		return nil, false, err
	}
	if s.IsFull() && !hasObjects && !hasFitting {
		// There is nothing to claim. The server stays a repairer of the shard while it displaces other copies.
		for id, object := range missing {
			object.isOversized = false
			missing[id] = object
		}
	}
	s.updateClaims(func(c *claims) {
		for id, object := range s.duringScan {
			if object == nil {
				delete(missing, id)
				isLinked = isLinked || (s.getShard(id) == shard && c.has(shard, hasLinks))
			} else if s.getShard(id) == shard {
				missing[id] = *object
			}
		}
		if hasObjects {
			c.markOccupied(shard)
		}
		if limit > 0 {
			c.skipped[shard] = hasSkipped
		}
		c.setAttestedFlag(shard, hasLinks, isLinked)
		wasIncomplete := c.has(shard, isIncomplete)
		wasCovered = c.applyScan(shard, missing)
		if hasObjects && c.isReclaimable(shard) && !c.has(shard, isAssigned) { // It may have gained files that a full server cannot fetch.
			c.claimStored(shard, missing, maxRecoveredListedCount)
		}
		apply(c, missing)
		c.isChanged = c.isChanged || wasIncomplete != c.has(shard, isIncomplete)
	})
	return objects, wasCovered, nil
}

// requestReclaimScan looks for the lost files of retracted shards, which may have returned without a write of this server.
func (s *Service) requestReclaimScan() {
	s.withLock(func() {
		for _, shard := range s.claims.listShards(s.claims.isReclaimable) {
			s.claims.shards[shard] |= needsScan
		}
	})
	s.scanTrigger.fire()
}

// requestClaimScan starts scanClaimedObjects, in this process or else in the next one.
func (s *Service) requestClaimScan() {
	s.withLock(func() { s.claimScanRequestCount, s.claims.isUnsaved = s.claimScanRequestCount+1, true })
	s.claimScanTrigger.fire()
}

// scanClaimedObjects looks for every claimed object by name and size. It follows any loss, since one
// accident usually takes many files, and each one that an audit finds first is an audit loss.
func (s *Service) scanClaimedObjects(ctx context.Context) error {
	s.adoptTrigger.fire()
	var requestCount int
	s.withLock(func() { requestCount = s.claimScanRequestCount })
	if err := s.scanShards(ctx, isClaimed); err != nil {
		return err
	}
	s.withLock(func() { s.claimScanRequestCount -= requestCount })
	return s.recount(ctx)
}

func (s *Service) recount(ctx context.Context) error {
	for prefix := range objectstore.PrefixCount {
		if err := errors.Join(s.store.Recount(byte(prefix)), ctx.Err()); err != nil {
			return err
		}
	}
	s.withLock(func() { s.needsRecount, s.claims.isUnsaved = false, true })
	s.updateFull()
	return nil
}

// checkAtStart scans the store if its directories changed after the state was saved: files were
// deleted or restored while the server was down, or it crashed with writes that it had not counted.
func (s *Service) checkAtStart(ctx context.Context) {
	var needsRecovery, isStateStale bool
	s.withLock(func() { needsRecovery, isStateStale = s.needsRecovery, s.claimScanRequestCount > 0 })
	if isStateStale {
		s.claimScanTrigger.fire()
	}
	for failureCount := 0; needsRecovery && s.logFailure("check storage at start", s.recoverState(ctx)); failureCount++ {
		if wakeup.Sleep(ctx, backoff.ComputeDelay(s.config.Policy.AttestationInterval, maxRecoveryRetryDelay, failureCount)) != nil {
			return
		}
	}
}
