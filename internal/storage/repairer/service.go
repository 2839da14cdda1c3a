// Package repairer carries out a server's repair plan: it tells the storage which shards to
// hold, pulls what they lack from other servers, and releases surplus copies.
//
// Invariants: neither a running job nor an unreachable source keeps an urgent copy from starting,
// and reported progress never exceeds what is durably stored.
package repairer

import (
	"cmp"
	"context"
	"errors"
	"io"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"golang.org/x/sync/singleflight"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/blocklist"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// pollsPerStartTimeout divides Policy.RepairStartTimeout into the polling interval.
	pollsPerStartTimeout = 8
	// stallsPerStartTimeout divides it into the time for which a first attempt waits for any byte.
	stallsPerStartTimeout = 3
	// surplusChecksPerDelay divides Policy.SurplusDelay into the interval of surplus checks, which is at most Policy.AttestationInterval.
	surplusChecksPerDelay = 120
)

// Ledger is the part of [ledger.Ledger] that repair uses.
type Ledger interface {
	Current() *ledger.State
	ShardSummary(shard uint32) ledger.ShardSummary
	LookupID(id content.ID) (ledger.ObjectRecord, bool, error)
	ScanShard(shard uint32, visit func(ledger.ObjectRecord) bool) error
}

// Holdings is the part of holdings.Service that repair uses.
type Holdings interface {
	Inventory() attestation.Inventory
	IsFull() bool
	GetRepairBytes() int64
	HeadroomBytes() int64
	IsDraining() bool
	IsAdopting() bool
	SetReceiptNeeded(isNeeded bool)
	SetAssignedShards(assigned attestation.ShardSet)
	IncompleteShards() []uint32
	MissingObjects(shard uint32, limit int) ([]content.Object, error)
	HasSkippedObjects(shard uint32) bool
	ListLostObjects() []content.ID
	Store(ctx context.Context, objects iter.Seq[content.Object], open func(content.Object) (io.ReadCloser, error)) error
	ClaimPartially(shard uint32) error
	SurplusShards() []uint32
	SetReleasableShards(releasable attestation.ShardSet, isStillSafe func(content.ID) bool)
	CountPins() (map[uint32]int64, error)
	IsRetractable(shard uint32) bool
	RetractSurplus(shard uint32) (isRetracted bool)
	DeleteRetracted(shard uint32, isStillSafe func(content.ID) bool) (isEmpty bool, err error)
	SetOwnCopyShards(shards, urgent attestation.ShardSet)
	SetFirstCopyShards(first []uint32, uncopied attestation.ShardSet)
	SetRequiredShards(shards attestation.ShardSet)
	MeasureMissing(shard uint32) (byteCount int64)
	OpenDamaged(object content.Object) (*objectstore.DamagedCopy, error)
}

// Downloader is the part of [download.Downloader] that repair uses.
type Downloader interface {
	Read(ctx context.Context, request download.Request, output io.Writer) (download.Result, error)
	StartQueue(ctx context.Context, options download.QueueOptions) *download.Queue
	IsDown(url string) bool
}

// Network is the part of transport.Network that repair uses.
type Network interface {
	Call(ctx context.Context, to signing.PublicKey, method string, request []byte) ([]byte, error)
}

// Config configures a [Service]. Inbound, Now, GetMonthlyBudget, HasDiskFailure, IsUploading, Logger and Metrics may be nil.
type Config struct {
	// Server is the local server's key.
	Server     signing.PublicKey
	Policy     membership.Policy
	Ledger     Ledger
	Holdings   Holdings
	Downloader Downloader
	Inbound    *inbound.Limiter
	// Locator names the servers to search for a file that its verified holders do not deliver.
	Locator download.Locator
	// Network exchanges leases, and the damaged copies of small files.
	Network Network
	// Snapshot returns the newest audit snapshot. It is polled, and may return nil at first.
	Snapshot func() *audit.Snapshot
	// Now returns the mesh time, which dates snapshots and attestations.
	Now func() time.Time
	// HasDiskFailure reports whether the disk of a voter keeps it from voting.
	HasDiskFailure func(voter signing.PublicKey) bool
	// GetMonthlyBudget returns the bytes that readers may still get under the monthly cap, if there is one.
	GetMonthlyBudget func() (remainingBytes int64, isCapped bool)
	// IsUploading reports whether a running upload is about to store an object.
	IsUploading func(content.ID) bool
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
}

