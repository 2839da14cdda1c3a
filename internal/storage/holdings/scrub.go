package holdings

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

const (
	// scrubsPerRetention is the least number of background scrubs that start in one retention period.
	scrubsPerRetention = 4
	// maxScrubInterval keeps a long retention period from delaying the discovery of damage.
	maxScrubInterval = 180 * time.Hour
	// seekCostBytes is what opening a file counts against the background rate. At the default
	// rate it allows two files a second, which bounds the disk operations of small files.
	seekCostBytes = 2 << 20
)

// scrubPosition is where the background scrub continues after a restart.
type scrubPosition struct {
	// StartUnix is the start of the current pass, or of the next.
	StartUnix int64 `cbor:"1,keyasint"`
	Prefix    int   `cbor:"2,keyasint"`
}

// ScrubStatus describes the running or the last [Service.Scrub].
type ScrubStatus struct {
	IsRunning bool `json:"running"`
	// Progress is the fraction of the ID space that is done.
	Progress    float64 `json:"progress"`
	ObjectCount int64   `json:"object_count"`
	ByteCount   int64   `json:"byte_count"`
	// DamagedCount is the number of files that this scrub quarantined.
	DamagedCount int64 `json:"damaged_count"`
	// MissingCount is the number of live objects that were absent before that, in shards that are claimed or assigned.
	MissingCount int64 `json:"missing_count"`
}

// scrubber hashes every stored object, in the background and on request.
type scrubber struct {
	*environment
	inventory *inventoryKeeper
	losses    *lossTracker
	stateFile *stateFile
	space     *spaceMonitor
	collector *collector
	damage    *damageChecker

	scrubCount atomic.Int32
	scrubSlot  chan struct{}
	// locker guards scrubStatus.
	locker
	scrubStatus ScrubStatus
}

// IsScrubbing reports whether a call of [Service.Scrub] is in progress. The background scrub,
// which runs for days, does not count.
func (s *scrubber) IsScrubbing() bool { return s.scrubCount.Load() > 0 }

// ScrubStatus returns the progress of [Service.Scrub].
func (s *scrubber) ScrubStatus() (status ScrubStatus) {
	s.withLock(func() { status = s.scrubStatus })
	status.IsRunning = s.IsScrubbing()
	return status
}

// Scrub looks for every claimed or assigned object and then hashes every stored one, at the disk's speed.
// When it returns nil, the inventory covers no object that was absent or damaged when it was
// called. Concurrent calls run one after another.
func (s *scrubber) Scrub(ctx context.Context) error {
	_, err := s.ScrubAndReport(ctx)
	return err
}

// ScrubAndReport is [Service.Scrub], and returns the status of this scrub, which the next one resets.
func (s *scrubber) ScrubAndReport(ctx context.Context) (status ScrubStatus, err error) {
	s.scrubCount.Add(1)
	defer s.scrubCount.Add(-1)
	if err := acquireSlot(ctx, s.scrubSlot); err != nil {
		return status, err
	}
	defer func() { <-s.scrubSlot }()
	err = s.scrubObjects(ctx)
	s.withLock(func() { status = s.scrubStatus })
	return status, err
}

// scrubObjects runs one scrub. The caller holds scrubSlot.
func (s *scrubber) scrubObjects(ctx context.Context) error {
	s.withLock(func() { s.scrubStatus = ScrubStatus{} })
	if err := s.countMissingObjects(ctx); err != nil {
		return fmt.Errorf("scrub: %w", err)
	}
	onRead := func(byteCount int) error {
		s.withLock(func() { s.scrubStatus.ByteCount += int64(byteCount) })
		return ctx.Err()
	}
	onObject := func(isDamaged bool) error {
		s.withLock(func() {
			s.scrubStatus.ObjectCount++
			if isDamaged {
				s.scrubStatus.DamagedCount++
			}
		})
		return ctx.Err()
	}
	var firstErr error
	for prefix := 0; prefix < objectstore.PrefixCount && ctx.Err() == nil; prefix++ {
		firstErr = cmp.Or(firstErr, s.scrubPrefix(byte(prefix), onRead, onObject))
		s.withLock(func() { s.scrubStatus.Progress = float64(prefix+1) / objectstore.PrefixCount })
	}
	s.space.updateFull()
	if err := cmp.Or(ctx.Err(), firstErr); err != nil {
		return fmt.Errorf("scrub: %w", err)
	}
	return nil
}

