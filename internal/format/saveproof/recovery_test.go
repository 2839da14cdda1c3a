package saveproof

import (
	"errors"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestVerifyReadsAChainWithRecoveries(t *testing.T) {
	for name, archive := range map[string]membershiptest.Archive{"valid-recovery": membershiptest.New(4, 8), "valid-recovery-from-format-2": membershiptest.NewFormat2(4, 8)} {
		file := buildVersionedFile(t, archive, func(ledger *ledgertest.Ledger) {
			ledger.Recover(certificate.Record{Generation: 1, RemovedServers: ledger.Current().Voters[3:]})
			ledger.Recover(certificate.Record{Generation: 3, UsesOperatorKeys: true})
			ledger.Advance()
		})
		golden.Check(t, "../../../testdata/vectors/certificate/"+name+".json", textfile.EncodeJSON(file))
		if actual, err := file.Verify(); err != nil || actual.Epoch != 3*membership.EpochsPerGeneration+1 {
			t.Errorf("Verify(%s) = epoch %d, %v, expected the second epoch of generation 3", name, actual.Epoch, err)
		}
	}
}

func TestVerifyRefusesAnAlteredRecovery(t *testing.T) {
	file := buildVersionedFile(t, membershiptest.New(4, 8), func(ledger *ledgertest.Ledger) { ledger.Recover(certificate.Record{Generation: 1}) })
	golden.Check(t, "../../../testdata/vectors/certificate/valid-recovery-is-latest.json", textfile.EncodeJSON(file))
	if _, err := file.Verify(); err != nil {
		t.Fatal(err)
	}
	for name, alter := range map[string]func(*certificate.Recovery){
		"no-admin":     func(r *certificate.Recovery) { r.Endorsements = r.Endorsements[1:] },
		"below-quorum": func(r *certificate.Recovery) { r.Endorsements = append(r.Endorsements[:3], r.Endorsements[2]) },
		"signature":    func(r *certificate.Recovery) { r.Endorsements[1].Signature[0]++ },
		"authority":    func(r *certificate.Recovery) { r.Authorities[0].AdminThreshold, r.Endorsements = 0, r.Endorsements[1:] },
		"record":       func(r *certificate.Recovery) { r.Record.Superseded = []signing.Hash{{1}} },
		"base-commits": func(r *certificate.Recovery) { r.Base.Commits = certificate.Quorum{} },
	} {
		chain, err := signing.Decode[certificate.Chain](file.Chain)
		require.NoError(t, err)
		alter(chain.Transitions[0].Recovery)
		altered := file
		altered.Chain = signing.Encode(chain)
		golden.Check(t, "../../../testdata/vectors/certificate/invalid-recovery-"+name+".json", textfile.EncodeJSON(altered))
		if _, err := altered.Verify(); !errors.Is(err, certificate.ErrInvalid) {
			t.Errorf("Verify(%s) = %v, expected ErrInvalid", name, err)
		}
	}
}
