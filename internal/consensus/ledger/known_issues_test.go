package ledger_test

import (
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// Release 420af68 reads format 2, and opens only a head of version 1.
func TestKnownIssueRollbackRefusesAnArchiveUpgradedToFormat2(t *testing.T) {
	path := filepath.Join(t.TempDir(), "ledger")
	l := ledgertest.OpenDirectory(t, format1Archive, path, ledger.Options{})
	upgradeFormat(l)
	requireNoError(t, l.Close())
	swapHeadVersion(t, path, 1)
	requireNoError(t, ledgertest.OpenDirectory(t, format1Archive, path, ledger.Options{}).Close())
	version := swapHeadVersion(t, path, 1)
	knownissue.ExpectFailure(t, version == 1, "the head has version=%d after one opening", version)
}
