// Package voter runs the epoch state machine on a server: its disk, its network and its pool
// of pending changes. It runs on every server, since each forwards changes and may become a voter.
//
// Invariant: no message leaves the process before the voting state that it depends on is synced.
package voter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/anchor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// StateDirectoryName is the subdirectory of [Config.DataDirectory] that holds the voting state.
const StateDirectoryName = "voter"

// ErrStopped is returned by calls on a service whose Run has returned.
var ErrStopped = publicerror.Errorf("the voter service has stopped")

// Observer learns what the voter may have signed. Its methods are called on the event loop, and do not block.
type Observer interface {
	// OnLock is called for each lock that is loaded or synced, before any commit for header is sent.
	OnLock(header certificate.Header)
	// OnRestart is called when this voter has finished Restart in epoch, after OnLock for any lock that it
	// has adopted. It is called with 0 when Restart begins again, and when the server ceases to vote.
	OnRestart(epoch uint64)
}

type discardingObserver struct{}

func (discardingObserver) OnLock(certificate.Header) {}
func (discardingObserver) OnRestart(uint64)          {}

// AuditStatus is what the local audit snapshot says about one server.
type AuditStatus struct {
	IsExcluded bool
	// IsBehind means that the server runs, but does not reach the epoch of its peers.
	IsBehind bool
	// IsDraining means that the server may be switched off. An earlier candidate claims its vote.
	IsDraining bool
	// UnverifiedFor is 0 for a verified server.
	UnverifiedFor time.Duration
}

// Config holds the dependencies of a [Service]. Every field from Now on is optional.
// No callback may block, except Refresh.
type Config struct {
	// DataDirectory exists.
	DataDirectory string
	ArchiveID     signing.Hash
	Key           signing.PrivateKey
	// Incarnation is never shared with another Service, even in the same process.
	Incarnation signing.Incarnation
	Policy      membership.Policy
	Ledger      *ledger.Ledger
	Network     transport.Network

	// Now returns the median of the voters' clocks.
	Now func() time.Time
	// Ready is closed once the ledger has the newest epoch that peers can prove. Until then the
	// service neither votes nor judges a change.
	Ready <-chan struct{}
	// CaughtUp is closed with Ready or earlier, and starts the queries of Restart. The default is Ready.
	CaughtUp <-chan struct{}
	// Anchor names the last lock, and an epoch that the ledger must reach. The default is that of a new key, in memory.
	Anchor   *anchor.Store
	Observer Observer
	// NotifyEpoch reports that peer claims to hold a newer certified epoch.
	NotifyEpoch func(peer signing.PublicKey, epoch uint64)
	// Refresh waits until the ledger has the newest epoch that peers can prove. It is called
	// before a change is rejected.
	Refresh func(ctx context.Context) error
	// Commit stores a decision. The default is that of Ledger. It blocks.
	Commit func(certificate.Certificate, changeset.Set) error
	// FindUnstoredHeader reports whether a certified epoch takes long to reach the ledger. Probes then wait for it.
	FindUnstoredHeader func() (header certificate.Header, behindSince time.Time, ok bool)
	// SubmitEvidence and SubmitConflict receive double votes of one incarnation and of two. They may block.
	SubmitEvidence func(evidence.Evidence) error
	SubmitConflict func(evidence.VoteConflict) error
	// LoadEvidence returns the stored evidence against a server. It may block.
	LoadEvidence func(server signing.PublicKey) (evidence.Evidence, bool)
	// GetAuditStatus returns the zero value for an unknown server.
	GetAuditStatus func(server signing.PublicKey) AuditStatus
	// IsDraining, if set, reports whether this server may be switched off. It then claims no vacant vote.
	IsDraining func() bool
	// CheckInbound, if set, returns an error while peers cannot dial this server. It then claims no vote.
	CheckInbound func(ctx context.Context) error
	// CheckHistory, if set, returns an error while the server is halted. It then signs nothing and accepts no change.
	CheckHistory func() error
	// FileSystem holds the voting state. The default is the operating system's.
	FileSystem vfs.FS
	Logger     *slog.Logger
	Metrics    prometheus.Registerer
}

