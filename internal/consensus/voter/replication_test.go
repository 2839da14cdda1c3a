package voter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset/changesettest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// newLargeChange returns a publication of about fileCount kB.
func (c *cluster) newLargeChange(fileCount int) changeset.Change {
	c.fileCount++
	var operations []changeset.Operation
	for index := range fileCount {
		path := fmt.Sprintf("%s%d-%d", strings.Repeat(strings.Repeat("d", 230)+"/", 4), c.fileCount, index)
		operations = append(operations, changesettest.Add(path, []byte("content")))
	}
	return changesettest.Sign(c.archive, operations...)
}

func (c *cluster) activateReplication() {
	c.saveFile(0, noTimeout)
	for _, s := range c.servers {
		s.replicator.recordCongestion()
	}
	time.Sleep(time.Second)
}

func limitUplinks(bytesPerSecond int, sentBytes *atomic.Int64) func(int, *Config) {
	return func(_ int, config *Config) {
		config.Network = &congestedNetwork{Network: config.Network, bytesPerSecond: bytesPerSecond, sentBytes: sentBytes}
	}
}

// replaceHandlers returns a network on which replacement serves methods.
func replaceHandlers(network transport.Network, replacement transport.Handler, methods ...string) transport.Network {
	return interceptingNetwork{Network: network, wrap: func(method string, handler transport.Handler) transport.Handler {
		if slices.Contains(methods, method) {
			return replacement
		}
		return handler
	}}
}

func TestLargeChangeDelaysNoSmallOneOnSlowLinks(t *testing.T) {
	const bytesPerSecond, smallChangeTimeout = 125_000, 10 * time.Second
	var sentBytes atomic.Int64
	runCluster(t, 7, 7, limitUplinks(bytesPerSecond, &sentBytes), func(c *cluster) {
		c.saveFile(0, noTimeout)
		change, startedAt := c.newLargeChange(3000), time.Now()
		ctx, cancel := context.WithTimeout(context.Background(), 3*time.Minute)
		result := make(chan error, 1)
		go func() {
			defer cancel()
			_, err := c.servers[0].Submit(ctx, change)
			c.t.Logf("elapsed=%v copyCount=%d", time.Since(startedAt), int(sentBytes.Load())/len(signing.Encode(change)))
			result <- err
		}()
		for ; ctx.Err() == nil; time.Sleep(5 * time.Second) {
			c.saveFile(1, smallChangeTimeout)
		}
		if err := <-result; err != nil {
			c.t.Errorf("Submit(change of 3 MB): %v", err)
		}
	})
}

func TestReplicatedChangeIsProposedWithoutItsBytes(t *testing.T) {
	runCluster(t, 7, 7, nil, func(c *cluster) {
		c.activateReplication()
		c.mesh.SetFilter(func(_, _ signing.PublicKey, method string) bool { return method != MethodBulkMessage })
		c.submit(0, c.newLargeChange(100), 10*time.Second)
		time.Sleep(5 * time.Second)
		for index, s := range c.servers {
			if cachedCount := len(s.cache.listChanges()); cachedCount != 0 {
				c.t.Errorf("server %d: cachedCount=%d after the certificate, expected 0", index, cachedCount)
			}
		}
	})
}

var replicationMethods = []string{MethodSubmitByHash, MethodQueryChanges, MethodReplicate, MethodCompactProposal}

func failRequest(context.Context, signing.PublicKey, []byte) ([]byte, error) {
	return nil, errors.ErrUnsupported
}

func TestLargeChangeIsCertifiedWithoutReplication(t *testing.T) {
	answerQueries := func(flag byte) transport.Handler {
		return func(_ context.Context, _ signing.PublicKey, request []byte) ([]byte, error) {
			hashes, err := signing.Decode[[]signing.Hash](request)
			return slices.Repeat([]byte{flag}, len(hashes)), err
		}
	}
	for name, test := range map[string]struct {
		voterCount int
		handler    transport.Handler
		methods    []string
	}{
		"two voters that refuse every request":  {2, failRequest, replicationMethods},
		"four voters that refuse every request": {4, failRequest, replicationMethods},
		"every peer refuses copies":             {6, failRequest, []string{MethodReplicate}},
		"two voters claim every change":         {2, answerQueries(1), []string{MethodQueryChanges}},
		"every voter denies every change":       {7, answerQueries(0), []string{MethodQueryChanges}},
	} {
		t.Run(name, func(t *testing.T) {
			configure := func(serverIndex int, config *Config) {
				limitUplinks(125_000, new(atomic.Int64))(serverIndex, config)
				if serverIndex >= 7-test.voterCount {
					config.Network = replaceHandlers(config.Network, test.handler, test.methods...)
				}
			}
			runCluster(t, 7, 7, configure, func(c *cluster) {
				c.activateReplication()
				c.submit(0, c.newLargeChange(100), 2*time.Minute)
			})
		})
	}
}

func TestReplicatedChangeIsNotProposedWithoutASubmission(t *testing.T) {
	runCluster(t, 4, 4, nil, func(c *cluster) {
		c.activateReplication()
		change := c.newLargeChange(100)
		if _, err := c.servers[0].config.Network.Call(c.t.Context(), c.getKey(1), MethodReplicate, signing.Encode(SubmitRequest{Change: change})); err != nil {
			c.t.Fatal(err)
		}
		time.Sleep(10 * time.Second)
		for range 2 * len(c.servers) {
			c.saveFile(0, noTimeout)
		}
		for index, s := range c.servers {
			if err := s.ledger.CheckChange(change); err != nil || s.cache.findChange(change.Hash()) == nil {
				c.t.Errorf("server %d: CheckChange() = %v, expected a cached change that is not applied", index, err)
			}
		}
	})
}

