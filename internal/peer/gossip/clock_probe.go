package gossip

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

func (s *Service) sampleClock(peer signing.PublicKey, response ExchangeResponse, sentAt time.Time) {
	s.clock.addSample(s.config.Ledger.Current().Members, peer, time.UnixMilli(response.UnixMilli), sentAt)
}

// runClockProbes samples voters while exchanges with the neighbors reach too few of them.
func (s *Service) runClockProbes(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-wakeup.AfterTick(s.exchangeInterval):
		}
		s.clock.removeUnreachable(s.config.Network.IsReachable)
		var probes sync.WaitGroup
		for _, voter := range s.selectClockProbes() {
			probes.Go(func() { s.probeClock(ctx, voter) })
		}
		probes.Wait()
	}
}

// selectClockProbes keeps a few samples recent, with at most one request per attestation interval on
// average. A voter also samples nearly every other voter, since the faulty ones can be most of a few.
func (s *Service) selectClockProbes() []signing.PublicKey {
	voters := s.config.Ledger.Current().Members.VoterSet()
	selectReachable := func(unsampled []signing.PublicKey, maxCount int) []signing.PublicKey {
		unsampled = slices.DeleteFunc(unsampled, func(voter signing.PublicKey) bool { return !s.config.Network.IsReachable(voter) })
		shuffleKeys(unsampled)
		return unsampled[:max(0, min(len(unsampled), maxCount))]
	}
	if slices.Contains(voters, s.self) {
		if selected := selectReachable(s.clock.listUnsampled(voters, sampleLifetime/2), maxRequiredClockCount); len(selected) == maxRequiredClockCount {
			return selected
		}
	}
	targetCount := min(len(voters), maxRequiredClockCount)
	unsampled := s.clock.listUnsampled(voters, time.Duration(targetCount)*s.config.Policy.AttestationInterval)
	return selectReachable(unsampled, targetCount-(len(voters)-len(unsampled)))
}

// probeClock reads a peer's clock with an exchange whose empty digest asks for no attestation.
func (s *Service) probeClock(ctx context.Context, peer signing.PublicKey) {
	ctx, cancel := context.WithTimeout(ctx, maxSampleRoundTrip)
	defer cancel()
	state := s.config.Ledger.Current()
	_, reportsHash := s.reports.summarize()
	request, startedAt := ExchangeRequest{Epoch: state.Header.Epoch, Digest: []byte{}, ReportsHash: reportsHash}, time.Now()
	if response, _, err := s.callExchange(ctx, peer, request, len(state.Members.Servers)); err == nil {
		s.sampleClock(peer, response, startedAt)
	} else {
		s.clock.removeSample(peer)
	}
}
