package holdings

import (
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
}

// getOrphanRetention returns how long uncertified bytes are kept: the lifetime of a receipt in an idle archive.
func (e *environment) getOrphanRetention() time.Duration {
	return time.Duration(e.config.Policy.ValidEpochCount) * e.config.Policy.EpochInterval
}

// deleteOrphans releases the expired pins, and deletes the objects that only they named.
func (c *collector) deleteOrphans() error {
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

// isPastRetention needs both the certified time and the local clock to have passed the period, so neither alone causes a deletion.
// Nobody decided to retire a version that a format 1 replacement ended, so its period starts when its path is retired.
func (c *collector) isPastRetention(record ledger.ObjectRecord) (bool, error) {
	if !c.isCaughtUp() {
		return false, nil
	}
	state := c.config.Ledger.Current()
	if state.FindPurgeEpoch(record) != 0 {
		return true, nil
	}
	hasElapsed := func(start time.Time) bool {
		return min(state.Header.Time().Sub(start), time.Since(start)) > state.Members.ResolvePolicy(c.config.Policy).RetentionPeriod
	}
	if record.IsLive() || !hasElapsed(time.Unix(record.RetiredUnix, 0)) {
		return false, nil
	}
	if isRestorable, err := c.config.Ledger.IsRestorable(record); err != nil || isRestorable {
		return false, err
	}
	start, err := c.config.Ledger.FindRetentionStart(record)
	return err == nil && hasElapsed(start) && (c.config.HasAbandonedLedger == nil || !c.config.HasAbandonedLedger()), err
}

// remove deletes the unpinned objects among ids for which mayRemove is true.
func (c *collector) remove(ids []content.ID, mayRemove func(content.ID) (bool, error)) error {
	return c.losses.afterRemoval(c.store.Remove(ids, c.getLedgerEpoch(), mayRemove))
}
