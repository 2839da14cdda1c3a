package auditor

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

// view is a snapshot with the channel that announces the next generation.
type view struct {
	snapshot *audit.Snapshot
	changed  chan struct{}
	// ownAuditors holds the indexes of this server's current and recent auditors.
	ownAuditors []int
}

// sharedTracker lets the audit loop query the tracker that runTracker updates. A snapshot that is
// loaded after a query has every server that the result names.
type sharedTracker struct {
	// updateMutex is held from the taking of queued gossip until its snapshot is published.
	updateMutex sync.Mutex
	// meshTime and localTime are those of the last update.
	meshTime, localTime time.Time

	mutex   sync.Mutex
	tracker *audit.Tracker
}

func queryTracker[T any](t *sharedTracker, query func() T) T {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return query()
}

// measureClockStep returns how far the mesh time has moved against the monotonic clock since the last call. The caller holds updateMutex.
func (t *sharedTracker) measureClockStep(meshTime time.Time) (step time.Duration) {
	if !t.localTime.IsZero() {
		step = meshTime.Sub(t.meshTime) - time.Since(t.localTime)
	}
	t.meshTime, t.localTime = meshTime.Round(0), time.Now()
	return step
}

func (t *sharedTracker) getTarget(server int) audit.Target {
	return queryTracker(t, func() audit.Target { return t.tracker.Target(server) })
}

func (t *sharedTracker) getAssignmentVersion() uint64 {
	return queryTracker(t, t.tracker.AssignmentVersion)
}

func (t *sharedTracker) listTargets(auditor int) []int {
	return queryTracker(t, func() []int { return t.tracker.ListTargets(auditor) })
}

func (t *sharedTracker) listAuditors(server int) []int {
	return queryTracker(t, func() []int { return slices.Collect(t.tracker.ListAuditors(server)) })
}

func (t *sharedTracker) listRecentClaims(server int) []attestation.Inventory {
	return queryTracker(t, func() []attestation.Inventory { return t.tracker.ListRecentClaims(server) })
}

// auditorVerdict is a verdict with the index of its signer.
type auditorVerdict struct {
	auditor int
	*attestation.Verdict
}

func (t *sharedTracker) listVerdicts(server int) []auditorVerdict {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	verdicts := make([]auditorVerdict, 0, 8)
	for auditor, verdict := range t.tracker.ListVerdicts(server) {
		verdicts = append(verdicts, auditorVerdict{auditor, verdict})
	}
	return verdicts
}

func (t *sharedTracker) countPasses(server int) int {
	return queryTracker(t, func() int { return t.tracker.CountPasses(server) })
}

func (t *sharedTracker) findMajority(server int, outcomes ...attestation.Outcome) (audit.Majority, bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.tracker.FindMajority(server, outcomes...)
}

// runTracker publishes a snapshot at each tick and after each report, and then wakes the audit loop.
// It performs no I/O, so a slow disk delays no exclusion.
func (s *Service) runTracker(ctx context.Context) {
	for {
		s.RefreshSnapshot()
		s.inbox.wakeLoop()
		select {
		case <-ctx.Done():
			return
		case <-wakeup.AfterTick(s.tick):
		case <-s.gossipInbox.wake:
		}
	}
}

// RefreshSnapshot returns once [Service.Snapshot] has the ledger's membership and every accepted report.
func (s *Service) RefreshSnapshot() {
	s.tracker.updateMutex.Lock()
	defer s.tracker.updateMutex.Unlock()
	s.updateSnapshot()
}

// updateSnapshot feeds the queued gossip to the tracker, and publishes the result.
func (s *Service) updateSnapshot() {
	taken := s.gossipInbox.take()
	now := s.config.Gossip.Now()
	clockStep := s.tracker.measureClockStep(now)
	if taken.needsReload {
		taken.attestations = append(taken.attestations, s.config.Gossip.Attestations()...)
	}
	s.tracker.mutex.Lock()
	defer s.tracker.mutex.Unlock()
	tracker := s.tracker.tracker
	tracker.SetMembers(s.config.Ledger.Current().Members)
	for _, verified := range taken.attestations {
		tracker.ObserveAttestation(verified, now)
		if verified.Signer() == s.key && verified.Statement().Incarnation != s.incarnation {
			s.inbox.add(func(queued *events) { queued.duplicate = verified.Statement() })
		}
	}
	// Attestations from before a step of the mesh time would make this process seem older than its predecessor.
	if clockStep.Abs() > s.config.Policy.AttestationMinInterval {
		tracker.ForgetIncarnations(s.key)
	}
	for _, observe := range taken.observations {
		observe(tracker, now)
	}
	previous := s.view.Load()
	next := &view{snapshot: tracker.Update(now), changed: previous.changed}
	next.snapshot.FetchPage = s.pageClient.fetchForQuery
	if own := next.snapshot.Find(s.key); own != nil {
		next.ownAuditors = tracker.ListRecentAuditors(own.Index)
	}
	if next.snapshot.Generation == previous.snapshot.Generation {
		s.view.Store(next)
	} else {
		next.changed = make(chan struct{})
		s.view.Store(next)
		close(previous.changed)
	}
	for index, before := range previous.snapshot.Servers {
		if after := next.snapshot.Servers[index]; after != before {
			s.logChange(before, after)
		}
	}
}

// logChange logs a new exclusion, and each further cause while this server is unverified.
func (s *Service) logChange(before, after *audit.ServerStatus) {
	switch {
	case after.Cause == before.Cause:
	case after.Key == s.key && after.State == audit.Unverified && before.State == audit.Unverified:
		s.logger.Info("this server is unverified for another reason", "cause", after.Cause, "reason", after.Reason, "remedy", after.Remedy)
	case after.State == audit.Excluded:
		s.logger.Warn("server is excluded", "server", after.Key)
	}
}
