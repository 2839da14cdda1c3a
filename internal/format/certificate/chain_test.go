package certificate_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
)

var (
	archive = membershiptest.NewFormat1(4, 8)
	genesis = certificate.GenesisCheckpoint(archive.Genesis)
)

// buildChain returns a chain to epoch 9 in which epoch 5 replaces the first voter.
func buildChain() certificate.Chain {
	newVoters := append(membership.VoterSet{archive.ServerKeys[1].Public()}, genesis.Voters[1:]...)
	newKeys := membership.VoterKeys{Voters: newVoters}
	transition := certificate.Header{Epoch: 5, VoterSetHash: genesis.HashVoters(), NextVoterSetHash: newKeys.HashVoters()}
	latest := certificate.Header{Epoch: 9, ManifestRoot: signing.Hash{9}, VoterSetHash: newKeys.HashVoters(), NextVoterSetHash: newKeys.HashVoters()}
	return certificate.Chain{
		Transitions: []certificate.Transition{{Certificate: certificatetest.Certify(archive, genesis.VoterKeys, transition), NextVoters: newVoters}},
		Latest:      certificatetest.Certify(archive, newKeys, latest),
	}
}

func TestAdvanceFollowsVoterChangesAndNeverGoesBack(t *testing.T) {
	chain := buildChain()
	golden.Check(t, "testdata/chain.hex", fmt.Appendf(nil, "%x\n", signing.Encode(chain)))
	checkpoint, err := genesis.Advance(archive.ID, chain)
	if err != nil || checkpoint.Header != chain.Latest.Header {
		t.Fatalf("Advance = %+v, %v", checkpoint.Header, err)
	}
	if _, err := checkpoint.Advance(archive.ID, certificate.Chain{Latest: chain.Transitions[0].Certificate}); !errors.Is(err, certificate.ErrOlderEpoch) {
		t.Errorf("Advance to epoch 5 = %v, expected ErrOlderEpoch", err)
	}
	chain.Latest.Header.ManifestRoot[0]++
	if _, err := checkpoint.Advance(archive.ID, chain); !errors.Is(err, certificate.ErrInvalid) {
		t.Errorf("Advance to another header of epoch 9 = %v, expected ErrInvalid", err)
	}
}

func TestAdvanceRejectsAlteredChains(t *testing.T) {
	for name, alter := range map[string]func(*certificate.Chain){
		"missing transition": func(c *certificate.Chain) { c.Transitions = nil },
		"other voters":       func(c *certificate.Chain) { c.Transitions[0].NextVoters = genesis.Voters },
		"other root":         func(c *certificate.Chain) { c.Latest.Header.ManifestRoot[0]++ },
		"other round":        func(c *certificate.Chain) { c.Latest.Commits.Round++ },
		"below quorum":       func(c *certificate.Chain) { c.Latest.Commits.Signatures = c.Latest.Commits.Signatures[1:] },
		"repeated voter":     func(c *certificate.Chain) { c.Latest.Commits.Signatures[1] = c.Latest.Commits.Signatures[0] },
		"index out of range": func(c *certificate.Chain) { c.Latest.Commits.Signatures[2].VoterIndex = 4 },
		"prepares as commits": func(c *certificate.Chain) {
			vote := certificate.Vote{Type: certificate.Prepare, Epoch: 9, HeaderHash: c.Latest.Header.Hash()}
			c.Latest.Commits = certificatetest.SignQuorum(archive, certificate.GetCheckpoint(c.Transitions[0]).VoterKeys, vote)
		},
	} {
		chain := buildChain()
		alter(&chain)
		if actual, err := genesis.Advance(archive.ID, chain); !errors.Is(err, certificate.ErrInvalid) || actual.Header != genesis.Header {
			t.Errorf("Advance(%s) = epoch %d, %v, expected ErrInvalid", name, actual.Header.Epoch, err)
		}
	}
	if _, err := genesis.Advance(signing.Hash{1}, buildChain()); !errors.Is(err, certificate.ErrInvalid) {
		t.Errorf("Advance in another archive = %v, expected ErrInvalid", err)
	}
}

func FuzzAdvance(f *testing.F) {
	signed := buildChain()
	f.Add(signing.Encode(signed))
	f.Fuzz(func(t *testing.T, data []byte) {
		chain, err := signing.Decode[certificate.Chain](data)
		if err != nil {
			return
		}
		actual, _ := genesis.Advance(archive.ID, chain)
		if header := actual.Header; header != genesis.Header && header != signed.Latest.Header && header != signed.Transitions[0].Certificate.Header {
			t.Errorf("Advance accepted %+v, which was never certified", header)
		}
	})
}
