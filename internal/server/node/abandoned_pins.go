package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
)

// hasUnreportedLedger reports whether reportAbandonedLedger may still have to link the bytes of a lost save.
func (n *node) hasUnreportedLedger() bool {
	paths, err := n.getLedgerDirectory().ListSetAside(ledger.ReasonAbandoned)
	return err != nil || slices.ContainsFunc(paths, func(path string) bool { return !hasCompleteReport(path) })
}

// hasCompleteReport reports whether the abandoned history in directory has a report, and a link to each stored save.
func hasCompleteReport(directory string) bool {
	_, reportErr := os.Stat(filepath.Join(directory, lostChangesName))
	_, markerErr := os.Stat(filepath.Join(directory, failedLinksName))
	return reportErr == nil && errors.Is(markerErr, fs.ErrNotExist)
}
