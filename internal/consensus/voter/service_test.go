package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// noTimeout is shorter than a round timeout: a save within it has waited for no round timer.
const noTimeout = 900 * time.Millisecond

func runCluster(t *testing.T, operatorCount, serverCount int, configure func(int, *Config), test func(*cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, operatorCount, serverCount, configure)
		defer c.close()
		test(c)
	})
}

func TestMeshCertifiesFromAnEmptyArchiveWithoutARoundTimeout(t *testing.T) {
	for _, operatorCount := range []int{1, 2, 4, 7} {
		t.Run(fmt.Sprintf("operatorCount=%d", operatorCount), func(t *testing.T) {
			runCluster(t, operatorCount, 2*operatorCount, nil, func(c *cluster) {
				for serverIndex := range min(len(c.servers), 4) {
					c.saveFile(serverIndex, noTimeout)
				}
			})
		})
	}
}

func TestWholeMeshRecoversFromARestartWithoutARoundTimeout(t *testing.T) {
	runCluster(t, 4, 4, nil, func(c *cluster) {
		c.saveFile(0, noTimeout)
		for _, s := range c.servers {
			s.stop()
		}
		c.servers[3] = c.newServer()
		for serverIndex := range c.servers {
			c.start(serverIndex)
		}
		c.saveFile(1, noTimeout)
		c.saveFile(3, noTimeout)
	})
}

func TestOfflineProposersCostNoRoundTimeout(t *testing.T) {
	runCluster(t, 7, 8, nil, func(c *cluster) {
		c.saveFile(1, noTimeout)
		c.servers[3].stop()
		c.servers[5].stop()
		for range 8 {
			c.saveFile(1, noTimeout/3)
		}
	})
}

func TestIdleMeshSendsNothingBetweenEpochs(t *testing.T) {
	runCluster(t, 4, 5, nil, func(c *cluster) {
		c.saveFile(1, noTimeout)
		time.Sleep(5 * time.Second)
		var messageCount atomic.Int64
		c.mesh.SetFilter(func(_, _ signing.PublicKey, method string) bool {
			if slices.Contains([]string{MethodMessage, MethodProbe, MethodWake, MethodSubmit}, method) {
				messageCount.Add(1)
			}
			return true
		})
		idleEpoch := c.servers[0].ledger.Current().Header.Epoch
		time.Sleep(50 * time.Second)
		if messageCount.Load() != 0 {
			t.Errorf("messageCount=%d while idle, expected 0", messageCount.Load())
		}
		time.Sleep(10 * time.Second)
		if actual := c.servers[0].ledger.Current().Header.Epoch; actual != idleEpoch+1 {
			t.Errorf("epoch=%d after one epoch interval, expected %d", actual, idleEpoch+1)
		}
	})
}

func TestNoQuorumKeepsTheEpochAndNamesTheMissingVoters(t *testing.T) {
	runCluster(t, 4, 4, nil, func(c *cluster) {
		c.saveFile(0, noTimeout)
		c.servers[2].stop()
		c.servers[3].stop()
		stalledEpoch, change := c.servers[0].ledger.Current().Header.Epoch, c.newFileChange()
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		if _, err := c.servers[0].Submit(ctx, change); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatalf("Submit without a quorum = %v, expected a timeout", err)
		}
		status := c.servers[0].Status()
		if !status.IsStalled || status.Epoch != stalledEpoch+1 || !slices.Equal(status.MissingVoters, []signing.PublicKey{c.getKey(2), c.getKey(3)}) {
			t.Errorf("Status() = %+v, expected a stall after epoch %d with voters 2 and 3 missing", status, stalledEpoch)
		}
		c.start(2)
		c.submit(0, change, 5*time.Second)
	})
}

