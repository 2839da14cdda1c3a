package voter

import (
	"context"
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
	// progressInterval spaces the checks of whether a proposal still waits for copies, and the repeats of failed queries.
	progressInterval = 250 * time.Millisecond
)

// replicaState is what a voter knows about the other voters' copies of one change.
type replicaState struct {
	// isHeld has what each voter last answered or announced, and wasSent the voters that this one has sent a copy to.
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
	// queryRequests and forwardRequests wake the two workers. progress is signaled when a proposal may have become possible.
	queryRequests, forwardRequests, progress chan struct{}

	mutex       sync.Mutex
	activeUntil time.Time
	// isQueried marks an open call.
	isQueried map[signing.PublicKey]bool
}

func newReplicator(config Config, cache *changeCache) *replicator {
	return &replicator{
		self: config.Key.Public(), ledger: config.Ledger, network: config.Network, cache: cache, roundTimeout: config.Policy.RoundTimeout,
		queryRequests: make(chan struct{}, 1), forwardRequests: make(chan struct{}, 1), progress: make(chan struct{}, 1),
		isQueried: map[signing.PublicKey]bool{},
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

// recordCongestion activates replication for replicationDuration. It forgets the answers, since a voter may have restarted.
func (r *replicator) recordCongestion() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.activeUntil = time.Now().Add(replicationDuration)
	for _, cached := range r.cache.listChanges() {
		r.getReplicas(cached).isHeld = map[signing.PublicKey]bool{r.self: true}
	}
	wakeup.Signal(r.queryRequests)
}

// isEnabled reports whether replication is active.
func (r *replicator) isEnabled() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return time.Now().Before(r.activeUntil)
}

// getReplicas starts the replication of cached if necessary. The caller holds r.mutex.
func (r *replicator) getReplicas(cached *cachedChange) *replicaState {
	if cached.replicas.isHeld == nil {
		cached.replicas = replicaState{isHeld: map[signing.PublicKey]bool{r.self: true}, wasSent: map[signing.PublicKey]bool{}, startedAt: time.Now()}
	}
	return &cached.replicas
}

// isHeldByQuorum is false for a nil cached. It trusts the claim of a broadcast only until a large proposal has timed out.
func (r *replicator) isHeldByQuorum(cached *cachedChange) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return cached != nil && ((cached.isBroadcast.Load() && !time.Now().Before(r.activeUntil)) || hasQuorum(r.ledger.Current().Voters, cached.replicas.isHeld))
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

// listForwardedChanges returns nil unless replication is active on a voter.
func (r *replicator) listForwardedChanges() []*cachedChange {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !time.Now().Before(r.activeUntil) || !slices.Contains(r.ledger.Current().Voters, r.self) {
		return nil
	}
	isOld := func(cached *cachedChange) bool { return time.Since(r.getReplicas(cached).startedAt) >= maxForwardAge }
	return slices.DeleteFunc(r.cache.listChanges(), isOld)
}

// queryVoters asks each voter about each cached change once, until ctx ends. A query also
// announces the asker's copies, so a voter that receives one later needs no further query.
func (r *replicator) queryVoters(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	var timer <-chan time.Time
	for {
		select {
		case <-ctx.Done():
			return
		case <-r.queryRequests:
		case <-timer:
			wakeup.Signal(r.progress)
		}
		changes := r.listForwardedChanges()
		for _, voter := range r.ledger.Current().Voters {
			if len(changes) > 0 && r.network.IsReachable(voter) && r.beginQuery(voter, changes) {
				calls.Go(func() {
					r.queryVoter(ctx, voter, changes)
					r.mutex.Lock()
					defer r.mutex.Unlock()
					delete(r.isQueried, voter)
				})
			}
		}
		if timer = nil; len(changes) > 0 {
			timer = time.After(progressInterval)
		}
	}
}

// beginQuery returns false if a query of voter is open, or if voter has answered for all of changes.
func (r *replicator) beginQuery(voter signing.PublicKey, changes []*cachedChange) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isUnknown := func(cached *cachedChange) bool { _, hasAnswered := cached.replicas.isHeld[voter]; return !hasAnswered }
	if r.isQueried[voter] || !slices.ContainsFunc(changes, isUnknown) {
		return false
	}
	r.isQueried[voter] = true
	return true
}

func (r *replicator) queryVoter(ctx context.Context, voter signing.PublicKey, changes []*cachedChange) {
	hashes := make([]signing.Hash, len(changes))
	for index, cached := range changes {
		hashes[index] = cached.hash
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	response, err := r.network.Call(ctx, voter, MethodQueryChanges, signing.Encode(hashes))
	if err != nil || len(response) != len(changes) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for index, cached := range changes {
		// The voter's announcement may have overtaken its answer.
		r.recordAnswer(cached, voter, response[index] == 1 || cached.replicas.isHeld[voter])
	}
	wakeup.Signal(r.forwardRequests)
}

// answerQuery returns 1 for each of hashes that is cached, and records that the asker holds it too.
func (r *replicator) answerQuery(_ context.Context, asker signing.PublicKey, request []byte) ([]byte, error) {
	hashes, err := signing.Decode[[]signing.Hash](request)
	if err != nil {
		return nil, err
	}
	isVoter, response := slices.Contains(r.ledger.Current().Voters, asker), make([]byte, len(hashes))
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, cached := range r.cache.listChanges() {
		if index := slices.Index(hashes, cached.hash); index >= 0 {
			if response[index] = 1; isVoter && time.Now().Before(r.activeUntil) {
				r.recordAnswer(cached, asker, true)
			}
		}
	}
	return response, nil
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
