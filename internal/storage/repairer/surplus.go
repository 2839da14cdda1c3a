package repairer

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
)

// releaseSurplus turns the unassigned shards that enough others hold into a cache.
func (s *Service) releaseSurplus(input repair.Input) {
	held := attestation.NewShardSet(s.config.Holdings.SurplusShards()...)
	s.plannerMutex.Lock()
	releasable := s.planner.SelectReleasable(input, held)
	s.plannerMutex.Unlock()
	s.metrics.releasedShards.Add(float64(releasable.Intersect(s.config.Holdings.Inventory().Shards).Len()))
	s.config.Holdings.SetReleasableShards(releasable, s.isReleasable)
}

// isReleasable checks the holders of one file in the newest snapshot.
func (s *Service) isReleasable(id content.ID) bool {
	record, found, err := s.config.Ledger.LookupID(id)
	checker := s.getChecker()
	return err == nil && found && checker != nil && checker.IsReleasable(id, record.AddedEpoch)
}

// getChecker returns the checker of the newest snapshot. It returns nil if there is none yet or it is old, as after a pause.
func (s *Service) getChecker() *repair.Checker {
	s.checkerMutex.Lock()
	defer s.checkerMutex.Unlock()
	if snapshot := s.config.Snapshot(); snapshot != nil && snapshot != s.checkerSnapshot {
		s.checker, s.checkerSnapshot = repair.NewChecker(s.config.Policy, snapshot, s.config.Server), snapshot
	}
	if s.checker != nil && s.config.Now().Sub(s.checkerSnapshot.Time) > s.config.Policy.AttestationInterval {
		return nil
	}
	return s.checker
}
