package voter

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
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

// runAfterDrainingTakeover stops server 0, and calls test once its draining standby, server 1, holds the vote.
// Server 0 is unverified until test sets isVerified.
func runAfterDrainingTakeover(t *testing.T, test func(c *cluster, isVerified *atomic.Bool, isDraining *[5]atomic.Bool)) {
	var isVerified atomic.Bool
	var isDraining [5]atomic.Bool
	isVerified.Store(true)
	isDraining[1].Store(true)
	runCluster(t, 4, len(isDraining), func(index int, config *Config) {
		config.IsDraining = isDraining[index].Load
		setAuditStatus(config, func(serverIndex int) AuditStatus {
			status := AuditStatus{IsDraining: isDraining[serverIndex].Load()}
			if serverIndex == 0 && !isVerified.Load() {
				status.UnverifiedFor = time.Hour
			}
			return status
		})
	}, func(c *cluster) {
		c.saveFile(1, noTimeout)
		c.servers[0].stop()
		isVerified.Store(false)
		c.checkVoterAfterMinute(1)
		test(c, &isVerified, &isDraining)
	})
}

func (c *cluster) checkVoterAfterMinute(expectedIndex int) {
	c.t.Helper()
	time.Sleep(time.Minute)
	if !slices.Contains(c.servers[2].ledger.Current().Voters, c.getKey(expectedIndex)) {
		c.t.Fatalf("the server with expectedIndex=%d does not vote", expectedIndex)
	}
}

func TestReturningVoterClaimsTheVoteOfADrainingStandby(t *testing.T) {
	runAfterDrainingTakeover(t, func(c *cluster, isVerified *atomic.Bool, isDraining *[5]atomic.Bool) {
		c.start(0)
		c.checkVoterAfterMinute(1)
		isDraining[0].Store(true)
		isVerified.Store(true)
		c.checkVoterAfterMinute(1)
		isDraining[0].Store(false)
		c.checkVoterAfterMinute(0)
		c.servers[4].stop()
		c.servers[1].stop()
		c.saveFile(0, time.Minute)
	})
}

func TestKnownIssueDrainedStandbyStopsWithATakenOverVote(t *testing.T) {
	runAfterDrainingTakeover(t, func(c *cluster, isVerified *atomic.Bool, _ *[5]atomic.Bool) {
		c.servers[1].stop()
		c.servers[4].stop()
		c.start(0)
		isVerified.Store(true)
		time.Sleep(time.Minute)
		stalledEpoch := c.servers[2].ledger.Current().Header.Epoch
		time.Sleep(10 * time.Minute)
		knownissue.ExpectFailure(c.t, c.servers[2].ledger.Current().Header.Epoch > stalledEpoch, "no epoch after stalledEpoch=%d", stalledEpoch)
	})
}

func setAuditStatus(config *Config, getStatus func(serverIndex int) AuditStatus) {
	config.GetAuditStatus = func(server signing.PublicKey) AuditStatus {
		serverIndex, _ := config.Ledger.Current().Members.FindServer(server)
		return getStatus(serverIndex)
	}
}
