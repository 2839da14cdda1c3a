package catchup

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Errors of [Service.Refresh]. After either, the local epoch is still valid, but may not be the newest.
var (
	ErrNoPeer = errors.New("no peer answered")
	ErrBehind = errors.New("a newer epoch exists and is still being fetched")
)

var errStopped = errors.New("refresh: the catch-up service has stopped")

const (
	// refreshPeerCount and startPeerCount are the operators that one poll asks.
	refreshPeerCount = 3
	startPeerCount   = 8
	// A refresh asks one in votersPerPolledPeer voters if that is more, up to maxRefreshPeerCount,
	// since up to a third of the voters lag behind each epoch.
	votersPerPolledPeer = 4
	maxRefreshPeerCount = 7
	// pollTimeout bounds a poll. Once most peers have answered, the rest get stragglerDelay more.
	pollTimeout    = 1500 * time.Millisecond
	stragglerDelay = 20 * time.Millisecond
	// majorityDelay is how long a poll whose answers rule out a later epoch still waits for most peers,
	// whose answers could refute a liar.
	majorityDelay = 200 * time.Millisecond
	// sparePeerDelay is how long a poll waits for most peers before it asks as many again.
	sparePeerDelay = 150 * time.Millisecond
	// claimTimeout is how long a claimed epoch is awaited without progress.
	claimTimeout = 1500 * time.Millisecond
	// proposalTimeout is how long a refresh waits for an epoch that voters are still signing.
	proposalTimeout      = 1500 * time.Millisecond
	proposalPollInterval = 50 * time.Millisecond
	// minRefreshInterval bounds the peer traffic that requests for missing files can cause.
	minRefreshInterval = 5 * time.Millisecond
	// minCallInterval does so for a poll of many voters, which waits this long for each.
	minCallInterval = time.Millisecond
)

// Scope says how many voters a refresh asks.
type Scope int

const (
	// ScopeSample asks a few voters. It misses an epoch whose proposal none of them has seen yet.
	ScopeSample Scope = iota
	// ScopeQuorum asks more than a third of the voters, so one of them has signed every certificate.
	// It costs a call to each.
	ScopeQuorum
	// scopeLease asks as many voters for leases, and waits for no epoch.
	scopeLease
	scopeCount
)

// refresh is one poll, shared by every caller that arrived before it started.
type refresh struct {
	done chan struct{}
	// requestedAt is before the poll, and finishedAt is set before done is closed.
	requestedAt, finishedAt time.Time
	// hasVoters means that as many voters answered as the scope requires. For ScopeQuorum, they rule out a later epoch.
	hasVoters bool
	err       error
}

// refresher runs the refreshes of one scope, one at a time.
type refresher struct {
	scope     Scope
	requested chan struct{}
	mutex     sync.Mutex
	next      *refresh
	running   atomic.Pointer[refresh]
	finished  atomic.Pointer[refresh]
	// voterShortage times the polls that too few voters answer.
	voterShortage isolationTimer

	// The remaining fields belong to its goroutine.
	minInterval time.Duration
	// order lists the operator indexes of a poll of many voters. It rarely changes, so that polls reuse their links.
	order []int
	// latencies has the shortest call to each region.
	latencies map[string]time.Duration
	pollCount int
}

// FindNewestEpoch asks voters for their epoch, after the call starts, and returns the newest certified
// one. That is the ledger's, or else [Service.NewerEpoch]. Call it before answering "not found", so that
// a file is readable everywhere once it is saved. Concurrent calls share a poll. It takes one round trip
// if nothing is newer. If too few peers answer, it polls again for isolationTimeout and then returns
// what it knows, since reads need no quorum. After an error the caller must not answer.
func (s *Service) FindNewestEpoch(ctx context.Context) (uint64, error) {
	epoch, _, err := s.findEpoch(ctx, ScopeSample)
	return epoch, err
}

// ConfirmEpoch is [Service.FindNewestEpoch] with [ScopeQuorum]. isConfirmed is false if too few voters
// answered that they had not signed a later epoch. It is for a miss, and a run of calls starts leases.
func (s *Service) ConfirmEpoch(ctx context.Context) (epoch uint64, isConfirmed bool, err error) {
	return s.findEpoch(ctx, ScopeQuorum)
}

// ConfirmEpochWithoutLease is [Service.ConfirmEpoch] for any other answer. Leases delay epochs, so it starts none.
func (s *Service) ConfirmEpochWithoutLease(ctx context.Context) (epoch uint64, isConfirmed bool, err error) {
	return s.waitForNewestEpoch(ctx, ScopeQuorum)
}

func (s *Service) findEpoch(ctx context.Context, scope Scope) (epoch uint64, hasVoters bool, err error) {
	epoch, hasVoters, err = s.waitForNewestEpoch(ctx, scope)
	// A grant names no header, so only a confirmed poll shows that the grantors have the ledger's history.
	if scope == ScopeQuorum && hasVoters {
		s.leases.recordPolledMiss(time.Now())
	}
	return epoch, hasVoters, err
}