// countMissingObjects scans the claimed and assigned shards, and sets ScrubStatus.MissingCount. A file of the wrong size counts as damaged instead.
func (s *scrubber) countMissingObjects(ctx context.Context) error {
	if err := s.inventory.scanShards(ctx, isClaimed|isAssigned); err != nil {
		return err
	}
	for _, shard := range s.losses.IncompleteShards() {
		err := s.visitLive(shard, func(record ledger.ObjectRecord, isPresent bool) {
			if !isPresent && s.store.IsAbsent(record.Object.ID) {
				s.withLock(func() { s.scrubStatus.MissingCount++ })
			}
		})
		if err := errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// scrubPrefix deletes the expired objects of one directory, hashes the others, restores the
// quarantined ones that are intact, and recounts the directory.
// An object that cannot be checked now does not stop the others.
func (s *scrubber) scrubPrefix(prefix byte, onRead writerFunc, onObject func(isDamaged bool) error) error {
	ids, err := s.store.List(prefix)
	quarantined, quarantineErr := s.store.ListQuarantined(prefix)
	err = errors.Join(err, quarantineErr)
	if err != nil {
		return err
	}
	var expired []content.ID
	for _, id := range slices.Concat(ids, quarantined) {
		if isExpired, err := s.collector.isExpired(id); err != nil {
			return err
		} else if isExpired {
			expired = append(expired, id)
		}
	}
	s.logFailure("delete retired objects", s.collector.remove(expired, s.collector.isExpired))
	var firstErr error
	for _, id := range ids {
		err := s.damage.checkObject(id, onRead)
		if err == nil {
			s.inventory.update(func(c *claims) { c.markOccupied(s.getShard(id)) })
		} else if !objectstore.IsLost(err) {
			firstErr = cmp.Or(firstErr, err)
		}
		if err := onObject(errors.Is(err, objectstore.ErrDamaged)); err != nil {
			return err
		}
	}
	for _, id := range quarantined {
		if isRestored, err := s.store.Restore(id, onRead); err != nil {
			return err
		} else if isRestored {
			s.logger.Info("quarantined object is intact and was restored", "id", id)
			if s.store.IsAdopted(id) {
				s.losses.recordLink(id)
			}
			s.inventory.update(func(*claims) { s.losses.recordStored(id) })
			s.inventory.scanTrigger.fire()
		}
	}
	return cmp.Or(firstErr, s.store.Recount(prefix))
}

// runScrubber scrubs one prefix at a time, at the configured rate.
func (s *scrubber) runScrubber(ctx context.Context) {
	var debt time.Duration
	throttle := func(byteCount int) error {
		debt += time.Duration(float64(byteCount) / float64(s.config.ScrubBytesPerSecond) * float64(time.Second))
		if debt < 100*time.Millisecond { // Shorter sleeps cost more in wake-ups than they smooth.
			return ctx.Err()
		}
		defer func() { debt = 0 }()
		return wakeup.Sleep(ctx, debt)
	}
	for {
		var position scrubPosition
		s.inventory.update(func(*claims) { position = s.stateFile.scrubPosition })
		// The bound covers a position that was saved under a clock that was ahead.
		if position.Prefix == 0 && wakeup.Sleep(ctx, min(time.Until(time.Unix(position.StartUnix, 0)), s.getScrubInterval())) != nil {
			return
		}
		if position.Prefix == 0 {
			position.StartUnix = time.Now().Unix()
			s.losses.requestClaimScan()
		}
		err := s.scrubPrefix(byte(position.Prefix), throttle, func(bool) error { return throttle(seekCostBytes) })
		// A prefix that fails is left for the next pass, so that it does not block the others.
		if s.logFailure("scrub", err) && wakeup.Sleep(ctx, s.config.Policy.AttestationInterval) != nil {
			return
		}
		position.Prefix++
		if position.Prefix == objectstore.PrefixCount {
			position = scrubPosition{StartUnix: time.Unix(position.StartUnix+1, 0).Add(s.getScrubInterval()).Unix()}
		}
		s.inventory.update(func(c *claims) { s.stateFile.scrubPosition, c.isUnsaved = position, true })
		s.inventory.announce()
	}
}