func TestCacheEvictsFromTheLargestAccount(t *testing.T) {
	var cache changeCache
	addChange := func(id, signature byte, account int) *cachedChange {
		added := &cachedChange{hash: signing.Hash{id}, byteCount: changeset.MaxSetBytes, account: account}
		added.change.Files = &changeset.FileChange{}
		added.change.Files.Publication.Signature[0] = signature
		return cache.add(added)
	}
	first, _, third := addChange(255, 255, 0), addChange(254, 255, 1), addChange(253, 255, 1)
	for id := range byte(20) {
		addChange(id, id, 2)
	}
	if count := len(cache.listChanges()); count != maxCacheBytes/changeset.MaxSetBytes || cache.findChange(first.hash) != first || cache.findChange(third.hash) != nil {
		t.Errorf("count=%d, expected a full cache with the change of account 0 and no third variant of it", count)
	}
}

// measureWithheldProposals returns the durations, in ascending order, of 16 saves among four voters.
// One of them names the largest size in each proposal, and sends no change set.
func measureWithheldProposals(t *testing.T) (durations []time.Duration) {
	withholdChangeSet := func(_ signing.PublicKey, message *epoch.Message) []*epoch.Message {
		if message.Kind == epoch.KindChangeSet {
			return nil
		}
		if message.Kind == epoch.KindProposal {
			message.ChangeSet, message.ChangeSetBytes = nil, epoch.MaxChangeSetBytes
		}
		return []*epoch.Message{message}
	}
	configure := func(serverIndex int, config *Config) {
		if serverIndex == 1 {
			config.Network = interceptingNetwork{Network: config.Network, rewrite: withholdChangeSet}
		}
	}
	runCluster(t, 4, 4, configure, func(c *cluster) {
		for range 16 {
			startedAt := time.Now()
			c.saveFile(0, 2*time.Minute)
			durations = append(durations, time.Since(startedAt))
		}
	})
	slices.Sort(durations)
	return durations
}

func TestOnlyTheFirstWithheldProposalGetsATransferAllowance(t *testing.T) {
	durations := measureWithheldProposals(t)
	if durations[15] >= 4*time.Second || durations[14] >= 2*time.Second {
		t.Errorf("durations=%v, expected one below 4 s and the others below 2 s", durations)
	}
}

func TestOfflineProposersOfALargeChangeAreSkipped(t *testing.T) {
	const voterCount, crashCount, timeout = 10, 3, 10 * time.Second
	var isArmed atomic.Bool
	var crashedCount atomic.Int64
	var crashed sync.Map
	configure := func(_ int, config *Config) {
		key := config.Key.Public()
		shouldCrash := sync.OnceValue(func() bool { return crashedCount.Add(1) <= crashCount })
		config.Network = interceptingNetwork{Network: config.Network, rewrite: func(_ signing.PublicKey, message *epoch.Message) []*epoch.Message {
			if message.Kind == epoch.KindProposal && isArmed.Load() && shouldCrash() {
				message.ChangeSet, message.ChangeSetBytes = nil, epoch.MaxChangeSetBytes
				time.AfterFunc(time.Millisecond, func() { crashed.Store(key, true) })
			}
			return []*epoch.Message{message}
		}}
	}
	runCluster(t, voterCount, voterCount, configure, func(c *cluster) {
		c.saveFile(0, noTimeout)
		c.saveFile(0, noTimeout)
		time.Sleep(time.Second)
		c.mesh.SetFilter(func(from, to signing.PublicKey, _ string) bool {
			_, isSenderDown := crashed.Load(from)
			_, isReceiverDown := crashed.Load(to)
			return !isSenderDown && !isReceiverDown
		})
		isArmed.Store(true)
		c.saveFile(c.findProposer(crashCount), timeout)
		if count := crashedCount.Load(); count <= crashCount {
			c.t.Errorf("proposerCount=%d, expected more than crashCount=%d", count, crashCount)
		}
	})
}

// submitBesideStalledReceivers submits 3 MB while the next two proposers among seven voters answer no transfer.
func submitBesideStalledReceivers(t *testing.T) (elapsed time.Duration) {
	var isStalled [7]atomic.Bool
	configure := func(serverIndex int, config *Config) {
		config.Network = interceptingNetwork{Network: config.Network, wrap: func(method string, handler transport.Handler) transport.Handler {
			return func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
				if isStalled[serverIndex].Load() && (method == MethodBulkSubmit || method == MethodReplicate) {
					<-ctx.Done()
					return nil, ctx.Err()
				}
				return handler(ctx, from, request)
			}
		}}
	}
	runCluster(t, len(isStalled), len(isStalled), configure, func(c *cluster) {
		c.saveFile(0, noTimeout)
		c.saveFile(0, noTimeout)
		time.Sleep(time.Second)
		isStalled[c.findProposer(0)].Store(true)
		isStalled[c.findProposer(1)].Store(true)
		startedAt := time.Now()
		c.submit(c.findProposer(5), c.newLargeChange(3000), 3*time.Minute)
		elapsed = time.Since(startedAt)
	})
	return elapsed
}

func TestStalledReceiversDoNotBlockOtherTransfers(t *testing.T) {
	const publishTimeout = 45 * time.Second
	if elapsed := submitBesideStalledReceivers(t); elapsed >= publishTimeout {
		t.Errorf("elapsed=%v, expected less than %v", elapsed, publishTimeout)
	}
}
