// Package holdings keeps a server's inventory true: it stores uploads and repairs, follows the
// ledger, finds damage, and deletes what is no longer needed. docs/design/storage.md describes it.
//
// Invariants: a chunk proof leaves this package only after it was verified, and a failure to make
// one is returned only after the inventory has stopped covering the object. An object that the ledger does not know is
// deleted only when its pin expires or an adopted tree has it, so an old or empty ledger loses nothing.
package holdings

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

const (
	defaultScrubBytesPerSecond = 4 << 20
	// maxSuspectCount bounds the queue of [Service.ReportDamage].
	maxSuspectCount = 256
)

// Ledger is the certified state. [*ledger.Ledger] implements it.
type Ledger interface {
	Current() *ledger.State
	Changed() <-chan struct{}
	Certificate(epoch uint64) (certificate.Certificate, error)
	LookupID(id content.ID) (ledger.ObjectRecord, bool, error)
	ScanShard(shard uint32, visit func(ledger.ObjectRecord) bool) error
	ScanAdded(afterEpoch uint64, isSelected func(content.ID) bool, visit func(ledger.ObjectRecord) bool) error
	ShardSummary(shard uint32) ledger.ShardSummary
	ScanPurged(visit func(content.ID) bool) error
	IsRestorable(record ledger.ObjectRecord) (bool, error)
	FindRetentionStart(record ledger.ObjectRecord) (time.Time, error)
}

// Config configures a [Service].
type Config struct {
	// DataDirectory must exist.
	DataDirectory string
	ArchiveID     signing.Hash
	// Server is this server's key.
	Server signing.PublicKey
	Policy membership.Policy
	Ledger Ledger
	// Ready, if set, is closed when the ledger has caught up. No retired or purged object is deleted before.
	Ready <-chan struct{}
	// FindUncommittedPurges, if set, returns the purges that are in effect in a certified epoch after that of state, with their epochs.
	FindUncommittedPurges func(ctx context.Context, state *ledger.State) (map[content.ID]uint64, error)
	// HasAbandonedLedger, if set, reports whether a lost history awaits its merge. See [environment.mayDelete].
	HasAbandonedLedger func() bool
	// IsMergePending, if set, reports whether another server may still have a lost history.
	IsMergePending func() bool
	// IsHalted, if set, reports whether the archive may have left the ledger's history.
	IsHalted func() bool
	// QuotaBytes bounds the space of objects and temporary files in DataDirectory; 0 is its disk, less a reserve.
	QuotaBytes int64
	// Disks is the first layout of [Service.Disks].
	Disks objectstore.DiskLayout
	// AdoptDirectories are existing trees whose files are served in place and never modified.
	AdoptDirectories []string
	// ScrubBytesPerSecond is the read rate of the background scrub; 0 is 4 MiB/s.
	ScrubBytesPerSecond int64
	// Logger and Metrics may be nil.
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// FileSystem replaces the real disk in tests.
	FileSystem backend.FileSystem
}

// Service is a server's storage: one part for each job, and their background work. Its methods are safe for concurrent use.
type Service struct {
	*environment
	suspended *suspendedObjects
	*inventoryKeeper
	pinKeeper
	*linkGuard
	*lossTracker
	*stateFile
	*surplusTable
	*spaceMonitor
	*collector
	*evictor
	*drainer
	*damageChecker
	*ingester
	*scrubber
	*adopter
	*linkCopier
	*recoverer
	*diskWatcher
}