// Service is one server's repair. Its methods are safe for concurrent use.
type Service struct {
	config        Config
	pollInterval  time.Duration
	stallTimeout  time.Duration
	metrics       *metrics
	queue         *queue
	pacer         *pacer
	searchBudget  *searchBudget
	changes       chan struct{}
	blocked       atomic.Pointer[blocklist.List]
	refusedShards atomic.Pointer[[]uint32]
	drainStart    atomic.Pointer[stepStart]
	// displacedShards stay unassigned to make space, and latestPlan is that of the last poll.
	displacedShards atomic.Pointer[[]uint32]
	latestPlan      atomic.Pointer[repair.Plan]
	leases          leaseTable

	plannerMutex sync.Mutex
	planner      *repair.Planner
	planRevision uint64

	// healthMutex is locked before plannerMutex.
	healthMutex sync.Mutex
	health      healthCache
	// lastHealth is a copy of health that needs no lock.
	lastHealth     atomic.Pointer[healthCache]
	healthRequests singleflight.Group

	checkerMutex    sync.Mutex
	checker         *repair.Checker
	checkerSnapshot *audit.Snapshot
}

// New returns a service that does nothing until [Service.Run].
func New(config Config) (*Service, error) {
	if config.Ledger == nil || config.Holdings == nil || config.Downloader == nil || config.Locator == nil || config.Snapshot == nil || config.Network == nil {
		return nil, errors.New("create repairer: Ledger, Holdings, Downloader, Locator, Snapshot and Network are required")
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.Now == nil {
		config.Now = time.Now
	}
	if config.GetMonthlyBudget == nil {
		config.GetMonthlyBudget = func() (int64, bool) { return 0, false }
	}
	s := &Service{
		config: config, pollInterval: config.Policy.RepairStartTimeout / pollsPerStartTimeout,
		stallTimeout: config.Policy.RepairStartTimeout / stallsPerStartTimeout,
		changes:      make(chan struct{}, 1), pacer: newPacer(readCPUWaitTime), planner: repair.NewPlanner(config.Policy, config.Server, time.Now()),
	}
	s.queue = newQueue(config.Policy.ConcurrentRepairCount, s.pollInterval, s.summarize, config.Holdings.GetRepairBytes)
	s.searchBudget = newSearchBudget()
	s.metrics = newMetrics(config.Metrics, s)
	s.drainStart.Store(&stepStart{at: config.Now()})
	return s, nil
}

// Changes receives a value when an emergency repair starts, which peers must learn soon.
// It has one reader.
func (s *Service) Changes() <-chan struct{} { return s.changes }

// Run repairs until ctx ends. Call it once the ledger has caught up.
func (s *Service) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	for range 2 * s.config.Policy.ConcurrentRepairCount { // Urgent jobs start while those that yield to them end.
		workers.Go(func() { s.runJobs(ctx) })
	}
	workers.Go(func() { s.trackRefusals(ctx) })
	workers.Go(func() { s.runDisplacer(ctx) })
	workers.Go(func() {
		for wakeup.SleepUntilTick(ctx, s.pollInterval) == nil {
			if input, ok := s.readInput(); ok {
				s.measureHealth(input, s.config.Policy.RepairStartTimeout) // It records an incident that nobody watches.
			}
		}
	})
	var state pollState
	for {
		s.poll(&state)
		select {
		case <-ctx.Done():
			return nil
		case <-wakeup.AfterTick(s.pollInterval):
		}
	}
}

// repairStartDeadline is the promised time from a loss to the start of its repair.
const repairStartDeadline = 2 * time.Minute

// pollState is what one poll leaves for the next.
type pollState struct {
	assigned         *attestation.ShardSet
	polledAt         time.Time
	staleUntil       time.Time // After a pause, the audit snapshot is outdated until then.
	surplusCheckedAt time.Time
	surplusRevision  uint64
}

// minStalePause is the pause of this process from which the attestations that it knows may make running servers look offline.
// Under an accelerated policy a shorter one does too, but a busy machine delays polls by as much.
const minStalePause = 20 * time.Second

