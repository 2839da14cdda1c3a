package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/catchup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
)

// A ledger that has an epoch is never deleted because of a failure. It is set aside, tried again while
// nothing replaces it, and deleted only once the archive has certified an epoch after its replacement's.
const (
	backupName = ledgerDirectory + ".backup"
	// maxLedgerFailureCount is the number of failures, each within failureWindow of the last, after
	// which a ledger is set aside even if its files show no damage.
	maxLedgerFailureCount = 3
	failureWindow         = time.Hour
	// maxDamagedLedgerCount bounds the ledgers that are set aside. Past it, a failed one stays in place.
	maxDamagedLedgerCount = 4
	// The delay before a damaged ledger is used again doubles with each use.
	firstLedgerRetryDelay = 5 * time.Second
	maxLedgerRetryDelay   = 5 * time.Minute
)

var errRetryDamagedLedger = errors.New("no peer supplies the epoch of a ledger that was set aside")

// recoveryState outlasts restarts of the services.
type recoveryState struct {
	failureCount int
	failedAt     time.Time
	// hasSetAside is set once this process has set a ledger aside.
	hasSetAside bool
	// retryPath is the damaged ledger that the next start reinstates, and retryCount the number of such starts.
	retryPath  string
	retryCount int
	// copiedEpoch is the epoch to which the last start brought an empty ledger from other files, which remain.
	copiedEpoch uint64
	// isBackupUnread is set if the last start could not read the backup.
	isBackupUnread bool
}

func (n *node) getLedgerDirectory() ledger.Directory {
	directory := ledger.Directory{Path: filepath.Join(n.config.DataDirectory, ledgerDirectory), FileSystem: n.options.LedgerFileSystem}
	if directory.FileSystem == nil {
		directory.FileSystem = vfs.Default
	}
	return directory
}

func (n *node) getBackupPath() string { return filepath.Join(n.config.DataDirectory, backupName) }

func (n *node) getLedgerOptions() ledger.Options {
	return ledger.Options{FileSystem: n.options.LedgerFileSystem, Logger: n.logger, ServerKey: n.key.Public()}
}

// checkLedgerFiles reads every file of the closed ledger.
func (n *node) checkLedgerFiles(ctx context.Context) error {
	store, err := ledger.OpenReadOnly(n.getLedgerDirectory().Path, n.archive.Genesis, n.getLedgerOptions())
	if err != nil {
		return err
	}
	return errors.Join(store.CheckFiles(ctx), store.Close())
}

// visitDamagedLedgers calls visit with each damaged ledger that opens.
func (n *node) visitDamagedLedgers(visit func(path string, damaged *ledger.Ledger)) {
	paths, _ := n.getLedgerDirectory().ListSetAside(ledger.ReasonDamaged) // A later call tries again.
	for _, path := range paths {
		if damaged, err := ledger.OpenReadOnly(path, n.archive.Genesis, n.getLedgerOptions()); err == nil {
			visit(path, damaged)
			_ = damaged.Close() // It is read-only.
		}
	}
}

// findLaterLedger returns the damaged ledger with the latest epoch after afterEpoch, or the empty string.
// With checksFiles, every file of it must be intact.
func (n *node) findLaterLedger(ctx context.Context, afterEpoch uint64, checksFiles bool) (found string) {
	n.visitDamagedLedgers(func(path string, damaged *ledger.Ledger) {
		if epoch := damaged.Current().Header.Epoch; epoch > afterEpoch && (!checksFiles || damaged.CheckFiles(ctx) == nil) {
			found, afterEpoch = path, epoch
		}
	})
	return found
}