// New opens the storage in config.DataDirectory. It reads one state file and lists no
// object directory, so its time does not depend on the number of objects.
func New(config Config) (*Service, error) {
	if config.Ledger == nil || config.QuotaBytes < 0 || config.ScrubBytesPerSecond < 0 {
		return nil, fmt.Errorf("open holdings: a ledger is required, and quotaBytes=%d and scrubBytesPerSecond=%d must not be negative",
			config.QuotaBytes, config.ScrubBytesPerSecond)
	}
	config.ScrubBytesPerSecond = cmp.Or(config.ScrubBytesPerSecond, defaultScrubBytesPerSecond)
	s := &Service{suspended: &suspendedObjects{}}
	store, err := objectstore.Open(config.DataDirectory, objectstore.Options{
		QuotaBytes: config.QuotaBytes, FileSystem: config.FileSystem, Disks: newDiskOptions(config),
		Evict: func(requiredBytes int64) { s.reclaimSpace(requiredBytes) },
	})
	if err != nil {
		return nil, err
	}
	s.buildParts(&environment{config: config, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), store: store, metrics: newMetrics(config.Metrics), clock: &clockSteps{}})
	s.isAdopting.Store(!store.HasAdopted(config.AdoptDirectories))
	s.mayHaveStaleLinks.Store(s.isAdopting.Load())
	hasState, err := s.loadState()
	if err == nil {
		err = s.loadDrainRecord(hasState)
	}
	if err != nil {
		return nil, err
	}
	s.logFailure("save storage state", s.saveState()) // Unconfirmed claims are marked before the ledger can advance.
	s.registerGauges()
	s.loadRetractionTimes()
	s.loadClockSteps()
	s.restoreParts()
	s.updateFull()
	return s, nil
}

// buildParts builds each part after those that it uses. Only the inventory calls a later one.
func (s *Service) buildParts(shared *environment) {
	s.environment, s.pinKeeper = shared, pinKeeper{shared}
	s.inventoryKeeper = &inventoryKeeper{environment: shared, claims: newClaims(shared.config.Policy.ShardBits), scanTrigger: newTrigger(), saveTrigger: newTrigger()}
	s.linkGuard = &linkGuard{environment: shared, adoptTrigger: newTrigger()}
	s.lossTracker = &lossTracker{environment: shared, inventory: s.inventoryKeeper, links: s.linkGuard, claimScanTrigger: newTrigger()}
	s.stateFile = &stateFile{environment: shared, inventory: s.inventoryKeeper, links: s.linkGuard, losses: s.lossTracker}
	s.surplusTable = &surplusTable{
		environment: shared, inventory: s.inventoryKeeper, evictTrigger: newTrigger(),
		retracted: map[uint32]*surplusShard{}, uploadTimes: map[uint32]time.Time{},
	}
	s.spaceMonitor = &spaceMonitor{environment: shared, inventory: s.inventoryKeeper, suspended: s.suspended, surplus: s.surplusTable}
	s.inventoryKeeper.space = s.spaceMonitor
	s.collector = &collector{environment: shared, losses: s.lossTracker, purgedAdopted: purgedAdoptedFiles{environment: shared}}
	s.evictor = &evictor{
		environment: shared, inventory: s.inventoryKeeper, suspended: s.suspended, losses: s.lossTracker, stateFile: s.stateFile,
		surplus: s.surplusTable, space: s.spaceMonitor,
	}
	s.drainer = &drainer{environment: shared, inventory: s.inventoryKeeper, pins: s.pinKeeper, stateFile: s.stateFile, collector: s.collector}
	s.damageChecker = &damageChecker{
		environment: shared, inventory: s.inventoryKeeper, links: s.linkGuard, losses: s.lossTracker,
		damageTrigger: newTrigger(), treeTrigger: newTrigger(), suspects: map[content.ID]bool{},
	}
	s.ingester = &ingester{
		environment: shared, inventory: s.inventoryKeeper, pins: s.pinKeeper, suspended: s.suspended, losses: s.lossTracker,
		surplus: s.surplusTable, space: s.spaceMonitor, collector: s.collector, evictor: s.evictor,
	}
	s.scrubber = &scrubber{
		environment: shared, inventory: s.inventoryKeeper, losses: s.lossTracker, stateFile: s.stateFile, space: s.spaceMonitor,
		collector: s.collector, damage: s.damageChecker, scrubSlot: make(chan struct{}, 1),
	}
	s.adopter = &adopter{
		environment: shared, inventory: s.inventoryKeeper, links: s.linkGuard, losses: s.lossTracker, space: s.spaceMonitor,
		collector: s.collector, adoptSlot: make(chan struct{}, 1),
	}
	s.linkCopier = &linkCopier{
		environment: shared, inventory: s.inventoryKeeper, surplus: s.surplusTable, space: s.spaceMonitor, damage: s.damageChecker,
		ingester: s.ingester, ownCopyTrigger: newTrigger(),
	}
	s.recoverer = &recoverer{
		environment: shared, inventory: s.inventoryKeeper, links: s.linkGuard, losses: s.lossTracker, stateFile: s.stateFile,
		surplus: s.surplusTable, space: s.spaceMonitor, drain: s.drainer, damage: s.damageChecker, occupiedScanTrigger: newTrigger(),
	}
	s.diskWatcher = &diskWatcher{
		environment: shared, inventory: s.inventoryKeeper, losses: s.lossTracker, space: s.spaceMonitor,
		collector: s.collector, recoverer: s.recoverer, moveTrigger: newTrigger(),
	}
}

