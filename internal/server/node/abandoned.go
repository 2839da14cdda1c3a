package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/voter"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

// The names that reportAbandonedLedger adds to the directory of an abandoned ledger.
const (
	lostChangesName = "lost-changes.json"
	lostFilesName   = "files"
	lostObjectsName = "objects"
	// failedLinksName is present while the report lacks a file that could not be linked.
	failedLinksName = "failed-links.txt"
)

// lostChange is a version that an abandoned branch has saved or retired, and the archive has not.
type lostChange struct {
	Path string `json:"path"`
	// Change is "saved", "deleted" or "retired".
	Change string       `json:"change"`
	Epoch  uint64       `json:"epoch"`
	ID     signing.Hash `json:"blake3"`
	// File has the saved bytes, relative to the report. It is empty if this server lacks them.
	File string `json:"file,omitempty"`
}

// abandonLedger sets the ledger aside. The backup, the voting state and the damaged ledgers that the anchor
// does not confirm may belong to the same branch, and go first: after a crash, the anchor or the next import
// shows again that the ledger is obsolete. Restart tolerates a lost voting state.
func (n *node) abandonLedger() error {
	err := errors.Join(os.RemoveAll(n.getBackupPath()), os.RemoveAll(filepath.Join(n.config.DataDirectory, voter.StateDirectoryName)))
	var paths []string
	anchor, _ := n.anchor.GetCertificate()
	n.visitDamagedLedgers(func(path string, damaged *ledger.Ledger) {
		if hash, err := damaged.Current().History.FindHeaderHash(anchor.Header.Epoch); err != nil || hash != anchor.Header.Hash() {
			paths = append(paths, path)
		}
	})
	for _, path := range paths {
		err = errors.Join(err, n.getLedgerDirectory().Abandon(path))
	}
	if err == nil {
		_, err = n.getLedgerDirectory().SetAside(ledger.ReasonAbandoned)
	}
	return err
}

// reportAbandonedLedgers compares each abandoned ledger with the archive, once.
func (n *node) reportAbandonedLedgers(ctx context.Context, s *Services) {
	paths, err := n.getLedgerDirectory().ListSetAside(ledger.ReasonAbandoned)
	for _, path := range paths {
		if hasCompleteReport(path) {
			n.logger.Warn("an abandoned history is kept until its directory is deleted", "report", filepath.Join(path, lostChangesName))
		} else {
			err = errors.Join(err, n.reportAbandonedLedger(ctx, s, path))
		}
	}
	if err != nil && ctx.Err() == nil {
		n.logger.Error("cannot compare an abandoned ledger with the archive; the next start tries again, and no uncertified upload is deleted until it succeeds or that directory is deleted", "error", err)
	}
}

// reportAbandonedLedger deletes the ledger at path if the archive has its last epoch and its files. Otherwise it lists
// the changes that the archive lacks, and links their bytes, which expiring pins would delete.
func (n *node) reportAbandonedLedger(ctx context.Context, s *Services, path string) error {
	abandoned, err := ledger.OpenReadOnly(path, n.archive.Genesis, n.getLedgerOptions())
	if err != nil {
		return err
	}
	defer func() { _ = abandoned.Close() }() // It is read-only.
	last := abandoned.Current().Header
	certified, certificateErr := s.Catchup.Certificate(ctx, last.Epoch)
	changes := []lostChange{}
	var entryErr, linkErr error
	err = abandoned.Tree().Scan("", manifest.Key{}, func(entry manifest.Entry) bool {
		var change lostChange
		change, entryErr = findLostChange(s.Ledger.Tree(), abandoned.Tree(), entry)
		if change.Change == "saved" {
			var err error
			change.File, err = n.linkLostFile(path, entry)
			linkErr = cmp.Or(linkErr, err)
		}
		if change.Change != "" {
			changes = append(changes, change)
		}
		return entryErr == nil && ctx.Err() == nil
	})
	// The certificate alone may be one that a peer has kept from the same lost history.
	isRedundant := certificateErr == nil && certified.Header == last && len(changes) == 0
	if isRedundant && errors.Is(err, ledger.ErrCorrupt) { // No later scan would pass the damaged page.
		err = nil
	}
	if err := errors.Join(err, entryErr, ctx.Err()); err != nil {
		return fmt.Errorf("ledger %s: %w", path, err)
	}
	if isRedundant {
		return errors.Join(abandoned.Close(), n.getLedgerDirectory().DeleteSetAside(path))
	}
	reportPath := filepath.Join(path, lostChangesName)
	if err := writeLostChanges(path, changes, linkErr); err != nil {
		return err
	}
	if linkErr != nil {
		n.logger.Error("cannot link every lost save; uploads do not expire until a retry succeeds or the abandoned history is deleted", "error", linkErr)
	}
	if certificateErr != nil && len(changes) == 0 {
		n.logger.Warn("the archive has every change of files in an abandoned ledger, but no peer has the certificate of its last epoch; check its changes of members and keys",
			"last_epoch", last.Epoch, "report", reportPath)
		return nil
	}
	n.logger.Error("this server has confirmed epochs that the archive lacks; repeat the changes of files in the report, and any change of members or keys",
		"last_epoch", last.Epoch, "change_count", len(changes), "report", reportPath, "files", filepath.Join(path, lostFilesName))
	return nil
}

