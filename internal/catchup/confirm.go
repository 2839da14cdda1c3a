package catchup

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/wakeup"
)

const (
	// isolationTimeout is how long polls must stay inconclusive before a refresh accepts one.
	isolationTimeout = 3 * time.Second
	// maxPollGap is the longest time between two polls of one period of isolation. After a
	// longer gap the process may have been paused, and its peers may have closed its links.
	maxPollGap = 10 * time.Second
	// pollRetryInterval is the delay after an inconclusive poll.
	pollRetryInterval = 100 * time.Millisecond
	// proofDelay is how long a claimed epoch is awaited before its certificate is requested.
	proofDelay = 250 * time.Millisecond
)

// isolationTimer measures how long polls have been inconclusive. It reads the wall clock, which
// also counts a suspended machine.
type isolationTimer struct {
	firstPollAt, lastPollAt time.Time
}

// recordInconclusivePoll reports whether isolationTimeout has expired.
func (t *isolationTimer) recordInconclusivePoll(now time.Time) bool {
	if now = now.Round(0); now.Before(t.lastPollAt) || now.Sub(t.lastPollAt) > maxPollGap {
		t.firstPollAt = now
	}
	t.lastPollAt = now
	return now.Sub(t.firstPollAt) >= isolationTimeout
}

// refreshUntilConfirmed polls until a poll is conclusive or the server is isolated. One failed poll
// does not show isolation: after a pause, every call fails on a link that the peer has closed.
func (s *Service) refreshUntilConfirmed(ctx context.Context) error {
	if voters := s.ledger.Current().Voters; len(voters) == 1 && voters[0] == s.self {
		return nil
	}
	for {
		local := peerStatus{s.getStatus(), s.self}
		answers, isConclusive := s.pollForRefresh(ctx)
		isFinal := isConclusive || s.isolation.recordInconclusivePoll(time.Now())
		if isConclusive {
			s.isolation = isolationTimer{}
		}
		if isFinal {
			err := s.waitForClaimedEpochs(ctx, answers)
			if err == nil {
				err = s.waitForProposedEpoch(ctx, append(answers, local))
			}
			switch {
			case ctx.Err() != nil:
				return errStopped
			case err == nil && len(answers) == 0:
				return ErrNoPeer
			}
			return err
		}
		if wakeup.Sleep(ctx, pollRetryInterval) != nil {
			return errStopped
		}
	}
}

// pollForRefresh is conclusive if two ready operators answer (one in a mesh of three or fewer) while
// most operators are reachable. Servers that were paused together keep only their links to each
// other, so their answers alone confirm nothing.
func (s *Service) pollForRefresh(ctx context.Context) (answers []peerStatus, isConclusive bool) {
	requiredCount := max(1, s.ledger.Current().Members.StoringOperatorCount()/2)
	isMajorityReachable := func() bool { return len(s.pickPeers(requiredCount)) == requiredCount }
	peerCount := refreshPeerCount
	if s.ledger.Current().HasLargeQuorum() {
		peerCount = largeRefreshPeerCount
	}
	wasMajorityReachable, candidates := isMajorityReachable(), s.pickPeers(2*peerCount)
	if !wasMajorityReachable && len(candidates) < refreshPeerCount {
		// A call dials at once, whereas IsReachable waits for its backoff.
		isUntried := func(key signing.PublicKey) bool { return !slices.Contains(candidates, key) }
		candidates = append(candidates, s.pickMatchingPeers(refreshPeerCount, isUntried)...)
	}
	answers = s.poll(ctx, candidates, peerCount)
	readyCount := 0
	for _, answer := range answers {
		if answer.IsReady {
			readyCount++
		}
	}
	return answers, readyCount >= min(2, requiredCount) && wasMajorityReachable && isMajorityReachable()
}

// waitForClaimedEpochs waits for the newest epoch in answers. After claimTimeout it returns
// ErrBehind if a certificate proves a missing epoch, and ignores the claims otherwise.
func (s *Service) waitForClaimedEpochs(ctx context.Context, answers []peerStatus) error {
	var claimedEpoch uint64
	for _, answer := range answers {
		claimedEpoch = max(claimedEpoch, answer.Epoch)
	}
	if !s.waitForEpoch(ctx, claimedEpoch, proofDelay) {
		provenEpochs := make([]uint64, len(answers))
		proofCtx, cancel := context.WithCancel(ctx)
		var proofs sync.WaitGroup
		for index, answer := range answers {
			proofs.Go(func() { provenEpochs[index] = s.fetchProvenEpoch(proofCtx, answer) })
		}
		isFetched := s.waitForEpoch(ctx, claimedEpoch, claimTimeout-proofDelay)
		cancel()
		proofs.Wait()
		if !isFetched && (s.importCount.Load() > 0 || slices.Max(provenEpochs) > s.getEpoch()) {
			return ErrBehind
		}
	}
	return nil
}

// waitForProposedEpoch waits for the next epoch if one of answers has a proposal for it, since a
// publisher may already hold its certificate. It asks those peers again until one has committed
// it: an epoch that only adds files is not announced.
func (s *Service) waitForProposedEpoch(ctx context.Context, answers []peerStatus) error {
	epoch := s.getEpoch() + 1
	for deadline := time.Now().Add(proposalTimeout); time.Now().Before(deadline) && ctx.Err() == nil; {
		var signers []signing.PublicKey
		for _, answer := range answers {
			if answer.HasProposal && answer.Epoch+1 == epoch {
				signers = append(signers, answer.peer)
			}
		}
		if len(signers) == 0 || s.waitForEpoch(ctx, epoch, proposalPollInterval) {
			return nil
		}
		isSelf := func(key signing.PublicKey) bool { return key == s.self }
		answers = s.poll(ctx, slices.DeleteFunc(signers, isSelf), len(signers))
		if slices.ContainsFunc(answers, func(answer peerStatus) bool { return answer.Epoch >= epoch }) {
			return s.waitForClaimedEpochs(ctx, answers)
		}
		answers = append(answers, peerStatus{s.getStatus(), s.self})
	}
	return nil
}

// fetchProvenEpoch returns the newest epoch, up to claim.Epoch, that claim.peer proves with a
// certificate, or 0 if it proves none after the local epoch.
func (s *Service) fetchProvenEpoch(ctx context.Context, claim peerStatus) uint64 {
	state := s.ledger.Current()
	if claim.Epoch <= state.Header.Epoch {
		return 0
	}
	snapshot, err := s.fetchSnapshot(ctx, state, claim.peer)
	if err != nil {
		return 0
	}
	return min(claim.Epoch, snapshot.Chain.Latest.Header.Epoch)
}
