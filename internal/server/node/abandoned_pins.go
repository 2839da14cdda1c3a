package node

import (
	"os"
	"path/filepath"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
)

// hasUnreportedLedger reports whether reportAbandonedLedger may still have to link the bytes of a lost save.
func (n *node) hasUnreportedLedger() bool {
	paths, err := n.getLedgerDirectory().ListSetAside(ledger.ReasonAbandoned)
	return err != nil || slices.ContainsFunc(paths, func(path string) bool {
		_, err := os.Stat(filepath.Join(path, lostChangesName))
		return err != nil
	})
}
