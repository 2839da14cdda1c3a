package auditor

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func FuzzFailureFileFailsNoServerBeyondOneLifetime(f *testing.F) {
	accused := newTestArchive(2, 2).ServerKeys[1].Public()
	for _, outcome := range []attestation.Outcome{attestation.OutcomeMisconduct, attestation.OutcomeFalseReceipt, attestation.OutcomeFalseProgress} {
		for _, remaining := range []time.Duration{5 * time.Minute, 5 * time.Hour} {
			f.Add(signing.Encode([]storedFailure{{
				Server: accused, Outcome: outcome, Expiry: attestation.EncodeExpiry(time.Now().Add(remaining)), FileLists: [][]content.ID{{testFiles()[1].object.ID, {}}},
			}}))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		s, directory := newIdleServer(t).service, t.TempDir()
		if err := os.WriteFile(filepath.Join(directory, failureFileName), data, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := s.failureStore.load(directory); err != nil && len(s.failureStore.failures) > 0 {
			t.Errorf("load = %v, and kept %d failures", err, len(s.failureStore.failures))
		}
		var record conductRecord
		s.inheritFailures(accused, &record, time.Now())
		expiries := []time.Time{s.config.Misconduct.GetFlagExpiry(accused)}
		for _, file := range append(record.receipts.files, record.repairs.files...) {
			if stored, found, _ := s.config.Ledger.LookupID(file.id); !found || !stored.IsLive() {
				t.Errorf("file %s is required, expected only live ones", file.id)
			}
			expiries = append(expiries, file.expiresAt)
		}
		for _, expiry := range expiries {
			if limit := computeReceiptLifetime(&s.config.Policy) + s.config.Policy.AuditInterval; time.Until(expiry) > limit {
				t.Errorf("a failure lasts for %v, expected at most %v", time.Until(expiry), limit)
			}
		}
	})
}
