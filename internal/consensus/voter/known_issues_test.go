package voter

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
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
	withholdChangeSet := func(_ signing.PublicKey, message *epoch.Message) []*epoch.Message {
		if message.Kind == epoch.KindChangeSet {
			return nil
		}
		if message.Kind == epoch.KindProposal {
			message.ChangeSet, message.ChangeSetBytes = nil, epoch.MaxChangeSetBytes
		}
		return []*epoch.Message{message}
	}
	configure := func(serverIndex int, config *Config) {
		if serverIndex == 1 {
			config.Network = interceptingNetwork{Network: config.Network, rewrite: withholdChangeSet}
		}
	}
	runCluster(t, 4, 4, configure, func(c *cluster) {
		var maxDuration time.Duration
		for range 16 {
			startedAt := time.Now()
			c.saveFile(0, 2*time.Minute)
			maxDuration = max(maxDuration, time.Since(startedAt))
		}
		knownissue.ExpectFailure(c.t, maxDuration < 2*c.archive.Genesis.Policy.RoundTimeout, "maxDuration=%v of a small save", maxDuration)
	})
}
