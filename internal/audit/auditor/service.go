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
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/violation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// Service runs one server's attestations and audits. Its methods are safe for concurrent use.
type Service struct {
	// Repairer must be set before Run. It is no part of Config because it reads this service's snapshots.
	Repairer Repairer
	Pages    PageServer

	config      Config
	key         signing.PublicKey
	incarnation signing.Incarnation
	logger      *slog.Logger
	metrics     *metrics
	// tick is the resolution of every schedule: 1 s by default.
	tick time.Duration

	view        atomic.Pointer[view]
	blocked     atomic.Pointer[blocklist.List]
	deliveries  *delivery.Log
	inbox       *Inbox
	gossipInbox inbox[gossipEvents]
	limits      *limits
	superseded  chan struct{}
	// canSign is true from the end of the start-up until Run returns or the service is superseded.
	canSign                             atomic.Bool
	needsScrub, isScrubbing, isFetching atomic.Bool

	files      fileSelector
	tracker    sharedTracker
	pageClient pageClient
	// The goroutine of Run owns the rest.
	schedule      schedule
	attester      attester
	violations    violation.Evaluator
	failureWriter stateWriter
	challenges    challengeStore
	unverified    unverifiedStore
	// recordedStatuses are those that violations has seen.
	recordedStatuses []*audit.ServerStatus
	fetchedAt        time.Time
	workers          sync.WaitGroup
}

// New returns a service with a new incarnation, and registers its peer method and gossip callbacks.
func New(config Config) (*Service, error) {
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("configure audits: %w", err)
	}
	s := &Service{
		config: config, inbox: config.Inbox, key: config.Key.Public(), incarnation: signing.NewIncarnation(),
		logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), tick: config.Policy.AttestationMinInterval / 10,
		deliveries: delivery.NewLog(audit.ComputeTrialPeriod(&config.Policy)),
		limits:     newLimits(config.Policy), superseded: make(chan struct{}),
		tracker:  sharedTracker{tracker: audit.NewTracker(config.Ledger.Current().Members, config.Policy)},
		schedule: newSchedule(config.Policy), attester: newAttester(config.Policy),
	}
	s.files, s.pageClient, s.Pages = fileSelector{&s.config}, newPageClient(s), newPageServer(s)
	failures, err := loadFailures(config.DataDirectory)
	if err != nil {
		s.logger.Warn("ignoring the stored protocol violations", "file", failureFileName, "error", err)
	}
	s.violations = violation.Evaluator{
		Policy: &s.config.Policy, Monitor: config.Monitor, LookupID: config.Ledger.LookupID, MeshTime: config.Gossip.Now, Store: failures,
	}
	s.loadChallenges()
	if err := s.unverified.load(config.DataDirectory, s.tracker.tracker); err != nil {
		s.logger.Warn("ignoring the stored durations of unverified servers", "file", unverifiedFileName, "error", err)
	}
	s.subscribeToGossip()
	s.view.Store(&view{snapshot: new(audit.Snapshot), changed: make(chan struct{})})
	s.updateSnapshot()
	s.metrics = newMetrics(config.Metrics, s)
	config.Network.Handle(MethodChallenge, transport.Options{MaxBytes: challenge.MaxChallengeBytes}, s.handlePeerChallenge)
	config.Network.Handle(methodReferReport, transport.Options{MaxBytes: maxOneWayBytes}, s.handleReportReferral)
	config.Network.Handle(methodReceiptSample, transport.Options{MaxBytes: maxOneWayBytes}, s.handleReceiptSample)
	config.Network.Handle(methodWitness, transport.Options{MaxBytes: maxWitnessQueryBytes}, s.handleWitnessQuery)
	config.Network.Handle(methodPage, transport.Options{MaxBytes: attestation.MaxPageRequestBytes}, s.Pages.handlePeerRequest)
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

// Run attests and audits until ctx ends. Call it once.
func (s *Service) Run(ctx context.Context) error {
	defer s.workers.Wait()
	defer s.canSign.Store(false)
	s.workers.Go(func() { s.runTracker(ctx) })
	// A bulk publish changes the inventory thousands of times, and each step rebuilds it.
	changes, intervalEnd := s.inbox.changes, (<-chan time.Time)(nil)
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-intervalEnd:
			changes = s.inbox.changes
		case <-changes:
			changes, intervalEnd = nil, time.After(s.tick/4)
			s.step(ctx)
		case <-s.inbox.wake:
			s.step(ctx)
		}
	}
}

func (s *Service) step(ctx context.Context) {
	events := s.inbox.take()
	snapshot, now := s.Snapshot(), time.Now()
	own := snapshot.Find(s.key)
	isStarted := wakeup.IsClosed(s.config.Gossip.Synced()) && (s.config.Ready == nil || wakeup.IsClosed(s.config.Ready))
	isActive := own != nil && snapshot.Members.Servers[own.Index].State == membership.ServerActive && own.State != audit.Excluded
	if events.duplicate != nil {
		s.observeOwnKey(events.duplicate)
	}
	s.stopIfCloned()
	s.recordMajorityVerdicts(snapshot)
	for _, complete := range events.completions {
		complete(now)
	}
	canSign := isStarted && isActive && !wakeup.IsClosed(s.superseded)
	s.canSign.Store(canSign)
	if !canSign {
		s.needsScrub.Store(false)
		return
	}
	s.startScrub(ctx, own)
	s.fetchRequiredFiles(ctx, own, now)
	s.updateAssignments(own.Index, events.suspicions, now)
	s.observeReceipts(own, events.receiptSamples, now)
	s.sendReferrals(own.Index, events.referrals)
	s.startAudits(ctx, now)
	s.attestIfDue(now)
	s.writeFailures(ctx, now)
	s.writeChallenges(ctx, now)
	s.writeUnverified(ctx, own, now)
}
