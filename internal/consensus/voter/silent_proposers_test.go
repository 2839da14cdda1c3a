package voter

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/epoch"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

const (
	// silentProposersTimeout is the default timeout of publish.
	silentProposersTimeout = 45 * time.Second
	// pausedLinkTimeout is about how long the transport takes to close the link of a paused peer.
	pausedLinkTimeout = 12 * time.Second
)

// measureSilentProposers returns the duration of a save among 10 voters. Three successive proposers name the largest
// size, and then send and answer nothing. Their links fail after linkTimeout. If that is 0, they still answer probes.
func measureSilentProposers(t *testing.T, linkTimeout time.Duration) (elapsed time.Duration) {
	const voterCount, silentCount = 10, 3
	var isArmed atomic.Bool
	var proposerCount atomic.Int64
	var silentSince sync.Map
	measureSilence := func(key signing.PublicKey) time.Duration {
		if since, isSilent := silentSince.Load(key); isSilent {
			return time.Since(since.(time.Time))
		}
		return 0
	}
	configure := func(_ int, config *Config) {
		key := config.Key.Public()
		isSelected := sync.OnceValue(func() bool { return proposerCount.Add(1) <= silentCount })
		rewrite := func(_ signing.PublicKey, message *epoch.Message) []*epoch.Message {
			if measureSilence(key) > 0 {
				return nil
			}
			if message.Kind == epoch.KindProposal && isArmed.Load() && isSelected() {
				message.ChangeSet, message.ChangeSetBytes = nil, epoch.MaxChangeSetBytes
				silentSince.LoadOrStore(key, time.Now())
			} else if _, isSilent := silentSince.Load(key); isSilent {
				return nil
			}
			return []*epoch.Message{message}
		}
		wrap := func(_ string, handler transport.Handler) transport.Handler {
			return func(ctx context.Context, from signing.PublicKey, request []byte) ([]byte, error) {
				if silence := measureSilence(key); silence > 0 && linkTimeout > 0 {
					select {
					case <-time.After(linkTimeout - silence):
					case <-ctx.Done():
					}
					return nil, transport.ErrUnreachable
				}
				return handler(ctx, from, request)
			}
		}
		config.Network = interceptingNetwork{Network: config.Network, rewrite: rewrite, wrap: wrap}
	}
	runCluster(t, voterCount, voterCount, configure, func(c *cluster) {
		c.saveFile(0, noTimeout)
		c.saveFile(0, noTimeout)
		time.Sleep(time.Second)
		c.mesh.SetFilter(func(from, to signing.PublicKey, _ string) bool {
			return linkTimeout == 0 || max(measureSilence(from), measureSilence(to)) < linkTimeout
		})
		isArmed.Store(true)
		startedAt := time.Now()
		c.saveFile(c.findProposer(silentCount), 10*time.Minute)
		elapsed = time.Since(startedAt)
		if count := proposerCount.Load(); count <= silentCount {
			c.t.Errorf("proposerCount=%d, expected more than silentCount=%d", count, silentCount)
		}
	})
	return elapsed
}

func TestPausedProposersOfALargeChangeAreSkipped(t *testing.T) {
	if elapsed := measureSilentProposers(t, pausedLinkTimeout); elapsed >= silentProposersTimeout {
		t.Errorf("elapsed=%v, expected less than %v", elapsed, silentProposersTimeout)
	}
}

func TestThirdSilentProposerGetsASmallAllowance(t *testing.T) {
	if elapsed := measureSilentProposers(t, 0); elapsed >= silentProposersTimeout {
		t.Errorf("elapsed=%v for a small save, expected less than %v", elapsed, silentProposersTimeout)
	}
}
