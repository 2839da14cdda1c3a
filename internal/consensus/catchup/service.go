// Package catchup keeps a ledger at the newest epoch that its peers can prove, and serves epochs
// and manifest pages to them.
//
// Invariant: a peer's word is only a hint. The ledger verifies every certificate, change set and
// page, so a peer that lies or stalls costs time and nothing else.
package catchup

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// Config holds the dependencies of a [Service]. Logger and Metrics may be nil.
type Config struct {
	// Self is the local server's key.
	Self    signing.PublicKey
	Ledger  *ledger.Ledger
	Network transport.Network
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Service is safe for concurrent use.
type Service struct {
	self    signing.PublicKey
	ledger  *ledger.Ledger
	network transport.Network
	logger  *slog.Logger

	peers peerTable
	// hinted wakes a goroutine of Run.
	hinted         chan struct{}
	ready, stopped chan struct{}
	// importCount is the number of running imports, each of an epoch with a verified certificate.
	importCount atomic.Int32
	// verificationCount is the number of answers whose certificates are being verified.
	verificationCount atomic.Int32

	refreshers [scopeCount]*refresher
	isolation  isolationTimer

	newer newerEpochTracker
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
		peers:  peerTable{operators: map[int]*operatorRecord{}},
		hinted: make(chan struct{}, 1), ready: make(chan struct{}), stopped: make(chan struct{}),
		newer: newerEpochTracker{changed: make(chan struct{})}, lookups: make(chan struct{}, maxLookupCount),
		locationLimiter:    rate.NewLimiter(maxLocationsPerSecond, maxLocationsPerSecond),
		certificateFetches: make(chan struct{}, maxCertificateFetchCount),
		syncs: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "mirrormesh_catchup_attempts_total", Help: "Attempts to fetch a newer epoch, by outcome: change_set, tree or failed.",
		}, []string{"outcome"}),
		receivedBytes: metrics.NewCounter(prometheus.CounterOpts{
			Name: "mirrormesh_catchup_received_bytes_total", Help: "Bytes of certificates, change sets and manifest pages received from peers.",
		}),
	}
	for scope := range scopeCount {
		s.refreshers[scope] = &refresher{scope: scope, requested: make(chan struct{}, 1), minInterval: minRefreshInterval}
	}
	s.registerHandlers()
	return s, nil
}

// Run fetches newer epochs until ctx ends, and returns nil after its goroutines have. Call it once.
func (s *Service) Run(ctx context.Context) error {
	defer close(s.stopped)
	var workers sync.WaitGroup
	workers.Go(func() { s.followHints(ctx) })
	workers.Go(func() { s.serveRefreshes(ctx) })
	if s.waitUntilCurrent(ctx) {
		s.logger.Info("caught up", "epoch", s.getEpoch())
		close(s.ready)
	}
	workers.Wait()
	return nil
}

// Notify reports an unproven claim that peer holds epoch. It never blocks.
func (s *Service) Notify(peer signing.PublicKey, epoch uint64) {
	if state := s.ledger.Current(); epoch > state.Header.Epoch && peer != s.self {
		s.peers.addHint(findOperator(state.Members, peer), peer, epoch)
		wakeup.Signal(s.hinted)
	}
}

// Ready is closed once the ledger has the newest epoch that the reachable peers can prove. If no
// peer answers, it is closed after a few seconds, unless the ledger is empty.
func (s *Service) Ready() <-chan struct{} { return s.ready }

func (s *Service) isReady() bool {
	select {
	case <-s.ready:
		return true
	default:
		return false
	}
}

func (s *Service) getEpoch() uint64 { return s.ledger.Current().Header.Epoch }
