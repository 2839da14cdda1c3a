package ledger_test

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// A voter discards its lock once the ledger shows that epoch, so the ledger must not show an epoch that a power loss removes.
func TestReadOnlyLedgerShowsOnlyDurableEpochs(t *testing.T) {
	t.Parallel()
	memory := vfs.NewCrashableMem()
	var isFull, isSyncFailing atomic.Bool
	options := ledger.Options{FileSystem: injectOnWrite(memory, func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if (isFull.Load() && operation.Kind == errorfs.OpCreate) || (isSyncFailing.Load() && isSync) {
			return syscall.ENOSPC
		}
		return nil
	})}
	requireDurableEpoch := func(opened *ledger.Ledger) {
		t.Helper()
		recovered := ledgertest.OpenDirectory(t, archive, directory, ledger.Options{FileSystem: memory.CrashClone(vfs.CrashCloneCfg{})})
		if actual, expected := recovered.Current().Header.Epoch, opened.Current().Header.Epoch; actual != expected {
			t.Errorf("epoch=%d after a power loss, expected epoch=%d, which the ledger showed", actual, expected)
		}
		require.NoError(t, opened.Close())
	}

	l := ledgertest.OpenDirectory(t, archive, directory, options)
	l.Publish(makeFiles("a", 5))
	next, set := l.Certify()
	isFull.Store(true)
	isSyncFailing.Store(true)
	if err := l.Commit(next, set); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Commit with a failing sync: err=%v, expected ENOSPC", err)
	}
	_ = l.Close() // It repeats the failure.

	if opened, err := ledger.Open(directory, archive.Genesis, options); err == nil {
		requireDurableEpoch(opened)
	} else if !errors.Is(err, syscall.ENOSPC) || ledger.NeedsRecovery(err) {
		t.Errorf("Open with a failing sync: err=%v, expected ENOSPC and no recovery", err)
	}
	isSyncFailing.Store(false)
	opened, err := ledger.Open(directory, archive.Genesis, options)
	require.NoError(t, err)
	if !opened.IsDiskFull() {
		t.Error("isDiskFull=false, expected a read-only ledger")
	}
	requireDurableEpoch(opened)
}