func TestResubmissionSucceedsAndAConflictIsRejected(t *testing.T) {
	runCluster(t, 4, 5, nil, func(c *cluster) {
		change := c.newFileChange()
		firstEpoch := c.submit(0, change, noTimeout)
		if actual := c.submit(1, change, noTimeout); actual < firstEpoch {
			t.Errorf("resubmission returned epoch=%d, expected at least %d", actual, firstEpoch)
		}
		conflicting := changesettest.Sign(c.archive, changesettest.Add("files/1", []byte("other content")))
		_, err := c.servers[1].Submit(context.Background(), conflicting)
		if rejection, ok := errors.AsType[*changeset.Rejection](err); !ok || rejection.Code != changeset.CodeStale {
			t.Errorf("Submit(conflicting) = %v, expected code %q", err, changeset.CodeStale)
		}
	})
}

func TestConcurrentChangesShareEpochs(t *testing.T) {
	runCluster(t, 4, 6, nil, func(c *cluster) {
		c.saveFile(0, noTimeout)
		const changeCount = 18
		firstEpoch := c.servers[0].ledger.Current().Header.Epoch
		var submitters sync.WaitGroup
		for index := range changeCount {
			change := c.newFileChange()
			submitters.Go(func() {
				ctx, cancel := context.WithTimeout(context.Background(), noTimeout)
				defer cancel()
				if certifiedEpoch, err := c.servers[index%len(c.servers)].Submit(ctx, change); err != nil || certifiedEpoch > firstEpoch+4 {
					t.Errorf("Submit(change %d) = epoch %d, %v, expected at most epoch %d", index, certifiedEpoch, err, firstEpoch+4)
				}
			})
		}
		submitters.Wait()
	})
}

func TestLargeChangeSetPassesThroughRelays(t *testing.T) {
	runCluster(t, 7, 8, nil, func(c *cluster) {
		c.saveFile(1, noTimeout)
		var operations []changeset.Operation
		for index := range 500 {
			operations = append(operations, changesettest.Add(fmt.Sprintf("large/%d", index), fmt.Append(nil, index)))
		}
		change := changesettest.Sign(c.archive, operations...)
		if size := len(signing.Encode(change)); size <= epoch.MaxInlineBytes {
			t.Fatalf("changeBytes=%d, expected more than %d", size, epoch.MaxInlineBytes)
		}
		var mutex sync.Mutex
		copyCounts := map[signing.PublicKey]int{}
		c.mesh.SetFilter(func(from, _ signing.PublicKey, method string) bool {
			if method == MethodBulkMessage {
				mutex.Lock()
				defer mutex.Unlock()
				copyCounts[from]++
			}
			return true
		})
		c.submit(1, change, noTimeout)
		mutex.Lock()
		defer mutex.Unlock()
		if len(copyCounts) != 4 {
			t.Errorf("copies by sender = %v, expected the proposer and 3 relays", copyCounts)
		}
	})
}

func TestStandbyTakesOverFromAnUnverifiedVoter(t *testing.T) {
	var stoppedAt atomic.Pointer[time.Time]
	configure := func(_ int, config *Config) {
		setAuditStatus(config, func(serverIndex int) (status AuditStatus) {
			if since := stoppedAt.Load(); serverIndex == 0 && since != nil {
				status.UnverifiedFor = time.Since(*since)
			}
			return status
		})
	}
	runCluster(t, 4, 5, configure, func(c *cluster) {
		c.saveFile(1, noTimeout)
		c.servers[0].stop()
		stoppedAt.Store(new(time.Now()))
		takeoverDelay := c.archive.Genesis.Policy.TakeoverDelay
		isStandbyVoting := func() bool { return slices.Contains(c.servers[2].ledger.Current().Voters, c.getKey(1)) }
		time.Sleep(takeoverDelay - time.Second)
		if isStandbyVoting() {
			t.Fatalf("the standby votes before takeoverDelay=%v", takeoverDelay)
		}
		c.waitUntil("the standby votes", takeoverDelay/5, isStandbyVoting)
		// Three voters remain only if the standby is one of them.
		c.servers[2].stop()
		c.saveFile(1, 5*time.Second)
	})
}
