package catchup

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Errors of [Service.Refresh]. After either, the local epoch is still valid, but may not be the newest.
var (
	ErrNoPeer = publicerror.Errorf("no peer answered")
	ErrBehind = publicerror.Errorf("a newer epoch exists and is still being fetched")
)

var errStopped = errors.New("refresh: the catch-up service has stopped")

const (
	// refreshPeerCount and startPeerCount are the operators that one poll asks.
	refreshPeerCount = 3
	startPeerCount   = 8
	// pollTimeout bounds a poll. Once most peers have answered, the rest get stragglerDelay more.
	pollTimeout    = 1500 * time.Millisecond
	stragglerDelay = 20 * time.Millisecond
	// sparePeerDelay is how long a poll waits for most peers before it asks as many again.
	sparePeerDelay = 150 * time.Millisecond
	// claimTimeout is how long a claimed epoch is awaited without progress.
	claimTimeout = 1500 * time.Millisecond
	// minRefreshInterval bounds the peer traffic that requests for unknown epochs can cause.
	minRefreshInterval = 50 * time.Millisecond
)

// refresh is one poll, shared by every caller that arrived before it started.
type refresh struct {
	done chan struct{}
	err  error
}

// refreshQueue holds the refresh that has not started yet.
type refreshQueue struct {
	requested chan struct{}
	mutex     sync.Mutex
	next      *refresh
}

func (q *refreshQueue) requestRefresh() *refresh {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.next == nil {
		q.next = &refresh{done: make(chan struct{})}
		wakeup.Signal(q.requested)
	}
	return q.next
}

func (q *refreshQueue) takeRefresh() (taken *refresh) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken, q.next = q.next, nil
	return taken
}

// FindNewestEpoch asks a few voters for their epoch, after the call starts, and returns the newest certified
// one. That is the ledger's, or else [Service.NewerEpoch]. It is for a caller with a reason to expect a later
// epoch, and does not rule one out: only a freshness certificate does. Concurrent calls share a poll.
func (s *Service) FindNewestEpoch(ctx context.Context) (uint64, error) {
	if err := s.joinRefresh(ctx); err != nil && !errors.Is(err, ErrNoPeer) {
		return 0, err
	}
	return s.getKnownEpoch(), nil
}

// Refresh returns nil only if a peer has answered and the ledger has the newest epoch that a few
// voters know. It is for a voter, which must not mistake isolation for being current.
func (s *Service) Refresh(ctx context.Context) error {
	err := s.joinRefresh(ctx)
	if err == nil && !s.waitForEpoch(ctx, s.getKnownEpoch(), claimTimeout) {
		return ErrBehind
	}
	return err
}

func (s *Service) joinRefresh(ctx context.Context) error {
	if slices.Equal(s.ledger.Current().Voters, membership.VoterSet{s.self}) {
		return nil
	}
	pending := s.refreshes.requestRefresh()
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
		case <-s.ledger.Changed():
		case <-time.After(2 * s.ledger.Genesis().Policy.EpochInterval):
			s.poll(ctx, s.pickPeers(2*refreshPeerCount), refreshPeerCount)
		case <-s.refreshes.requested:
			pending, startedAt := s.refreshes.takeRefresh(), time.Now()
			answers := s.poll(ctx, s.pickPeers(2*refreshPeerCount), refreshPeerCount)
			switch pending.err = s.confirmClaims(ctx, answers); {
			case ctx.Err() != nil:
				pending.err = errStopped
			case len(answers) == 0:
				pending.err = ErrNoPeer
			}
			close(pending.done)
			_ = wakeup.Sleep(ctx, minRefreshInterval-time.Since(startedAt)) // The loop ends with ctx.
		}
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
			runningCount--
			if answer != nil {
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
	answer, err := callPeer[status](ctx, s, peer, statusMethod, statusRequest{})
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
