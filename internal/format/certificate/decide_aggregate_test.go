package certificate_test

import (
	"slices"
	"testing"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/aggregate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// subtractKeys returns the key whose sum with subtracted is sum.
func subtractKeys(t *testing.T, sum aggregate.PublicKey, subtracted []aggregate.PublicKey) aggregate.PublicKey {
	decodeKey := func(key aggregate.PublicKey) *curve.G1Affine {
		var point curve.G1Affine
		require.NoError(t, point.Unmarshal(key))
		return &point
	}
	difference := decodeKey(sum)
	for _, key := range subtracted {
		difference.Sub(difference, decodeKey(key))
	}
	return difference.Marshal()
}

// moveEveryVote gives the vote of each operator, which has two servers, to its second.
func moveEveryVote(l *ledgertest.Ledger, newClaim func(signing.Hash, signing.PrivateKey, string, uint64) membership.SignedChange) {
	for index, operator := range l.Current().Members.Operators {
		l.Advance(changeset.Change{Membership: new(newClaim(l.Archive.ID, l.Archive.ServerKeys[2*index+1], operator.Name, l.Current().Header.Epoch))})
	}
}

// The voters of the genesis certify a transition that lists the present voters beside aggregation keys of their own choice.
func TestFormerVotersCannotHaltAnArchiveWithAForgedAggregate(t *testing.T) {
	forger := membershiptest.DeriveKey("forger")
	forgerKey := aggregate.DeriveKey(forger)
	for name, testCase := range map[string]struct {
		archive     membershiptest.Archive
		newClaim    func(signing.Hash, signing.PrivateKey, string, uint64) membership.SignedChange
		keepsOwnKey bool
	}{
		"voters of format 3":                {membershiptest.NewFormat3(4, 8), membership.NewVoteClaim, false},
		"voters without keys":               {membershiptest.New(4, 8), membership.NewVoteClaim, false},
		"replaced keys":                     {membershiptest.New(4, 8), membership.NewRegisteringClaim, false},
		"registered keys and one rogue key": {membershiptest.New(4, 8), membership.NewRegisteringClaim, true},
	} {
		archive, genesis := testCase.archive, certificate.GenesisCheckpoint(testCase.archive.Genesis)
		l := ledgertest.Open(t, archive)
		first, _ := l.Certify()
		moveEveryVote(l, testCase.newClaim)
		own := certificate.Position{Checkpoint: l.Current().Checkpoint(), Members: l.Current().Members, GenesisVoters: genesis.VoterKeys}

		keys := slices.Repeat([]aggregate.PublicKey{forgerKey.Public()}, len(own.Voters))
		if testCase.keepsOwnKey {
			keys = own.AggregationKeys
		}
		forged := membership.VoterKeys{
			Voters:          slices.Concat(own.Voters, membership.VoterSet{forger.Public()}),
			AggregationKeys: slices.Concat(keys, []aggregate.PublicKey{subtractKeys(t, forgerKey.Public(), keys)}),
		}
		first.Header.NextVoterSetHash = forged.HashVoters()
		latest := own.Header
		latest.VoterSetHash, latest.NextVoterSetHash = forged.HashVoters(), forged.HashVoters()
		sum := forgerKey.Sign(archive.ID, certificate.Vote{Type: certificate.Commit, Epoch: latest.Epoch, HeaderHash: latest.Hash()})
		chain := certificate.Chain{
			Transitions: []certificate.Transition{certificate.NewTransition(certificatetest.Certify(archive, genesis.VoterKeys, first.Header), forged)},
			Latest:      certificate.Certificate{Header: latest, Commits: certificate.Quorum{Aggregate: &aggregate.Signature{Signers: []byte{0b11111}, Sum: sum}}},
		}
		if _, err := certificate.VerifyCertificates(archive.ID, genesis, chain); err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		if actual, err := certificate.Decide(archive.ID, own, chain); actual.Action != certificate.Report {
			t.Errorf("%s: Decide = %q (%s), %v, expected report", name, actual.Action, actual.Reason, err)
		}
	}
}

func TestAggregateOfTheOwnVotersHalts(t *testing.T) {
	archive := membershiptest.NewAggregating(4, 8)
	own, fork := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
	fork.Publish(map[string][]byte{"forked": nil})
	chain, err := fork.Chain(0)
	if err != nil || len(chain.Latest.Commits.Signatures) > 0 {
		t.Fatalf("Chain = %v with separateSignatureCount=%d, expected only an aggregate", err, len(chain.Latest.Commits.Signatures))
	}
	if actual, err := certificate.Decide(archive.ID, certificate.Position{Checkpoint: own.Advance().Checkpoint()}, chain); actual.Action != certificate.Halt {
		t.Errorf("Decide = %q, %v, expected halt", actual.Action, err)
	}

	// One signer of the aggregate has since lost its vote, so only the membership has its key.
	own = ledgertest.Open(t, archive)
	state := own.Advance(changeset.Change{Membership: new(membership.NewVoteClaim(archive.ID, archive.ServerKeys[1], "operator-0", 0))})
	position := certificate.Position{Checkpoint: state.Checkpoint(), Members: state.Members, GenesisVoters: membership.GetVoterKeys(archive.Genesis.Members)}
	if actual, err := certificate.Decide(archive.ID, position, chain); actual.Action != certificate.Halt {
		t.Errorf("after a change of voters: Decide = %q, %v, expected halt", actual.Action, err)
	}
}
