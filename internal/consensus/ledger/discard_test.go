package ledger_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestDiscardDeletesOnlyTheLedgersFiles(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "ledger")
	opened, err := ledger.Open(directory, membershiptest.New(1, 1).Genesis, ledger.Options{})
	require.NoError(t, err)
	require.NoError(t, opened.Close())
	require.NoError(t, os.WriteFile(filepath.Join(directory, "accounts.csv"), nil, 0o644))
	require.NoError(t, ledger.Discard(directory))
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 1 || entries[0].Name() != "accounts.csv" {
		t.Errorf("entries=%v err=%v, expected only accounts.csv", entries, err)
	}
}

type failingRemovalFS struct{ vfs.FS }

func (f failingRemovalFS) RemoveAll(path string) error {
	if _, err := f.Stat(path); err == nil {
		return os.ErrPermission
	}
	return nil
}

func TestInterruptedDeletionLeavesNoLedgerSetAside(t *testing.T) {
	directory := ledger.Directory{Path: filepath.Join(t.TempDir(), "ledger"), FileSystem: failingRemovalFS{vfs.Default}}
	require.NoError(t, os.Mkdir(directory.Path, 0o755))
	path, err := directory.SetAside(ledger.ReasonAbandoned)
	require.NoError(t, err)
	deleteErr := directory.DeleteSetAside(path)
	if paths, err := directory.ListSetAside(ledger.ReasonAbandoned); deleteErr == nil || err != nil || len(paths) > 0 {
		t.Errorf("DeleteSetAside = %v, and ListSetAside = %v, %v; expected a failure and no path", deleteErr, paths, err)
	}
}