func (c Config) withDefaults() Config {
	if c.CheckHistory == nil {
		c.CheckHistory = func() error { return nil }
	}
	if c.Anchor == nil {
		c.Anchor = anchor.NewInMemory(trustfile.NewAnchor(c.Ledger.Genesis()))
	}
	if c.Observer == nil {
		c.Observer = discardingObserver{}
	}
	if c.Now == nil {
		c.Now = time.Now
	}
	if c.Ready == nil {
		ready := make(chan struct{})
		close(ready)
		c.Ready = ready
	}
	if c.CaughtUp == nil {
		c.CaughtUp = c.Ready
	}
	if c.NotifyEpoch == nil {
		c.NotifyEpoch = func(signing.PublicKey, uint64) {}
	}
	if c.Refresh == nil {
		c.Refresh = func(context.Context) error { return nil }
	}
	if c.Commit == nil {
		c.Commit = c.Ledger.Commit
	}
	if c.SubmitEvidence == nil {
		c.SubmitEvidence = func(evidence.Evidence) error { return nil }
	}
	if c.SubmitConflict == nil {
		c.SubmitConflict = func(evidence.VoteConflict) error { return nil }
	}
	if c.LoadEvidence == nil {
		c.LoadEvidence = func(signing.PublicKey) (evidence.Evidence, bool) { return evidence.Evidence{}, false }
	}
	if c.GetAuditStatus == nil {
		c.GetAuditStatus = func(signing.PublicKey) AuditStatus { return AuditStatus{} }
	}
	if c.FileSystem == nil {
		c.FileSystem = vfs.Default
	}
	if c.Logger == nil {
		c.Logger = slog.New(slog.DiscardHandler)
	}
	return c
}

// checkVoting returns an error if the server must sign nothing in epoch.
func (c Config) checkVoting(epoch uint64) error {
	return cmp.Or(c.Anchor.Get().CheckVoting(epoch), c.CheckHistory())
}

// Service is a server's voter. Its methods are safe for concurrent use.
type Service struct {
	config    Config
	key       signing.PublicKey
	startedAt time.Time
	detector  *detector
	metrics   *metrics
	status    statusBoard
	// events carries functions to the event loop. It is unbuffered, so that the transport's
	// budgets also bound the messages that wait.
	events chan func()
	// enqueued carries the changes of [Service.Enqueue].
	enqueued chan *poolEntry
	// finishedJobs is signaled when a build or a check has ended.
	finishedJobs  chan struct{}
	stopped       chan struct{}
	requestSlots  requestLimiter
	fencedChanges fencedCache
	checker       *changeChecker
	refusals      *refusalPolicy
	cache         changeCache
	replicator    *replicator
	// droppedEvidence has the key of each server whose evidence did not fit the pool.
	droppedEvidence sync.Map
	workers         sync.WaitGroup
	diskFailures    diskFailures
	// loopSequence increases when the event loop starts or stops waiting, so it is even during a step.
	loopSequence  atomic.Uint64
	isLoopBlocked atomic.Bool
	// isCommitting is set while the event loop is in [ledger.Ledger.Commit].
	isCommitting atomic.Bool

	// The remaining fields belong to the event loop.
	machine     *epoch.Machine
	store       *stateStore
	application *application
	// unsaved and unsavedAnchor could not be synced. Nothing is sent while one is set.
	unsaved       *epoch.State
	unsavedAnchor *epoch.Anchor
	// starting is closed when the server may vote, and nil once the event loop has seen that.
	starting chan struct{}
	// restartEpoch is the last argument of [Observer.OnRestart].
	restartEpoch uint64
	// parent is the certified epoch that the machine builds on.
	parent *ledger.State
	// followsStageEnd is set if parent has fewer staged operations than the epoch before it.
	followsStageEnd bool
	pool            pool
	watchdog        watchdog
	probed          epoch.Position
	wakeLimiters    map[signing.PublicKey]*rate.Limiter
	// expansionLimiters holds, by voter, the limiter of expansionBytesPerSecond.
	expansionLimiters map[signing.PublicKey]*rate.Limiter
}

// New loads the voting state and registers the peer handlers.
func New(config Config) (*Service, error) {
	if config.Ledger == nil || config.Network == nil || config.Incarnation == (signing.Incarnation{}) {
		return nil, errors.New("create voter: Ledger, Network and Incarnation are required")
	}
	config = config.withDefaults()
	s := &Service{
		config: config, key: config.Key.Public(), startedAt: time.Now(),
		events: make(chan func()), enqueued: make(chan *poolEntry, maxLocalEntryCount), stopped: make(chan struct{}),
		requestSlots: newRequestLimiter(), fencedChanges: newFencedCache(), checker: newChangeChecker(config.Ledger), wakeLimiters: map[signing.PublicKey]*rate.Limiter{},
	}
	s.application, s.finishedJobs = &application{Service: s}, make(chan struct{}, 1)
	s.diskFailures.reports = map[signing.PublicKey]diskReport{}
	s.replicator, s.expansionLimiters = newReplicator(config, &s.cache), map[signing.PublicKey]*rate.Limiter{}
	s.refusals = newRefusalPolicy(config.Policy.TakeoverDelay)
	s.detector = newDetector(config.Network, config.Policy.RoundTimeout/5)
	s.metrics = newMetrics(config.Metrics, s)
	store, loaded, err := openStateStore(config.FileSystem, filepath.Join(config.DataDirectory, StateDirectoryName), config.ArchiveID, s.key, config.Logger)
	if err != nil {
		return nil, fmt.Errorf("create voter: %w", err)
	}
	s.store = store
	s.recordLock(loaded)
	s.machine = epoch.New(epoch.Config{
		Key: s.key, Incarnation: config.Incarnation, Application: s.application, RequiredEpoch: config.Anchor.RequiredEpoch(), Anchor: config.Anchor.Get().Voting,
		Signatures:   epoch.NewSignatures(config.ArchiveID, config.Key),
		RoundTimeout: config.Policy.RoundTimeout, EpochInterval: config.Policy.EpochInterval,
		IsDisconnected: func(voter signing.PublicKey) bool { return !config.Network.IsReachable(voter) },
		IsReplicating:  s.replicator.isEnabled, IsStarting: func() bool { return s.starting != nil },
	}, loaded)
	s.registerHandlers()
	return s, nil
}

