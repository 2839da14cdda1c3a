package governance

import (
	"reflect"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestPreviewHasTheQuorumUntilTheVoteIsClaimed(t *testing.T) {
	for name, test := range map[string]struct {
		archive  membershiptest.Archive
		expected *Quorum
	}{
		"four voters in format 2": {membershiptest.NewFormat2(4, 8), &Quorum{VoterCount: 3, QuorumSize: 3}},
		"four voters in format 3": {membershiptest.New(4, 8), nil},
		"five voters":             {membershiptest.New(5, 10), &Quorum{VoterCount: 4, QuorumSize: 3, OfflineTolerance: 1, ByzantineTolerance: 1}},
		"no standby":              {membershiptest.New(5, 5), nil},
	} {
		before := test.archive.Genesis.Members
		editor := membership.NewEditor(test.archive.ID, 0, before)
		require.NoError(t, editor.Preview(membership.Change{Kind: membership.EditServers, Operator: "operator-0", Keys: []signing.PublicKey{before.Operators[0].Voter}}))
		if actual := ComputeInterimQuorum(before, editor.Result()); !reflect.DeepEqual(actual, test.expected) {
			t.Errorf("%s: quorum=%v, expected %v", name, actual, test.expected)
		}
	}
}
