package node

import (
	"context"
	"errors"
	"log/slog"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// reportSubmitter is the part of gossip that stores and spreads reports.
type reportSubmitter interface {
	SubmitEvidence(evidence.Evidence) error
	SubmitConflict(evidence.VoteConflict) error
}

// storeCertifiedEvidence gives gossip the evidence and the vote conflicts of each change set, until ctx ends.
// Anyone can submit them as changes, and only gossip keeps and serves them. At the start it reads the
// retained sets, since a crash may have followed a commit.
func storeCertifiedEvidence(ctx context.Context, store *ledger.Ledger, reports reportSubmitter, logger *slog.Logger) error {
	var scannedEpoch uint64
	var scannedRoot signing.Hash
	for {
		state := store.Current()
		epoch := state.Header.Epoch
		if root := state.Members.Root(); root != scannedRoot { // Each such change alters the membership.
			scannedRoot, scannedEpoch = root, max(scannedEpoch, epoch-min(epoch, ledger.RecentSetCount))
			for ; scannedEpoch < epoch && ctx.Err() == nil; scannedEpoch++ {
				if err := submitReports(store, reports, scannedEpoch+1); err != nil && !errors.Is(err, ledger.ErrNotStored) {
					logger.Warn("cannot store the evidence of an epoch", "epoch", scannedEpoch+1, "error", err)
				}
			}
		}
		scannedEpoch = epoch
		select {
		case <-ctx.Done():
			return nil
		case <-state.Superseded():
		}
	}
}

func submitReports(store *ledger.Ledger, reports reportSubmitter, epoch uint64) error {
	set, err := store.ChangeSet(epoch)
	for _, change := range set {
		switch {
		case change.Evidence != nil:
			err = errors.Join(err, reports.SubmitEvidence(*change.Evidence))
		case change.Conflict != nil:
			err = errors.Join(err, reports.SubmitConflict(*change.Conflict))
		}
	}
	return err
}
