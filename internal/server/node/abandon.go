package node

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/voter"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// abandonLedger sets the ledger aside, with the pins. The backup, the voting state and the damaged ledgers that the anchor
// does not confirm may belong to the same branch, and go first: after a crash, the anchor or the next import
// shows again that the ledger is obsolete. Restart tolerates a lost voting state.
func (n *node) abandonLedger() error {
	err := errors.Join(os.RemoveAll(n.getBackupPath()), os.RemoveAll(filepath.Join(n.config.DataDirectory, voter.StateDirectoryName)))
	var paths []string
	anchor := n.anchor.Get().Checkpoint
	n.visitDamagedLedgers(func(path string, damaged *ledger.Ledger) {
		if hash, err := damaged.Current().History.FindHeaderHash(anchor.Header.Epoch); err != nil || hash != anchor.Header.Hash() {
			paths = append(paths, path)
		}
	})
	for _, path := range paths {
		err = errors.Join(err, n.getLedgerDirectory().Abandon(path))
	}
	if err == nil {
		err = objectstore.MovePins(n.config.DataDirectory, filepath.Join(n.getLedgerDirectory().Path, abandonedPinsName))
	}
	if err == nil {
		_, err = n.getLedgerDirectory().SetAside(ledger.ReasonAbandoned)
	}
	return err
}
