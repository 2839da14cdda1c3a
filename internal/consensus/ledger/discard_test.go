package ledger_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
)

func TestDiscardDeletesOnlyTheLedgersFiles(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "ledger")
	opened, err := ledger.Open(directory, membershiptest.New(1, 1).Genesis, ledger.Options{})
	requireNoError(t, err)
	requireNoError(t, opened.Close())
	requireNoError(t, os.WriteFile(filepath.Join(directory, "accounts.csv"), nil, 0o644))
	requireNoError(t, ledger.Discard(directory))
	if entries, err := os.ReadDir(directory); err != nil || len(entries) != 1 || entries[0].Name() != "accounts.csv" {
		t.Errorf("entries=%v err=%v, expected only accounts.csv", entries, err)
	}
}
