package catchup

import (
	"slices"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate/certificatetest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// buildVoteMoves returns the parts of a chain in which the only operator moves its vote in every second epoch.
func buildVoteMoves(sole membershiptest.Archive, transitionCount, partTransitionCount int) (parts []snapshotResponse) {
	voters, members := sole.Genesis.Members.VoterSet(), sole.Genesis.Members
	transitions := make([]certificate.Transition, transitionCount)
	for index := range transitions {
		next := membership.VoterSet{sole.ServerKeys[1-index%2].Public()}
		keys, nextKeys := membership.VoterKeys{Voters: voters}, membership.VoterKeys{Voters: next}
		header := certificate.Header{Epoch: uint64(2*index + 2), VoterSetHash: keys.HashVoters(), NextVoterSetHash: nextKeys.HashVoters(), MembershipRoot: members.Root()}
		transitions[index], voters = certificate.NewTransition(certificatetest.Certify(sole, keys, header), nextKeys), next
	}
	for part := range slices.Chunk(transitions, partTransitionCount) {
		parts = append(parts, snapshotResponse{Chain: certificate.Chain{Transitions: part, Latest: part[len(part)-1].Certificate}, IsPartial: true})
	}
	parts[len(parts)-1].IsPartial = false
	return parts
}

func TestChainHasAnyNumberOfFullPartsAndFewShortOnes(t *testing.T) {
	t.Parallel()
	sole := membershiptest.New(1, 3)
	for _, test := range []struct {
		transitionCount, partTransitionCount int
		expectedError                        string
	}{{36_001, 9000, ""}, {100, 1, "short parts"}} {
		mesh := newMesh(t)
		peer := joinServer(t, mesh, 0, ledgertest.Open(t, sole), answerSnapshots(buildVoteMoves(sole, test.transitionCount, test.partTransitionCount)...))
		self := sole.ServerKeys[2].Public()
		s, err := New(Config{Self: self, Ledger: ledgertest.Open(t, sole).Ledger, Network: mesh.Join(self)})
		require.NoError(t, err)
		state := s.ledger.Current()
		snapshot, err := s.fetchDescendant(t.Context(), state, s.buildPosition(state), peer.self)
		if test.expectedError == "" && (err != nil || len(snapshot.Chain.Transitions) != test.transitionCount) {
			t.Errorf("transitionCount=%d error=%v, expected %d", len(snapshot.Chain.Transitions), err, test.transitionCount)
		}
		if test.expectedError != "" && (err == nil || !strings.Contains(err.Error(), test.expectedError)) {
			t.Errorf("error=%v, expected one with %q", err, test.expectedError)
		}
	}
}
