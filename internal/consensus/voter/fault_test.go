package voter

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/evidence"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

// interceptingNetwork lets a test replace a server's outgoing epoch messages and its handlers.
type interceptingNetwork struct {
	transport.Network
	rewrite func(to signing.PublicKey, message *epoch.Message) []*epoch.Message
	wrap    func(method string, handler transport.Handler) transport.Handler
}

func (n interceptingNetwork) Send(to signing.PublicKey, method string, data []byte) {
	message, err := epoch.ParseMessage(data)
	if method != MethodMessage || n.rewrite == nil || err != nil {
		n.Network.Send(to, method, data)
		return
	}
	for _, rewritten := range n.rewrite(to, message) {
		n.Network.Send(to, method, signing.Encode(rewritten))
	}
}

func (n interceptingNetwork) Handle(method string, options transport.Options, handler transport.Handler) {
	if n.wrap != nil {
		handler = n.wrap(method, handler)
	}
	n.Network.Handle(method, options, handler)
}

// runWithFaultyProposers makes the next faultyCount proposers of a settled mesh answer requests with
// respond, which returns false to pass one on, and saves a file through a server that does not vote.
func runWithFaultyProposers(t *testing.T, faultyCount uint64, timeout time.Duration, respond func(ctx context.Context, method string) ([]byte, bool)) {
	var isFaulty [11]atomic.Bool
	configure := func(serverIndex int, config *Config) {
		config.Network = interceptingNetwork{Network: config.Network, wrap: func(method string, handler transport.Handler) transport.Handler {
			return func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
				if isFaulty[serverIndex].Load() {
					if response, isHandled := respond(ctx, method); isHandled {
						return response, nil
					}
				}
				return handler(ctx, from, request)
			}
		}}
	}
	runCluster(t, len(isFaulty)-1, len(isFaulty), configure, func(c *cluster) {
		c.saveFile(1, noTimeout)
		time.Sleep(5 * time.Second)
		for roundOffset := range faultyCount {
			isFaulty[c.findProposer(roundOffset)].Store(true)
		}
		c.saveFile(1, timeout)
	})
}

func TestPausedProposersCostNoRoundTimeout(t *testing.T) {
	for _, pausedCount := range []uint64{1, 3} {
		runWithFaultyProposers(t, pausedCount, 2*noTimeout/3, func(ctx context.Context, _ string) ([]byte, bool) {
			<-ctx.Done()
			return nil, true
		})
	}
}

func TestChangeSurvivesACensoringProposer(t *testing.T) {
	runWithFaultyProposers(t, 1, 2*time.Second, func(_ context.Context, method string) ([]byte, bool) {
		return signing.Encode(epoch.Position{}), method == MethodSubmit
	})
}

func TestDoubleVoteYieldsEvidenceAndExclusion(t *testing.T) {
	const cheatIndex = 2
	resign := func(config *Config, message epoch.Message) *epoch.Message {
		vote := *message.Vote
		vote.Vote.HeaderHash[0]++
		if message.Header != nil {
			message.Header = new(*message.Header)
			message.Header.UnixMilli++
			vote.Vote.HeaderHash = message.Header.Hash()
		}
		vote.Signature, message.Vote = signing.Sign(config.Key, config.ArchiveID, vote.Vote).Signature, &vote
		return &message
	}
	var sentCount atomic.Int64
	for name, cheat := range map[string]func(*Config, *epoch.Message) []*epoch.Message{
		"two prepares to the proposer": func(config *Config, message *epoch.Message) []*epoch.Message {
			if message.Kind != epoch.KindVote || message.Vote.Vote.Type != certificate.Prepare {
				return []*epoch.Message{message}
			}
			return []*epoch.Message{message, resign(config, *message)}
		},
		"another proposal to one voter in three": func(config *Config, message *epoch.Message) []*epoch.Message {
			if message.Kind == epoch.KindProposal && sentCount.Add(1)%3 == 0 {
				message = resign(config, *message)
			}
			return []*epoch.Message{message}
		},
	} {
		t.Run(name, func(t *testing.T) {
			var reported atomic.Pointer[evidence.Evidence]
			configure := func(serverIndex int, config *Config) {
				config.SubmitEvidence = func(proof evidence.Evidence) error { reported.Store(&proof); return nil }
				if serverIndex == cheatIndex {
					config.Network = interceptingNetwork{Network: config.Network, rewrite: func(_ signing.PublicKey, message *epoch.Message) []*epoch.Message {
						return cheat(config, message)
					}}
				}
			}
			runCluster(t, 4, 4, configure, func(c *cluster) {
				// Every voter abstains at the start of epochs 1 and 2, and then proposes once in 4 epochs.
				for range 6 {
					c.saveFile(0, 5*time.Second)
				}
				time.Sleep(time.Second)
				if reported.Load() == nil {
					t.Fatal("no evidence after 6 epochs")
				}
				if finding, err := reported.Load().Verify(c.archive.ID); err != nil || finding.Server != c.getKey(cheatIndex) {
					t.Fatalf("Verify() = %+v, %v, expected a finding against server %d", finding, err, cheatIndex)
				}
				for _, s := range c.servers {
					s.Enqueue(changeset.Change{Evidence: reported.Load()})
				}
				c.waitUntil("the cheat has lost its vote", 3*time.Second, func() bool {
					return !slices.Contains(c.servers[0].ledger.Current().Voters, c.getKey(cheatIndex))
				})
				c.saveFile(0, 5*time.Second)
			})
		})
	}
}

func TestNoCommitLeavesWhileTheLockCannotBeSynced(t *testing.T) {
	const failingIndex = 1
	var commitCount atomic.Int64
	failure := &errorfs.Toggle{Injector: errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})}
	configure := func(serverIndex int, config *Config) {
		if serverIndex != failingIndex {
			return
		}
		config.FileSystem = errorfs.Wrap(config.FileSystem, failure)
		config.Network = interceptingNetwork{Network: config.Network, rewrite: func(_ signing.PublicKey, message *epoch.Message) []*epoch.Message {
			if message.Kind == epoch.KindDecision || (message.Vote != nil && message.Vote.Vote.Type == certificate.Commit) {
				commitCount.Add(1)
			}
			return []*epoch.Message{message}
		}}
	}
	runCluster(t, 4, 4, configure, func(c *cluster) {
		c.saveFile(0, noTimeout)
		time.Sleep(time.Second)
		failure.On()
		commitCount.Store(0)
		for range 4 {
			c.saveFile(0, 5*time.Second)
		}
		if status := c.servers[failingIndex].Status(); commitCount.Load() != 0 || !status.IsStalled {
			t.Fatalf("commitCount=%d status=%+v, expected no commit and a stall", commitCount.Load(), status)
		}
		failure.Off()
		c.servers[2].stop()
		c.saveFile(0, 10*time.Second)
	})
}
