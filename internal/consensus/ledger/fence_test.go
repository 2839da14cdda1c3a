package ledger_test

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestAbandonedReplacementStaysRejectedInEveryCopyOfTheLedger(t *testing.T) {
	source := ledgertest.Open(t, archive)
	state := source.Publish(makeFiles("a", 200))
	abandoned := source.Sign(changesettest.Put(source.Tree(), "a/00000", []byte("abandoned")))
	recovered := source.Fork()
	fence := &changeset.Precondition{Epoch: state.Header.Epoch, Ranges: []manifest.PathRange{manifest.NewDirectoryRange("a")}}
	source.Advance(changesettest.SignAt(archive, state.Members, state.Header.Epoch, changeset.Publication{Precondition: fence}))
	checkRejection := func(name string, l *ledgertest.Ledger, expected changeset.Code) {
		t.Helper()
		if rejection, ok := errors.AsType[*changeset.Rejection](l.CheckChange(abandoned)); !ok || rejection.Code != expected {
			t.Errorf("%s: CheckChange = %v, expected code=%q", name, rejection, expected)
		}
	}

	directory := filepath.Join(t.TempDir(), "ledger")
	imported := ledgertest.OpenDirectory(t, archive, directory, ledger.Options{})
	imported.SetMaxIncrementalEntryCount(1) // The import rebuilds the index.
	require.NoError(t, errors.Join(importFrom(t.Context(), imported.Ledger, source.Ledger, fetchFrom(source.Ledger)), imported.Close()))
	checkRejection("import and restart", ledgertest.OpenDirectory(t, archive, directory, ledger.Options{}), changeset.CodeFenced)

	restored, backupPath := ledgertest.Open(t, archive), filepath.Join(t.TempDir(), "ledger.backup")
	waitForBackup(t, source, backupPath)
	require.NoError(t, restored.ImportBackup(t.Context(), backupPath))
	checkRejection("backup", restored, changeset.CodeFenced)

	recovered.Recover(certificate.Record{Generation: 1})
	checkRejection("recovery from before the fence", recovered, changeset.CodeExpired)
	if state := recovered.Advance(); state.Header.TableRoot != (manifest.Table{}).Root {
		t.Errorf("tableRoot=%s in the second epoch of a generation, expected an empty table", state.Header.TableRoot)
	}
}
