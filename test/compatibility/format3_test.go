package compatibility

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/trustfile"
)

// fixturesBeforeFormat3 predate former operator keys and the ledger's backup.
var fixturesBeforeFormat3 = []string{"version-1", "version-2", "version-3"}

// checkFormat3 opens the ledger and its backup separately, because a server would replace an unreadable one with the other.
func checkFormat3(ctx context.Context, t *testing.T, fixture string) {
	archive, err := trustfile.Load(filepath.Join(fixture, "archive.json"))
	requireSuccess(t, err)
	directory := t.TempDir()
	requireSuccess(t, os.CopyFS(directory, os.DirFS(filepath.Join(fixture, "data", "ledger"))))
	stored, err := ledger.OpenReadOnly(directory, archive.Genesis, ledger.Options{})
	requireSuccess(t, err)
	defer func() { requireSuccess(t, stored.Close()) }()
	restored, err := ledger.Open(t.TempDir(), archive.Genesis, ledger.Options{})
	requireSuccess(t, err)
	defer func() { requireSuccess(t, restored.Close()) }()
	requireSuccess(t, restored.ImportBackup(ctx, filepath.Join(fixture, "data", "ledger.backup")))
	if actual, expected := restored.Current().Header, stored.Current().Header; actual != expected {
		t.Errorf("the backup has header=%+v, expected the ledger's %+v", actual, expected)
	}
	if members := stored.Current().Members; !members.HasFormat(3) || len(members.Operators[0].FormerKeys) != 1 {
		t.Errorf("format=%d operator=%+v, expected format 3 and 1 former key", members.Format, members.Operators[0])
	}
}
