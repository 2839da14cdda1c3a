// Package catchup keeps a ledger at the newest epoch that its peers can prove, and serves epochs
// and manifest pages to them.
//
// Invariant: a peer's word is only a hint. The ledger verifies every certificate, change set and
// page, so a peer that lies or stalls costs time and nothing else. The service is not ready while
// the ledger is behind the anchor, which the server keeps outside its data directory.
package catchup

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/anchor"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// Config holds the dependencies of a [Service]. Every field from Anchor on may be zero.
type Config struct {
	// Self is the local server's key.
	Self      signing.PublicKey
	Ledger    *ledger.Ledger
	Network   transport.Network
	Anchor    *anchor.Store
	Addresses AddressBook
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
	// Halts outlasts the service.
	Halts *HaltStore
}

// Service is safe for concurrent use.
type Service struct {
	// Prepare, if set before Run, runs once the ledger has caught up, and restores whatever else answers depend on.
	// [Service.CaughtUp] and [Service.Ready] are each closed after a call.
	Prepare func(context.Context)

	self      signing.PublicKey
	ledger    *ledger.Ledger
	network   transport.Network
	anchor    *anchor.Store
	addresses AddressBook
	logger    *slog.Logger

	halts *HaltStore
	// generation is that of the ledger when the service was created.
	generation uint64
	// historyChanges ends Run.
	historyChanges    chan historyChange
	isChangingHistory atomic.Bool
	// conflictingPeers carries a peer whose epoch does not follow from the ledger's.
	conflictingPeers chan signing.PublicKey
	// conflicts maps each member for which the last decision was [certificate.Report] to its reason.
	conflicts sync.Map
	// halted wakes announceHalt. haltNoticeLimiter bounds the comparisons that other servers' notices cause.
	halted            chan struct{}
	haltNoticeLimiter *rate.Limiter
	// comparisonCount is the number of running calls of ComparePeer.
	comparisonCount atomic.Int32

	peers peerTable
	// hinted wakes a goroutine of Run.
	hinted                   chan struct{}
	caughtUp, ready, stopped chan struct{}
	// importCount is the number of running imports, each of an epoch with a verified certificate.
	importCount atomic.Int32
	// verificationCount is the number of answers whose certificates are being verified.
	verificationCount atomic.Int32

	refreshes refreshQueue

	newer    newerEpochTracker
	unstored atomic.Pointer[unstoredEpoch]
	// lookups and locationLimiter bound the peer calls for reads of a [NewerEpoch].
	lookups         chan struct{}
	locationLimiter *rate.Limiter

	certificateFetches chan struct{}

	syncs         *prometheus.CounterVec
	receivedBytes prometheus.Counter
}

// New registers the peer handlers. They serve at once; fetching needs [Service.Run].
func New(config Config) (*Service, error) {
	if config.Ledger == nil || config.Network == nil || config.Self == (signing.PublicKey{}) {
		return nil, errors.New("create the catch-up service: Self, Ledger and Network are required")
	}
	metrics := promauto.With(config.Metrics)
	s := &Service{
		self: config.Self, ledger: config.Ledger, network: config.Network, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		anchor: config.Anchor, addresses: config.Addresses, historyChanges: make(chan historyChange, 1), conflictingPeers: make(chan signing.PublicKey, 1),
		peers: peerTable{operators: map[int]*operatorRecord{}},
		halts: cmp.Or(config.Halts, &HaltStore{}), generation: membership.GetGeneration(config.Ledger.Current().Header.Epoch),
		hinted: make(chan struct{}, 1), caughtUp: make(chan struct{}), ready: make(chan struct{}), stopped: make(chan struct{}),
		newer: newerEpochTracker{changed: make(chan struct{})}, lookups: make(chan struct{}, maxLookupCount),
		locationLimiter: rate.NewLimiter(maxLocationsPerSecond, maxLocationsPerSecond),
		halted:          make(chan struct{}, 1), haltNoticeLimiter: rate.NewLimiter(haltNoticesPerSecond, haltNoticeBurst),
		certificateFetches: make(chan struct{}, maxCertificateFetchCount),
		syncs: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "mirrormesh_catchup_attempts_total", Help: "Attempts to fetch a newer epoch, by outcome: change_set, tree or failed.",
		}, []string{"outcome"}),
		receivedBytes: metrics.NewCounter(prometheus.CounterOpts{
			Name: "mirrormesh_catchup_received_bytes_total", Help: "Bytes of certificates, change sets and manifest pages received from peers.",
		}),
	}
	if s.anchor == nil {
		s.anchor = anchor.NewInMemory(trustfile.NewAnchor(s.ledger.Genesis()))
	}
	if s.addresses == nil {
		s.addresses = emptyAddressBook{}
	}
	s.refreshes.requested = make(chan struct{}, 1)
	s.registerHandlers()
	return s, nil
}

