package holdings

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// release is a retracted shard whose objects are deleted at dueTime.
type release struct {
	dueTime     time.Time
	isStillSafe func(content.ID) bool
}

// RetractShard stops claiming an unassigned shard, and so stops fetching its new objects. It
// keeps the bytes. It does nothing to an assigned shard.
func (s *Service) RetractShard(shard uint32) { s.ReleaseShard(shard, nil) }

// ReleaseShard retracts an unassigned shard and returns. After the policy's RetractionDelay it
// deletes each live, unpinned object for which isStillSafe, called just before the unlink, is
// true. Assigning the shard or restarting cancels the deletion.
func (s *Service) ReleaseShard(shard uint32, isStillSafe func(content.ID) bool) {
	s.updateClaims(func(c *claims) {
		if int(shard) >= len(c.shards) || c.has(shard, isAssigned) {
			return
		}
		wasRetracted := c.isRetracted
		c.retractShard(shard)
		c.isRetracted = wasRetracted // Not urgent: the bytes outlast the next attestations.
		if _, isPending := s.releases[shard]; isStillSafe != nil && !isPending {
			s.releases[shard] = release{time.Now().Add(s.config.Policy.RetractionDelay), isStillSafe}
		}
	})
	s.announce()
}

// runCollector deletes orphans, purged objects and released shards, and watches the free space.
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
		s.logFailure("delete released shards", s.deleteReleased(ctx))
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

func (s *Service) deleteReleased(ctx context.Context) error {
	var releases map[uint32]release
	s.withLock(func() { releases = maps.Clone(s.releases) })
	for _, shard := range slices.Sorted(maps.Keys(releases)) {
		if ctx.Err() != nil || time.Now().Before(releases[shard].dueTime) {
			continue
		}
		// The retraction is durable before the first unlink, so a restart does not claim the shard.
		if err := s.saveState(); err != nil {
			return err
		}
		if err := s.deleteShard(shard, releases[shard]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) deleteShard(shard uint32, pending release) error {
	var ids []content.ID
	err := s.visitLive(shard, func(record ledger.ObjectRecord, isPresent bool) {
		if isPresent {
			ids = append(ids, record.Object.ID)
		}
	})
	if err != nil {
		return err
	}
	removed, err := s.store.Remove(ids, s.getLedgerEpoch(), func(id content.ID) (bool, error) {
		return !s.hasFlags(shard, isAssigned|isClaimed) && !s.store.IsAdopted(id) && pending.isStillSafe(id), nil
	})
	s.withLock(func() {
		delete(s.releases, shard)
		if err == nil && len(removed) == len(ids) && !s.claims.has(shard, isAssigned|isClaimed) {
			s.claims.shards[shard] &^= isOccupied
		}
	})
	return s.afterRemoval(removed, err)
}
