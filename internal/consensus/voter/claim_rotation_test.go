package voter

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

// isStandbyVotingAfterRotation rotates the key of a voter with a standby, and waits for less than the second candidate's stagger.
func isStandbyVotingAfterRotation(t *testing.T) (isVoting bool) {
	runCluster(t, 3, 4, nil, func(c *cluster) {
		c.saveFile(1, noTimeout)
		rotated := c.archive.Genesis.Members.Servers[0].Profile()
		rotated.Key = c.archive.PublisherKey.Public()
		rotation := membership.Change{Kind: membership.EditServers, Operator: "operator-0", Keys: []signing.PublicKey{c.getKey(0)}, Servers: []membership.NewServer{rotated}}
		if _, err := c.servers[2].Submit(c.t.Context(), c.signEdit(rotation, c.archive.OperatorKeys[0])); err != nil {
			c.t.Fatal(err)
		}
		time.Sleep(c.archive.Genesis.Policy.TakeoverDelay / 5)
		isVoting = slices.Contains(c.servers[2].ledger.Current().Voters, c.getKey(1))
	})
	return isVoting
}

func TestRotationLeavesNoVoteVacant(t *testing.T) {
	if !isStandbyVotingAfterRotation(t) {
		t.Error("the operator has no voter, although its standby runs")
	}
}

func TestKnownIssueRotationGivesTheVoteToTheStandby(t *testing.T) {
	knownissue.ExpectFailure(t, !isStandbyVotingAfterRotation(t), "the standby has claimed the vote before the rotated server could")
}