// Run fetches newer epochs until ctx ends or it returns [ErrObsoleteLedger] or [ErrNewGeneration], and returns after its
// goroutines have. Call it once.
func (s *Service) Run(ctx context.Context) error {
	defer close(s.stopped)
	s.checkAnchor()
	var workers sync.WaitGroup
	workerCtx, cancel := context.WithCancel(ctx)
	defer workers.Wait()
	defer cancel()
	for _, work := range []func(context.Context){s.followHints, s.serveRefreshes, s.becomeReady, s.maintainAnchor, s.comparePeers, s.announceHalt, s.contactOldestServer, s.watchGeneration} {
		workers.Go(func() { work(workerCtx) })
	}
	select {
	case <-ctx.Done():
		// The ledger may have failed, and no earlier epoch may replace it.
		if state, saved := s.ledger.Current(), s.anchor.Get(); state.Header.Epoch > saved.Checkpoint.Header.Epoch {
			_ = s.anchor.SaveCheckpoint(state.Checkpoint(), state.Certificate.Commits, saved.PeerAddresses) // The store reports a failure.
		}
		return nil
	case change := <-s.historyChanges:
		if change.target != nil {
			cancel()
			workers.Wait()                                                                       // maintainAnchor must not overwrite the target.
			_ = s.anchor.MoveCheckpoint(*change.target, s.listPeerAddresses(s.ledger.Current())) // The store reports a failure.
		}
		return change.err
	}
}

func (s *Service) becomeReady(ctx context.Context) {
	startAnswering := func() bool {
		if s.Prepare != nil {
			s.Prepare(ctx)
		}
		if ctx.Err() == nil && !wakeup.IsClosed(s.caughtUp) {
			s.logger.Info("caught up", "epoch", s.getEpoch())
			close(s.caughtUp)
		}
		return ctx.Err() == nil
	}
	if s.waitUntilCurrent(ctx, time.Now(), sync.OnceFunc(func() { startAnswering() })) && startAnswering() {
		close(s.ready)
	}
}

// Notify reports an unproven claim that peer holds epoch. It never blocks.
func (s *Service) Notify(peer signing.PublicKey, epoch uint64) {
	if state := s.ledger.Current(); epoch > state.Header.Epoch && peer != s.self {
		s.peers.addHint(state.Members.FindAccount(peer), peer, epoch)
		wakeup.Signal(s.hinted)
	}
}

// CaughtUp is closed with [Service.Ready], or earlier if agreeingPeerCount operators know no later epoch, even if they are
// starting too. That suffices for answers, which are marked without a freshness certificate, but not for a vote or a deletion.
func (s *Service) CaughtUp() <-chan struct{} { return s.caughtUp }

// Ready is closed once the ledger has the newest epoch that the reachable peers can prove. If no
// peer answers, it is closed after a few seconds, unless the ledger is empty or behind the anchor.
func (s *Service) Ready() <-chan struct{} { return s.ready }

// IsImporting reports whether the manifest of a verified later epoch is being fetched.
func (s *Service) IsImporting() bool { return s.importCount.Load() > 0 }

func (s *Service) getEpoch() uint64 { return s.ledger.Current().Header.Epoch }
