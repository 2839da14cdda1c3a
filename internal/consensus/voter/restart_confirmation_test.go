package voter

import (
	"testing"
	"time"
)

// One of three voters suffices for a certificate, but only after a Restart, which needs all three.
func TestRestartedVoterConfirmsNothingWithoutAQuorum(t *testing.T) {
	runCluster(t, 3, 3, nil, func(c *cluster) {
		expectConfirmed := func(situation string, isExpected bool) {
			c.t.Helper()
			time.Sleep(30 * time.Second)
			if epoch := c.findConfirmedEpoch(2); (epoch != 0) != isExpected {
				c.t.Errorf("%s: confirmedEpoch=%d, expected a certificate: %t", situation, epoch, isExpected)
			}
		}
		c.saveFile(0, time.Minute)
		time.Sleep(time.Second)
		c.servers[0].stop()
		c.servers[1].stop()
		expectConfirmed("without the other voters", true)
		c.servers[2].stop()
		c.start(2)
		expectConfirmed("after a restart", false)
		c.start(0)
		c.start(1)
		expectConfirmed("after the quorum's return", true)
	})
}