// Run does the background work until ctx ends, and then saves the state. Disk errors are logged
// and retried: a server with a failing disk keeps serving what it can.
func (s *Service) Run(ctx context.Context) error {
	policy := s.config.Policy
	var group sync.WaitGroup
	group.Go(func() { s.runFollower(ctx) })
	group.Go(func() { s.runScrubber(ctx) })
	group.Go(func() { s.runAdopter(ctx) })
	group.Go(func() { s.runCollector(ctx) })
	group.Go(func() { s.runUncommittedPurges(ctx) })
	group.Go(func() { s.runOnTrigger(ctx, s.damageTrigger, 0, "check reported damage", s.checkSuspects) })
	group.Go(func() {
		s.runOnTrigger(ctx, s.claimScanTrigger, policy.AttestationMinInterval, "look for lost files", s.scanClaimedObjects)
	})
	group.Go(func() {
		s.runOnTrigger(ctx, s.saveTrigger, policy.AttestationMinInterval, "save storage state", func(context.Context) error { return s.saveState() })
	})
	group.Go(func() { s.runOnTrigger(ctx, s.evictTrigger, 0, "evict surplus copies", s.evictInBackground) })
	group.Go(func() { s.runOnTrigger(ctx, s.ownCopyTrigger, 0, "copy adopted files", s.replaceLinks) })
	group.Go(func() {
		s.runOnTrigger(ctx, s.treeTrigger, policy.AttestationInterval, "rebuild absent trees", s.rebuildTrees)
	})
	group.Go(func() { s.store.Disks.Run(ctx) })
	group.Go(func() { s.runDiskWatcher(ctx) })
	group.Go(func() { s.runMover(ctx) })
	group.Go(func() {
		s.runOnTrigger(ctx, s.occupiedScanTrigger, 0, "list the shards of a disk", s.recoverOccupiedShards)
	})
	group.Go(func() { s.checkAtStart(ctx) })
	group.Wait()
	s.logFailure("save storage state", s.saveState())
	return nil
}

// runOnTrigger runs task when t fires, with at least pause between runs, and again if it fails.
func (s *Service) runOnTrigger(ctx context.Context, t trigger, pause time.Duration, name string, task func(context.Context) error) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-t:
		}
		delay := pause
		if s.logFailure(name, task(ctx)) {
			delay = s.config.Policy.AttestationMinInterval
			t.fire()
		}
		if wakeup.Sleep(ctx, delay) != nil {
			return
		}
	}
}

// runCollector deletes orphans and purged objects, and watches the free space.
func (s *Service) runCollector(ctx context.Context) {
	defer s.suspended.close()
	ready := s.config.Ready
	for passCount := 0; ; passCount++ {
		s.logFailure("measure free space", s.store.RefreshSpace())
		s.sumClockSteps(s.config.Ledger.Current(), math.MaxUint64)
		s.logFailure("end decided pins", s.endDecidedPins())
		s.logFailure("delete orphans", s.deleteOrphans())
		s.suspended.abortIf(s.isAbandoned)
		s.collectPurges(ctx)
		s.logFailure("list quarantined objects", s.findQuarantined(s.IsFull() || s.IsDraining()))
		s.checkAccess(passCount)
		s.store.ShrinkCache()
		s.updateFull()
		select {
		case <-ctx.Done():
			return
		case <-ready: // The passes so far have skipped the purges.
			ready = nil
		case <-time.After(s.config.Policy.AttestationInterval):
		}
	}
}
