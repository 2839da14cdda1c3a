package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

const (
	// rebuiltLedgerName is the subdirectory of an abandoned ledger with the one that was built from its backup.
	rebuiltLedgerName = "rebuilt"
	unfinishedSuffix  = ".new"
)

// lostLedger is the best readable form of an abandoned ledger.
type lostLedger struct {
	*ledger.Ledger
	// last is the latest header of any form, or zero if that is unknown.
	last certificate.Header
	// openErr is that of the original or of its backup, which may then have epochs after last.
	openErr error
	// mayBeHalfMerged is that field of [merge.History].
	mayBeHalfMerged bool
	// withdrawn is the result of [merge.ListWithdrawn] at the last inspection.
	withdrawn []content.ID
}

// isMerged reports whether archive has, or has merged, every epoch of l. If the original does not open, only a merge decides that its backup suffices.
func (l lostLedger) isMerged(archive *ledger.State) (bool, error) {
	if isShared, err := isAncestor(archive, l.last.Epoch, l.last.Hash()); err != nil || (isShared && l.openErr == nil) {
		return isShared, err
	}
	return changeset.IsHeaderMerged(archive.Table, l.last.Hash())
}

// checkComplete returns an error if the open ledger may lack epochs that need a merge.
func (l lostLedger) checkComplete(archive *ledger.State) error {
	if isMerged, err := l.isMerged(archive); isMerged || err != nil {
		return err
	}
	if epoch := l.Current().Header.Epoch; epoch < l.last.Epoch {
		return fmt.Errorf("the epochs from %d to %d are damaged", epoch+1, l.last.Epoch)
	}
	return l.openErr
}

// checkReadable reads every page of state that a plan needs.
func checkReadable(state *ledger.State) error {
	return errors.Join(state.Tree.Scan("", manifest.Key{}, func(manifest.Entry) bool { return true }), state.Table.Scan("", "", func(manifest.Row) bool { return true }))
}

// openLostLedger opens the abandoned ledger at path, or what its backup makes of it. The caller holds the mutex.
func (a *abandonedLedgers) openLostLedger(ctx context.Context, path string) (lost lostLedger, _ error) {
	_, err := os.Stat(filepath.Join(path, markedMergesFileName))
	lost.mayBeHalfMerged = err != nil
	original, err := ledger.OpenReadOnly(path, a.genesis, a.options)
	if lost.openErr = err; err == nil {
		lost.Ledger, lost.last = original, original.Current().Header
	}
	rebuiltPath := filepath.Join(path, rebuiltLedgerName)
	if _, err := os.Stat(rebuiltPath); err != nil {
		if err := a.rebuildLedger(ctx, path, lost.Ledger); err != nil {
			lost.last, lost.openErr = certificate.Header{}, errors.Join(lost.openErr, fmt.Errorf("rebuild it from %s: %w", backupName, err))
		}
	}
	if _, err := os.Stat(rebuiltPath); err != nil && lost.Ledger == nil {
		return lost, lost.openErr
	} else if err != nil {
		return lost, nil
	}
	rebuilt, err := ledger.OpenReadOnly(rebuiltPath, a.genesis, a.options)
	if lost.Ledger != nil {
		_ = lost.Close() // It is read-only.
	}
	if err != nil {
		return lostLedger{}, err
	}
	if lost.Ledger = rebuilt; rebuilt.Current().Header.Epoch > lost.last.Epoch {
		lost.last = rebuilt.Current().Header
	}
	return lost, nil
}

// rebuildLedger builds rebuiltLedgerName in path if original, which is nil if it does not open, is damaged or behind its backup.
func (a *abandonedLedgers) rebuildLedger(ctx context.Context, path string, original *ledger.Ledger) error {
	backupPath, unfinishedPath := filepath.Join(path, backupName), filepath.Join(path, rebuiltLedgerName+unfinishedSuffix)
	backupEpoch, err := ledger.ReadBackupEpoch(backupPath)
	if errors.Is(err, fs.ErrNotExist) || (original != nil && original.Current().Header.Epoch >= backupEpoch && checkReadable(original.Current()) == nil) {
		return nil
	}
	rebuilt, err := ledger.Open(unfinishedPath, a.genesis, a.options)
	if err != nil {
		return err
	}
	// An import waits while the disk is full, and only closing the ledger ends that.
	defer context.AfterFunc(ctx, func() { _ = rebuilt.Close() })()
	err = rebuilt.ImportBackup(ctx, backupPath)
	if rebuilt.Current().Header.Epoch > 0 && !errors.As(err, new(*fs.PathError)) { // No repetition reads more of a damaged file.
		err = nil
	}
	if err == nil && original != nil && original.Current().Header.Epoch > rebuilt.Current().Header.Epoch {
		_ = rebuilt.ImportLedger(ctx, original) // checkComplete reports the epochs that it lacks.
	}
	if err := errors.Join(err, ctx.Err(), rebuilt.Close()); err != nil {
		return err
	}
	return os.Rename(unfinishedPath, filepath.Join(path, rebuiltLedgerName))
}
