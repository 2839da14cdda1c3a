package voter

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

const (
	// maxBroadcastDuration bounds the time for which the copies of one change fill their sender's certified link.
	maxBroadcastDuration = 250 * time.Millisecond
	// minBroadcastTimeout covers the slow start of the smallest large change.
	minBroadcastTimeout = time.Second
)

// broadcast is the transfer of a large publication from the voter that received it to all others at once. It takes one hop, and overlaps
// the epoch in progress, while a proposer's relays take two within the round. See journal/publishing-at-the-limit.md.
type broadcast struct {
	// copies has, for each receiver, a channel that is closed when its transfer has ended.
	copies    map[signing.PublicKey]chan struct{}
	hasQuorum bool
}

// canBroadcast reports whether self is a voter whose certified link sends byteCount bytes to every other within maxBroadcastDuration.
func canBroadcast(state *ledger.State, self signing.PublicKey, byteCount int) bool {
	index, isMember := state.Members.FindServer(self)
	if !isMember || len(state.Voters) < 2 || !slices.Contains(state.Voters, self) {
		return false
	}
	sentBits := 8 * int64(byteCount) * int64(len(state.Voters)-1)
	return sentBits <= int64(state.Members.Servers[index].LinkMbit)*maxBroadcastDuration.Microseconds()
}

// broadcastChange sends request, a [SubmitRequest], to each other voter. It returns once a quorum has cached the change, or cannot
// within the time that a submission allows for one copy. The other transfers continue in calls, until ctx ends.
func broadcastChange(ctx context.Context, network transport.Network, state *ledger.State, self signing.PublicKey, request []byte, calls *sync.WaitGroup) broadcast {
	result, outcomes := broadcast{copies: map[signing.PublicKey]chan struct{}{}}, make(chan error, len(state.Voters))
	for _, voter := range state.Voters {
		if voter == self {
			continue
		}
		done := make(chan struct{})
		result.copies[voter] = done
		calls.Go(func() {
			defer close(done)
			_, err := network.Call(ctx, voter, MethodReplicate, request)
			outcomes <- err
		})
	}
	waitCtx, cancel := context.WithTimeout(ctx, minBroadcastTimeout+getSubmitTime(len(request)))
	defer cancel()
	missingCount := state.Voters.QuorumSize() - 1
	for pendingCount := len(result.copies); missingCount > 0 && pendingCount >= missingCount; pendingCount-- {
		select {
		case err := <-outcomes:
			if err == nil {
				missingCount--
			}
		case <-waitCtx.Done():
			return result
		}
	}
	result.hasQuorum = missingCount == 0
	return result
}

// waitForCopy returns once no transfer to voter is in progress, so that a submission neither overtakes nor repeats it.
func (b broadcast) waitForCopy(ctx context.Context, voter signing.PublicKey) {
	if done := b.copies[voter]; done != nil {
		select {
		case <-done:
		case <-ctx.Done():
		}
	}
}