// writeLostChanges writes the report in directory. With linkErr, it is not complete.
func writeLostChanges(directory string, changes []lostChange, linkErr error) error {
	markerPath := filepath.Join(directory, failedLinksName)
	if linkErr != nil {
		if err := durable.WriteFile(markerPath, []byte(linkErr.Error()+"\n"), 0o644); err != nil {
			return err
		}
	}
	err := durable.WriteFile(filepath.Join(directory, lostChangesName), textfile.EncodeJSON(changes), 0o644)
	if err == nil && linkErr == nil {
		err = os.RemoveAll(markerPath)
	}
	return err
}

// findLostChange returns what the archive lacks of entry, a version in branch, or the zero change.
func findLostChange(archive, branch manifest.Tree, entry manifest.Entry) (lostChange, error) {
	change := lostChange{Path: entry.Path, ID: entry.Object.ID}
	kept, exists, err := archive.Lookup(entry.Path, entry.AddedEpoch)
	switch {
	case err != nil:
		return lostChange{}, err
	case !exists || kept.AddedEpoch != entry.AddedEpoch || kept.Object != entry.Object:
		if !entry.IsRetired() {
			change.Change, change.Epoch = "saved", entry.AddedEpoch
		}
	case kept.RestoredEpoch != 0 && kept.SupersededEpoch == entry.RetiredEpoch: // The archive had this retirement, and has converted it.
	case entry.IsRetired() && !kept.IsRetired():
		change.Change, change.Epoch = "retired", entry.RetiredEpoch
	case !entry.IsLive() && kept.IsLive():
		// A replacement is reported with the version that it has added.
		var latest manifest.Entry
		if latest, _, err = branch.Latest(entry.Path); err == nil && latest.AddedEpoch == entry.AddedEpoch {
			change.Change, change.Epoch = "deleted", entry.EndedEpoch()
		}
	}
	return change, err
}

// linkLostFile links the bytes of entry under directory: by path if it is live, and otherwise by ID.
// It returns the relative name, or the empty string if the bytes are not stored.
func (n *node) linkLostFile(directory string, entry manifest.Entry) (string, error) {
	names := []string{filepath.Join(lostObjectsName, entry.Object.ID.String())}
	if entry.IsLive() {
		// The file system may refuse a path that the manifest allows.
		names = []string{filepath.Join(lostFilesName, filepath.FromSlash(entry.Path)), names[0]}
	}
	source := objectstore.FormatObjectPath(n.config.DataDirectory, entry.Object.ID)
	var err error
	for _, name := range names {
		target := filepath.Join(directory, name)
		err = os.MkdirAll(filepath.Dir(target), 0o755)
		if err == nil {
			err = os.Link(source, target)
		}
		if info, statErr := os.Lstat(target); err == nil || (statErr == nil && !info.IsDir()) { // An earlier report may have linked it.
			return name, nil
		}
	}
	if _, statErr := os.Lstat(source); errors.Is(statErr, fs.ErrNotExist) {
		return "", nil
	}
	return "", err
}
