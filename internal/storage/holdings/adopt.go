package holdings

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// The pause between walks of the adopted trees is a multiple of a walk's own duration, so that
// a large tree does not keep the disk busy. A lost file shortens it.
const (
	adoptPauseFactor     = 100
	adoptLossPauseFactor = 10
	maxAdoptPause        = 6 * time.Hour
)

// AdoptStatus describes the running or the last [Service.Adopt].
type AdoptStatus struct {
	IsRunning bool `json:"running"`
	objectstore.AdoptCounts
}

// AdoptStatus returns the progress of [Service.Adopt].
func (s *Service) AdoptStatus() (status AdoptStatus) {
	s.withLock(func() { status = s.adoptStatus })
	return status
}

// IsAdopting reports whether the first walk of the adopted directories has yet to end.
func (s *Service) IsAdopting() bool { return s.isAdopting.Load() }

// AdoptResult describes the last finished [Service.Adopt]. Error is empty unless that failed.
type AdoptResult struct {
	objectstore.AdoptCounts
	Error string `json:"error,omitempty"`
	// IsFull means that it failed for lack of space.
	IsFull bool `json:"full,omitempty"`
}

// GetAdoptResult returns the zero value until the first [Service.Adopt] has finished.
func (s *Service) GetAdoptResult() (result AdoptResult) {
	s.withLock(func() { result = s.adoptResult })
	return result
}

// Adopt reads the configured directories now: it hashes new and changed files, serves them in
// place, and retracts those that changed or disappeared. [Service.Run] also does so periodically.
func (s *Service) Adopt(ctx context.Context) error {
	_, err := s.AdoptAndReport(ctx)
	return err
}

// AdoptAndReport is [Service.Adopt], and returns the status of this walk, which the next one resets.
func (s *Service) AdoptAndReport(ctx context.Context) (AdoptStatus, error) {
	if err := acquireSlot(ctx, s.adoptSlot); err != nil {
		return AdoptStatus{}, err
	}
	defer func() { <-s.adoptSlot }()
	s.withLock(func() { s.adoptStatus = AdoptStatus{IsRunning: true} })
	defer s.withLock(func() { s.adoptStatus.IsRunning = false })
	defer s.inventory.requestShortfallScan()
	err := s.store.Adopt(ctx, s.config.AdoptDirectories, objectstore.AdoptHooks{
		IsExpired:       s.collector.isExpired,
		OnLink:          s.recordLink,
		OnRestoredLinks: s.deleteRestoredLinks,
		OnUnlink: func(id content.ID) error {
			_, err := s.inventory.retractObject(id)
			return err
		},
		OnProgress: func(counts objectstore.AdoptCounts) { s.withLock(func() { s.adoptStatus.AdoptCounts = counts }) },
	})
	s.logFailure("find purged adopted files", s.collector.purgedAdopted.update(ctx))
	result := AdoptResult{AdoptCounts: s.AdoptStatus().AdoptCounts}
	if err != nil {
		result.Error, result.IsFull = err.Error(), errors.Is(err, objectstore.ErrFull) || durable.IsDiskFull(err)
	}
	s.withLock(func() { s.adoptResult = result })
	if err == nil {
		s.mayHaveStaleLinks.Store(false)
	}
	return AdoptStatus{AdoptCounts: result.AdoptCounts}, err
}

// deleteRestoredLinks deletes those of ids that neither the caught-up ledger nor a pin names. The adopted
// tree has their bytes, and the next walk links them again.
func (s *Service) deleteRestoredLinks(ids []content.ID) error {
	isUnrelated := func(id content.ID) (bool, error) {
		_, isKnown, err := s.config.Ledger.LookupID(id)
		return err == nil && !isKnown && s.isCaughtUp(), err
	}
	ids = slices.DeleteFunc(ids, func(id content.ID) bool {
		isSelected, _ := isUnrelated(id) // After an error, the next walk asks again.
		return !isSelected
	})
	defer s.updateFull()
	return s.collector.remove(ids, isUnrelated)
}

// checkAdopted refuses an adopted file that the archive does not have, or that has become a link
// out of its tree: readers get its bytes unverified, and they may be private.
func (s *Service) checkAdopted(id content.ID, reader *objectstore.Reader) error {
	if _, isKnown, err := s.config.Ledger.LookupID(id); err != nil {
		return err
	} else if !isKnown {
		return fmt.Errorf("open object %s: the adopted file is not in the archive: %w", id, objectstore.ErrNotFound)
	}
	if !reader.IsInside(s.config.AdoptDirectories) {
		s.adoptTrigger.fire()
		return fmt.Errorf("open object %s: its link leads out of the adopted directories: %w", id, objectstore.ErrNotFound)
	}
	return nil
}

func (s *Service) runAdopter(ctx context.Context) {
	if !s.mayHaveLinks() {
		return
	}
	for {
		start := time.Now()
		s.logFailure("adopt directories", s.Adopt(ctx))
		duration := time.Since(start)
		if s.isAdopting.Load() {
			// The repairer must not see shards that were incomplete before the links existed.
			s.logFailure("scan adopted shards", s.inventory.scanShards(ctx, needsScan))
			s.withLock(s.inventory.claims.markChanged)
			s.isAdopting.Store(false)
		}
		s.inventory.announce()
		if !s.mayHaveLinks() || wakeup.Sleep(ctx, min(adoptLossPauseFactor*duration, maxAdoptPause)) != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-s.adoptTrigger:
		case <-time.After(max(s.config.Policy.EpochInterval, min(adoptPauseFactor*duration, maxAdoptPause))):
		}
	}
}
