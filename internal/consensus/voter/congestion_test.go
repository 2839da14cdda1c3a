package voter

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// congestedNetwork gives a server an uplink that its bulk messages share in order. A probe's
// answer waits behind them for up to a second, as it does in a full socket buffer.
type congestedNetwork struct {
	transport.Network
	bytesPerSecond int
	sentBytes      *atomic.Int64
	mutex          sync.Mutex
	idleAt         time.Time
}

func (n *congestedNetwork) reserveUplink(byteCount int) time.Duration {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.sentBytes.Add(int64(byteCount))
	delay := max(0, time.Until(n.idleAt)) + time.Duration(byteCount)*time.Second/time.Duration(n.bytesPerSecond)
	n.idleAt = time.Now().Add(delay)
	return delay
}

func (n *congestedNetwork) Send(to signing.PublicKey, method string, data []byte) {
	if method != MethodBulkMessage {
		n.Network.Send(to, method, data)
		return
	}
	time.AfterFunc(n.reserveUplink(len(data)), func() { n.Network.Send(to, method, data) })
}

func (n *congestedNetwork) Call(ctx context.Context, to signing.PublicKey, method string, data []byte) ([]byte, error) {
	if method == MethodBulkSubmit || method == MethodReplicate {
		select {
		case <-time.After(n.reserveUplink(len(data))):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return n.Network.Call(ctx, to, method, data)
}

func (n *congestedNetwork) Handle(method string, options transport.Options, handler transport.Handler) {
	n.Network.Handle(method, options, func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
		if method == MethodProbe {
			_ = wakeup.Sleep(ctx, min(n.reserveUplink(0), time.Second)) // The handler sees the end of ctx.
		}
		return handler(ctx, from, request)
	})
}

// TestBulkChangesAreCertifiedOverCongestedLinks scales down a livelock of 150 voters: a proposal
// takes several round timeouts to upload, and its proposer answers probes late meanwhile.
func TestBulkChangesAreCertifiedOverCongestedLinks(t *testing.T) {
	const voterCount, changeCount, bytesPerSecond = 9, 12, 150_000
	var sentBytes atomic.Int64
	configure := func(_ int, config *Config) {
		config.Network = &congestedNetwork{Network: config.Network, bytesPerSecond: bytesPerSecond, sentBytes: &sentBytes}
	}
	runCluster(t, voterCount, voterCount, configure, func(c *cluster) {
		c.saveFile(0, noTimeout)
		c.mesh.SetDelay(40 * time.Millisecond)
		var submitters sync.WaitGroup
		startedAt, changeBytes := time.Now(), 0
		for changeIndex := range changeCount {
			var operations []changeset.Operation
			for index := range 60 {
				path := fmt.Sprintf("%s%d-%d", strings.Repeat(strings.Repeat("d", 230)+"/", 3), changeIndex, index)
				operations = append(operations, changesettest.Add(path, []byte(path)))
			}
			change := changesettest.Sign(c.archive, operations...)
			changeBytes += len(signing.Encode(change))
			submitters.Go(func() {
				ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
				defer cancel()
				if _, err := c.servers[changeIndex%voterCount].Submit(ctx, change); err != nil {
					t.Errorf("Submit(change %d): %v", changeIndex, err)
				}
			})
		}
		submitters.Wait()
		copyCount := int(sentBytes.Load()) / changeBytes
		t.Logf("elapsed=%v copyCount=%d status=%+v", time.Since(startedAt), copyCount, c.servers[0].Status())
		if copyCount > 4*voterCount {
			t.Errorf("copyCount=%d of each change, expected at most 4 for each voter", copyCount)
		}
	})
}

func TestReplicationQueriesEachPairABoundedNumberOfTimes(t *testing.T) {
	const voterCount = 10
	var sentBytes, queryCount, proposalCopyCount atomic.Int64
	configure := func(serverIndex int, config *Config) {
		limitUplinks(125_000, &sentBytes)(serverIndex, config)
		config.Network = interceptingNetwork{Network: config.Network, wrap: func(method string, handler transport.Handler) transport.Handler {
			return func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
				if method == MethodQueryChanges {
					queryCount.Add(1)
				} else if message, err := epoch.ParseMessage(request); method == MethodMessage && err == nil && message.ChangeSetBytes > epoch.MaxInlineBytes {
					proposalCopyCount.Add(1)
				}
				return handler(ctx, from, request)
			}
		}}
	}
	runCluster(t, voterCount, voterCount, configure, func(c *cluster) {
		c.activateReplication()
		c.submit(0, c.newLargeChange(300), 5*time.Minute)
		// Each failed proposal makes every voter ask once more.
		proposalCount := proposalCopyCount.Load() / (voterCount - 1)
		t.Logf("queryCount=%d proposalCount=%d", queryCount.Load(), proposalCount)
		if actual := queryCount.Load(); actual == 0 || actual > (1+proposalCount)*voterCount*(voterCount-1) {
			t.Errorf("queryCount=%d, expected at most 1+proposalCount for each ordered pair of %d voters", actual, voterCount)
		}
	})
}

func TestStalledVotersAskOnlyTheMissingOnes(t *testing.T) {
	const voterCount, stoppedCount = 10, 4
	runCluster(t, voterCount, voterCount, nil, func(c *cluster) {
		c.saveFile(0, noTimeout)
		for _, s := range c.servers[voterCount-stoppedCount:] {
			s.stop()
		}
		time.Sleep(2 * c.archive.Genesis.Policy.EpochInterval)
		var messageCount atomic.Int64
		c.mesh.SetFilter(func(_, to signing.PublicKey, method string) bool {
			if index, _ := c.getMembers().FindServer(to); index < voterCount-stoppedCount && method == MethodMessage {
				messageCount.Add(1)
			}
			return true
		})
		time.Sleep(time.Minute)
		if actual := messageCount.Load(); actual != 0 || !c.servers[0].Status().IsStalled {
			t.Errorf("messageCount=%d among the running voters with status=%+v, expected a stall and none", actual, c.servers[0].Status())
		}
		c.start(voterCount - 1)
		c.saveFile(0, resumeTimeout)
	})
}

func TestSubmitterThatReachedNoVoterResumesWithItsLinks(t *testing.T) {
	for _, fileCount := range []int{1, 3000} {
		runCluster(t, 4, 8, nil, func(c *cluster) {
			const submitter = 1
			c.saveFile(submitter, noTimeout)
			time.Sleep(time.Second)
			c.mesh.SetFilter(func(from, to signing.PublicKey, _ string) bool {
				return from != c.getKey(submitter) && to != c.getKey(submitter)
			})
			const outage = 4 * time.Second
			time.AfterFunc(outage, func() { c.mesh.SetFilter(func(_, _ signing.PublicKey, _ string) bool { return true }) })
			c.submit(submitter, c.newLargeChange(fileCount), outage+resumeTimeout)
		})
	}
}
