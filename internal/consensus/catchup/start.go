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
	// currentPeerPollInterval spaces the polls of a server that is ready and in its restore delay.
	currentPeerPollInterval = time.Second
	// After partialStartDelay, answers from servers that are themselves starting suffice, and a sole
	// server needs none. By then the voters of a later membership have dialed the oldest server.
	// After isolatedStartDelay no answer is needed, unless the ledger is empty.
	partialStartDelay  = 2 * time.Second
	isolatedStartDelay = 5 * time.Second
	// maxStartFetchCount bounds the polls that find a newer epoch, since a busy archive always has one.
	maxStartFetchCount = 3
)

// computeRestoreDelay returns how long a server that reaches no current peer waits to be dialed. If its
// whole machine was restored, the archive can have gained other voters only during its downtime.
func (s *Service) computeRestoreDelay() time.Duration {
	if s.getEpoch() == 0 {
		return 0
	}
	return min(s.downtime, s.ledger.Genesis().Policy.EpochInterval/2)
}

// pollForStart is poll, and records an answer from a peer that is ready and past its own restore delay.
func (s *Service) pollForStart(ctx context.Context, candidates []signing.PublicKey) []peerStatus {
	answers := s.pollUntil(ctx, headerRequest, candidates, startPeerCount, func([]peerStatus) bool { return true }, nil)
	if slices.ContainsFunc(answers, func(answer peerStatus) bool { return answer.IsReady && !answer.MayBeRestored }) {
		s.mayBeRestored.Store(false)
	}
	return answers
}

// isInRestoreDelay reports whether a server that started at startedAt still waits for a current peer.
func (s *Service) isInRestoreDelay(startedAt time.Time) bool {
	return s.mayBeRestored.Load() && time.Since(startedAt) < s.computeRestoreDelay()
}

// waitForCurrentPeer returns at the end of the restore delay. It is false if ctx ended first.
func (s *Service) waitForCurrentPeer(ctx context.Context, startedAt time.Time) bool {
	for s.isInRestoreDelay(startedAt) && wakeup.Sleep(ctx, min(currentPeerPollInterval, s.computeRestoreDelay()-time.Since(startedAt))) == nil {
		s.pollForStart(ctx, s.pickPeers(refreshPeerCount))
	}
	return ctx.Err() == nil
}

// waitUntilCurrent implements the condition of [Service.Ready]. It is false if ctx ended first, or if the ledger is obsolete.
func (s *Service) waitUntilCurrent(ctx context.Context, startedAt time.Time) bool {
	for fetchCount := 0; ctx.Err() == nil; {
		state, claimedEpoch, readyCount := s.ledger.Current(), uint64(0), 0
		candidates := s.pickPeers(2 * startPeerCount)
		if state.Header.Epoch < s.anchor.RequiredEpoch() {
			isPicked := func(key signing.PublicKey) bool { return slices.Contains(candidates, key) }
			candidates = append(candidates, slices.DeleteFunc(s.introduceAnchorPeers(), isPicked)...)
			rand.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
		}
		answers := s.pollForStart(ctx, candidates)
		for _, answer := range answers {
			claimedEpoch = max(claimedEpoch, answer.Epoch)
			if answer.IsReady {
				readyCount++
			}
		}
		if time.Since(startedAt) < isolatedStartDelay && s.detectLostHistory(ctx, answers) {
			return false
		}
		s.awaitClaim(ctx, claimedEpoch)
		if s.ledger.Current() != state && fetchCount < maxStartFetchCount {
			fetchCount++
			continue
		}
		elapsed, epoch := time.Since(startedAt), s.getEpoch()
		switch {
		case epoch < s.anchor.RequiredEpoch():
		// An operator who deletes the anchor asks for the data directory to be served, so only the vote waits.
		case s.isInRestoreDelay(startedAt) && !s.anchor.isLost && slices.Contains(s.ledger.Current().Voters, s.self):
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

// detectLostHistory compares with one peer whose answer contradicts the ledger, and reports whether another history replaces that.
// A peer on a shorter history causes no fetch, so the server would otherwise answer without having halted.
func (s *Service) detectLostHistory(ctx context.Context, answers []peerStatus) bool {
	if index := slices.IndexFunc(answers, func(answer peerStatus) bool { return s.isOnOtherHistory(answer.status) }); index >= 0 {
		ctx, cancel := context.WithTimeout(ctx, certificateTimeout)
		defer cancel()
		s.compareHistories(ctx, answers[index].peer)
	}
	return s.isChangingHistory.Load()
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
