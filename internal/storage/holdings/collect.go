package holdings

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// collector deletes orphans, retired objects after their retention, and purged objects.
type collector struct {
	*environment
	losses *lossTracker
	// purgedRevision is the admin revision whose purges have all been carried out, or 0.
	purgedRevision atomic.Uint64
	purgedAdopted  purgedAdoptedFiles
	// hadAbandonedLedger is that state in the last pass of collectPurges.
	hadAbandonedLedger atomic.Bool
}

// getOrphanRetention returns how long uncertified bytes are kept: the lifetime of a receipt in an idle archive.
func (e *environment) getOrphanRetention() time.Duration {
	return time.Duration(e.config.Policy.ValidEpochCount) * e.config.Policy.EpochInterval
}

// deleteOrphans releases the expired pins, and deletes the objects that only they named.
// A pin whose orphans must stay is kept too, since nothing else would ever delete them.
func (c *collector) deleteOrphans() error {
	retention := c.getOrphanRetention()
	if !c.mayDelete(deletionRequest{}) {
		retention = math.MaxInt64
	}
	c.store.SetOrphanRetention(retention)
	return c.losses.afterRemoval(c.store.ExpirePins(c.getLedgerEpoch(), c.isDisposable))
}

// isDisposable reports whether the ledger has no use for the object of an expired pin.
func (c *collector) isDisposable(id content.ID) (bool, error) {
	record, isKnown, err := c.config.Ledger.LookupID(id)
	if err != nil || !isKnown {
		return err == nil, err
	}
	return c.isPastRetention(record)
}

// isExpired reports whether the ledger knows id and no longer needs its bytes.
func (c *collector) isExpired(id content.ID) (bool, error) {
	record, isKnown, err := c.config.Ledger.LookupID(id)
	if err != nil || !isKnown {
		return false, err
	}
	return c.isPastRetention(record)
}

// isPastRetention reports whether the archive has no further use for a known object.
// Nobody decided to retire a version that a format 1 replacement ended, so its period starts when its path is retired.
func (c *collector) isPastRetention(record ledger.ObjectRecord) (bool, error) {
	if !c.isCaughtUp() {
		return false, nil
	}
	state := c.config.Ledger.Current()
	if state.FindPurgeEpoch(record) != 0 {
		return true, nil
	}
	if record.IsLive() || !c.hasRetentionElapsed(state, time.Unix(record.RetiredUnix, 0), record.RetiredEpoch) {
		return false, nil
	}
	if isRestorable, err := c.config.Ledger.IsRestorable(record); err != nil || isRestorable {
		return false, err
	}
	start, err := c.config.Ledger.FindRetentionStart(record)
	return err == nil && c.hasRetentionElapsed(state, start, record.RetiredEpoch), err
}

// remove deletes the unpinned objects among ids for which isUnused is true.
func (c *collector) remove(ids []content.ID, isUnused func(content.ID) (bool, error)) error {
	return c.losses.afterRemoval(c.store.Remove(ids, c.getLedgerEpoch(), c.guardDeletion(isUnused, false)))
}