// openLedger opens the ledger at the latest epoch that the data directory holds in any intact form.
func (n *node) openLedger(ctx context.Context) (*ledger.Ledger, error) {
	n.abandoned.migrate(n.config.DataDirectory)
	directory := n.getLedgerDirectory()
	store, err := ledger.Open(directory.Path, n.archive.Genesis, n.getLedgerOptions())
	if err != nil {
		return nil, err
	}
	epoch, path := store.Current().Header.Epoch, n.recovery.retryPath
	if path == "" && !n.recovery.hasSetAside {
		path = n.findLaterLedger(ctx, epoch, true)
	}
	n.recovery.retryPath = ""
	if path != "" {
		n.logger.Warn("using a ledger that was set aside, since it has the latest epoch", "path", path)
		if err := store.Close(); err != nil {
			return nil, err
		}
		if err := directory.Reinstate(path, epoch == 0 || epoch == n.recovery.copiedEpoch); err != nil {
			return nil, err
		}
		if store, err = ledger.Open(directory.Path, n.archive.Genesis, n.getLedgerOptions()); err != nil {
			return nil, err
		}
		epoch = store.Current().Header.Epoch
	}
	if err := n.importLocalCopies(ctx, store); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	if epoch == 0 {
		n.recovery.copiedEpoch = store.Current().Header.Epoch
	} else if path != "" {
		n.recovery.copiedEpoch = 0
	}
	n.abandonDamagedLedgers(store.Current())
	_ = n.anchor.Create(store.Current().Header, store.Current().Members) // The store reports a failure.
	return store, nil
}

// importLocalCopies advances store with the backup, and then with what is intact in the damaged ledgers.
// It fails only if the backup may be intact and cannot be read, and no anchor would show that store is behind it.
func (n *node) importLocalCopies(ctx context.Context, store *ledger.Ledger) error {
	// An import waits while the disk is full, and only closing the ledger ends that.
	defer context.AfterFunc(ctx, func() { _ = store.Close() })()
	importCopy := func(path string, run func() error) {
		epoch := store.Current().Header.Epoch
		if err := run(); err != nil {
			n.logger.Warn("cannot import a local copy of the ledger", "path", path, "error", err)
		} else if imported := store.Current().Header.Epoch; imported > epoch {
			n.logger.Info("imported a local copy of the ledger", "path", path, "from_epoch", epoch, "epoch", imported)
		}
	}
	readErr := durable.RetryRead(func() (readErr error) {
		importCopy(n.getBackupPath(), func() error {
			err := store.ImportBackup(ctx, n.getBackupPath())
			if failed, isFileError := errors.AsType[*fs.PathError](err); isFileError && failed.Path == n.getBackupPath() {
				readErr = failed
			}
			return err
		})
		return readErr
	})
	n.recovery.isBackupUnread = readErr != nil
	if readErr != nil && durable.MayBeIntact(readErr) && n.anchor.IsLost() {
		return fmt.Errorf("%w; give the server access to the file, which may have later epochs than its ledger", readErr)
	}
	n.visitDamagedLedgers(func(path string, damaged *ledger.Ledger) {
		importCopy(path, func() error { return store.ImportLedger(ctx, damaged) })
	})
	return nil
}

// recoverLedger prepares the next start after cause has ended one, and returns the error to report.
// state is the last epoch of the closed ledger, or nil if that did not open.
func (n *node) recoverLedger(ctx context.Context, state *ledger.State, cause error) error {
	if errors.Is(cause, catchup.ErrObsoleteLedger) {
		return errors.Join(fmt.Errorf("fetching the ledger again from peers: %w", cause), n.abandonLedger())
	}
	if !ledger.NeedsRecovery(cause) {
		return cause
	}
	recovery, directory := &n.recovery, n.getLedgerDirectory()
	if time.Since(recovery.failedAt) > failureWindow {
		recovery.failureCount = 0
	}
	recovery.failureCount, recovery.failedAt = recovery.failureCount+1, time.Now()
	err := n.checkLedgerFiles(ctx)
	if ctx.Err() != nil || (!errors.Is(err, ledger.ErrCorrupt) && recovery.failureCount < maxLedgerFailureCount) {
		return fmt.Errorf("opening the ledger again: %w", cause)
	}
	recovery.failureCount = 0
	if state != nil && state.Header.Epoch == 0 {
		return errors.Join(fmt.Errorf("replacing an empty ledger: %w", cause), ledger.Discard(directory.Path))
	}
	if paths, err := directory.ListSetAside(ledger.ReasonDamaged); err != nil || len(paths) >= maxDamagedLedgerCount {
		return errors.Join(fmt.Errorf("%d ledgers have failed in turn; repair the disk, and move %s.%s-* elsewhere: %w",
			len(paths)+1, directory.Path, ledger.ReasonDamaged, cause), err)
	}
	path, err := directory.SetAside(ledger.ReasonDamaged)
	if err != nil {
		return errors.Join(cause, err)
	}
	recovery.hasSetAside = true
	n.recordGeneration(path)
	return fmt.Errorf("fetching the ledger again from peers, and keeping the old one in %s: %w", path, cause)
}

