package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/merge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// abandonedPinsName is the subdirectory of an abandoned ledger with the pins of its time. An object that the
// archive does not know is deleted only when its pin expires, so the lost saves stay while their pins are here.
const abandonedPinsName = "pins"

// abandonedLedgers keeps each abandoned ledger, and so the saves of its history, until the archive has merged it.
// It is safe for concurrent use.
type abandonedLedgers struct {
	directory ledger.Directory
	genesis   membership.Genesis
	options   ledger.Options
	logger    *slog.Logger
	// mutex is held while a ledger is open or is deleted, since a database opens only once.
	mutex sync.Mutex
}

// listPaths returns the directories of the abandoned ledgers, oldest first.
func (a *abandonedLedgers) listPaths() ([]string, error) {
	paths, err := a.directory.ListSetAside(ledger.ReasonAbandoned)
	slices.Reverse(paths)
	return paths, err
}

// exist reports true after an error too, since callers then keep more.
func (a *abandonedLedgers) exist() bool {
	paths, err := a.listPaths()
	return err != nil || len(paths) > 0
}

// compareLedger also returns the last header of the ledger at path, if that opens.
func (a *abandonedLedgers) compareLedger(path string, archive *ledger.State, choices merge.Choices) (merge.Plan, *certificate.Header, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	abandoned, err := ledger.OpenReadOnly(path, a.genesis, a.options)
	if err != nil {
		return merge.Plan{}, nil, err
	}
	defer func() { _ = abandoned.Close() }() // It is read-only.
	plan, err := compareLedgers(abandoned, archive, choices)
	plan.Directory = path
	return plan, new(abandoned.Current().Header), err
}

// planMerge returns the plan of the oldest ledger that is readable and not merged. It fails only if none is, and one is unreadable.
func (a *abandonedLedgers) planMerge(archive *ledger.State, choices merge.Choices) (merge.Plan, error) {
	if err := choices.Validate(archive.Tree); err != nil {
		return merge.Plan{}, refusalError{err}
	}
	paths, failure := a.listPaths()
	for _, path := range paths {
		plan, _, err := a.compareLedger(path, archive, choices)
		if err == nil && len(plan.HeaderHashes) > 0 {
			return plan, nil
		}
		if _, statErr := os.Stat(path); err != nil && !errors.Is(statErr, fs.ErrNotExist) { // It may have just been released.
			failure = errors.Join(failure, fmt.Errorf("cannot read %s; merge on another server that has that history: %w", path, err))
		}
	}
	return merge.Plan{Epoch: archive.Header.Epoch}, failure
}

// releaseWhenMerged deletes each ledger once archive lacks nothing of it or has merged it, and passes its pins to restorePins.
// It returns when none is left to wait for, or ctx ends.
func (a *abandonedLedgers) releaseWhenMerged(ctx context.Context, archive *ledger.Ledger, restorePins func(directory string) error) {
	paths, err := a.listPaths()
	if err != nil {
		a.logger.Error("cannot list the abandoned ledgers", "error", err)
	}
	lastHeaders := map[string]*certificate.Header{}
	for _, path := range paths {
		plan, last, err := a.compareLedger(path, archive.Current(), merge.Choices{})
		switch {
		case err == nil && plan.IsRedundant():
			a.releaseLedger(path, restorePins)
			continue
		case err == nil:
			a.logger.Error("this server has confirmed changes that the archive lacks; run `mirrormesh recover merge` here", "directory", path,
				"last_epoch", last.Epoch, "file_change_count", len(plan.Undecided)+len(plan.Additions), "other_change_count", len(plan.OtherChanges))
		default:
			a.logger.Error("cannot read an abandoned ledger; its files are kept until another server merges that history", "directory", path, "error", err)
		}
		if last != nil {
			lastHeaders[path] = last
		}
	}
	for state := archive.Current(); len(lastHeaders) > 0; state = archive.Current() {
		for path, last := range lastHeaders {
			if isMerged, _ := isHeaderKnown(state, last.Epoch, last.Hash()); isMerged { // The ledger reports its own failure.
				a.releaseLedger(path, restorePins)
				delete(lastHeaders, path)
			}
		}
		if archive.WaitForEpoch(ctx, state.Header.Epoch+1) != nil {
			return
		}
	}
}

func (a *abandonedLedgers) releaseLedger(path string, restorePins func(directory string) error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	pinsPath := filepath.Join(path, abandonedPinsName)
	paths, err := a.listPaths()
	if others := slices.DeleteFunc(paths, func(other string) bool { return other == path }); len(others) > 0 {
		err = objectstore.MovePins(path, filepath.Join(others[0], abandonedPinsName)) // That history may need the same objects.
	} else if err == nil {
		err = restorePins(pinsPath)
	}
	if err == nil {
		err = os.RemoveAll(pinsPath)
	}
	if err == nil {
		err = a.directory.DeleteSetAside(path)
	}
	if err != nil {
		a.logger.Error("cannot delete an abandoned ledger that is no longer needed; the next start tries again", "directory", path, "error", err)
		return
	}
	a.logger.Info("deleted an abandoned ledger, since the archive has or has merged its changes", "directory", path)
}
