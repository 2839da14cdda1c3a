package node

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/voter"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// markedMergesFileName is an empty file in each ledger that was abandoned by a release whose merges mark their retirements.
const markedMergesFileName = "marked-merges"

// abandonLedger sets the ledger aside, with the pins and the backup, which may be the only intact copy of its history. The backup, the
// voting state and the damaged ledgers that the anchor does not confirm may belong to the same branch, and go first: after a crash,
// the anchor or the next import shows again that the ledger is obsolete. Restart tolerates a lost voting state.
func (n *node) abandonLedger() error {
	err := os.Rename(n.getBackupPath(), filepath.Join(n.getLedgerDirectory().Path, backupName))
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	} else if err == nil {
		err = durable.SyncDirectory(n.getLedgerDirectory().Path)
	}
	err = errors.Join(err, os.RemoveAll(filepath.Join(n.config.DataDirectory, voter.StateDirectoryName)))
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
		_ = os.WriteFile(filepath.Join(n.getLedgerDirectory().Path, markedMergesFileName), nil, 0o644) // Without it, a merge asks for more choices.
		_, err = n.getLedgerDirectory().SetAside(ledger.ReasonAbandoned)
	}
	return err
}

// generationFileName is the file in a damaged ledger's directory with the generation in which it was set aside.
const generationFileName = "generation"

func formatGeneration(epoch uint64) string {
	return strconv.FormatUint(membership.GetGeneration(epoch), 10)
}

// recordGeneration writes generationFileName for the damaged ledger at path.
func (n *node) recordGeneration(path string) {
	if epoch := n.anchor.Get().Checkpoint.Header.Epoch; membership.GetGeneration(epoch) > 0 {
		_ = os.WriteFile(filepath.Join(path, generationFileName), []byte(formatGeneration(epoch)), 0o644) // Without it, mayHaveLostHistory only keeps more.
	}
}

// mayHaveLostHistory guards the deletion of the damaged ledger at path: a recovery may have left its epochs out of archive.
func (n *node) mayHaveLostHistory(path string, archive *ledger.State) bool {
	if membership.GetGeneration(archive.Header.Epoch) == 0 {
		return false
	}
	damaged, err := ledger.OpenReadOnly(path, n.archive.Genesis, n.getLedgerOptions())
	if err != nil {
		generation, _ := os.ReadFile(filepath.Join(path, generationFileName)) // An unreadable file matches no generation.
		return string(generation) != formatGeneration(archive.Header.Epoch)
	}
	defer func() { _ = damaged.Close() }() // It is read-only.
	last := damaged.Current()
	isShared, _ := isAncestor(archive, last.Header.Epoch, last.HeaderHash) // It is false after an error.
	return !isShared && last.Header.Epoch != 0 && membership.GetGeneration(last.Header.Epoch) < membership.GetGeneration(archive.Header.Epoch)
}

// abandonDamagedLedgers abandons those that may have a lost history, and each backup that has one, so that they wait for its merge.
func (n *node) abandonDamagedLedgers(archive *ledger.State) {
	paths, _ := n.getLedgerDirectory().ListSetAside(ledger.ReasonDamaged) // The next start tries again.
	for _, path := range paths {
		if !n.mayHaveLostHistory(path, archive) {
			continue
		}
		if err := n.getLedgerDirectory().Abandon(path); err != nil {
			n.logger.Error("cannot abandon a damaged ledger of an earlier generation; the next start tries again", "path", path, "error", err)
		}
	}
	paths, _ = ledger.Directory{Path: n.getBackupPath(), FileSystem: vfs.Default}.ListSetAside(ledger.ReasonDamaged)
	for _, path := range append(paths, n.getBackupPath()) {
		if epoch, _ := ledger.ReadBackupEpoch(path); archive.Members.BaseEpochs.IsSkipped(epoch, archive.Header.Epoch) {
			if err := n.abandonBackup(path); err != nil {
				n.logger.Error("cannot abandon a backup with epochs that a recovery has skipped; the next start tries again", "path", path, "error", err)
			}
		}
	}
}

// abandonBackup makes the backup file at path an abandoned ledger by itself.
func (n *node) abandonBackup(path string) error {
	directory := n.getLedgerDirectory()
	// Under this name, a start after a crash finds a damaged ledger that does not open, and abandons it.
	damagedPath := directory.Path + "." + string(ledger.ReasonDamaged) + "-0"
	if err := durable.MakeDirectory(damagedPath); err != nil {
		return err
	}
	if err := errors.Join(os.Rename(path, filepath.Join(damagedPath, backupName)), durable.SyncDirectory(damagedPath)); err != nil {
		return errors.Join(err, os.Remove(damagedPath))
	}
	return directory.Abandon(damagedPath)
}
