package voter

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestKnownIssueRestartedVoterConfirmsNothingWithoutAQuorum(t *testing.T) {
	runWithReplacedData(t, 2, func(c *cluster, _ *server) *server { return c.servers[2] }, func(c *cluster) {
		for _, index := range []int{2, 3} {
			actual := c.findConfirmedEpoch(index)
			knownissue.ExpectFailure(c.t, actual == 3, "server %d: confirmedEpoch=%d beside an intact voter of epoch 3", index, actual)
		}
	})
	runWithReplacedData(t, 2, selectBackup, func(c *cluster) {
		c.start(0)
		c.saveFile(0, time.Minute)
		time.Sleep(10 * time.Second)
		c.servers[0].stop()
		c.servers[2].stop()
		c.start(2)
		time.Sleep(time.Minute)
		actual, expected := c.findConfirmedEpoch(3), c.servers[0].ledger.Current().Header.Epoch
		knownissue.ExpectFailure(c.t, actual == expected, "confirmedEpoch=%d after a restart of a voter that had recovered epoch %d", actual, expected)
	})
}
