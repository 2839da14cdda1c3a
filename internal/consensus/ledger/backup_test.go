package ledger_test

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

// waitForBackup maintains the file at path until it holds the epoch of l.
func waitForBackup(t *testing.T, l *ledgertest.Ledger, path string) {
	var running sync.WaitGroup
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer running.Wait()
	defer cancel()
	running.Go(func() { l.MaintainBackup(ctx, path) })
	for restored := ledgertest.Open(t, l.Archive); restored.Current().Header != l.Current().Header; time.Sleep(10 * time.Millisecond) {
		if err := restored.ImportBackup(t.Context(), path); ctx.Err() != nil {
			_, statErr := os.Stat(path)
			t.Fatalf("ImportBackup = %v, Stat = %v, expected a backup of epoch=%d", err, statErr, l.Current().Header.Epoch)
		}
	}
}

func TestBackupWithALaterEpochThatDoesNotVerifyIsReplaced(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ledger.backup")
	other, l := ledgertest.Open(t, membershiptest.New(1, 1)), ledgertest.Open(t, archive)
	other.Advance()
	other.Advance()
	waitForBackup(t, other, path)
	l.Publish(makeFiles("saved", 1))
	waitForBackup(t, l, path)
}

func TestBackupFollowsAChangedHolderCount(t *testing.T) {
	operatorCount := archive.Genesis.Policy.HolderCount + 1
	l := ledgertest.Open(t, membershiptest.New(operatorCount, operatorCount))
	l.SetPolicy(func(settings *membership.PolicySettings) { settings.HolderCount = operatorCount })
	waitForBackup(t, l, filepath.Join(t.TempDir(), "ledger.backup"))
}
