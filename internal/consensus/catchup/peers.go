package catchup

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// maxHintFailureCount is the number of failed attempts after which a hint is dropped.
	maxHintFailureCount = 3
	minBackoff          = 100 * time.Millisecond
	maxBackoff          = time.Minute
)

// hint is an unproven claim that peer holds epoch.
type hint struct {
	operator int
	peer     signing.PublicKey
	epoch    uint64
}

// operatorRecord is kept per operator, so that many servers buy no more attempts than one.
type operatorRecord struct {
	hint             hint
	hintFailureCount int
	// failureCount counts the failures since the last success.
	failureCount int
	retryAt      time.Time
}

type peerTable struct {
	mutex     sync.Mutex
	operators map[int]*operatorRecord
}

func (t *peerTable) addHint(operator int, peer signing.PublicKey, epoch uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.operators[operator]
	if record == nil {
		record = &operatorRecord{}
		t.operators[operator] = record
	}
	if record.hint.peer != peer || record.hint.epoch < epoch {
		record.hint, record.hintFailureCount = hint{operator, peer, epoch}, 0
	}
}

// pickHint returns a hint beyond epoch from an operator that is not in busy, and the time from
// which it may be tried. Operators without a recent failure come first, in random order.
func (t *peerTable) pickHint(epoch uint64, busy map[int]time.Time) (picked hint, retryAt time.Time, ok bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for operator, record := range t.operators {
		if _, isBusy := busy[operator]; !isBusy && record.hint.epoch > epoch && (!ok || record.retryAt.Before(retryAt)) {
			picked, retryAt, ok = record.hint, record.retryAt, true
		}
	}
	return picked, retryAt, ok
}

func (t *peerTable) recordSuccess(operator int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.operators[operator].failureCount, t.operators[operator].retryAt = 0, time.Time{}
}

// recordFailure delays the next attempt with operator, which has given a hint.
func (t *peerTable) recordFailure(operator int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.operators[operator]
	record.retryAt = time.Now().Add(backoff.ComputeDelay(minBackoff, maxBackoff, record.failureCount))
	record.failureCount++
	record.hintFailureCount++
	if record.hintFailureCount >= maxHintFailureCount {
		record.hint = hint{}
	}
}

func (t *peerTable) isBackedOff(operator int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	record := t.operators[operator]
	return record != nil && time.Now().Before(record.retryAt)
}

// pickPeers returns up to limit reachable servers of distinct operators, in random order. Voters
// come first, since they learn of an epoch first; operators that failed recently come last.
func (s *Service) pickPeers(limit int) []signing.PublicKey {
	members := s.ledger.Current().Members
	isUsable := func(key signing.PublicKey) bool { return key != s.self && s.network.IsReachable(key) }
	var voters, others, backedOff []signing.PublicKey
	for _, operatorIndex := range rand.Perm(len(members.Operators)) {
		operator := members.Operators[operatorIndex]
		peer, group := operator.Voter, &voters
		if !operator.HasVoter() || !isUsable(peer) {
			peer, group = pickServer(members, operatorIndex, isUsable), &others
		}
		if s.peers.isBackedOff(operatorIndex) {
			group = &backedOff
		}
		if peer != (signing.PublicKey{}) {
			*group = append(*group, peer)
		}
		if len(voters) == limit {
			break
		}
	}
	peers := append(append(voters, others...), backedOff...)
	return peers[:min(limit, len(peers))]
}

// pickServer returns a usable active server of an operator, starting from a random one, or the zero key.
func pickServer(members *membership.Membership, operatorIndex int, isUsable func(signing.PublicKey) bool) signing.PublicKey {
	servers, start := members.ActiveServers(operatorIndex), rand.IntN(membership.MaxServerCount)
	for offset := range servers {
		if key := members.Servers[servers[(start+offset)%len(servers)]].Key; isUsable(key) {
			return key
		}
	}
	return signing.PublicKey{}
}
