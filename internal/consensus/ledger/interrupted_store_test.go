package ledger_test

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// refusingTablesFS fails the first table of a large update of the index, which follows the batch of its epoch.
type refusingTablesFS struct{ vfs.FS }

func (f refusingTablesFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.Contains(name, "/rebuild/") && strings.HasSuffix(name, ".sst") {
		return nil, errors.New("injected failure")
	}
	return f.FS.Create(name, category)
}

func TestRecoveryAfterAnInterruptedCommitKeepsItsStage(t *testing.T) {
	now, fileSystem := time.Now(), vfs.NewMem()
	options := ledger.Options{FileSystem: refusingTablesFS{fileSystem}, Now: func() time.Time { return now }}
	l := ledgertest.OpenDirectory(t, archive, "/ledger", options)
	next, set := l.Certify(l.SignStageChange(l.Stage("name", listPuts(l, "", 200)...)))
	l.SetMaxIncrementalEntryCount(0)
	if err := l.Commit(next, set); err == nil {
		t.Fatal("the commit succeeded without its tables")
	}
	require.NoError(t, l.Close())

	options.FileSystem = fileSystem
	l = ledgertest.OpenDirectory(t, archive, "/ledger", options)
	l.Recover(certificate.Record{Generation: 1})
	now = now.Add(2 * ledger.PageRetention)
	l.Advance()
	require.NoError(t, l.Close())

	l = ledgertest.OpenDirectory(t, archive, "/ledger", options)
	rowCount := 0
	require.NoError(t, l.Current().Table.Scan("s", "", func(manifest.Row) bool { rowCount++; return true }))
	require.Equal(t, "rowCount", rowCount, 200)
	if _, err := l.Certificate(next.Header.Epoch); !errors.Is(err, ledger.ErrNotStored) {
		t.Errorf("certificate of the skipped epoch: err=%v, expected ErrNotStored", err)
	}
}
