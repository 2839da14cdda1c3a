package catchup

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// The limit on the comparisons that notices cause. One with any server of the other history suffices.
const (
	haltNoticesPerSecond = 1
	haltNoticeBurst      = 4
)

// announceHalt asks a server of each operator to compare histories, when this one halts for a fork and then
// periodically. The other side may otherwise go on saving until its own random comparison meets this side.
func (s *Service) announceHalt(ctx context.Context) {
	for {
		var repeat <-chan time.Time
		if halt := s.halts.get(); halt.isHalted(s.getEpoch()) && !halt.AwaitsAcceptance {
			var calls errgroup.Group
			calls.SetLimit(concurrentPollCount)
			for _, peer := range s.pickPeers(membership.MaxOperatorCount) {
				calls.Go(func() error {
					ctx, cancel := context.WithTimeout(ctx, comparisonTimeout)
					defer cancel()
					_, err := s.network.Call(ctx, peer, haltedMethod, signing.Encode(s.getStatus()))
					return err
				})
			}
			_ = calls.Wait() // The next round repeats a call that has failed.
			repeat = time.After(s.getComparisonInterval())
		}
		select {
		case <-ctx.Done():
			return
		case <-s.halted:
		case <-repeat:
		}
	}
}

// serveHaltNotice compares with peer, unless the ledger has its header. The notice itself proves nothing.
func (s *Service) serveHaltNotice(ctx context.Context, peer signing.PublicKey, data []byte) ([]byte, error) {
	notice, err := signing.Decode[status](data)
	if err != nil {
		return nil, err
	}
	state := s.ledger.Current()
	if (notice.Epoch > state.Header.Epoch || s.isOnOtherHistory(notice)) && s.halts.check(state.Header.Epoch) == nil && s.haltNoticeLimiter.Allow() {
		s.compareHistories(ctx, peer)
	}
	return nil, nil
}
