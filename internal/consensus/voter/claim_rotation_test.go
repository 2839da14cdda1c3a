package voter

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestStandbyClaimsOnlyAfterTheRotatedVoter(t *testing.T) {
	runCluster(t, 3, 4, nil, func(c *cluster) {
		c.saveFile(1, noTimeout)
		rotated := c.archive.Genesis.Members.Servers[0].Profile()
		rotated.Key = c.archive.PublisherKey.Public()
		rotation := membership.Change{Kind: membership.EditServers, Operator: "operator-0", Keys: []signing.PublicKey{c.getKey(0)}, Servers: []membership.NewServer{rotated}}
		if _, err := c.servers[2].Submit(c.t.Context(), c.signEdit(rotation, c.archive.OperatorKeys[0])); err != nil {
			c.t.Fatal(err)
		}
		takeoverDelay := c.archive.Genesis.Policy.TakeoverDelay
		isStandbyVoting := func() bool { return slices.Contains(c.servers[2].ledger.Current().Voters, c.getKey(1)) }
		time.Sleep(takeoverDelay/4 + takeoverDelay/5) // The second candidate claims after a quarter.
		if isStandbyVoting() {
			c.t.Fatal("the standby has claimed the vote before the rotated server could")
		}
		c.waitUntil("the standby votes", takeoverDelay/4, isStandbyVoting)
	})
}
