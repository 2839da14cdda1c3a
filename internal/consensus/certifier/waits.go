package certifier

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/freshness"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// waitCollectionTimeout bounds the collection of acknowledgements. A client repeats a failed one.
const waitCollectionTimeout = 3 * time.Second

type waitsKey struct {
	epoch      uint64
	unixSecond int64
}

// WaitCollector collects acknowledgements for commands.
type WaitCollector struct {
	config  Config
	tasks   *taskGroup
	flights flightCache[waitsKey, *freshness.Waits]
}

// CollectWaits returns a quorum's acknowledgements of the ledger's epoch. The calls of one second
// share a collection, since anybody may ask. The caller must not modify the result.
func (w *WaitCollector) CollectWaits(ctx context.Context) (*freshness.Waits, error) {
	state := w.config.Ledger.Current()
	collect := func(ctx context.Context) (*freshness.Waits, error) { return w.collectShares(ctx, state) }
	return w.flights.joinFlight(w.tasks, waitsKey{state.Header.Epoch, time.Now().Unix()}, collect).waitForResult(ctx)
}

func (w *WaitCollector) collectShares(ctx context.Context, state *ledger.State) (*freshness.Waits, error) {
	ctx, cancel := context.WithTimeout(ctx, waitCollectionTimeout)
	defer cancel()
	waits := &freshness.Waits{Epoch: state.Header.Epoch, VoterSetHash: state.Header.NextVoterSetHash}
	for index, response := range callVoters[acknowledgeResponse](ctx, w.config.Network, state.Voters, MethodAcknowledge, waits.Epoch) {
		acknowledgement := freshness.Acknowledgement{Epoch: waits.Epoch, VoterSetHash: waits.VoterSetHash, WaitMilli: response.WaitMilli}
		if _, err := signing.Assemble(state.Voters[index], acknowledgement, response.Signature).Verify(w.config.Ledger.ArchiveID()); err != nil {
			continue
		}
		waits.Shares = append(waits.Shares, freshness.WaitShare{VoterIndex: uint32(index), WaitMilli: response.WaitMilli, Signature: response.Signature})
		if len(waits.Shares) == state.Voters.QuorumSize() {
			slices.SortFunc(waits.Shares, func(a, b freshness.WaitShare) int { return cmp.Compare(a.VoterIndex, b.VoterIndex) })
			return waits, nil
		}
	}
	return nil, fmt.Errorf("voterCount=%d have acknowledged epoch=%d, and %d are needed", len(waits.Shares), waits.Epoch, state.Voters.QuorumSize())
}
