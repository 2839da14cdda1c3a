package voter

import (
	"context"
	"errors"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/transport"
)

const (
	// replicationDuration is how long replication stays active after a round with a large proposal has timed out.
	replicationDuration = 10 * time.Minute
	// maxForwardAge is below cacheLifetime, so that no voter gets a change again that it has just expired.
	maxForwardAge = cacheLifetime / 2
	// The interval between queries is minQueryInterval, plus queryIntervalPerVoter for each voter, plus the
	// time since the last new change divided by queryBackoffDivisor.
	minQueryInterval      = 50 * time.Millisecond
	queryIntervalPerVoter = 5 * time.Millisecond
	queryBackoffDivisor   = 16
)

// replicaState is what a voter knows about the other voters' copies of one change.
type replicaState struct {
	// isHeld has each voter's latest answer, and wasSent the voters that this one has sent a copy to.
	isHeld, wasSent map[signing.PublicKey]bool
	// startedAt is the start of the replication, and quorumAt the time at which a quorum first held the change.
	startedAt, quorumAt time.Time
}

// replicator copies large publications to the voters before they are proposed, so that no round waits for
// their transfer. Every voter that holds one forwards it. It affects latency only, and is safe for concurrent use.
type replicator struct {
	self         signing.PublicKey
	ledger       *ledger.Ledger
	network      transport.Network
	cache        *changeCache
	roundTimeout time.Duration
	// queryRequests and forwardRequests wake the two workers. progress is signaled after each round of queries.
	queryRequests, forwardRequests, progress chan struct{}

	mutex       sync.Mutex
	activeUntil time.Time
	// hasMethods is set for the reachable voters whose release has [MethodQueryChanges]. isQueried marks an open call.
	hasMethods, isQueried map[signing.PublicKey]bool
}

func newReplicator(config Config, cache *changeCache) *replicator {
	return &replicator{
		self: config.Key.Public(), ledger: config.Ledger, network: config.Network, cache: cache, roundTimeout: config.Policy.RoundTimeout,
		queryRequests: make(chan struct{}, 1), forwardRequests: make(chan struct{}, 1), progress: make(chan struct{}, 1),
		hasMethods: map[signing.PublicKey]bool{config.Key.Public(): true}, isQueried: map[signing.PublicKey]bool{},
	}
}

func hasQuorum(voters membership.VoterSet, isCounted map[signing.PublicKey]bool) bool {
	voterCount := 0
	for _, voter := range voters {
		if isCounted[voter] {
			voterCount++
		}
	}
	return voterCount >= voters.QuorumSize()
}

// recordCongestion activates replication for replicationDuration.
func (r *replicator) recordCongestion() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.activeUntil = time.Now().Add(replicationDuration)
	wakeup.Signal(r.queryRequests)
}

// isEnabled reports whether replication is active, and a quorum of the voters is reachable and supports it.
func (r *replicator) isEnabled() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Now().Before(r.activeUntil) && hasQuorum(r.ledger.Current().Voters, r.hasMethods)
}

// getReplicas starts the replication of cached if necessary. The caller holds r.mutex.
func (r *replicator) getReplicas(cached *cachedChange) *replicaState {
	if cached.replicas.isHeld == nil {
		cached.replicas = replicaState{isHeld: map[signing.PublicKey]bool{r.self: true}, wasSent: map[signing.PublicKey]bool{}, startedAt: time.Now()}
	}
	return &cached.replicas
}

// isHeldByQuorum is false for a nil cached.
func (r *replicator) isHeldByQuorum(cached *cachedChange) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return cached != nil && hasQuorum(r.ledger.Current().Voters, cached.replicas.isHeld)
}

// isInProgress reports whether a proposal of cached waits for copies. Once a quorum has one, it waits half
// as long again for the other voters that answer. Its timeout covers a doubling of the copies in each transfer.
func (r *replicator) isInProgress(cached *cachedChange) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	voters, replicas := r.ledger.Current().Voters, r.getReplicas(cached)
	timeout := time.Duration(bits.Len(uint(len(voters)))+2) * (cached.getTransferTimeout() + r.roundTimeout)
	if time.Since(replicas.startedAt) >= min(timeout, maxForwardAge) {
		return false
	}
	return !hasQuorum(voters, replicas.isHeld) ||
		(time.Since(replicas.quorumAt) < replicas.quorumAt.Sub(replicas.startedAt)/2 && slices.ContainsFunc(voters, replicas.isMissingAt))
}

// isMissingAt reports whether voter has answered that it lacks the change.
func (s *replicaState) isMissingAt(voter signing.PublicKey) bool {
	isHeld, hasAnswered := s.isHeld[voter]
	return hasAnswered && !isHeld
}

// listForwardedChanges reports isActive=false on a server without a vote.
func (r *replicator) listForwardedChanges() (changes []*cachedChange, isActive bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !time.Now().Before(r.activeUntil) || !slices.Contains(r.ledger.Current().Voters, r.self) {
		return nil, false
	}
	isOld := func(cached *cachedChange) bool { return time.Since(r.getReplicas(cached).startedAt) >= maxForwardAge }
	return slices.DeleteFunc(r.cache.listChanges(), isOld), true
}

// queryVoters asks the voters which cached changes they hold, until ctx ends.
func (r *replicator) queryVoters(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var requestedAt time.Time
	var timer <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.queryRequests:
			requestedAt = time.Now()
		case <-timer:
			wakeup.Signal(r.progress)
		}
		changes, isActive := r.listForwardedChanges()
		voters := r.ledger.Current().Voters
		for _, voter := range voters {
			if isActive && voter != r.self && r.beginQuery(voter) {
				calls.Go(func() { r.queryVoter(ctx, voter, changes) })
			}
		}
		if timer = nil; len(changes) > 0 {
			timer = time.After(minQueryInterval + time.Duration(len(voters))*queryIntervalPerVoter + time.Since(requestedAt)/queryBackoffDivisor)
		}
	}
}

// beginQuery returns false if a query of voter is open.
func (r *replicator) beginQuery(voter signing.PublicKey) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	wasQueried := r.isQueried[voter]
	r.isQueried[voter] = true
	return !wasQueried
}

func (r *replicator) queryVoter(ctx context.Context, voter signing.PublicKey, changes []*cachedChange) {
	hashes := make([]signing.Hash, len(changes))
	for index, cached := range changes {
		hashes[index] = cached.hash
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	response, err := r.network.Call(ctx, voter, MethodQueryChanges, signing.Encode(hashes))
	isReachable := r.network.IsReachable(voter)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.isQueried, voter)
	isValid := err == nil && len(response) == len(changes)
	if _, isRemote := errors.AsType[*transport.RemoteError](err); isRemote || err == nil || !isReachable {
		r.hasMethods[voter] = isValid
	}
	for index, cached := range changes {
		if isValid {
			r.recordAnswer(cached, voter, response[index] == 1)
		} else {
			delete(cached.replicas.isHeld, voter)
		}
	}
	wakeup.Signal(r.forwardRequests)
}

// recordAnswer requires r.mutex.
func (r *replicator) recordAnswer(cached *cachedChange, voter signing.PublicKey, isHeld bool) {
	replicas := r.getReplicas(cached)
	isNew := isHeld && !replicas.isHeld[voter]
	replicas.isHeld[voter] = isHeld
	if !isNew || !hasQuorum(r.ledger.Current().Voters, replicas.isHeld) {
		return
	}
	if replicas.quorumAt.IsZero() {
		replicas.quorumAt = time.Now()
	}
	wakeup.Signal(r.progress)
}
