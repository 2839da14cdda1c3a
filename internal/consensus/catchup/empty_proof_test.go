package catchup

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

func TestConflictEndsOnlyWithARelayedProofOfAnEmptyLedger(t *testing.T) {
	for _, test := range []struct{ isEmptied, isReplayed bool }{{true, false}, {false, false}, {false, true}} {
		synctest.Test(t, func(t *testing.T) {
			mesh := newMesh(t)
			holder, recovered := createConflict(t, mesh)
			if test.isEmptied {
				holder = joinServer(t, mesh, 3, ledgertest.Open(t, archive), nil)
			}
			holder.key = new(archive.FindServerKey(holder.self))
			founder := joinServer(t, mesh, 0, recovered, nil)
			if test.isReplayed {
				founder.network = replayingNetwork{founder.network, signing.Sign(*holder.key, archive.ID, emptyLedgerClaim{Holder: holder.self}).Signature}
			}
			voter := joinRecoveredVoter(t, mesh, 1, recovered)
			mesh.SetFilter(func(from, to signing.PublicKey, _ string) bool { return from == founder.self || to == founder.self })
			voter.anchor.recordConflict(holder.self)
			voter.recheckConflict(t.Context(), holder.self)
			if conflicts := voter.anchor.listConflicts(); (len(conflicts) == 0) != test.isEmptied {
				t.Errorf("%+v: conflicts=%v", test, conflicts)
			}
		})
	}
}

// replayingNetwork answers every call with signature.
type replayingNetwork struct {
	transport.Network
	signature signing.Signature
}

func (n replayingNetwork) Call(context.Context, signing.PublicKey, string, []byte) ([]byte, error) {
	return signing.Encode(n.signature), nil
}
