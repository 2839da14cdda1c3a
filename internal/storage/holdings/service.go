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
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/singleflight"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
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
	// HasAbandonedLedger, if set, reports whether a lost history awaits its merge. It may have published
	// a retired object again, so none is deleted for its retention meanwhile.
	HasAbandonedLedger func() bool
	// QuotaBytes bounds the space of objects and temporary files; 0 is the disk, less a reserve.
	QuotaBytes int64
	// AdoptDirectories are existing trees whose files are served in place and never modified.
	AdoptDirectories []string
	// ScrubBytesPerSecond is the read rate of the background scrub; 0 is 4 MiB/s.
	ScrubBytesPerSecond int64
	// Logger and Metrics may be nil.
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// FileSystem replaces the real disk in tests.
	FileSystem objectstore.FileSystem
}

// Service is a server's storage. Its methods are safe for concurrent use.
type Service struct {
	*environment
	inventory *inventoryKeeper
	pins      pinKeeper
	collector *collector
	metrics   metrics
	// savedRetractionTimes is the content of surplusRecordName. Only the background eviction uses it.
	savedRetractionTimes map[uint32]int64

	proofChecks singleflight.Group
	// saveMutex serializes writes of the state file.
	saveMutex sync.Mutex
	// evictMutex serializes the deletions of surplus copies.
	evictMutex sync.Mutex
	// drainMutex serializes the start, the cancellation and the end of a drain.
	drainMutex sync.Mutex

	// inventory.mutex guards the fields below, since most decisions about them depend on the claims.
	// claimScanRequestCount counts the requests for scanClaimedObjects that no finished scan has followed.
	claimScanRequestCount int
	suspects              map[content.ID]bool
	scrubPosition         scrubPosition
	scrubStatus           ScrubStatus
	adoptStatus           AdoptStatus
	adoptResult           AdoptResult
	allocationFailure     allocationFailure
	isDraining            bool
	drainReceipts         drainReceipts
	needsRecount          bool
	needsRecovery         bool // It lasts from a start without saved counters until checkAtStart has finished.
	ownCopyShards         attestation.ShardSet
	// urgentOwnCopyShards is a subset of ownCopyShards.
	urgentOwnCopyShards attestation.ShardSet
	// firstCopyShards and uncopiedShards are the arguments of SetFirstCopyShards.
	firstCopyShards []uint32
	uncopiedShards  attestation.ShardSet
	// quarantinedIDs holds the live objects in the quarantine of a full or draining server, as of the collector's last pass.
	quarantinedIDs map[content.ID]bool
	// accessErr is the result of [Service.GetAccessError].
	accessErr error
	// requiredShards is the argument of [Service.SetRequiredShards].
	requiredShards attestation.ShardSet
	surplus        map[uint32]*surplusShard
	isStillSafe    func(content.ID) bool
	// loadedRetractionTimes holds the entries of surplusRecordName that are not in surplus yet.
	loadedRetractionTimes map[uint32]int64
	// uploadTimes holds the time of the last upload to each shard, for Policy.SurplusDelay.
	uploadTimes map[uint32]time.Time

	isFull atomic.Bool
	// mayHaveStaleLinks is set from a change of the adopted directories until a walk has succeeded.
	mayHaveStaleLinks atomic.Bool
	// isAdopting holds repairs back until the adopted trees were read, to avoid second copies.
	isAdopting atomic.Bool
	scrubCount atomic.Int32
	scrubSlot  chan struct{}
	adoptSlot  chan struct{}
	suspended  suspendedObjects

	damageTrigger, claimScanTrigger, adoptTrigger, evictTrigger, ownCopyTrigger, treeTrigger trigger
}

// trigger wakes one goroutine. Wake-ups that arrive while it works are merged into one.
type trigger chan struct{}

func (t trigger) fire() {
	wakeup.Signal(t)
}

