package gossip

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// pushFanout reaches all but e^-6, or 0.25%, of the servers. Exchanges reach the rest.
	pushFanout = 6
	// pushesPerExchange bounds the rate of forwarding, which makes it batch under load.
	pushesPerExchange = 4
	pushBurst         = 4
	// advancesPerReportDelay sets the delay for an epoch that is not announced: at most 6 to 12 s under the default policy.
	advancesPerReportDelay = 5
	// forwardsPerInterval bounds the urgent attestations that a node forwards. Each costs it
	// pushFanout copies, so when many servers change at once, faster exchanges take over.
	forwardsPerInterval = 45
)

// pushQueue holds the indexes of the servers whose latest attestations await forwarding.
type pushQueue struct {
	mutex    sync.Mutex
	indexes  []int
	forwards *rate.Limiter
	// ready signals new indexes, and overflow an urgent attestation that was not forwarded.
	ready, overflow chan struct{}
}

func newPushQueue(interval time.Duration) pushQueue {
	return pushQueue{
		forwards: rate.NewLimiter(rate.Every(interval/forwardsPerInterval), forwardsPerInterval),
		ready:    make(chan struct{}, 1), overflow: make(chan struct{}, 1),
	}
}

func (s *Service) handlePush(_ context.Context, from signing.PublicKey, push Push) ([]byte, error) {
	accepted := s.acceptUpdates(from, push.Updates)
	if accepted.hasNewServer {
		wakeup.Signal(s.peersChanged)
	}
	if !push.Urgent {
		return nil, nil
	}
	members, now := s.config.Ledger.Current().Members, time.Now()
	s.pushes.mutex.Lock()
	defer s.pushes.mutex.Unlock()
	for _, index := range accepted.indexes {
		operatorIndex := members.Servers[index].OperatorIndex
		if s.budgets.urgentCount.isExhausted(operatorIndex, now) {
			continue
		}
		s.budgets.urgentCount.spend(operatorIndex, 1)
		if s.pushes.forwards.Allow() {
			s.pushes.indexes = append(s.pushes.indexes, index)
			wakeup.Signal(s.pushes.ready)
		} else {
			wakeup.Signal(s.pushes.overflow)
		}
	}
	return nil, nil
}

// runPushes forwards urgent attestations. Those that exceed one message are left to exchanges.
func (s *Service) runPushes(ctx context.Context) {
	limiter := rate.NewLimiter(rate.Every(s.exchangeInterval/pushesPerExchange), pushBurst)
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.pushes.ready:
		}
		if limiter.Wait(ctx) != nil {
			return
		}
		s.pushes.mutex.Lock()
		indexes := s.pushes.indexes
		s.pushes.indexes = nil
		s.pushes.mutex.Unlock()
		slices.Sort(indexes)
		push, byteCount := Push{Urgent: true}, 0
		for _, index := range slices.Compact(indexes) {
			if byteCount < maxUpdateBytes {
				update := newFullUpdate(index, s.store.get(index).verified)
				push.Updates, byteCount = append(push.Updates, update), byteCount+len(update.Data)+updateOverheadBytes
			}
		}
		if len(push.Updates) > 0 {
			s.sendPush(push)
		}
	}
}

func (s *Service) sendPush(push Push) { s.sendToPeers(MethodPush, signing.Encode(push)) }

// sendToPeers sends body to pushFanout random peers, and returns them.
func (s *Service) sendToPeers(method string, body []byte) []signing.PublicKey {
	peers := s.peers.sample(pushFanout)
	for _, peer := range peers {
		s.config.Network.Send(peer, method, body)
	}
	return peers
}

// announceEpochs tells some peers of the epochs that the ledger commits. Of those that only add
// files it announces one for each report delay: a server refreshes before it says "not found", and
// otherwise learns of them from exchanges. See journal/read-latency.md.
func (s *Service) announceEpochs(ctx context.Context) {
	var announcedAt time.Time
	changed := s.config.Ledger.Changed()
	for previous := s.config.Ledger.Current(); ; {
		select {
		case <-ctx.Done():
			return
		case <-changed:
		}
		changed = s.config.Ledger.Changed()
		state := s.config.Ledger.Current()
		s.advanceAt.Store(nil)
		isAddOnly := state.Header.Epoch-previous.Header.Epoch <= state.AddOnlyEpochCount
		if !isAddOnly || time.Since(announcedAt) >= attestation.ComputeReportDelay(state.Members, &s.config.Policy) {
			announcedAt = time.Now()
			s.sendToPeers(MethodEpoch, signing.Encode(EpochAnnouncement{state.Header.Epoch}))
		}
		previous = state
	}
}

// observeExchangedEpoch is observeEpoch for the epoch in an exchange. A server
// that does not vote ignores it for a random time after it first hears of a newer one. It so covers
// several epochs with one certificate, and not at the same moment as the other servers.
func (s *Service) observeExchangedEpoch(peer signing.PublicKey, epoch uint64) {
	state := s.config.Ledger.Current()
	if epoch <= state.Header.Epoch {
		return
	}
	minDelay := attestation.ComputeReportDelay(state.Members, &s.config.Policy) / advancesPerReportDelay
	if minDelay > 0 && !slices.Contains(state.Voters, s.self) {
		s.advanceAt.CompareAndSwap(nil, new(time.Now().Add(minDelay+rand.N(minDelay))))
		if advanceAt := s.advanceAt.Load(); advanceAt == nil || time.Now().Before(*advanceAt) {
			return
		}
	}
	s.observeEpoch(peer, epoch)
}

func (s *Service) handleEpoch(_ context.Context, from signing.PublicKey, announcement EpochAnnouncement) ([]byte, error) {
	s.observeEpoch(from, announcement.Epoch)
	return nil, nil
}

func (s *Service) observeEpoch(peer signing.PublicKey, epoch uint64) {
	if epoch > s.config.Ledger.Current().Header.Epoch {
		for _, callback := range s.onEpoch.list() {
			callback(peer, epoch)
		}
	}
}