// finishRecovery deletes the ledgers that were set aside once the ledger is known to be the
// archive's. Until then it ends the services if a damaged ledger or an unread backup is the only source of a later epoch.
func (n *node) finishRecovery(ctx context.Context, s *Services) error {
	for isReady := false; !isReady; {
		select {
		case <-ctx.Done():
			return nil
		case <-s.Catchup.Ready():
			isReady = true
		case <-time.After(backoff.ComputeDelay(firstLedgerRetryDelay, maxLedgerRetryDelay, n.recovery.retryCount)):
			epoch := s.Ledger.Current().Header.Epoch
			if epoch >= n.anchor.RequiredEpoch() {
				continue
			}
			if path := n.findLaterLedger(ctx, epoch, false); (path != "" || n.recovery.isBackupUnread) && !s.Catchup.IsImporting() && s.Ledger.Current().Header.Epoch == epoch {
				n.recovery.retryPath, n.recovery.retryCount = path, n.recovery.retryCount+1
				return errRetryDamagedLedger
			}
		}
	}
	var releaser sync.WaitGroup
	defer releaser.Wait()
	releaser.Go(func() { n.abandoned.releaseWhenMerged(ctx, s.getMergeTarget(), s.Holdings) })
	releaser.Go(func() { s.mergeSurvey.run(ctx) })
	// A further certificate shows that a quorum has the ledger's epoch, and no later one.
	for s.Ledger.WaitForEpoch(ctx, s.Ledger.Current().Header.Epoch+1) == nil && !n.deleteDamagedLedgers(ctx, s) {
		_ = wakeup.Sleep(ctx, firstLedgerRetryDelay)
	}
	<-ctx.Done()
	return nil
}

// deleteDamagedLedgers reports whether none is left.
func (n *node) deleteDamagedLedgers(ctx context.Context, s *Services) bool {
	directory := n.getLedgerDirectory()
	paths, err := directory.ListSetAside(ledger.ReasonDamaged)
	if len(paths) == 0 {
		return err == nil
	}
	// The current ledger may be one that was reinstated with its damage.
	if s.Ledger.CheckFiles(ctx) != nil || n.findLaterLedger(ctx, s.Ledger.Current().Header.Epoch, false) != "" {
		return false
	}
	n.visitDamagedLedgers(func(_ string, damaged *ledger.Ledger) { s.Ledger.CopyCertificates(ctx, damaged) })
	if ctx.Err() != nil {
		return false
	}
	for _, path := range paths {
		if n.mayHaveLostHistory(path, s.Ledger.Current()) { // The next start abandons it.
			continue
		}
		if err := errors.Join(os.RemoveAll(filepath.Join(path, generationFileName)), directory.DeleteSetAside(path)); err != nil {
			n.logger.Warn("cannot delete a damaged ledger that has been replaced", "path", path, "error", err)
		}
	}
	n.recovery.retryCount, n.recovery.copiedEpoch = 0, 0
	return true
}

// maintainBackup waits for the newest epoch, so that an old ledger never replaces the backup.
func (n *node) maintainBackup(ctx context.Context, s *Services) error {
	select {
	case <-s.Catchup.Ready():
		s.Ledger.MaintainBackup(ctx, n.getBackupPath())
	case <-ctx.Done():
	}
	return nil
}
