package catchup

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// isolationTimeout is how long polls must stay inconclusive before a refresh accepts one.
	isolationTimeout = 3 * time.Second
	// maxPollGap is the longest time between two polls of one period of isolation. After a
	// longer gap the process may have been paused, and its peers may have closed its links.
	maxPollGap = 10 * time.Second
	// pollRetryInterval is the delay after an inconclusive poll.
	pollRetryInterval = 100 * time.Millisecond
)

// isolationTimer measures how long polls have been inconclusive. It reads the wall clock, which
// also counts a suspended machine.
type isolationTimer struct {
	mutex                   sync.Mutex
	firstPollAt, lastPollAt time.Time
}

// recordPoll reports whether a refresh may end with this poll.
func (t *isolationTimer) recordPoll(isConclusive bool) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isConclusive {
		t.firstPollAt, t.lastPollAt = time.Time{}, time.Time{}
	}
	return isConclusive || t.recordInconclusivePoll(time.Now())
}

// recordInconclusivePoll reports whether isolationTimeout has expired.
func (t *isolationTimer) recordInconclusivePoll(now time.Time) bool {
	now = now.Round(0)
	if now.Before(t.lastPollAt) || now.Sub(t.lastPollAt) > maxPollGap {
		t.firstPollAt = now
	}
	t.lastPollAt = now
	return now.Sub(t.firstPollAt) >= isolationTimeout
}

// hasExpired reports whether polls were inconclusive for isolationTimeout, the last of them within maxAge.
func (t *isolationTimer) hasExpired(maxAge time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.lastPollAt.Sub(t.firstPollAt) >= isolationTimeout && time.Since(t.lastPollAt).Abs() < maxAge
}

// refreshUntilConfirmed polls until a poll is conclusive or the server is isolated. One failed poll
// does not show isolation: after a pause, every call fails on a link that the peer has closed.
func (s *Service) refreshUntilConfirmed(ctx context.Context, r *refresher) (hasVoters bool, err error) {
	for {
		state, local := s.ledger.Current(), peerStatus{s.getStatus(), s.self}
		isSoleVoter := len(state.Voters) == 1 && state.Voters[0] == s.self
		var answers []peerStatus
		isFinal, hasVoters := true, true
		if !isSoleVoter {
			isConclusive := func(answers []peerStatus) bool {
				return r.scope == ScopeQuorum && len(answers) > 0 && s.isNextEpochRuledOut(state, answers, []peerStatus{local})
			}
			var isConnected bool
			answers, isConnected, hasVoters = s.pollForRefresh(ctx, r, isConclusive)
			if isConnected {
				s.isolation.recordPoll(true)
				isFinal = r.voterShortage.recordPoll(hasVoters)
			} else if !isConclusive(answers) {
				isFinal = s.isolation.recordPoll(false)
			}
		}
		if isFinal {
			err := s.confirmClaims(ctx, answers)
			if err == nil && r.scope == ScopeQuorum && hasVoters {
				hasVoters, err = s.ruleOutNextEpoch(ctx, state, append(answers, local))
			} else if err == nil {
				err = s.waitForProposedEpoch(ctx, append(answers, local))
			}
			s.demoteClaimants(r, answers)
			switch {
			case ctx.Err() != nil:
				return false, errStopped
			case err == nil && r.scope == ScopeQuorum && !s.hasSameVoters(state):
				// The polled voters need not have a member in every quorum of their successors.
				if s.waitForEpoch(ctx, s.getKnownEpoch(), claimTimeout) {
					continue
				}
				return false, nil
			case err == nil && len(answers) == 0 && !isSoleVoter:
				return hasVoters, ErrNoPeer
			}
			return hasVoters && err == nil, err
		}
		if wakeup.Sleep(ctx, max(pollRetryInterval, r.minInterval)) != nil {
			return false, errStopped
		}
	}
}

// isNextEpochRuledOut reports whether every quorum of the voters of state has a member that had not signed
// the epoch after the known one when it gave its answer in one of answerLists.
func (s *Service) isNextEpochRuledOut(state *ledger.State, answerLists ...[]peerStatus) bool {
	nonSigners, knownEpoch := map[signing.PublicKey]bool{}, s.getKnownEpoch()
	for _, answer := range slices.Concat(answerLists...) {
		hasNotSigned := answer.Epoch < knownEpoch || (answer.Epoch == knownEpoch && !answer.HasProposal)
		if hasNotSigned && answer.IsReady && slices.Contains(state.Voters, answer.peer) && !s.isOnOtherHistory(answer.status) {
			nonSigners[answer.peer] = true
		}
	}
	return len(nonSigners) > len(state.Voters)-state.Voters.QuorumSize()
}

