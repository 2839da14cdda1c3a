package voter

import (
	"sync/atomic"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestSoleVoterReportsNoEpochBeforeItsCommit(t *testing.T) {
	runCluster(t, 1, 2, nil, func(c *cluster) {
		c.saveFile(0, noTimeout)
		anchor := c.servers[0].anchor
		source := c.servers[0].ledger
		var messageCount, earlyCount atomic.Int32
		c.mesh.SetFilter(func(from, to signing.PublicKey, method string) bool {
			if from == c.getKey(0) && to != from && method == MethodMessage {
				messageCount.Add(1)
				if anchor.Get().Voting.LockEpoch > source.Current().Header.Epoch {
					earlyCount.Add(1)
				}
			}
			return method != MethodDelegate // The other server then submits the change itself.
		})
		c.saveFile(1, noTimeout)
		if messageCount.Load() == 0 || earlyCount.Load() > 0 {
			c.t.Errorf("messageCount=%d earlyCount=%d, expected a decision, and none before the commit", messageCount.Load(), earlyCount.Load())
		}
	})
}
