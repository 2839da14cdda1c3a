package certifier

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Every quorum needs the liar, whose shares are of another message.
func TestCertificateAggregatesEveryValidShare(t *testing.T) {
	runArchiveMesh(t, membershiptest.NewAggregating(7, 8), func(m *testMesh) {
		liar, mirror, keys := m.servers[0], m.servers[7], m.source.Current().Checkpoint().VoterKeys
		registerHandler(liar, MethodSign, func(_ context.Context, _ signing.PublicKey, request signRequest) (signResponse, error) {
			signed := signing.Sign(liar.key, m.archive.ID, request.Statement)
			return signResponse{Signature: &signed.Signature, Share: aggregate.NewRegistration(m.archive.ID, liar.key).Proof}, nil
		})
		m.network.Leave(m.servers[5].key.Public())
		m.network.Leave(m.servers[6].key.Public())
		if proof := mirror.ProveNonce(m.t.Context(), freshness.NewNonce(), true); proof == nil || !proof.IsInstant || proof.Aggregate != nil {
			t.Errorf("proof=%+v, expected an instant certificate with separate signatures", proof)
		}
		for _, proof := range []*Proof{mirror.FindProof(m.t.Context()), mirror.ProveNonce(m.t.Context(), freshness.NewNonce(), false)} {
			if proof == nil || len(proof.Shares) != 1 || proof.Aggregate.CountSigners() != 4 || proof.Verify(m.archive.ID, keys) != nil {
				t.Fatalf("proof=%+v, expected the liar's signature and a valid aggregate of four", proof)
			}
			extended := proof.Certificate
			extended.ExpiryUnixMilli, extended.Shares = extended.ExpiryUnixMilli+1, nil
			extended.Shares = []freshness.Share{{Signature: signing.Sign(liar.key, m.archive.ID, extended.GetStatement()).Signature}}
			if extended.Verify(m.archive.ID, keys) == nil {
				t.Error("the aggregate is valid for a later expiry")
			}
		}
	})
}

func TestSharesGoOnlyToVotersAtALimitedRate(t *testing.T) {
	runArchiveMesh(t, membershiptest.NewAggregating(4, 5), func(m *testMesh) {
		m.network.SetDelay(0)
		state := m.source.Current()
		request := signRequest{Statement: freshness.Statement{HeaderHash: state.HeaderHash, ExpiryUnixMilli: computeSlotExpiry(time.Now())}}
		for collectorIndex, expected := range map[int]int{1: shareBurstCount, 2: shareBurstCount, 4: 0} {
			shareCount, signatureCount := 0, 0
			for range 2 * shareBurstCount {
				for _, response := range callVoters[signResponse](m.t.Context(), m.servers[collectorIndex], state.Voters[:1], MethodSign, request) {
					shareCount += len(response.Share) / aggregate.ShareBytes
					if response.Signature != nil {
						signatureCount++
					}
				}
			}
			if shareCount != expected || signatureCount != 2*shareBurstCount {
				t.Errorf("server %d: shareCount=%d signatureCount=%d, expected %d and %d", collectorIndex, shareCount, signatureCount, expected, 2*shareBurstCount)
			}
		}
	})
}

func TestCollectorsOfOneStatementGetOneComputedShare(t *testing.T) {
	runArchiveMesh(t, membershiptest.NewAggregating(4, 4), func(m *testMesh) {
		state, shares := m.source.Current(), m.servers[0].Signer.shares
		statement := freshness.Statement{HeaderHash: state.HeaderHash, ExpiryUnixMilli: computeSlotExpiry(time.Now())}
		first, second := shares.signShare(state.Voters[1], statement), shares.signShare(state.Voters[2], statement)
		if &first[0] != &second[0] {
			t.Error("the share of one statement is computed twice")
		}
		statement.ExpiryUnixMilli++
		if expected := aggregate.DeriveKey(m.servers[0].key).Sign(m.archive.ID, statement); !bytes.Equal(shares.signShare(state.Voters[1], statement), expected) {
			t.Error("the share of another expiry is not that of its statement")
		}
	})
}
