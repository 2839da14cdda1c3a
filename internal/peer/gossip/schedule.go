package gossip

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// catchUpSpeedup divides the exchange interval while exchanges name unknown servers,
	// or urgent attestations are too many to forward.
	catchUpSpeedup = 8
	// maxOpenExchangeCount leaves a slot for every peer, so that silent ones cannot use them all.
	maxOpenExchangeCount = neighborCount + bootstrapBatchSize
	// syncPeerCount is the number of peers that answer before a starting node counts as synced.
	syncPeerCount = 3
	// The time after which fewer peers suffice, and that after which none does.
	partialSyncTimeout = 500 * time.Millisecond
	syncTimeout        = 3 * time.Second
	// refreshRounds is the number of exchange intervals between draws of the neighbors.
	refreshRounds = 4
)

// scheduler decides when, and with whom, the next exchange starts. One goroutine owns it.
type scheduler struct {
	service   *Service
	startedAt time.Time
	// delay doubles after each exchange, up to the exchange interval.
	delay       time.Duration
	refreshedAt time.Time
	// open holds the start times of the running exchanges.
	open map[signing.PublicKey]time.Time
	// answered holds the peers that answered. It is nil once the service is synced.
	answered map[signing.PublicKey]bool
}

func (s *Service) runExchanges(ctx context.Context) {
	var exchanges sync.WaitGroup
	defer exchanges.Wait()
	minDelay := s.exchangeInterval / catchUpSpeedup
	d := scheduler{service: s, startedAt: time.Now(), delay: minDelay, open: map[signing.PublicKey]time.Time{}, answered: map[signing.PublicKey]bool{}}
	results := make(chan exchangeResult, maxOpenExchangeCount)
	timer := time.NewTimer(time.Nanosecond) // Not 0, for the reason in wakeup.Sleep.
	defer timer.Stop()
	startExchange := func(peer signing.PublicKey) {
		d.open[peer] = time.Now()
		exchanges.Go(func() { s.exchange(ctx, peer, func(result exchangeResult) { results <- result }) })
	}
	for {
		isBehind := false
		select {
		case <-ctx.Done():
			return
		case <-s.peersChanged:
			isBehind = true
		case <-s.pushes.overflow:
			isBehind = true
		case peer := <-s.introductions:
			d.refreshedAt = (time.Time{})
			if d.canStart(peer) {
				startExchange(peer)
			}
		case result := <-results:
			delete(d.open, result.peer)
			if result.err != nil {
				d.refreshedAt = time.Time{}
			} else if d.answered != nil {
				d.answered[result.peer] = true
			}
			isBehind = result.isBehind
		case <-timer.C:
			isBehind = s.clock.detectStep()
			if peer, found := d.choosePeer(); found {
				startExchange(peer)
			}
			if d.answered == nil {
				d.delay = min(2*d.delay, s.exchangeInterval)
			}
			timer.Reset(d.delay*7/8 + rand.N(d.delay/4+1))
		}
		if isBehind && d.delay > minDelay {
			d.delay = minDelay
			timer.Reset(minDelay)
		}
		d.checkSynced()
	}
}

func (d *scheduler) choosePeer() (signing.PublicKey, bool) {
	s := d.service
	for _, startedAt := range d.open {
		// A second exchange would fetch the same attestations, and add to whatever delays the first.
		if d.answered == nil && time.Since(startedAt) < s.exchangeInterval/2 {
			return signing.PublicKey{}, false
		}
	}
	if d.delay < s.exchangeInterval || time.Since(d.refreshedAt) > refreshRounds*s.exchangeInterval {
		d.refreshedAt = time.Now()
		round := uint64(time.Since(d.startedAt) / s.exchangeInterval)
		neighbors := s.chooser.choose(s.config.Ledger.Current().Members, round, s.reports.isExcluded)
		if len(neighbors) < neighborCount {
			for _, key := range s.listUnknownPeers() {
				if len(neighbors) < neighborCount && s.config.Network.IsReachable(key) {
					neighbors = append(neighbors, key)
				}
			}
		}
		s.peers.setNeighbors(neighbors)
	}
	for range neighborCount {
		if peer, found := s.peers.takeTurn(); found && d.canStart(peer) {
			return peer, true
		}
	}
	return signing.PublicKey{}, false
}

func (d *scheduler) canStart(peer signing.PublicKey) bool {
	return d.open[peer].IsZero() && len(d.open) < maxOpenExchangeCount
}

func (d *scheduler) checkSynced() {
	if d.answered == nil {
		return
	}
	elapsed, peerCount := time.Since(d.startedAt), len(d.service.config.Ledger.Current().Members.Servers)-1
	isAlone := peerCount == 0 && len(d.service.config.BootstrapURLs) == 0
	if isAlone || len(d.answered) >= syncPeerCount || ((len(d.answered) > 0 || peerCount == 0) && elapsed > partialSyncTimeout) || elapsed > syncTimeout {
		d.service.config.Logger.Info("gossip synced", "peer_count", len(d.answered), "elapsed", elapsed)
		d.answered = nil
		close(d.service.synced)
	}
}
