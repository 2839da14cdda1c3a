package voter

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func TestDrainingStandbyClaimsNoVacantVote(t *testing.T) {
	var isDraining atomic.Bool
	isDraining.Store(true)
	runCluster(t, 3, 4, func(_ int, config *Config) { config.IsDraining = isDraining.Load }, func(c *cluster) {
		c.saveFile(1, noTimeout)
		removal := membership.Change{Kind: membership.EditServers, Operator: "operator-0", Keys: []signing.PublicKey{c.getKey(0)}}
		if _, err := c.servers[2].Submit(c.t.Context(), c.signEdit(removal, c.archive.OperatorKeys[0])); err != nil {
			c.t.Fatal(err)
		}
		takeoverDelay := c.archive.Genesis.Policy.TakeoverDelay
		isStandbyVoting := func() bool { return slices.Contains(c.servers[2].ledger.Current().Voters, c.getKey(1)) }
		time.Sleep(takeoverDelay)
		if isStandbyVoting() {
			c.t.Fatal("the draining standby votes")
		}
		isDraining.Store(false)
		c.waitUntil("the standby votes", takeoverDelay, isStandbyVoting)
	})
}