// Run votes until ctx ends. It is called once.
func (s *Service) Run(ctx context.Context) error {
	defer s.workers.Wait()
	defer s.application.reset()
	defer s.detector.stop()
	defer close(s.stopped)
	s.workers.Go(func() { resendAnchorCertificate(ctx, s.config) })
	starting := make(chan struct{})
	s.starting = starting
	s.workers.Go(func() {
		if waitForOtherVoters(ctx, s.config, s.startedAt) == nil {
			close(starting)
		}
	})
	// A voter that is alone may be a restored machine, so it answers no query before the restore delay.
	if !waitUntilClosed(ctx, s.config.CaughtUp) || (isAlone(s.config.Ledger.Current(), s.key) && !waitUntilClosed(ctx, starting)) {
		return nil
	}
	s.workers.Go(func() { s.watchDisk(ctx) })
	s.workers.Go(func() { s.replicator.queryVoters(ctx) })
	s.workers.Go(func() { s.replicator.forwardChanges(ctx) })
	performTick := func() { s.perform(s.machine.Tick(s.getElapsed())) }
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		ledgerChanged := s.config.Ledger.Changed()
		s.followLedger()
		s.application.cancelStaleBuild()
		s.probeProposers()
		s.watchPool()
		s.publishStatus()
		timer.Reset(min(s.machine.Deadline(), s.watchdog.deadline, s.probeLargeProposer()) - s.getElapsed())
		var event func()
		s.loopSequence.Add(1)
		select {
		case <-ctx.Done():
			if isAlone(s.parent, s.key) && s.starting == nil {
				s.config.Anchor.RecordStop(time.Now())
			}
			return nil
		case event = <-s.events:
		case entry := <-s.enqueued:
			event = func() { s.addLocalEntry(entry) }
		case <-ledgerChanged:
			event = s.followLedger
		case <-s.starting:
			s.starting, event = nil, performTick
			s.workers.Go(func() { s.claimVotes(ctx) })
			s.workers.Go(func() { (&witnessSelector{service: s}).run(ctx) })
		case <-s.detector.suspicions:
			event = performTick
		case <-s.replicator.progress:
			event = performTick
		case <-s.finishedJobs:
			event = performTick
		case <-timer.C:
			event = performTick
		}
		s.loopSequence.Add(1)
		event()
	}
}

// post hands event to the event loop. It returns before event has run.
func (s *Service) post(ctx context.Context, event func()) error {
	select {
	case s.events <- event:
		return nil
	case <-s.stopped:
		return ErrStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Service) getElapsed() time.Duration { return time.Since(s.startedAt) }

func (s *Service) isVoter(key signing.PublicKey) bool { return slices.Contains(s.parent.Voters, key) }

// followLedger moves the machine to the ledger's newest epoch, whoever committed it.
func (s *Service) followLedger() {
	for {
		current := s.config.Ledger.Current()
		if s.parent != nil && current.Header.Epoch <= s.parent.Header.Epoch {
			return
		}
		// Only at the start may the parent be old. Afterwards a proposer's clock has no effect on timers.
		var age time.Duration
		if s.parent == nil {
			age = s.config.Now().Sub(current.Header.Time())
		}
		s.refusals.recordMembership(current.Members)
		s.removeCertifiedChanges(current.Header.Epoch)
		s.followsStageEnd = s.parent != nil && current.Header.StagedCount < s.parent.Header.StagedCount
		s.parent, s.watchdog = current, watchdog{deadline: epoch.Never, followsWake: s.watchdog.wakeCount > 0}
		s.application.reset()
		s.pool.removeExpired(current.Header.Epoch)
		s.cache.removeIf(func(cached *cachedChange) bool { return time.Since(cached.addedAt) > cacheLifetime })
		s.pool.removeIf(func(entry *poolEntry) bool { return entry.isLocal && s.isRejected(entry) })
		s.perform(s.machine.Advance(s.getElapsed(), epoch.Parent{
			Epoch: current.Header.Epoch, Voters: current.Voters, Witnesses: current.Members.Witnesses, Age: age,
			AggregationKeys: current.Checkpoint().AggregationKeys, MaxBuildTime: computeMaxBuildTime(current),
		}))
		if s.pool.hasLocalEntry() {
			s.wake()
		} else {
			s.reloadDroppedEvidence()
		}
	}
}
