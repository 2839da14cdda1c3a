package catchup

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/wakeup"
)

// Errors of [Service.Refresh]. After either, the local epoch is still valid, but may not be the newest.
var (
	// ErrNoPeer is the only error after which a caller may answer from the local epoch.
	ErrNoPeer = errors.New("no peer answered")
	ErrBehind = errors.New("a newer epoch exists and is still being fetched")
)

var errStopped = errors.New("refresh: the catch-up service has stopped")

const (
	// refreshPeerCount and startPeerCount are the operators that one poll asks.
	refreshPeerCount = 3
	startPeerCount   = 8
	// largeRefreshPeerCount applies under a large quorum, where up to a third of the voters lag behind each epoch.
	largeRefreshPeerCount = 7
	// pollTimeout bounds a poll. Once most peers have answered, the rest get stragglerDelay more.
	pollTimeout    = 1500 * time.Millisecond
	stragglerDelay = 20 * time.Millisecond
	// sparePeerDelay is how long a poll waits for most peers before it asks as many again.
	sparePeerDelay = 150 * time.Millisecond
	// claimTimeout is how long a claimed epoch is awaited without progress.
	claimTimeout = 1500 * time.Millisecond
	// proposalTimeout is how long a refresh waits for an epoch that voters are still signing.
	proposalTimeout      = 1500 * time.Millisecond
	proposalPollInterval = 50 * time.Millisecond
	// minRefreshInterval bounds the peer traffic that requests for missing files can cause.
	minRefreshInterval = 5 * time.Millisecond

	startRetryInterval = 100 * time.Millisecond
	// After partialStartDelay, answers from servers that are themselves starting suffice. After
	// isolatedStartDelay no answer is needed, unless the ledger is empty.
	partialStartDelay  = time.Second
	isolatedStartDelay = 5 * time.Second
	// maxStartFetchCount bounds the polls that find a newer epoch, since a busy archive always has one.
	maxStartFetchCount = 3
)

// refresh is one poll, shared by every caller that arrived before it started.
type refresh struct {
	done chan struct{}
	err  error
}

// Refresh asks a few voters for their epoch, after the call starts, and waits for the newest one.
// Call it before answering "not found", so that a file is readable everywhere once it is saved.
// Concurrent calls share a poll. It takes one round trip if nothing is newer, and a few seconds at most:
// if too few peers answer, it polls again for isolationTimeout.
func (s *Service) Refresh(ctx context.Context) error {
	s.refreshMutex.Lock()
	if s.nextRefresh == nil {
		s.nextRefresh = &refresh{done: make(chan struct{})}
		wakeup.Signal(s.refreshRequested)
	}
	pending := s.nextRefresh
	s.refreshMutex.Unlock()
	select {
	case <-pending.done:
		return pending.err
	case <-s.stopped:
		return errStopped
	case <-ctx.Done():
		return ctx.Err()
	}
}

// serveRefreshes also polls when two epoch intervals pass without an epoch, in case hints were lost.
func (s *Service) serveRefreshes(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
			return
		case <-s.ledger.Changed():
			continue
		case <-s.refreshRequested:
		case <-time.After(2 * s.ledger.Genesis().Policy.EpochInterval):
		}
		s.refreshMutex.Lock()
		pending := s.nextRefresh
		s.nextRefresh = nil
		s.refreshMutex.Unlock()
		startedAt := time.Now()
		if pending == nil {
			s.poll(ctx, s.pickPeers(2*refreshPeerCount), refreshPeerCount)
		} else {
			pending.err = s.refreshUntilConfirmed(ctx)
			close(pending.done)
		}
		_ = wakeup.Sleep(ctx, minRefreshInterval-time.Since(startedAt))
	}
}

// peerStatus is one answer to a poll.
type peerStatus struct {
	status
	peer signing.PublicKey
}

// poll asks the first peerCount candidates for their status, the rest if those are slow, and turns
// each later epoch into a hint.
func (s *Service) poll(ctx context.Context, candidates []signing.PublicKey, peerCount int) []peerStatus {
	var calls sync.WaitGroup
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer calls.Wait()
	defer cancel()
	peers := candidates[:min(peerCount, len(candidates))]
	results, runningCount := make(chan *peerStatus, len(candidates)), 0
	askPeers := func(peers []signing.PublicKey) {
		for _, peer := range peers {
			runningCount++
			calls.Go(func() { results <- s.fetchStatus(ctx, peer) })
		}
	}
	askPeers(peers)
	var answers []peerStatus
	var stragglerTimer <-chan time.Time
	for spareTimer := time.After(sparePeerDelay); runningCount > 0; {
		select {
		case answer := <-results:
			if runningCount--; answer != nil {
				answers = append(answers, *answer)
			}
		case <-spareTimer:
			if stragglerTimer == nil {
				askPeers(candidates[len(peers):])
			}
		case <-stragglerTimer:
			return answers
		}
		if stragglerTimer == nil && 2*len(answers) > len(peers) {
			stragglerTimer = time.After(stragglerDelay)
		}
	}
	return answers
}

func (s *Service) fetchStatus(ctx context.Context, peer signing.PublicKey) *peerStatus {
	answer, err := callPeer[status](ctx, s, peer, statusMethod, []bool{})
	if err != nil {
		return nil
	}
	s.Notify(peer, answer.Epoch)
	return &peerStatus{answer, peer}
}

func (s *Service) waitForEpoch(ctx context.Context, epoch uint64, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.ledger.WaitForEpoch(ctx, epoch) == nil
}

// waitUntilCurrent implements the condition of [Service.Ready]. It is false if ctx ended first.
func (s *Service) waitUntilCurrent(ctx context.Context) bool {
	for startedAt, fetchCount := time.Now(), 0; ctx.Err() == nil; {
		state, claimedEpoch, readyCount := s.ledger.Current(), uint64(0), 0
		answers := s.poll(ctx, s.pickPeers(2*startPeerCount), startPeerCount)
		for _, answer := range answers {
			if claimedEpoch = max(claimedEpoch, answer.Epoch); answer.IsReady {
				readyCount++
			}
		}
		s.awaitClaim(ctx, claimedEpoch)
		if s.ledger.Current() != state && fetchCount < maxStartFetchCount {
			fetchCount++
			continue
		}
		elapsed, epoch := time.Since(startedAt), s.getEpoch()
		switch {
		case epoch == 0 && claimedEpoch > 0 && elapsed < isolatedStartDelay:
		case readyCount >= min(2, max(1, state.Members.StoringOperatorCount()-1)),
			len(answers) > 0 && elapsed >= partialStartDelay,
			epoch > 0 && elapsed >= isolatedStartDelay,
			len(state.Members.Servers) == 1 && state.Members.Servers[0].Key == s.self:
			return ctx.Err() == nil
		}
		_ = wakeup.Sleep(ctx, min(max(startRetryInterval, elapsed/10), isolatedStartDelay))
	}
	return false
}

// awaitClaim waits for epoch while an import runs or the ledger advances, for no more steps than
// a true claim needs.
func (s *Service) awaitClaim(ctx context.Context, epoch uint64) {
	for epochCount := 0; ctx.Err() == nil && epochCount <= maxReplayedEpochCount; {
		current := s.getEpoch()
		switch {
		case current >= epoch:
			return
		case s.waitForEpoch(ctx, current+1, claimTimeout):
			epochCount++
		case s.importCount.Load() == 0:
			return
		}
	}
}