func (s *Service) poll(state *pollState) {
	input, ok := s.readInput()
	if !ok {
		return
	}
	s.config.Holdings.SetReceiptNeeded(s.config.Holdings.IsDraining() && s.isReceiptNeeded(input.Snapshot))
	pause := input.Now.Sub(cmp.Or(state.polledAt, input.Now))
	if pause >= minStalePause { // Gossip needs a few exchanges to renew the snapshot.
		state.staleUntil = input.Now.Add(min(s.config.Policy.RepairStartTimeout/2, repairStartDeadline-pause))
	}
	if state.polledAt = input.Now; input.Now.Before(state.staleUntil) {
		return
	}
	s.plannerMutex.Lock()
	if pause > max(s.config.Policy.PassLifetime, repairStartDeadline) {
		// Every pass that the server knew has expired during its pause, so it waits for verdicts as after a start.
		// After a shorter pause, that wait could be the only cause of a missed deadline.
		s.planner = repair.NewPlanner(s.config.Policy, s.config.Server, input.Now)
	}
	plan := s.planner.Plan(input)
	s.planRevision = plan.Revision
	s.plannerMutex.Unlock()
	plan = s.omitDisplaced(plan)
	s.assignShards(plan, state)
	s.latestPlan.Store(&plan)
	s.config.Holdings.SetFirstCopyShards(plan.FirstCopies, plan.Uncopied)
	s.config.Holdings.SetOwnCopyShards(plan.OwnCopies, plan.UrgentOwnCopies)
	s.config.Holdings.SetRequiredShards(plan.Required)
	if plan.Revision != state.surplusRevision || input.Now.Sub(state.surplusCheckedAt) >= min(s.config.Policy.SurplusDelay/surplusChecksPerDelay, s.config.Policy.AttestationInterval) {
		state.surplusCheckedAt = input.Now
		state.surplusRevision = plan.Revision
		s.releaseSurplus(input)
	}
	s.queue.update(s.listIncomplete(plan))
}

// listIncomplete returns the shards to pull, and the emergencies among them. A full server
// pulls only the files that it has lost, and the shards that would otherwise stay below the threshold.
// A draining one pulls only the former, since its quarantined copy may be the last, and one in its first walk only the latter.
func (s *Service) listIncomplete(plan repair.Plan) (incomplete []uint32, emergencies map[uint32]repair.Emergency) {
	storage := s.config.Holdings
	isDraining := storage.IsDraining()
	if !isDraining {
		incomplete, emergencies = storage.IncompleteShards(), plan.Emergencies
	}
	if isDraining || storage.IsFull() || storage.IsAdopting() {
		emergencies = maps.Clone(emergencies)
		maps.DeleteFunc(emergencies, func(shard uint32, _ repair.Emergency) bool { return !plan.Required.Contains(shard) })
		incomplete = slices.DeleteFunc(incomplete, func(shard uint32) bool { return !plan.Required.Contains(shard) })
		for _, id := range storage.ListLostObjects() {
			incomplete = append(incomplete, content.Shard(id, s.config.Policy.ShardBits))
		}
	}
	if len(emergencies) > 0 {
		// The storage lists a newly assigned shard only after it has scanned it.
		claimed := storage.Inventory().Shards
		for shard := range emergencies {
			if !claimed.Contains(shard) {
				incomplete = append(incomplete, shard)
			}
		}
	}
	return incomplete, emergencies
}

// assignShards also takes back the surplus copies of the shards at risk, which need no transfer and no space.
func (s *Service) assignShards(plan repair.Plan, state *pollState) {
	assigned := plan.Assigned
	if state.assigned != nil && !plan.AtRisk.IsEmpty() {
		stored := state.assigned.With(s.config.Holdings.SurplusShards()...)
		assigned = assigned.With(slices.Collect(stored.Intersect(plan.AtRisk).All())...)
	}
	if state.assigned == nil || !assigned.Equal(*state.assigned) {
		s.config.Holdings.SetAssignedShards(assigned)
		s.metrics.assignedShards.Set(float64(assigned.Len()))
		state.assigned = &assigned
	}
}

func (s *Service) readInput() (repair.Input, bool) {
	snapshot := s.config.Snapshot()
	return repair.Input{
		Now: time.Now(), Snapshot: snapshot, Epoch: s.config.Ledger.Current().Header.Epoch,
		VisitFiles: func(shard uint32, visit func(content.ID, uint64)) error {
			return s.config.Ledger.ScanShard(shard, func(record ledger.ObjectRecord) bool {
				if record.IsLive() {
					visit(record.Object.ID, record.AddedEpoch)
				}
				return true
			})
		},
		Summarize: s.summarize, AvailableBytes: s.config.Holdings.GetRepairBytes(), HeadroomBytes: s.config.Holdings.HeadroomBytes(),
	}, snapshot != nil
}

func (s *Service) summarize(shard uint32) repair.ShardSummary {
	summary := s.config.Ledger.ShardSummary(shard)
	return repair.ShardSummary{FileCount: summary.FileCount, ByteCount: summary.ByteCount, LastAddedEpoch: summary.LastAddedEpoch}
}
