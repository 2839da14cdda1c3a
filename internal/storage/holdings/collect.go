package holdings

import (
	"context"
	"errors"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// runCollector deletes orphans and purged objects, and watches the free space.
func (s *Service) runCollector(ctx context.Context) {
	s.store.SetOrphanRetention(s.getOrphanRetention())
	defer s.suspended.close()
	ready := s.config.Ready
	for {
		s.logFailure("measure free space", s.store.RefreshSpace())
		if s.config.HasUnlinkedLostFiles == nil || !s.config.HasUnlinkedLostFiles() {
			s.logFailure("delete orphans", s.afterRemoval(s.store.ExpirePins(s.getLedgerEpoch(), s.isDisposable)))
		}
		s.suspended.abortIf(s.isAbandoned)
		s.collectPurges(ctx)
		s.logFailure("list quarantined objects", s.findQuarantined())
		s.checkAccess()
		s.store.ShrinkCache()
		s.updateClaims(func(*claims) {}) // A shard may have held the epoch back for too long.
		s.updateFull()
		select {
		case <-ctx.Done():
			return
		case <-ready: // The passes so far have skipped the purges.
			ready = nil
		case <-time.After(s.config.Policy.AttestationInterval):
		}
	}
}

// isCaughtUp is false while the ledger may be older than the objects, and may lack the epoch that published one again.
func (s *Service) isCaughtUp() bool {
	select {
	case <-s.config.Ready:
		return true
	default:
		return s.config.Ready == nil
	}
}

func (s *Service) waitUntilCaughtUp(ctx context.Context) error {
	if s.isCaughtUp() {
		return nil
	}
	select {
	case <-s.config.Ready:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// getOrphanRetention returns how long uncertified bytes are kept: the lifetime of a receipt in an idle archive.
func (s *Service) getOrphanRetention() time.Duration {
	return time.Duration(s.config.Policy.ValidEpochCount) * s.config.Policy.EpochInterval
}

// isDisposable reports whether the ledger has no use for the object of an expired pin.
func (s *Service) isDisposable(id content.ID) (bool, error) {
	record, isKnown, err := s.config.Ledger.LookupID(id)
	if err != nil || !isKnown {
		return err == nil, err
	}
	return s.isPastRetention(record)
}

// isExpired reports whether the ledger knows id and no longer needs its bytes.
func (s *Service) isExpired(id content.ID) (bool, error) {
	record, isKnown, err := s.config.Ledger.LookupID(id)
	if err != nil || !isKnown {
		return false, err
	}
	return s.isPastRetention(record)
}

// isPastRetention needs both the certified time and the local clock to have passed the period, so neither alone causes a deletion.
// Nobody decided to retire a version that a format 1 replacement ended, so its period starts when its path is retired.
func (s *Service) isPastRetention(record ledger.ObjectRecord) (bool, error) {
	if !s.isCaughtUp() {
		return false, nil
	}
	state := s.config.Ledger.Current()
	if state.FindPurgeEpoch(record) != 0 {
		return true, nil
	}
	hasElapsed := func(start time.Time) bool {
		return min(state.Header.Time().Sub(start), time.Since(start)) > state.Members.ResolvePolicy(s.config.Policy).RetentionPeriod
	}
	if record.IsLive() || !hasElapsed(time.Unix(record.RetiredUnix, 0)) {
		return false, nil
	}
	if isRestorable, err := s.config.Ledger.IsRestorable(record); err != nil || isRestorable {
		return false, err
	}
	start, err := s.config.Ledger.FindRetentionStart(record)
	return err == nil && hasElapsed(start), err
}

// remove deletes the unpinned objects among ids for which mayRemove is true.
func (s *Service) remove(ids []content.ID, mayRemove func(content.ID) (bool, error)) error {
	return s.afterRemoval(s.store.Remove(ids, s.getLedgerEpoch(), mayRemove))
}

// afterRemoval retracts an object that became live between the decision and the unlink.
func (s *Service) afterRemoval(removed []content.ID, err error) error {
	s.metrics.deletedObjects.Add(float64(len(removed)))
	for _, id := range removed {
		s.withLock(func() { delete(s.quarantinedIDs, id) })
		_, retractErr := s.retractObject(id)
		err = errors.Join(err, retractErr)
	}
	if len(removed) > 0 {
		s.withLock(func() { s.claims.isUnsaved = true })
	}
	return err
}
