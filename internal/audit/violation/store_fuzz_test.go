package violation

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func FuzzStoreFlagsNoServerBeyondOnePeriodAndRequiresOnlyKnownFiles(f *testing.F) {
	accused, known, policy := signing.PublicKey{1}, content.ID{2}, membership.DefaultPolicy()
	for _, outcome := range []attestation.Outcome{attestation.OutcomeProtocolViolation, attestation.OutcomeFalseReceipt, attestation.OutcomeFalseProgress} {
		for _, remaining := range []time.Duration{5 * time.Minute, 5 * time.Hour} {
			expiry := attestation.EncodeExpiry(time.Now().Add(remaining))
			f.Add(signing.Encode([]Failure{{Server: accused, Outcome: outcome, Expiry: expiry, FileLists: [][]content.ID{{known, {}}}}}))
		}
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		store, err := DecodeStore(data)
		if err != nil && len(store.failures) > 0 {
			t.Errorf("DecodeStore = %v, and kept %d failures", err, len(store.failures))
		}
		e := Evaluator{
			Policy: &policy, Monitor: NewMonitor(policy), MeshTime: time.Now, Store: store,
			LookupID: func(id content.ID) (ledger.ObjectRecord, bool, error) { return ledger.ObjectRecord{}, id == known, nil },
		}
		var record Record
		e.InheritFailures(&record, accused)
		for _, file := range append(record.Receipts.files, record.Repairs.files...) {
			if file.id != known {
				t.Errorf("file %s is required, expected only those of the manifest", file.id)
			}
		}
		if actual := time.Until(e.Monitor.GetFlagExpiry(accused)); actual > policy.AuditorRotationInterval {
			t.Errorf("the flag lasts for %v, expected at most %v", actual, policy.AuditorRotationInterval)
		}
	})
}
