package voter

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestVoterIgnoresTheDecisionOfASupersededHeader(t *testing.T) {
	for _, isSuperseded := range []bool{true, false} {
		var refusingIndex atomic.Int64
		refusingIndex.Store(-1)
		configure := func(serverIndex int, config *Config) {
			config.IsSuperseded = func(certificate.Header) bool { return isSuperseded && refusingIndex.Load() == int64(serverIndex) }
		}
		runCluster(t, 4, 4, configure, func(c *cluster) {
			c.saveFile(0, noTimeout)
			c.saveFile(0, noTimeout)
			time.Sleep(5 * time.Second)
			proposerIndex, voterIndex := c.findProposer(0), c.findProposer(2)
			refusingIndex.Store(int64(voterIndex))
			// Only the voting protocol reaches the voter, so catch-up cannot supply the epoch.
			c.mesh.SetFilter(func(from, _ signing.PublicKey, method string) bool {
				return from != c.getKey(voterIndex) || !strings.HasPrefix(method, "catchup.")
			})
			savedEpoch := c.submit(proposerIndex, c.newFileChange(), noTimeout)
			time.Sleep(time.Second)
			if voterEpoch := c.servers[voterIndex].ledger.Current().Header.Epoch; (voterEpoch < savedEpoch) != isSuperseded {
				c.t.Errorf("isSuperseded=%t: voterEpoch=%d savedEpoch=%d", isSuperseded, voterEpoch, savedEpoch)
			}
		})
	}
}
