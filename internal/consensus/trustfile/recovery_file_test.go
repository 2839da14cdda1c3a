package trustfile

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func newRecoveryFile(t testing.TB) RecoveryFile {
	founded := membershiptest.New(1, 2)
	base := ledgertest.Open(t, founded).Advance()
	first, members, err := base.History.DraftRecovery(certificate.Record{Generation: 1, UsesOperatorKeys: true})
	file := RecoveryFile{Genesis: founded.Genesis, BaseChain: certificate.Chain{Latest: base.Certificate}, BaseMembers: base.Members, First: first, Members: members}
	if err != nil || file.Sign(founded.OperatorKeys[0]) != nil || file.Sign(founded.AdminKey) != nil || file.Sign(founded.PublisherKey) == nil {
		t.Fatalf("DraftRecovery = %v, or the wrong keys count", err)
	}
	return file
}

func TestEditedRecoveryFileIsRefused(t *testing.T) {
	file := newRecoveryFile(t)
	text := string(textfile.EncodeJSON(file))
	for edited, isValid := range map[string]bool{
		text: true, "\ufeff" + strings.ReplaceAll(text, "\n", "\r\n"): true,
		strings.Replace(text, `"generation": 1`, `"generation": 2`, 1):                                                                 false,
		strings.Replace(text, `"generation": 1`, `"generation": 0`, 1):                                                                 false,
		strings.Replace(text, `"removed_servers": null`, fmt.Sprintf(`"removed_servers": [%q]`, file.Members.Servers[1].Key), 1) + " ": false,
		strings.Replace(text, `"uses_operator_keys": true`, `"uses_operator_keys": false`, 1):                                          false,
		text[:len(text)/2]: false,
	} {
		path := filepath.Join(t.TempDir(), "recovery.json")
		require.NoError(t, os.WriteFile(path, []byte(edited), 0o600))
		actual, err := LoadRecoveryFile(path)
		if (err == nil) != isValid || (isValid && (actual.CheckSignatures() != nil || actual.First.Certificate.Header != file.First.Certificate.Header)) {
			t.Errorf("LoadRecoveryFile(%.200q) = %v, expected isValid=%t", edited, err, isValid)
		}
	}
}

func TestRecordLogKeepsEveryRecordOfItsArchive(t *testing.T) {
	path, first := GetRecordLogPath(filepath.Join(t.TempDir(), "admin.key")), certificate.Record{Generation: 4, Superseded: []signing.Hash{{9}}}
	second, foreign := certificate.Record{Generation: 2}, certificate.Record{Generation: 7}
	err := errors.Join(AppendRecordLog(path, signing.Hash{1}, first), AppendRecordLog(path, signing.Hash{2}, foreign), AppendRecordLog(path, signing.Hash{1}, second))
	known, loadErr := LoadRecordLog(path, signing.Hash{1})
	if actual := known.DraftSuccessor(); errors.Join(err, loadErr) != nil || actual.Generation != 5 || len(actual.Superseded) != 3 || !actual.Supersedes(second.Hash()) {
		t.Errorf("DraftSuccessor = %+v with err=%v, expected generation 5 after 3 records", actual, errors.Join(err, loadErr))
	}
}

func FuzzRecoveryFile(f *testing.F) {
	f.Add(textfile.EncodeJSON(newRecoveryFile(f)))
	f.Fuzz(func(t *testing.T, data []byte) {
		var file RecoveryFile
		if file.UnmarshalJSON(data) == nil && file.CheckSignatures() == nil && file.First.Recovery.Record.Generation != 1 {
			t.Errorf("record=%+v is accepted, although nobody signed it", file.First.Recovery.Record)
		}
	})
}
