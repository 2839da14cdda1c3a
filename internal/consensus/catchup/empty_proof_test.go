package catchup

import (
	"testing"
	"testing/synctest"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestConflictEndsOnlyWithARelayedProofOfAnEmptyLedger(t *testing.T) {
	for _, isEmptied := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			mesh := newMesh(t)
			holder, recovered := createConflict(t, mesh)
			if isEmptied {
				holder = joinServer(t, mesh, 3, ledgertest.Open(t, archive), nil)
			}
			holder.key = new(archive.FindServerKey(holder.self))
			founder, voter := joinServer(t, mesh, 0, recovered, nil), joinRecoveredVoter(t, mesh, 1, recovered)
			// The holder is outside the membership, so it is connected only during the founder's comparison.
			isolateHolder := func(from, to signing.PublicKey, _ string) bool { return from != holder.self && to != holder.self }
			checkConflict := func(step string, isExpected bool) {
				mesh.SetFilter(isolateHolder)
				voter.anchor.recordConflict(holder.self)
				voter.recheckConflict(t.Context(), holder.self)
				if conflicts := voter.anchor.listConflicts(); (len(conflicts) > 0) != isExpected {
					t.Errorf("isEmptied=%t, %s: conflicts=%v", isEmptied, step, conflicts)
				}
			}
			checkConflict("before the holder connects", true)
			mesh.SetFilter(func(_, _ signing.PublicKey, _ string) bool { return true })
			if isEmptied {
				founder.ComparePeer(t.Context(), holder.self)
			} else {
				founder.fetchEmptyProofs(t.Context(), holder.self)
			}
			checkConflict("after the holder has connected", !isEmptied)
			checkConflict("in a later conflict", true)
			for _, stored := range founder.relay.listUnsignedClaims(holder.self) {
				stored.signature.Store(new(signing.Sign(*holder.key, archive.ID, emptyLedgerClaim{holder.self, stored.claim.Nonce + 1}).Signature))
			}
			checkConflict("with the signature of another nonce", true)
		})
	}
}
