package voter

import (
	"context"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// resumeTimeout bounds the time from a quorum's return to the next epoch.
const resumeTimeout = 5 * time.Second

func (c *cluster) waitForWitnesses(timeout time.Duration, serverIndexes ...int) {
	c.t.Helper()
	var expected []signing.PublicKey
	for _, index := range serverIndexes {
		expected = append(expected, c.getKey(index))
	}
	c.waitUntil("the witnesses are appointed", timeout, func() bool { return slices.Equal(c.getMembers().Witnesses, expected) })
}

// requireNoSave requires that a server certifies no file for timeout.
func (c *cluster) requireNoSave(serverIndex int, timeout time.Duration) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	if certifiedEpoch, err := c.servers[serverIndex].Submit(ctx, c.newFileChange()); err == nil {
		c.t.Fatalf("Submit(serverIndex=%d) = %d, expected no certificate", serverIndex, certifiedEpoch)
	}
}

func TestSoleVoterAppointsOnlyServersThatRun(t *testing.T) {
	runCluster(t, 1, 5, nil, func(c *cluster) {
		for _, s := range c.servers {
			s.stop()
		}
		c.start(0)
		time.Sleep(time.Minute)
		c.saveFile(0, noTimeout)
		for _, step := range []struct {
			startedIndex int
			expected     []int
		}{{3, []int{3}}, {1, []int{3}}, {4, []int{3, 1, 4}}, {2, []int{3, 1, 4}}} {
			c.start(step.startedIndex)
			c.servers[step.startedIndex].follower.Notify(c.getKey(0), c.servers[0].ledger.Current().Header.Epoch)
			time.Sleep(5 * time.Second)
			c.waitForWitnesses(time.Second, step.expected...)
			c.saveFile(0, noTimeout)
		}
	})
}

func TestSoleVoterSavesOnlyWithAMajorityOfItsWitnesses(t *testing.T) {
	runCluster(t, 1, 4, nil, func(c *cluster) {
		c.waitForWitnesses(10*time.Second, 1, 2, 3)
		c.servers[1].stop()
		c.saveFile(0, noTimeout)
		c.servers[2].stop()
		c.requireNoSave(0, time.Minute)
		status := c.servers[0].Status()
		if !status.IsStalled || !strings.Contains(status.Explanation, "1 of 3 witnesses") || !slices.Equal(status.MissingVoters, []signing.PublicKey{c.getKey(1), c.getKey(2)}) {
			t.Errorf("status=%+v, expected a stall that names two witnesses", status)
		}
		c.start(1)
		c.saveFile(0, resumeTimeout)
	})
}

func TestSilentWitnessIsReplacedAfterTheTakeoverDelay(t *testing.T) {
	runCluster(t, 1, 5, nil, func(c *cluster) {
		c.waitForWitnesses(10*time.Second, 1, 2, 3)
		c.servers[2].stop()
		time.Sleep(c.archive.Genesis.Policy.TakeoverDelay - 5*time.Second)
		c.waitForWitnesses(time.Second, 1, 2, 3)
		c.servers[4].follower.Notify(c.getKey(0), c.servers[0].ledger.Current().Header.Epoch) // The cluster has no gossip.
		c.waitForWitnesses(10*time.Second, 1, 3, 4)
	})
}

func TestWitnessCanLeaveWithoutStoppingSaves(t *testing.T) {
	var isDraining, isExcluded atomic.Bool
	configure := func(_ int, config *Config) {
		setAuditStatus(config, func(serverIndex int) AuditStatus {
			return AuditStatus{IsDraining: isDraining.Load(), IsExcluded: serverIndex == 1 && isExcluded.Load()}
		})
	}
	for name, leave := range map[string]func(*cluster){
		"drain":   func(*cluster) { isDraining.Store(true) },
		"removal": func(c *cluster) { c.removeServer(1) },
		// The witness does not help to certify the evidence against it.
		"exclusion": func(c *cluster) { c.servers[1].stop(); isExcluded.Store(true) },
	} {
		t.Run(name, func(t *testing.T) {
			isDraining.Store(false)
			isExcluded.Store(false)
			runCluster(t, 1, 2, configure, func(c *cluster) {
				c.waitForWitnesses(10*time.Second, 1)
				leave(c)
				c.waitForWitnesses(resumeTimeout)
				c.servers[1].stop()
				c.saveFile(0, noTimeout)
			})
		})
	}
}

func TestWitnessStoresALargeChangeWithoutAFetch(t *testing.T) {
	var sentBytes atomic.Int64
	runCluster(t, 1, 2, limitUplinks(2<<20, &sentBytes), func(c *cluster) {
		c.waitForWitnesses(10*time.Second, 1)
		time.Sleep(time.Second) // A witness that is still in Restart fetches the lock that it is told of.
		change := c.newLargeChange(3000)
		c.submit(0, change, resumeTimeout)
		if copyCount := int(sentBytes.Load()) / len(signing.Encode(change)); copyCount != 1 {
			t.Errorf("copyCount=%d, expected 1", copyCount)
		}
	})
}

// A snapshot that has a witness certifies nothing while it is isolated, and continues the archive once it is not.
func TestIsolatedSnapshotForks(t *testing.T) {
	runCluster(t, 1, 2, nil, func(c *cluster) {
		c.waitForWitnesses(10*time.Second, 1)
		snapshot := c.copyServer(0)
		c.saveFile(0, resumeTimeout)
		saved := c.servers[0].ledger.Current().Header
		c.servers[0].stop()
		c.mesh.SetFilter(func(_, _ signing.PublicKey, _ string) bool { return false })
		c.servers[0] = snapshot
		c.start(0)
		c.requireNoSave(0, time.Hour)
		c.mesh.SetFilter(func(_, _ signing.PublicKey, _ string) bool { return true })
		c.saveFile(0, time.Minute)
		if actual, err := snapshot.ledger.Certificate(saved.Epoch); err != nil || actual.Header != saved {
			t.Errorf("Certificate(%d) = %+v, %v, expected the saved header", saved.Epoch, actual.Header, err)
		}
	})
}

// No protocol can tell this snapshot from a restart. It waits for the restore delay, and then forks.
func TestSnapshotOfTheOnlyServerForksAfterTheRestoreDelay(t *testing.T) {
	runCluster(t, 1, 1, nil, func(c *cluster) {
		c.saveFile(0, noTimeout)
		time.Sleep(c.archive.Genesis.Policy.EpochInterval / 2)
		snapshot := c.copyServer(0)
		c.saveFile(0, noTimeout) // A prompt restart has no delay.
		saved := c.servers[0].ledger.Current().Header
		c.servers[0].stop()
		time.Sleep(c.archive.Genesis.Policy.EpochInterval / 2)
		c.servers[0] = snapshot
		c.start(0)
		c.requireNoSave(0, c.archive.Genesis.Policy.EpochInterval/2-time.Second)
		c.saveFile(0, resumeTimeout)
		c.saveFile(0, noTimeout)
		if actual, err := snapshot.ledger.Certificate(saved.Epoch); err != nil || actual.Header == saved {
			t.Errorf("Certificate(%d) = %+v, %v, expected another header", saved.Epoch, actual.Header, err)
		}
	})
}
