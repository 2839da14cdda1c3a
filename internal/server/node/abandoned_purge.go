package node

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
)

// maxReportRetryEpochCount bounds the interval between the retries of a failed report, each of which scans a manifest.
const maxReportRetryEpochCount = 32

// collectPurgedLostFiles applies the archive's purges to the links of each abandoned history, until ctx ends.
// Only a report names those links, so it first repeats a failed one.
func (n *node) collectPurgedLostFiles(ctx context.Context, s *Services) {
	archive := s.Ledger
	reportEpoch, retryEpochCount := archive.Current().Header.Epoch, uint64(1)
	for collectedRevision := uint64(0); ; {
		state := archive.Current()
		isDue := state.Header.Epoch >= reportEpoch+retryEpochCount || (collectedRevision != 0 && collectedRevision != state.Members.AdminRevision)
		if isDue && n.hasUnreportedLedger() {
			n.reportAbandonedLedgers(ctx, s)
			reportEpoch, retryEpochCount, collectedRevision = state.Header.Epoch, min(2*retryEpochCount, maxReportRetryEpochCount), 0
		}
		if revision := state.Members.AdminRevision; revision != collectedRevision { // Every purge advances the revision.
			paths, err := n.getLedgerDirectory().ListSetAside(ledger.ReasonAbandoned)
			for _, path := range paths {
				err = errors.Join(err, deletePurgedLostFiles(archive, path))
			}
			if err == nil {
				collectedRevision = revision
			} else if ctx.Err() == nil {
				n.logger.Warn("cannot delete the purged files of an abandoned history", "error", err)
			}
		}
		if archive.WaitForEpoch(ctx, state.Header.Epoch+1) != nil {
			return
		}
	}
}

// deletePurgedLostFiles deletes the files of the report in directory for which a purge is in effect.
func deletePurgedLostFiles(archive *ledger.Ledger, directory string) error {
	var changes []lostChange
	report, err := os.ReadFile(filepath.Join(directory, lostChangesName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	errs := []error{json.Unmarshal(report, &changes)}
	for _, change := range changes {
		record, _, err := archive.LookupID(change.ID)
		if err == nil && filepath.IsLocal(change.File) && archive.Current().FindPurgeEpoch(record) != 0 {
			err = os.Remove(filepath.Join(directory, change.File))
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			errs = append(errs, err)
		}
	}
	return errors.Join(errs...)
}
