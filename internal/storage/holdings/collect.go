package holdings

import (
	"context"
	"errors"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// runCollector deletes orphans and purged objects, and watches the free space.
func (s *Service) runCollector(ctx context.Context) {
	var purgedCount int
	for {
		s.logFailure("measure free space", s.store.RefreshSpace())
		state := s.config.Ledger.Current()
		s.logFailure("delete orphans", s.afterRemoval(s.store.ExpirePins(state.Header.Epoch, s.isDisposable)))
		if purges := state.Members.Purges; len(purges) > purgedCount {
			if !s.logFailure("delete purged objects", s.deletePurged(purges[purgedCount:])) {
				purgedCount = len(purges)
			}
		}
		s.store.ShrinkCache()
		s.updateClaims(func(*claims) {}) // A shard may have held the epoch back for too long.
		s.updateFull()
		if wakeup.Sleep(ctx, s.config.Policy.AttestationInterval) != nil {
			return
		}
	}
}

// isDisposable reports whether the ledger has no use for the object of an expired pin.
func (s *Service) isDisposable(id content.ID) (bool, error) {
	record, isKnown, err := s.config.Ledger.LookupID(id)
	return err == nil && (!isKnown || s.isPastRetention(record)), err
}

// isExpired reports whether the ledger knows id and no longer needs its bytes.
func (s *Service) isExpired(id content.ID) (bool, error) {
	record, isKnown, err := s.config.Ledger.LookupID(id)
	return err == nil && isKnown && s.isPastRetention(record), err
}

// isPastRetention compares two certified times, so the local clock cannot cause a deletion.
func (s *Service) isPastRetention(record ledger.ObjectRecord) bool {
	if record.IsLive() {
		return false
	}
	state := s.config.Ledger.Current()
	return state.Members.IsPurged(record.Object.ID, record.RetiredEpoch) ||
		state.Header.Time().Sub(time.Unix(record.RetiredUnix, 0)) > s.config.Policy.RetentionPeriod
}

// remove deletes the unpinned objects among ids for which mayRemove is true.
func (s *Service) remove(ids []content.ID, mayRemove func(content.ID) (bool, error)) error {
	return s.afterRemoval(s.store.Remove(ids, s.getLedgerEpoch(), mayRemove))
}

// afterRemoval retracts an object that became live between the decision and the unlink.
func (s *Service) afterRemoval(removed []content.ID, err error) error {
	s.metrics.deletedObjects.Add(float64(len(removed)))
	for _, id := range removed {
		_, retractErr := s.retractObject(id)
		err = errors.Join(err, retractErr)
	}
	if len(removed) > 0 {
		s.withLock(func() { s.claims.isUnsaved = true })
	}
	return err
}

// deletePurged leaves a pinned object, which is deleted when its pin expires.
func (s *Service) deletePurged(purges []membership.Purge) error {
	ids := make([]content.ID, len(purges))
	for index, purge := range purges {
		ids[index] = purge.ID
	}
	return s.remove(ids, s.isExpired)
}
