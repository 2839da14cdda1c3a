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

// recoverer rebuilds the claims and the counters from the store, after the loss of objects or of the state file.
type recoverer struct {
	*environment
	inventory *inventoryKeeper
	links     *linkGuard
	losses    *lossTracker
	stateFile *stateFile
	surplus   *surplusTable
	space     *spaceMonitor
	drain     *drainer
	damage    *damageChecker

	// occupiedScanTrigger starts recoverOccupiedShards.
	occupiedScanTrigger trigger
}

// recoverState rebuilds what the state file held. It is repeated until it succeeds, also by each start.
func (r *recoverer) recoverState(ctx context.Context) error {
	if err := errors.Join(r.recoverOccupiedShards(ctx), r.recount(ctx)); err != nil {
		return err
	}
	hasObjects := len(r.inventory.listShards(isOccupied)) > 0
	if hasObjects {
		r.damage.treeTrigger.fire()
	}
	if hasObjects && (r.space.IsFull() || r.drain.IsDraining()) {
		if err := r.recoverClaims(ctx); err != nil {
			return err
		}
	}
	r.inventory.update(func(c *claims) { r.stateFile.needsRecovery, c.isUnsaved = false, true })
	r.inventory.announce()
	return nil
}

// recoverOccupiedShards marks the shards that have objects.
func (r *recoverer) recoverOccupiedShards(ctx context.Context) error {
	for prefix := range objectstore.PrefixCount {
		ids, err := r.store.List(byte(prefix))
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		r.inventory.update(func(c *claims) {
			for _, id := range ids {
				c.markOccupied(r.getShard(id))
			}
		})
	}
	return nil
}

// recoverClaims claims the occupied shards, once the ledger has caught up. A full or draining server needs it
// after the loss of its state, since it is assigned no shard that it does not claim, and fetches no new files.
func (r *recoverer) recoverClaims(ctx context.Context) error {
	if err := r.waitUntilCaughtUp(ctx); err != nil {
		return err
	}
	defer r.inventory.announce()
	if err := r.inventory.followLedger(ctx); err != nil {
		return err
	}
	for _, shard := range r.inventory.listShards(isOccupied) {
		_, _, err := r.inventory.scanShardAndApply(shard, 0, func(c *claims, missing missingSet) {
			stored := c.storedEpochs[shard]
			if c.has(shard, isClaimed) || r.surplus.retracted[shard] != nil || (stored.IsZero() && len(missing) > 0) {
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

// scanClaimedObjects looks for every claimed object by name and size. It follows any loss, since one
// accident usually takes many files, and each one that an audit finds first is an audit loss.
func (r *recoverer) scanClaimedObjects(ctx context.Context) error {
	r.links.adoptTrigger.fire()
	var requestCount int
	r.inventory.update(func(*claims) { requestCount = r.losses.claimScanRequestCount })
	if err := r.inventory.scanShards(ctx, isClaimed); err != nil {
		return err
	}
	r.inventory.update(func(*claims) { r.losses.claimScanRequestCount -= requestCount })
	return r.recount(ctx)
}

func (r *recoverer) recount(ctx context.Context) error {
	for prefix := range objectstore.PrefixCount {
		if err := errors.Join(r.store.Recount(byte(prefix)), ctx.Err()); err != nil {
			return err
		}
	}
	r.inventory.update(func(c *claims) { r.stateFile.needsRecount, c.isUnsaved = false, true })
	r.space.updateFull()
	return nil
}

// checkAtStart scans the store if its directories changed after the state was saved: files were
// deleted or restored while the server was down, or it crashed with writes that it had not counted.
func (r *recoverer) checkAtStart(ctx context.Context) {
	var needsRecovery, isStateStale bool
	r.inventory.update(func(*claims) {
		needsRecovery, isStateStale = r.stateFile.needsRecovery, r.losses.claimScanRequestCount > 0
	})
	if isStateStale {
		r.losses.claimScanTrigger.fire()
	}
	for failureCount := 0; needsRecovery && r.logFailure("check storage at start", r.recoverState(ctx)); failureCount++ {
		if wakeup.Sleep(ctx, backoff.ComputeDelay(r.config.Policy.AttestationInterval, maxRecoveryRetryDelay, failureCount)) != nil {
			return
		}
	}
}
