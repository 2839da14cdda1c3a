// Package gossip spreads attestations, evidence and news of epochs among all servers, and
// derives mesh time.
//
// Invariants: nothing is stored, relayed or passed to a callback before its signature is
// verified; a node's neighbors come from its own randomness and from distinct operators; and
// whatever a push fails to deliver, a later exchange does.
package gossip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"log/slog"
	"net/http"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// exchangesPerAttestation is the number of exchanges that a node starts per attestation interval.
const exchangesPerAttestation = 15

// Ledger is the part of [ledger.Ledger] that gossip uses.
type Ledger interface {
	Current() *ledger.State
	Changed() <-chan struct{}
	Certificate(epoch uint64) (certificate.Certificate, error)
}

// Config configures a [Service]. The fields up to Ledger are required.
type Config struct {
	// DataDirectory must exist. The service writes only under its subdirectory "gossip".
	DataDirectory string
	ArchiveID     signing.Hash
	Key           signing.PrivateKey
	Policy        membership.Policy
	Network       transport.Network
	// SetAddress tells the transport where a peer listens.
	SetAddress func(key signing.PublicKey, address string)
	Ledger     Ledger
	// BootstrapURLs are public URLs of servers. They are not trusted, and some may be dead.
	BootstrapURLs []string
	// HTTPClient asks the bootstrap URLs. Nil means [http.DefaultClient].
	HTTPClient *http.Client
	// OnInvalidReport, if set, is called for each report that peer serves and that no released server would.
	OnInvalidReport func(peer signing.PublicKey, id ReportID, encoded []byte, cause error)
	// Clock reads the uncorrected local time. Nil means [time.Now].
	Clock   func() time.Time
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Service is one server's gossip. It is safe for concurrent use. Callbacks run on its
// goroutines, possibly several at once, and must not block.
type Service struct {
	VoterClock VoterClock

	config           Config
	self             signing.PublicKey
	directory        string
	exchangeInterval time.Duration
	metrics          *metrics

	acceptMutex   sync.Mutex
	store         *attestationStore
	reports       *reportStore
	clock         *meshClock
	chooser       neighborChooser
	peers         peerSet
	addresses     addressBook
	pushes        pushQueue
	announcements announcementQueue
	headers       headerCache
	budgets       budgets

	// introductions carries the bootstrap servers that are due for an exchange.
	introductions chan signing.PublicKey
	// advanceAt is when an epoch from an exchange is acted on. It is nil until a newer one is heard of.
	advanceAt    atomic.Pointer[time.Time]
	peersChanged chan struct{}
	synced       chan struct{}

	onAttestation callbacks[func(attestation.Verified)]
	onEpoch       callbacks[func(signing.PublicKey, uint64)]
	onReport      [reportKindCount]callbacks[func(report)]

	// isDirectoryMissing is set by New, and then used only by syncPendingReports.
	isDirectoryMissing bool
}

// New loads the stored reports and addresses, and registers the peer handlers.
func New(config Config) (*Service, error) {
	if config.Network == nil || config.SetAddress == nil || config.Ledger == nil {
		return nil, errors.New("create gossip: Network, SetAddress and Ledger are required")
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	config.HTTPClient = cmp.Or(config.HTTPClient, http.DefaultClient)
	if config.Clock == nil {
		config.Clock = time.Now
	}
	s := &Service{
		config: config, self: config.Key.Public(), directory: filepath.Join(config.DataDirectory, "gossip"),
		exchangeInterval: config.Policy.AttestationInterval / exchangesPerAttestation,
		store:            &attestationStore{}, reports: newReportStore(), clock: newMeshClock(config.Clock, config.Key.Public(), config.Policy.AttestationInterval),
		chooser:       neighborChooser{config.Key.Public(), maphash.MakeSeed(), config.Network.IsReachable},
		peers:         peerSet{subscribers: map[int][]subscriber{}},
		addresses:     addressBook{signed: map[signing.PublicKey]string{}, bootstrapPeers: map[string]signing.PublicKey{}},
		pushes:        newPushQueue(config.Policy.AttestationInterval),
		announcements: announcementQueue{informed: map[ReportID]map[signing.PublicKey]bool{}, ready: make(chan struct{}, 1)},
		budgets:       newBudgets(config.Policy.AttestationInterval),
		peersChanged:  make(chan struct{}, 1), synced: make(chan struct{}),
		introductions: make(chan signing.PublicKey, bootstrapBatchSize),
	}
	s.VoterClock, s.metrics = VoterClock{s.clock}, newMetrics(config.Metrics, s)
	if err := durable.MakeDirectory(s.directory); err != nil {
		// A full disk must not stop the server. Reports then stay in memory.
		config.Logger.Warn("cannot create the gossip directory", "error", err)
		s.isDirectoryMissing = true
	}
	s.loadReports()
	s.loadAddresses()
	s.registerHandlers()
	return s, nil
}

func (s *Service) registerHandlers() {
	network := s.config.Network
	network.Handle(MethodExchange, transport.Options{MaxBytes: maxExchangeRequestBytes}, decodeRequest(s.handleExchange))
	network.Handle(MethodPush, transport.Options{MaxBytes: maxPushBytes}, decodeRequest(s.handlePush))
	network.Handle(MethodEpoch, transport.Options{MaxBytes: 16}, decodeRequest(s.handleEpoch))
	network.Handle(MethodAnnounce, transport.Options{Priority: transport.PriorityHigh}, decodeRequest(s.handleAnnouncement))
	network.Handle(MethodFetch, transport.Options{MaxBytes: 32, Priority: transport.PriorityHigh}, decodeRequest(s.handleFetch))
}

func decodeRequest[T any](handle func(context.Context, signing.PublicKey, T) ([]byte, error)) transport.Handler {
	return func(ctx context.Context, from signing.PublicKey, body []byte) ([]byte, error) {
		request, err := signing.Decode[T](body)
		if err != nil {
			return nil, fmt.Errorf("gossip: %w", err)
		}
		return handle(ctx, from, request)
	}
}

// Run gossips until ctx ends.
func (s *Service) Run(ctx context.Context) error {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){s.maintainAddresses, s.runExchanges, s.runPushes, s.runAnnouncements, s.announceEpochs, s.runClockProbes} {
		loops.Go(func() { loop(ctx) })
	}
	loops.Wait()
	return nil
}

// Synced is closed after the first exchanges, or after a few seconds if no peer answers.
// [Service.Latest] then returns the highest sequence that those peers hold for the local key.
func (s *Service) Synced() <-chan struct{} { return s.synced }

// OnAttestation registers callback for each attestation that becomes its signer's latest, the
// local key's included, and for each late one from another incarnation than the latest.
func (s *Service) OnAttestation(callback func(attestation.Verified)) { s.onAttestation.add(callback) }

// OnEpoch registers callback for each unproven claim that a peer holds a newer epoch.
func (s *Service) OnEpoch(callback func(peer signing.PublicKey, epoch uint64)) {
	s.onEpoch.add(callback)
}

type callbacks[F any] struct {
	mutex     sync.Mutex
	functions []F
}

func (c *callbacks[F]) add(function F) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.functions = append(c.functions, function)
}

func (c *callbacks[F]) list() []F {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.functions
}
