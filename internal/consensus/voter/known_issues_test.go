package voter

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestKnownIssueRotatedKeyBarsItsOperator(t *testing.T) {
	runCluster(t, 5, 10, nil, func(c *cluster) {
		const formerVoter = 8
		c.removeServer(formerVoter)
		for _, s := range c.servers {
			s.Enqueue(c.newDoubleVote(formerVoter))
		}
		time.Sleep(2 * c.archive.Genesis.Policy.EpochInterval)
		isBarred := c.getMembers().Operators[4].VoteBarred
		knownissue.ExpectFailure(c.t, !isBarred, "isBarred=%t after a double vote that a removed key signed", isBarred)
	})
}

func TestKnownIssueWithheldLargeProposalDelaysSaves(t *testing.T) {
	maxDuration := slices.Max(measureWithheldProposals(t))
	knownissue.ExpectFailure(t, maxDuration < 2*time.Second, "maxDuration=%v of a small save", maxDuration)
}

func TestKnownIssueStalledProposersDelayALargePublish(t *testing.T) {
	elapsed := submitBesideStalledReceivers(t)
	knownissue.ExpectFailure(t, elapsed < 10*time.Second, "elapsed=%v for a change of 3 MB", elapsed)
}
