package holdings

import (
	"context"
	"errors"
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

// adopter walks the adopted trees.
type adopter struct {
	*environment
	inventory *inventoryKeeper
	links     *linkGuard
	losses    *lossTracker
	space     *spaceMonitor
	collector *collector

	adoptSlot chan struct{}
	// locker guards the fields below.
	locker
	adoptStatus AdoptStatus
	adoptResult AdoptResult
}

// AdoptStatus returns the progress of [Service.Adopt].
func (a *adopter) AdoptStatus() (status AdoptStatus) {
	a.withLock(func() { status = a.adoptStatus })
	return status
}

// AdoptResult describes the last finished [Service.Adopt]. Error is empty unless that failed.
type AdoptResult struct {
	objectstore.AdoptCounts
	Error string `json:"error,omitempty"`
	// IsFull means that it failed for lack of space.
	IsFull bool `json:"full,omitempty"`
}

// GetAdoptResult returns the zero value until the first [Service.Adopt] has finished.
func (a *adopter) GetAdoptResult() (result AdoptResult) {
	a.withLock(func() { result = a.adoptResult })
	return result
}

// Adopt reads the configured directories now: it hashes new and changed files, serves them in
// place, and retracts those that changed or disappeared. [Service.Run] also does so periodically.
func (a *adopter) Adopt(ctx context.Context) error {
	_, err := a.AdoptAndReport(ctx)
	return err
}

// AdoptAndReport is [Service.Adopt], and returns the status of this walk, which the next one resets.
func (a *adopter) AdoptAndReport(ctx context.Context) (AdoptStatus, error) {
	if err := acquireSlot(ctx, a.adoptSlot); err != nil {
		return AdoptStatus{}, err
	}
	defer func() { <-a.adoptSlot }()
	a.withLock(func() { a.adoptStatus = AdoptStatus{IsRunning: true} })
	defer a.withLock(func() { a.adoptStatus.IsRunning = false })
	defer a.inventory.requestShortfallScan()
	err := a.store.Adopt(ctx, a.config.AdoptDirectories, objectstore.AdoptHooks{
		IsExpired:       a.collector.isExpired,
		OnLink:          a.losses.recordLink,
		OnRestoredLinks: a.deleteRestoredLinks,
		OnUnlink: func(id content.ID) error {
			_, err := a.inventory.retractObject(id)
			return err
		},
		OnProgress: func(counts objectstore.AdoptCounts) { a.withLock(func() { a.adoptStatus.AdoptCounts = counts }) },
	})
	a.logFailure("find purged adopted files", a.collector.purgedAdopted.update(ctx))
	result := AdoptResult{AdoptCounts: a.AdoptStatus().AdoptCounts}
	if err != nil {
		result.Error, result.IsFull = err.Error(), errors.Is(err, objectstore.ErrFull) || durable.IsDiskFull(err)
	}
	a.withLock(func() { a.adoptResult = result })
	if err == nil {
		a.links.mayHaveStaleLinks.Store(false)
	}
	return AdoptStatus{AdoptCounts: result.AdoptCounts}, err
}

// deleteRestoredLinks deletes those of ids that neither the caught-up ledger nor a pin names. The adopted
// tree has their bytes, and the next walk links them again.
func (a *adopter) deleteRestoredLinks(ids []content.ID) error {
	isUnrelated := func(id content.ID) (bool, error) {
		_, isKnown, err := a.config.Ledger.LookupID(id)
		return err == nil && !isKnown && a.isCaughtUp(), err
	}
	ids = slices.DeleteFunc(ids, func(id content.ID) bool {
		isSelected, _ := isUnrelated(id) // After an error, the next walk asks again.
		return !isSelected
	})
	defer a.space.updateFull()
	return a.collector.remove(ids, isUnrelated)
}

func (a *adopter) runAdopter(ctx context.Context) {
	if !a.links.mayHaveLinks() {
		return
	}
	for {
		start := time.Now()
		a.logFailure("adopt directories", a.Adopt(ctx))
		duration := time.Since(start)
		if a.links.isAdopting.Load() {
			// The repairer must not see shards that were incomplete before the links existed.
			a.logFailure("scan adopted shards", a.inventory.scanShards(ctx, needsScan))
			a.inventory.update((*claims).markChanged)
			a.links.isAdopting.Store(false)
		}
		a.inventory.announce()
		if !a.links.mayHaveLinks() || wakeup.Sleep(ctx, min(adoptLossPauseFactor*duration, maxAdoptPause)) != nil {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-a.links.adoptTrigger:
		case <-time.After(max(a.config.Policy.EpochInterval, min(adoptPauseFactor*duration, maxAdoptPause))):
		}
	}
}
