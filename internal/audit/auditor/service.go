package auditor

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/delivery"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// Service runs one server's attestations and audits. Its methods are safe for concurrent use.
type Service struct {
	config      Config
	key         signing.PublicKey
	incarnation signing.Incarnation
	logger      *slog.Logger
	metrics     *metrics
	// tick is the resolution of every schedule: 1 s by default.
	tick time.Duration

	view       atomic.Pointer[view]
	blocked    atomic.Pointer[blocklist.List]
	deliveries *delivery.Log
	inbox      inbox
	limits     *limits
	superseded chan struct{}
	// canSign is true from the end of the start-up until Run returns or the service is superseded.
	canSign, isScrubbing atomic.Bool

	// The goroutine of Run owns the rest.
	tracker      *audit.Tracker
	schedule     schedule
	attester     attester
	failureStore failureStore
	workers      sync.WaitGroup
}

// view is a snapshot with the channel that announces the next generation.
type view struct {
	snapshot *audit.Snapshot
	changed  chan struct{}
	// ownAuditors holds the indexes of this server's current and recent auditors.
	ownAuditors []int
}

// New returns a service with a new incarnation, and registers its peer method and gossip callbacks.
func New(config Config) (*Service, error) {
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("configure audits: %w", err)
	}
	s := &Service{
		config: config, key: config.Key.Public(), incarnation: signing.NewIncarnation(),
		logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), tick: config.Policy.AttestationMinInterval / 10,
		deliveries: delivery.NewLog(2 * config.Policy.AuditInterval),
		limits:     newLimits(config.Policy), superseded: make(chan struct{}),
		tracker:  audit.NewTracker(config.Ledger.Current().Members, config.Policy),
		schedule: newSchedule(config.Policy), attester: newAttester(config.Policy),
	}
	if err := s.failureStore.load(config.DataDirectory); err != nil {
		s.logger.Warn("ignoring the stored conduct failures", "error", err)
	}
	s.inbox.subscribe(config)
	s.view.Store(&view{snapshot: new(audit.Snapshot), changed: make(chan struct{})})
	s.updateSnapshot()
	s.metrics = newMetrics(config.Metrics, s)
	config.Network.Handle(MethodChallenge, transport.Options{MaxBytes: challenge.MaxChallengeBytes}, s.handlePeerChallenge)
	config.Network.Handle(methodReferReport, transport.Options{MaxBytes: maxOneWayBytes}, s.handleReportReferral)
	config.Network.Handle(methodReceiptSample, transport.Options{MaxBytes: maxOneWayBytes}, s.handleReceiptSample)
	return s, nil
}

// Snapshot returns the current view of every server. It is one atomic load. Its membership may be
// up to one tick older than the ledger's.
func (s *Service) Snapshot() *audit.Snapshot { return s.view.Load().snapshot }

// Changed returns a channel that is closed when the snapshot's Generation changes.
// Call it before [Service.Snapshot].
func (s *Service) Changed() <-chan struct{} { return s.view.Load().changed }

// Superseded is closed when a newer live process with the same key is confirmed.
// The service signs nothing from then on.
func (s *Service) Superseded() <-chan struct{} { return s.superseded }

// SetBlocked replaces the list of files whose chunks are proven only to this server's auditors.
func (s *Service) SetBlocked(list *blocklist.List) { s.blocked.Store(list) }

// IsAuditor reports whether key audits this server, or did within the last pass lifetime.
func (s *Service) IsAuditor(key signing.PublicKey) bool {
	current := s.view.Load()
	status := current.snapshot.Find(key)
	return status != nil && slices.Contains(current.ownAuditors, status.Index)
}

// Deliveries returns the log in which every route records the file bytes that it sends.
func (s *Service) Deliveries() *delivery.Log { return s.deliveries }

// NotifyRepairs makes the service look at Config.Repairs now, instead of at the next tick.
func (s *Service) NotifyRepairs() { s.inbox.wakeLoop() }

// NotifyInventory makes the service look at the inventory now, instead of at the next tick.
func (s *Service) NotifyInventory() { s.inbox.wakeLoop() }

// Run attests and audits until ctx ends. Call it once.
func (s *Service) Run(ctx context.Context) error {
	defer s.workers.Wait()
	defer s.canSign.Store(false)
	ticker := time.NewTicker(s.tick)
	defer ticker.Stop()
	for {
		s.step(ctx)
		select {
		case <-ctx.Done():
			return nil
		case <-ticker.C:
		case <-s.inbox.wake:
		}
	}
}

func (s *Service) step(ctx context.Context) {
	events := s.updateSnapshot()
	snapshot, now := s.Snapshot(), time.Now()
	own := snapshot.Find(s.key)
	isStarted := isClosed(s.config.Gossip.Synced()) && (s.config.Ready == nil || isClosed(s.config.Ready))
	isActive := own != nil && snapshot.Members.Servers[own.Index].State == membership.ServerActive && own.State != audit.Excluded
	for _, verified := range events.attestations {
		if verified.Signer() == s.key {
			s.observeOwnKey(verified.Statement())
		}
	}
	for _, result := range events.results {
		s.finishAudit(result, now)
	}
	canSign := isStarted && isActive && !isClosed(s.superseded)
	s.canSign.Store(canSign)
	if !canSign {
		s.inbox.needsScrub.Store(false)
		return
	}
	s.startScrub(ctx, own)
	s.updateDuties(own.Index, events.suspicions, now)
	s.observeReceipts(own, events.receiptSamples, now)
	s.sendReferrals(own.Index, events.referrals)
	s.startAudits(ctx, now)
	s.attestIfDue(now)
	s.maintainFailures(ctx, now)
}

// updateSnapshot feeds the inbox to the tracker, publishes the result, and returns what it took.
func (s *Service) updateSnapshot() events {
	taken := s.inbox.take()
	now := s.config.Gossip.Now()
	s.tracker.SetMembers(s.config.Ledger.Current().Members)
	if taken.needsReload {
		taken.attestations = append(taken.attestations, s.config.Gossip.Attestations()...)
	}
	for _, verified := range taken.attestations {
		s.tracker.ObserveAttestation(verified, now)
	}
	for _, observe := range taken.observations {
		observe(s.tracker, now)
	}
	previous := s.view.Load()
	next := &view{snapshot: s.tracker.Update(now), changed: previous.changed}
	if own := next.snapshot.Find(s.key); own != nil {
		next.ownAuditors = s.tracker.ListRecentAuditors(own.Index)
	}
	if next.snapshot.Generation == previous.snapshot.Generation {
		s.view.Store(next)
	} else {
		next.changed = make(chan struct{})
		s.view.Store(next)
		close(previous.changed)
	}
	for index, status := range next.snapshot.Servers {
		if index >= len(previous.snapshot.Servers) {
			s.recordMajorityFailures(status)
		} else if before := previous.snapshot.Servers[index]; status != before {
			s.recordMajorityFailures(status)
			s.logChange(before, status)
		}
	}
	return taken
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

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