// ruleOutNextEpoch is isNextEpochRuledOut. If answers do not suffice, it waits for the epoch
// that they are signing, and then asks every voter, so that one liar cannot prevent a confirmation.
func (s *Service) ruleOutNextEpoch(ctx context.Context, state *ledger.State, answers []peerStatus) (bool, error) {
	isRuledOut := func(further []peerStatus) bool { return s.isNextEpochRuledOut(state, answers, further) }
	if isRuledOut(nil) {
		return true, nil
	}
	if err := s.waitForProposedEpoch(ctx, answers); err != nil || isRuledOut(nil) {
		return err == nil, err
	}
	voters := slices.DeleteFunc(slices.Clone(state.Voters), func(key signing.PublicKey) bool { return key == s.self })
	further := s.pollUntil(ctx, headerRequest, voters, len(voters), isRuledOut, isRuledOut)
	if isRuledOut(further) {
		return true, nil
	}
	err := s.confirmClaims(ctx, further)
	return err == nil && isRuledOut(further), err
}

// hasSameVoters reports whether the voters of state also certify the epoch after the known one.
func (s *Service) hasSameVoters(state *ledger.State) bool {
	if newer := s.NewerEpoch(); newer != nil {
		return newer.nextVoterSetHash == state.Header.NextVoterSetHash
	}
	return s.ledger.Current().Header.NextVoterSetHash == state.Header.NextVoterSetHash
}

// pollForRefresh reports isConnected if two ready operators answer (one in a mesh of three or fewer) while
// most operators are reachable. Servers that were paused together keep only their links to each
// other, so their answers alone confirm nothing. hasVoters means that as many voters have answered as
// the scope requires. isConclusive is that of pollUntil.
func (s *Service) pollForRefresh(ctx context.Context, r *refresher, isConclusive func([]peerStatus) bool) (answers []peerStatus, isConnected, hasVoters bool) {
	state := s.ledger.Current()
	requiredCount := max(1, state.Members.StoringOperatorCount()/2)
	isMajorityReachable := func() bool { return len(s.pickPeers(requiredCount)) == requiredCount }
	peerCount := min(max(len(state.Voters)/votersPerPolledPeer, refreshPeerCount), maxRefreshPeerCount)
	hasEnoughVoters, order := func([]peerStatus) bool { return true }, drawOperatorOrder(state.Members)
	if r.scope != ScopeSample {
		voterCount := s.countIntersectingVoters(state)
		hasEnoughVoters = func(answers []peerStatus) bool { return countReadyVoters(state, answers) >= voterCount }
		if spareCount := voterCount / 4; voterCount+spareCount > peerCount {
			if len(r.order) != len(order) {
				r.order = order
			}
			peerCount, order = voterCount+spareCount, r.order
			r.minInterval = max(minRefreshInterval, time.Duration(peerCount)*minCallInterval)
		}
	}
	wasMajorityReachable, candidates := isMajorityReachable(), s.pickMatchingPeers(state.Members, order, 2*peerCount, s.network.IsReachable)
	if !wasMajorityReachable && len(candidates) < refreshPeerCount {
		// A call dials at once, whereas IsReachable waits for its backoff.
		isUntried := func(key signing.PublicKey) bool { return !slices.Contains(candidates, key) }
		candidates = append(candidates, s.pickMatchingPeers(state.Members, order, refreshPeerCount, isUntried)...)
	}
	request := [scopeCount]statusRequest{ScopeSample: {}, ScopeQuorum: headerRequest, scopeLease: leaseRequest}[r.scope]
	answers = s.pollUntil(ctx, request, candidates, peerCount, hasEnoughVoters, isConclusive)
	if len(r.order) == len(state.Members.Operators) {
		r.preferNearRegions(state.Members, answers)
	}
	readyCount := 0
	for _, answer := range answers {
		if answer.IsReady {
			readyCount++
		}
	}
	return answers, readyCount >= min(2, requiredCount) && wasMajorityReachable && isMajorityReachable(), hasEnoughVoters(answers)
}

// countIntersectingVoters returns the number of other voters that, with this server, have a
// member in every quorum.
func (s *Service) countIntersectingVoters(state *ledger.State) int {
	voterCount := len(state.Voters) - membership.QuorumSize(len(state.Voters)) + 1
	if slices.Contains(state.Voters, s.self) {
		voterCount--
	}
	return voterCount
}

// countReadyVoters leaves out a voter that is starting, since it may have forgotten its commit.
func countReadyVoters(state *ledger.State, answers []peerStatus) (voterCount int) {
	for _, answer := range answers {
		if answer.IsReady && slices.Contains(state.Voters, answer.peer) {
			voterCount++
		}
	}
	return voterCount
}
