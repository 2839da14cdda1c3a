package api

import (
	"reflect"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// predecessorGossip has no statement but predecessors.
type predecessorGossip struct {
	Gossip
	predecessors []attestation.Signed
}

func (predecessorGossip) Attestations() []attestation.Verified { return nil }

func (g predecessorGossip) ListAuditedPredecessors() []attestation.Signed { return g.predecessors }

func (predecessorGossip) Evidence(signing.PublicKey) (evidence.Evidence, bool) {
	return evidence.Evidence{}, false
}

func TestAttestationsIncludeTheAuditedPredecessors(t *testing.T) {
	expected := []attestation.Signed{{Signer: signing.PublicKey{1}, Payload: []byte{2}}}
	handler := &Handler{config: Config{Ledger: ledgertest.Open(t, membershiptest.New(1, 1)).Ledger, Gossip: predecessorGossip{predecessors: expected}}}
	answer, err := handler.getAttestations(nil)
	require.NoError(t, err)
	actual, err := signing.Decode[protocol.Attestations](signing.Encode(answer))
	if err != nil || !reflect.DeepEqual(actual.Attestations, expected) {
		t.Errorf("attestations=%v err=%v, expected %v", actual.Attestations, err, expected)
	}
}
