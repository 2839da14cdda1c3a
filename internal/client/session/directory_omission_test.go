package session

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client/identity"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestOneListCannotVerifyAServerThatOthersOmit(t *testing.T) {
	online := protocol.Mirror{ID: identity.PublicKey{1}, URL: "https://online.example", Verified: true}
	forged := protocol.Mirror{ID: identity.PublicKey{2}, URL: "https://forged.example", Verified: true}
	signed := MeshView{Latest: map[identity.PublicKey]attestation.Verified{online.ID: {}}}
	for _, answers := range [][][]protocol.Mirror{{{forged, online}, {online}}, {{forged}, {online}, {online}}} {
		tally := directoryTally{
			directory: map[identity.PublicKey]download.Mirror{}, reportCounts: map[download.Mirror]int{}, verifiedCounts: map[identity.PublicKey]int{}, unverifiedCounts: map[identity.PublicKey]int{},
		}
		for _, answer := range answers {
			tally.addAnswer(answer)
		}
		if actual := tally.resolveDisputes(func() MeshView { return signed }); actual[forged.ID].Verified || !actual[online.ID].Verified {
			t.Errorf("answers=%v: directory=%v, expected only the online server to be verified", answers, actual)
		}
	}
}

func TestOneListCannotSupplyTheURLOfAServerWithoutAnAttestation(t *testing.T) {
	online := protocol.Mirror{ID: identity.PublicKey{1}, URL: "https://online.example", Verified: true}
	joined := protocol.Mirror{ID: identity.PublicKey{2}, URL: "https://joined.example"}
	statement := attestation.Statement{UnixMilli: 1, PublicURL: "https://signed.example"}
	attested, err := attestation.Sign(signing.GenerateKey(), signing.Hash{}, statement)
	require.NoError(t, err)
	signed := MeshView{Latest: map[identity.PublicKey]attestation.Verified{online.ID: {}, joined.ID: attested}}
	for _, isVerified := range []bool{false, true} {
		forged := protocol.Mirror{ID: identity.PublicKey{3}, URL: "https://forged.example", Verified: isVerified}
		tally := directoryTally{
			directory: map[identity.PublicKey]download.Mirror{}, reportCounts: map[download.Mirror]int{}, verifiedCounts: map[identity.PublicKey]int{}, unverifiedCounts: map[identity.PublicKey]int{},
		}
		for _, answer := range [][]protocol.Mirror{{forged, online}, {online, joined}, {online}} {
			tally.addAnswer(answer)
		}
		if actual := tally.resolveDisputes(func() MeshView { return signed }); len(actual) != 2 || actual[joined.ID].URL != statement.PublicURL {
			t.Errorf("forged=%v: directory=%v, expected only the servers with an attestation, at their signed URLs", forged, actual)
		}
	}
}