func (s *Service) waitForNewestEpoch(ctx context.Context, scope Scope) (epoch uint64, hasVoters bool, err error) {
	hasVoters, err = s.joinRefresh(ctx, scope)
	if err != nil && !errors.Is(err, ErrNoPeer) {
		return 0, false, err
	}
	return s.getKnownEpoch(), hasVoters, nil
}

// Refresh returns nil only if a peer has answered and the ledger has the newest epoch that a few
// voters know. It is for a voter, which must not mistake isolation for being current.
func (s *Service) Refresh(ctx context.Context) error {
	_, err := s.joinRefresh(ctx, ScopeSample)
	if err == nil && !s.waitForEpoch(ctx, s.getKnownEpoch(), claimTimeout) {
		return ErrBehind
	}
	return err
}

func (s *Service) joinRefresh(ctx context.Context, scope Scope) (hasVoters bool, err error) {
	return s.waitForRefresh(ctx, s.refreshers[scope].requestRefresh())
}

// requestRefresh returns a refresh that has not started yet.
func (r *refresher) requestRefresh() *refresh {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.next == nil {
		r.next = &refresh{done: make(chan struct{}), requestedAt: time.Now()}
		wakeup.Signal(r.requested)
	}
	return r.next
}

func (s *Service) waitForRefresh(ctx context.Context, pending *refresh) (hasVoters bool, err error) {
	select {
	case <-pending.done:
		return pending.hasVoters, pending.err
	case <-s.stopped:
		return false, errStopped
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

// serveRefreshes also polls when two epoch intervals pass without an epoch, in case hints were lost.
func (s *Service) serveRefreshes(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for _, r := range s.refreshers {
		workers.Go(func() { s.runRefresher(ctx, r) })
	}
	for ctx.Err() == nil {
		if !s.waitForEpoch(ctx, s.getEpoch()+1, 2*s.ledger.Genesis().Policy.EpochInterval) && ctx.Err() == nil {
			s.poll(ctx, s.pickPeers(2*refreshPeerCount), refreshPeerCount)
		}
	}
}

func (s *Service) runRefresher(ctx context.Context, r *refresher) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.requested:
		}
		r.mutex.Lock()
		pending := r.next
		r.next = nil
		r.running.Store(pending)
		r.mutex.Unlock()
		startedAt := time.Now()
		if r.scope == scopeLease {
			s.renewLease(ctx, r)
		} else {
			pending.hasVoters, pending.err = s.refreshUntilConfirmed(ctx, r)
		}
		pending.finishedAt = time.Now()
		r.finished.Store(pending)
		r.running.Store(nil)
		close(pending.done)
		_ = wakeup.Sleep(ctx, r.minInterval-time.Since(startedAt))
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
	return s.pollUntil(ctx, statusRequest{}, candidates, peerCount, func([]peerStatus) bool { return true }, nil)
}

// pollUntil is poll, and also waits for answers that isEnough accepts. It ends at most majorityDelay
// after isConclusive, which may be nil, has accepted the answers.
func (s *Service) pollUntil(ctx context.Context, request statusRequest, candidates []signing.PublicKey, peerCount int, isEnough, isConclusive func([]peerStatus) bool) []peerStatus {
	var calls sync.WaitGroup
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer calls.Wait()
	defer cancel()
	peers := candidates[:min(peerCount, len(candidates))]
	results, runningCount := make(chan *peerStatus, len(candidates)), 0
	askPeers := func(peers []signing.PublicKey) {
		for _, peer := range peers {
			runningCount++
			calls.Go(func() { results <- s.fetchStatus(ctx, peer, request) })
		}
	}
	askPeers(peers)
	var answers []peerStatus
	var stragglerTimer, majorityTimer <-chan time.Time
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
		case <-majorityTimer:
			return answers
		}
		if majorityTimer == nil && isConclusive != nil && isConclusive(answers) {
			majorityTimer = time.After(majorityDelay)
		}
		if stragglerTimer == nil && 2*len(answers) > len(peers) && isEnough(answers) {
			stragglerTimer = time.After(stragglerDelay)
		}
	}
	return answers
}

func (s *Service) fetchStatus(ctx context.Context, peer signing.PublicKey, request statusRequest) *peerStatus {
	startedAt := time.Now()
	answer, err := callPeer[status](ctx, s, peer, statusMethod, request)
	if err != nil {
		return nil
	}
	answer.latency = time.Since(startedAt)
	s.Notify(peer, answer.Epoch)
	return &peerStatus{answer, peer}
}

func (s *Service) waitForEpoch(ctx context.Context, epoch uint64, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return s.ledger.WaitForEpoch(ctx, epoch) == nil
}
