package catchup

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	startRetryInterval = 100 * time.Millisecond
	// After partialStartDelay, answers from servers that are themselves starting suffice, and a sole
	// server needs none. By then the voters of a later membership have dialed the oldest server.
	// After isolatedStartDelay no answer is needed, unless the ledger is empty.
	partialStartDelay  = 2 * time.Second
	isolatedStartDelay = 5 * time.Second
	// maxStartFetchCount bounds the polls that find a newer epoch, since a busy archive always has one.
	maxStartFetchCount = 3
)

// computeRestoreDelay returns how long a voter that reaches no running peer waits to be dialed. If its
// whole machine was restored, the archive can have gained other voters only during its downtime.
// The delay applies to voters that tolerate no fault, since so few machines are restored together.
func (s *Service) computeRestoreDelay() time.Duration {
	state := s.ledger.Current()
	if state.Header.Epoch == 0 || state.Voters.QuorumSize() < len(state.Voters) || !slices.Contains(state.Voters, s.self) {
		return 0
	}
	return min(s.downtime, s.ledger.Genesis().Policy.EpochInterval/2)
}

// waitForReadyPeer returns at deadline, or at once if a peer was ready before this server. It is false if ctx ended first.
func (s *Service) waitForReadyPeer(ctx context.Context, deadline time.Time) bool {
	for time.Now().Before(deadline) && !s.hasReadyPeer.Load() && s.computeRestoreDelay() > 0 {
		if wakeup.Sleep(ctx, startRetryInterval) != nil {
			return false
		}
	}
	return true
}

// waitUntilCurrent implements the condition of [Service.Ready]. Until restoreDelay has passed, it
// needs a ready peer. It is false if ctx ended first.
func (s *Service) waitUntilCurrent(ctx context.Context, restoreDelay time.Duration) bool {
	for startedAt, fetchCount := time.Now(), 0; ctx.Err() == nil; {
		state, claimedEpoch, readyCount := s.ledger.Current(), uint64(0), 0
		candidates := s.pickPeers(2 * startPeerCount)
		if state.Header.Epoch < s.anchor.RequiredEpoch() {
			isPicked := func(key signing.PublicKey) bool { return slices.Contains(candidates, key) }
			candidates = append(candidates, slices.DeleteFunc(s.introduceAnchorPeers(), isPicked)...)
			rand.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
		}
		answers := s.poll(ctx, candidates, startPeerCount)
		for _, answer := range answers {
			claimedEpoch = max(claimedEpoch, answer.Epoch)
			if answer.IsReady {
				readyCount++
			}
		}
		if readyCount > 0 {
			s.hasReadyPeer.Store(true)
		}
		s.awaitClaim(ctx, claimedEpoch)
		if s.ledger.Current() != state && fetchCount < maxStartFetchCount {
			fetchCount++
			continue
		}
		elapsed, epoch := time.Since(startedAt), s.getEpoch()
		switch {
		case epoch < s.anchor.RequiredEpoch():
		case readyCount == 0 && elapsed < min(restoreDelay, s.computeRestoreDelay()):
		case s.comparisonCount.Load() > 0 && (elapsed < isolatedStartDelay || (readyCount == 0 && s.importCount.Load() > 0)):
		case epoch == 0 && claimedEpoch > 0 && elapsed < isolatedStartDelay:
		case readyCount >= min(2, max(1, state.Members.StoringOperatorCount()-1)),
			len(answers) > 0 && elapsed >= partialStartDelay,
			epoch > 0 && elapsed >= isolatedStartDelay,
			len(state.Members.Servers) == 1 && state.Members.Servers[0].Key == s.self && elapsed >= partialStartDelay:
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
