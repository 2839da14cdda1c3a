package voter

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// methodCounter counts the messages between distinct servers by method.
type methodCounter struct {
	mutex  sync.Mutex
	counts map[string]int
}

func (m *methodCounter) countMessage(from, to signing.PublicKey, method string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if from != to {
		m.counts[method]++
	}
	return true
}

func (m *methodCounter) getCount(method string) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.counts[method]
}

// runCertifiedCluster runs test on 7 voters whose links are certified with linkMbit.
func runCertifiedCluster(t *testing.T, linkMbit int, configure func(int, *Config), test func(*cluster, *methodCounter)) {
	archive := membershiptest.NewCustom(7, 7, membership.DefaultPolicy(), func(founding *membership.Founding) {
		for _, operator := range founding.Operators {
			operator.Servers[0].LinkMbit = linkMbit
		}
	})
	synctest.Test(t, func(t *testing.T) {
		c, counter := startArchiveCluster(t, archive, configure), &methodCounter{counts: map[string]int{}}
		defer c.close()
		c.saveFile(0, noTimeout)
		time.Sleep(time.Second)
		c.mesh.SetFilter(counter.countMessage)
		test(c, counter)
	})
}

func TestFastVoterSendsEachLargeChangeOnceToEveryOther(t *testing.T) {
	runCertifiedCluster(t, 2000, nil, func(c *cluster, counter *methodCounter) {
		const changeCount = 8
		for range changeCount {
			c.submit(0, c.newLargeChange(100), time.Second)
		}
		require.Equal(c.t, "copies", counter.getCount(MethodReplicate), 6*changeCount)
		require.Equal(c.t, "other bulk messages", counter.getCount(MethodBulkSubmit)+counter.getCount(MethodBulkMessage), 0)
	})
}

func TestSlowVoterDoesNotBroadcast(t *testing.T) {
	runCertifiedCluster(t, 10, nil, func(c *cluster, counter *methodCounter) {
		c.submit(0, c.newLargeChange(100), time.Second)
		require.Equal(c.t, "copies", counter.getCount(MethodReplicate), 0)
	})
}

func TestLargeChangeIsCertifiedAfterAFailedBroadcast(t *testing.T) {
	for name, test := range map[string]struct {
		voterCount int
		method     string
	}{
		"two voters refuse the copy":             {2, MethodReplicate},
		"every other voter refuses the copy":     {6, MethodReplicate},
		"every other voter lacks the submission": {6, MethodSubmitBroadcast},
	} {
		t.Run(name, func(t *testing.T) {
			configure := func(serverIndex int, config *Config) {
				if serverIndex >= 7-test.voterCount {
					config.Network = replaceHandlers(config.Network, failRequest, test.method)
				}
			}
			runCertifiedCluster(t, 2000, configure, func(c *cluster, _ *methodCounter) {
				for range c.servers { // Each voter proposes.
					c.submit(0, c.newLargeChange(100), 3*time.Second)
				}
			})
		})
	}
}

func TestBroadcastDoesNotWaitForStoppedVoters(t *testing.T) {
	runCertifiedCluster(t, 2000, nil, func(c *cluster, _ *methodCounter) {
		c.servers[5].stop()
		c.servers[6].stop()
		for range c.servers {
			c.submit(0, c.newLargeChange(100), 3*time.Second)
		}
	})
}

func TestFalseClaimOfABroadcastCostsOneRound(t *testing.T) {
	runCertifiedCluster(t, 2000, nil, func(c *cluster, counter *methodCounter) {
		change, proposer := c.newLargeChange(100), c.findProposer(0)
		network := c.servers[(proposer+1)%len(c.servers)].config.Network
		_, replicateErr := network.Call(c.t.Context(), c.getKey(proposer), MethodReplicate, signing.Encode(SubmitRequest{Change: change}))
		_, submitErr := network.Call(c.t.Context(), c.getKey(proposer), MethodSubmitBroadcast, signing.Encode(submitByHashRequest{Hash: change.Hash()}))
		require.NoError(c.t, replicateErr, submitErr)
		time.Sleep(100 * time.Millisecond)
		require.Equal(c.t, "compact proposals", counter.getCount(MethodCompactProposal), 6)
		c.saveFile(0, 2*time.Second)
		c.submit(0, change, 3*time.Second)
	})
}

func TestVotersUseACopyThatArrivesAfterItsProposal(t *testing.T) {
	runCertifiedCluster(t, 2000, nil, func(c *cluster, _ *methodCounter) {
		change, proposer := c.newLargeChange(100), c.findProposer(0)
		network, request := c.servers[proposer].config.Network, signing.Encode(SubmitRequest{Change: change})
		_, replicateErr := network.Call(c.t.Context(), c.getKey(proposer), MethodReplicate, request)
		_, submitErr := network.Call(c.t.Context(), c.getKey(proposer), MethodSubmitBroadcast, signing.Encode(submitByHashRequest{Hash: change.Hash()}))
		require.NoError(c.t, replicateErr, submitErr)
		time.Sleep(20 * time.Millisecond)
		for index := range c.servers {
			_, _ = network.Call(c.t.Context(), c.getKey(index), MethodReplicate, request) // The last ones may have certified it.
		}
		c.waitUntil("the change is certified", 100*time.Millisecond, func() bool { return c.servers[proposer].ledger.CheckChange(change) != nil })
	})
}

// The publisher then submits the change to another voter, which may or may not have its copy.
func TestChangeIsCertifiedOnceAfterItsBroadcasterIsCutOff(t *testing.T) {
	for _, messageCount := range []int64{2, 7} { // The first 6 messages are the copies.
		runCertifiedCluster(t, 2000, nil, func(c *cluster, _ *methodCounter) {
			var sentCount atomic.Int64
			c.mesh.SetFilter(func(from, to signing.PublicKey, _ string) bool {
				if from == c.getKey(0) {
					return sentCount.Add(1) <= messageCount
				}
				return to != c.getKey(0) || sentCount.Load() <= messageCount
			})
			change, expected := c.newLargeChange(100), c.servers[0].ledger.Current().Header.Epoch+1
			ctx, cancel := context.WithTimeout(c.t.Context(), 3*time.Second)
			defer cancel()
			_, _ = c.servers[0].Submit(ctx, change) // The outcome does not reach this voter.
			require.Equal(c.t, "epoch", c.submit(6, change, 5*time.Second), expected)
		})
	}
}
