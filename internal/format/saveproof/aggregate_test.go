package saveproof

import (
	"errors"
	"math/big"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fp"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/textfile"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// The genesis has the keys of voters 0, 3 and 4, and voter 1 registers its own. Voter 2 signs separately throughout.
func TestVerifyChecksAggregatedCommits(t *testing.T) {
	archive := membershiptest.NewCustom(5, 5, membership.DefaultPolicy(), func(founding *membership.Founding) {
		membershiptest.AddAggregationKeys(founding)
		delete(founding.AggregationKeys, founding.Operators[1].Servers[0].Key)
		delete(founding.AggregationKeys, founding.Operators[2].Servers[0].Key)
	})
	file := buildVersionedFile(t, archive, func(ledger *ledgertest.Ledger) {
		ledger.Advance(changeset.Change{Membership: new(membership.NewRegisteringClaim(archive.ID, archive.ServerKeys[1], "operator-1", 0))})
		ledger.Advance()
		ledger.Recover(certificate.Record{Generation: 1})
		ledger.Advance()
	})
	golden.Check(t, "../../../testdata/vectors/certificate/valid-aggregate.json", textfile.EncodeJSON(file))
	if actual, err := file.Verify(); err != nil || actual.SignerCount != 4 {
		t.Fatalf("Verify = %+v, %v, expected 4 signers", actual, err)
	}
	for name, alter := range map[string]func(*certificate.Chain, *certificate.Quorum){
		"below-quorum": func(_ *certificate.Chain, q *certificate.Quorum) { q.Signatures = nil },
		"added-signer": func(_ *certificate.Chain, q *certificate.Quorum) { q.Aggregate.AddSigner(4) },
		"keyless":      func(_ *certificate.Chain, q *certificate.Quorum) { q.Aggregate.AddSigner(2); q.Signatures = nil },
		"padded": func(_ *certificate.Chain, q *certificate.Quorum) {
			q.Aggregate.Signers = append(q.Aggregate.Signers, 0)
		},
		"off-curve": func(_ *certificate.Chain, q *certificate.Quorum) { q.Aggregate.Sum[100] ^= 1 },
		"unreduced": func(_ *certificate.Chain, q *certificate.Quorum) {
			coordinate := q.Aggregate.Sum[aggregate.ShareBytes-fp.Bytes:]
			new(big.Int).Add(new(big.Int).SetBytes(coordinate), fp.Modulus()).FillBytes(coordinate)
		},
		"zero-sum": func(_ *certificate.Chain, q *certificate.Quorum) { clear(q.Aggregate.Sum) },
		"outside-subgroup": func(_ *certificate.Chain, q *certificate.Quorum) {
			var sum curve.G2Affine
			require.NoError(t, sum.Unmarshal(q.Aggregate.Sum))
			torsion := curve.GeneratePointNotInG2(*new(curve.E2).SetOne())
			q.Aggregate.Sum = sum.FromJacobian(torsion.AddMixed(&sum)).Marshal()
		},
		"unknown-signer": func(_ *certificate.Chain, q *certificate.Quorum) { q.Aggregate.AddSigner(5); q.Signatures = nil },
		"prepares": func(c *certificate.Chain, q *certificate.Quorum) {
			vote := certificate.Vote{Type: certificate.Prepare, Epoch: c.Latest.Header.Epoch, HeaderHash: c.Latest.Header.Hash()}
			q.Aggregate = membershiptest.SignAggregate(archive, certificate.GetCheckpoint(c.Transitions[1]).VoterKeys, vote)
		},
		"other-epoch": func(c *certificate.Chain, q *certificate.Quorum) {
			q.Aggregate = c.Transitions[1].Recovery.Base.Commits.Aggregate
		},
		"counted-twice": func(c *certificate.Chain, q *certificate.Quorum) {
			vote := certificate.Vote{Type: certificate.Commit, Epoch: c.Latest.Header.Epoch, HeaderHash: c.Latest.Header.Hash()}
			q.Signatures = []certificate.VoteSignature{{Signature: signing.Sign(archive.ServerKeys[0], archive.ID, vote).Signature}}
		},
		"other-keys": func(c *certificate.Chain, _ *certificate.Quorum) {
			c.Transitions[0].NextAggregationKeys[4] = c.Transitions[0].NextAggregationKeys[0]
		},
	} {
		chain, err := signing.Decode[certificate.Chain](file.Chain)
		require.NoError(t, err)
		alter(&chain, &chain.Latest.Commits)
		altered := file
		altered.Chain = signing.Encode(chain)
		golden.Check(t, "../../../testdata/vectors/certificate/invalid-aggregate-"+name+".json", textfile.EncodeJSON(altered))
		if _, err := altered.Verify(); !errors.Is(err, certificate.ErrInvalid) {
			t.Errorf("Verify(%s) = %v, expected ErrInvalid", name, err)
		}
	}
}
