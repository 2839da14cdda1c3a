package holdings

import (
	"context"
	"errors"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// maxRecoveryRetryDelay keeps a lasting error from making recoverState read the store continuously.
const maxRecoveryRetryDelay = time.Hour

// recoverState rebuilds what the state file held. It is repeated until it succeeds, also by each start.
func (s *Service) recoverState(ctx context.Context) error {
	if err := errors.Join(s.recoverOccupiedShards(ctx), s.recount(ctx)); err != nil {
		return err
	}
	hasObjects := len(s.inventory.listShards(isOccupied)) > 0
	if hasObjects {
		s.treeTrigger.fire()
	}
	if hasObjects && (s.IsFull() || s.IsDraining()) {
		if err := s.recoverClaims(ctx); err != nil {
			return err
		}
	}
	s.withLock(func() { s.needsRecovery, s.inventory.claims.isUnsaved = false, true })
	s.inventory.announce()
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
				s.inventory.claims.markOccupied(s.getShard(id))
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
	defer s.inventory.announce()
	if err := s.inventory.followLedger(ctx); err != nil {
		return err
	}
	for _, shard := range s.inventory.listShards(isOccupied) {
		_, _, err := s.inventory.scanShardAndApply(shard, 0, func(c *claims, missing missingSet) {
			stored := c.storedEpochs[shard]
			if c.has(shard, isClaimed) || s.surplus[shard] != nil || (stored.IsZero() && len(missing) > 0) {
				return
			}
			for id, object := range missing {
				object.isLost = object.epochs.First <= stored.Last
				missing[id] = object
			}
			c.claimShard(shard, missing)
		})
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// requestClaimScan starts scanClaimedObjects, in this process or else in the next one.
func (s *Service) requestClaimScan() {
	s.withLock(func() { s.claimScanRequestCount, s.inventory.claims.isUnsaved = s.claimScanRequestCount+1, true })
	s.claimScanTrigger.fire()
}

// scanClaimedObjects looks for every claimed object by name and size. It follows any loss, since one
// accident usually takes many files, and each one that an audit finds first is an audit loss.
func (s *Service) scanClaimedObjects(ctx context.Context) error {
	s.adoptTrigger.fire()
	var requestCount int
	s.withLock(func() { requestCount = s.claimScanRequestCount })
	if err := s.inventory.scanShards(ctx, isClaimed); err != nil {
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
	s.withLock(func() { s.needsRecount, s.inventory.claims.isUnsaved = false, true })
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