// New opens the storage in config.DataDirectory. It reads one state file and lists no
// object directory, so its time does not depend on the number of objects.
func New(config Config) (*Service, error) {
	if config.Ledger == nil || config.QuotaBytes < 0 || config.ScrubBytesPerSecond < 0 {
		return nil, fmt.Errorf("open holdings: a ledger is required, and quotaBytes=%d and scrubBytesPerSecond=%d must not be negative",
			config.QuotaBytes, config.ScrubBytesPerSecond)
	}
	config.ScrubBytesPerSecond = cmp.Or(config.ScrubBytesPerSecond, defaultScrubBytesPerSecond)
	var s *Service
	store, err := objectstore.Open(config.DataDirectory, objectstore.Options{
		QuotaBytes: config.QuotaBytes, FileSystem: config.FileSystem,
		Evict: func(requiredBytes int64) { s.reclaimSpace(requiredBytes) },
	})
	if err != nil {
		return nil, err
	}
	shared := &environment{config: config, logger: cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), store: store}
	s = &Service{
		environment: shared, pins: pinKeeper{shared},
		suspects: map[content.ID]bool{},
		surplus:  map[uint32]*surplusShard{}, uploadTimes: map[uint32]time.Time{},
		scrubSlot: make(chan struct{}, 1), adoptSlot: make(chan struct{}, 1),
		damageTrigger: make(trigger, 1), claimScanTrigger: make(trigger, 1),
		adoptTrigger: make(trigger, 1), evictTrigger: make(trigger, 1), ownCopyTrigger: make(trigger, 1),
		treeTrigger: make(trigger, 1),
	}
	s.inventory = &inventoryKeeper{
		environment: shared, isOversized: s.isOversized, isFull: s.IsFull, claims: newClaims(config.Policy.ShardBits),
		scanTrigger: make(trigger, 1), saveTrigger: make(trigger, 1),
	}
	s.collector = &collector{environment: shared, afterRemoval: s.afterRemoval, purgedAdopted: purgedAdoptedFiles{environment: shared}}
	s.isAdopting.Store(!store.HasAdopted(config.AdoptDirectories))
	s.mayHaveStaleLinks.Store(s.isAdopting.Load())
	if err := s.loadState(); err != nil {
		return nil, err
	}
	s.logFailure("save storage state", s.saveState()) // Unconfirmed claims are marked before the ledger can advance.
	s.metrics = newMetrics(s)
	s.loadRetractionTimes()
	s.restoreParts()
	s.updateFull()
	return s, nil
}

// Run does the background work until ctx ends, and then saves the state. Disk errors are logged
// and retried: a server with a failing disk keeps serving what it can.
func (s *Service) Run(ctx context.Context) error {
	policy := s.config.Policy
	var group sync.WaitGroup
	group.Go(func() { s.inventory.runFollower(ctx) })
	group.Go(func() { s.runScrubber(ctx) })
	group.Go(func() { s.runAdopter(ctx) })
	group.Go(func() { s.runCollector(ctx) })
	group.Go(func() { s.collector.runUncommittedPurges(ctx) })
	group.Go(func() { s.runOnTrigger(ctx, s.damageTrigger, 0, "check reported damage", s.checkSuspects) })
	group.Go(func() {
		s.runOnTrigger(ctx, s.claimScanTrigger, policy.AttestationMinInterval, "look for lost files", s.scanClaimedObjects)
	})
	group.Go(func() {
		s.runOnTrigger(ctx, s.inventory.saveTrigger, policy.AttestationMinInterval, "save storage state", func(context.Context) error { return s.saveState() })
	})
	group.Go(func() { s.runOnTrigger(ctx, s.evictTrigger, 0, "evict surplus copies", s.evictInBackground) })
	group.Go(func() { s.runOnTrigger(ctx, s.ownCopyTrigger, 0, "copy adopted files", s.replaceLinks) })
	group.Go(func() {
		s.runOnTrigger(ctx, s.treeTrigger, policy.AttestationInterval, "rebuild absent trees", s.rebuildTrees)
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

// acquireSlot takes a slot of a semaphore. The caller releases it by receiving.
func acquireSlot(ctx context.Context, slots chan struct{}) error {
	select {
	case slots <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// withLock runs access with the mutex held.
func (s *Service) withLock(access func()) {
	s.inventory.update(func(*claims) { access() })
}
