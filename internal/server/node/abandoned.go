package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/merge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
)

// abandonedPinsName is the subdirectory of an abandoned ledger with the pins of its time. They return when it is released.
const abandonedPinsName = "pins"

// maxLoggedChangeCount bounds one record. The changes of members come first.
const maxLoggedChangeCount = 200

// abandonedLedgers keeps each abandoned ledger, and so the saves of its history, until the archive has merged it.
// It is safe for concurrent use.
type abandonedLedgers struct {
	directory ledger.Directory
	genesis   membership.Genesis
	options   ledger.Options
	logger    *slog.Logger
	// mutex is held while a ledger is open or is deleted, since a database opens only once.
	mutex sync.Mutex
	// retirements has the lostRetirement of the last inspection of each path.
	retirements sync.Map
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

// planMerge returns one plan for all readable ledgers. It fails if none of those needs a merge, and another is unreadable.
func (a *abandonedLedgers) planMerge(ctx context.Context, archive mergeTarget, choices merge.Choices) (merge.Plan, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	paths, err := a.listPaths()
	if err != nil {
		return merge.Plan{}, err
	}
	var readable []lostLedger
	var unreadable []string
	for _, path := range paths {
		lost, err := a.openLostLedger(ctx, path)
		if err == nil {
			defer func() { _ = lost.Close() }() // It is read-only.
			if err = checkReadable(lost.Current()); err == nil {
				readable, err = append(readable, lost), lost.checkComplete(archive.Current())
			}
		}
		if err != nil {
			unreadable = append(unreadable, fmt.Sprintf("cannot read all of %s; merge on another server that has that history: %v", path, err))
		}
	}
	plan, err := compareLedgers(readable, archive, choices)
	if len(plan.OtherChanges) > 0 { // The command may be killed after its commit, when no ledger is left to list them.
		a.logger.Warn("a lost history has changes that no merge repeats", "change_count", len(plan.OtherChanges), "changes", plan.OtherChanges[:min(len(plan.OtherChanges), maxLoggedChangeCount)])
	}
	if plan.Unreadable = unreadable; err == nil && len(plan.LastEpochs) == 0 && len(unreadable) > 0 {
		err = errors.New(strings.Join(unreadable, "; "))
	}
	return plan, err
}

// inspectLedger returns the closed ledger at path, whose last epoch is 0 if that is unknown, and whether it may go.
func (a *abandonedLedgers) inspectLedger(ctx context.Context, path string, archive mergeTarget) (lost lostLedger, isRedundant bool, _ error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	retirement := lostRetirement{isUnreadable: true}
	defer func() {
		if ctx.Err() == nil {
			a.retirements.Store(path, retirement)
		}
	}()
	lost, err := a.openLostLedger(ctx, path)
	if err != nil {
		return lost, false, err
	}
	defer func() { _ = lost.Close() }() // It is read-only.
	if lost.last.Epoch != 0 {
		retirement.lastHash = lost.last.Hash()
	}
	if history, _, err := listUnmergedHashes(lost.Current(), archive.Current(), nil); err == nil {
		retirement.readHistory(lost.Current(), history)
		lost.withdrawn, _ = merge.ListWithdrawn(history, archive.Current().Table) // After an error, more bytes stay.
	}
	if err := lost.checkComplete(archive.Current()); err != nil {
		return lost, false, err
	}
	isRedundant, err = isLedgerRedundant(lost, archive)
	if err != nil && checkReadable(lost.Current()) != nil { // It can then supply no skipped file either.
		isMerged, _ := lost.isMerged(archive.Current()) // It is false after an error.
		return lost, isMerged, err
	}
	return lost, isRedundant && err == nil, err
}

// releaseWhenMerged deletes each ledger once archive lacks no change of it or has merged it, and leaves its pins and its retired objects to store.
// It returns when none is left to wait for, or ctx ends.
func (a *abandonedLedgers) releaseWhenMerged(ctx context.Context, archive mergeTarget, store *holdings.Service) {
	paths, err := a.listPaths()
	if err != nil {
		a.logger.Error("cannot list the abandoned ledgers", "error", err)
	}
	var releasers sync.WaitGroup
	for _, path := range paths {
		releasers.Go(func() {
			if lost, isRedundant := a.waitUntilRedundant(ctx, path, archive); isRedundant {
				store.ReleaseObjects(lost.withdrawn)
				a.releaseLedger(path, store.RestorePins)
			}
		})
	}
	releasers.Wait()
}

// waitUntilRedundant inspects the ledger at path again after each merge that may concern it, and when a disk returns. It is false if ctx ends, or no merge can release that ledger.
func (a *abandonedLedgers) waitUntilRedundant(ctx context.Context, path string, archive mergeTarget) (lostLedger, bool) {
	for {
		inspected, offlineDiskCount := archive.Current(), archive.countOfflineDisks()
		commitCount, _ := merge.CountCommits(inspected.Table) // The ledger reports its own failure.
		lost, isRedundant, err := a.inspectLedger(ctx, path, archive)
		switch {
		case isRedundant || ctx.Err() != nil:
			return lost, ctx.Err() == nil
		case err == nil:
			a.logger.Error("this server has confirmed changes that the archive lacks; run `mirrormesh recover merge` here", "directory", path, "last_epoch", lost.last.Epoch)
		default:
			a.logger.Error("cannot read an abandoned ledger; its files are kept until another server merges that history", "directory", path, "error", err)
		}
		wasMerged, _ := lost.isMerged(inspected)
		for isChanged := false; !isChanged; {
			if lost.last.Epoch == 0 || archive.WaitForEpoch(ctx, inspected.Header.Epoch+1) != nil {
				return lost, false
			}
			inspected = archive.Current()
			isMerged, _ := lost.isMerged(inspected)
			count, _ := merge.CountCommits(inspected.Table)
			isChanged = isMerged && (!wasMerged || count != commitCount || archive.countOfflineDisks() != offlineDiskCount)
		}
	}
}

// releaseLedger is the only deletion of an abandoned ledger. While another remains, the pins that return expire no object.
func (a *abandonedLedgers) releaseLedger(path string, restorePins func(directory string) error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	err := restorePins(filepath.Join(path, abandonedPinsName))
	for _, name := range []string{abandonedPinsName, backupName, rebuiltLedgerName, rebuiltLedgerName + unfinishedSuffix, generationFileName, markedMergesFileName} {
		if err == nil {
			err = os.RemoveAll(filepath.Join(path, name))
		}
	}
	if err == nil {
		err = a.directory.DeleteSetAside(path)
	}
	if err != nil {
		a.logger.Error("cannot delete an abandoned ledger that is no longer needed; the next start tries again", "directory", path, "error", err)
		return
	}
	a.retirements.Delete(path) // A later ledger may get this path.
	a.logger.Info("deleted an abandoned ledger, since the archive has or has merged its changes", "directory", path)
}
