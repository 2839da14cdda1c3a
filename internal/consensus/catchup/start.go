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
	// agreeingPeerCount is the majority of a poll. In a smaller mesh all operators may have been restored together.
	agreeingPeerCount = startPeerCount/2 + 1
	// maxStartFetchCount bounds the polls that find a newer epoch, since a busy archive always has one.
	maxStartFetchCount = 3
)

// waitUntilCurrent implements the condition of [Service.Ready]. It is false if ctx ended first, or if the ledger is obsolete.
// It calls onAgreement after each poll that meets only the condition of [Service.CaughtUp].
func (s *Service) waitUntilCurrent(ctx context.Context, startedAt time.Time, onAgreement func()) bool {
	var candidates []signing.PublicKey
	for fetchCount, hasAgreement := 0, false; ctx.Err() == nil; {
		state, claimedEpoch, readyCount := s.ledger.Current(), uint64(0), 0
		if candidates == nil {
			candidates = s.pickStartPeers()
		}
		// After an agreement the server answers readers, whose backlog may delay every further poll.
		timeout := pollTimeout
		if hasAgreement {
			timeout = min(timeout, partialStartDelay-time.Since(startedAt))
		}
		deadline := time.Now().Add(timeout)
		pollCtx, cancel := context.WithDeadline(ctx, deadline)
		answers := s.poll(pollCtx, candidates, startPeerCount)
		// Slow peers are asked again, since a link to another would cost both sides a handshake.
		if time.Now().Before(deadline) || state.Header.Epoch < s.anchor.RequiredEpoch() {
			candidates = nil
		}
		cancel()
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
		case s.comparisonCount.Load() > 0 && (elapsed < isolatedStartDelay || (readyCount == 0 && s.importCount.Load() > 0)):
		case epoch == 0 && claimedEpoch > 0 && elapsed < isolatedStartDelay:
		case readyCount >= min(2, max(1, state.Members.StoringOperatorCount()-1)),
			(len(answers) > 0 || hasAgreement) && elapsed >= partialStartDelay,
			epoch > 0 && elapsed >= isolatedStartDelay,
			len(state.Members.Servers) == 1 && state.Members.Servers[0].Key == s.self && elapsed >= partialStartDelay:
			return ctx.Err() == nil
		case epoch > 0 && claimedEpoch <= epoch && len(answers) >= agreeingPeerCount:
			hasAgreement = true
			onAgreement()
		}
		hasAgreement = hasAgreement && elapsed < partialStartDelay
		_ = wakeup.Sleep(ctx, min(max(startRetryInterval, elapsed/10), isolatedStartDelay))
	}
	return false
}

// pickStartPeers adds the peers of the anchor while the ledger is behind that.
func (s *Service) pickStartPeers() []signing.PublicKey {
	candidates := s.pickPeers(2 * startPeerCount)
	if s.getEpoch() < s.anchor.RequiredEpoch() {
		isPicked := func(key signing.PublicKey) bool { return slices.Contains(candidates, key) }
		candidates = append(candidates, slices.DeleteFunc(s.introduceAnchorPeers(), isPicked)...)
		rand.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	}
	return candidates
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
