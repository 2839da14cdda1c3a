package ledger_test

import (
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

// waitForBackup maintains the file at path until it holds the epoch of l.
func waitForBackup(t *testing.T, l *ledgertest.Ledger, path string) {
	defer startBackup(t, l, path)()
	waitForBackupEpoch(t, l, path)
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
