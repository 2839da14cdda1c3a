package repairer

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
)

// releaseSurplus deletes surplus copies only when space is needed. Otherwise it stops claiming
// those that would need new files, so that they cause no further traffic.
func (s *Service) releaseSurplus(input repair.Input, incomplete []uint32) {
	held := attestation.NewShardSet(s.config.Holdings.SurplusShards()...)
	s.plannerMutex.Lock()
	releasable := s.planner.TrackSurplus(input, held)
	s.plannerMutex.Unlock()
	needsSpace := s.config.Holdings.IsFull()
	for _, surplus := range releasable {
		_, isIncomplete := slices.BinarySearch(incomplete, surplus.Shard)
		switch {
		case needsSpace:
			s.metrics.releasedShards.Inc()
			s.config.Holdings.ReleaseShard(surplus.Shard, func(id content.ID) bool {
				record, found, err := s.config.Ledger.LookupID(id)
				checker := s.getChecker()
				return err == nil && found && record.AddedEpoch <= surplus.Epoch && checker != nil && checker.IsReleasable(id, record.AddedEpoch)
			})
		case isIncomplete || input.Summarize(surplus.Shard).LastAddedEpoch > surplus.Epoch:
			s.config.Holdings.RetractShard(surplus.Shard)
		}
	}
	if needsSpace && len(releasable) > 0 {
		s.config.Logger.Info("releasing surplus shards to free space", "shard_count", len(releasable))
	}
}

// IsHeldElsewhere reports whether a draining server may stop as far as the file id is concerned.
// It is the argument of holdings.Service.MeasureDrain.
func (s *Service) IsHeldElsewhere(id content.ID, addedEpoch uint64) bool {
	checker := s.getChecker()
	return checker != nil && checker.IsHeldElsewhere(id, addedEpoch)
}

// getChecker returns the checker of the newest snapshot, or nil if there is none yet.
func (s *Service) getChecker() *repair.Checker {
	snapshot := s.config.Snapshot()
	s.checkerMutex.Lock()
	defer s.checkerMutex.Unlock()
	if snapshot != nil && snapshot != s.checkerSnapshot {
		s.checker, s.checkerSnapshot = repair.NewChecker(s.config.Policy, snapshot, s.config.Server), snapshot
	}
	return s.checker
}
