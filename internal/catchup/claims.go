package catchup

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
)

const (
	// proofDelay is how long a claimed epoch is awaited before its certificate is requested, and
	// the interval at which the number of requests doubles.
	proofDelay = 250 * time.Millisecond
	// busyClaimTimeout replaces claimTimeout on a server that is busy with a newer epoch.
	busyClaimTimeout = 5 * time.Second
)

// waitForKnownEpoch reports whether a certificate of epoch, or a later one, is known within timeout.
func (s *Service) waitForKnownEpoch(ctx context.Context, epoch uint64, timeout time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		ledgerChanged, newerChanged := s.ledger.Changed(), s.newer.getChanged()
		if s.getKnownEpoch() >= epoch {
			return true
		}
		select {
		case <-ledgerChanged:
		case <-newerChanged:
		case <-ctx.Done():
			return false
		}
	}
}

// isBusy reports whether a newer epoch is being verified or fetched.
func (s *Service) isBusy() bool {
	return s.importCount.Load() > 0 || s.verificationCount.Load() > 0 || s.NewerEpoch() != nil
}

// confirmClaims waits until the newest epoch in answers is known. It ignores a claim that stays
// unproven for claimTimeout, unless the delay may be this server's own: it then returns ErrBehind.
func (s *Service) confirmClaims(ctx context.Context, answers []peerStatus) error {
	claims := slices.SortedStableFunc(slices.Values(answers), func(a, b peerStatus) int { return cmp.Compare(b.Epoch, a.Epoch) })
	if len(claims) == 0 {
		return nil
	}
	claimedEpoch, startedAt := claims[0].Epoch, time.Now()
	var proofs sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer proofs.Wait()
	defer cancel()
	delay := proofDelay
	if s.NewerEpoch() != nil {
		delay = 0 // The ledger is known to be slow.
	}
	for requestCount := 2; !s.waitForKnownEpoch(ctx, claimedEpoch, delay) && ctx.Err() == nil; requestCount *= 2 {
		switch elapsed := time.Since(startedAt); {
		case elapsed >= claimTimeout && !s.isBusy():
			return nil
		case elapsed >= busyClaimTimeout && s.importCount.Load() > 0:
			return ErrBehind
		case elapsed >= busyClaimTimeout:
			return nil
		}
		requestCount = min(requestCount, len(claims))
		for _, claim := range claims[:requestCount] {
			proofs.Go(func() { s.fetchProof(ctx, claim) })
		}
		claims, delay = claims[requestCount:], proofDelay
	}
	return nil
}

// fetchProof records the newest epoch that claim.peer proves with a certificate.
func (s *Service) fetchProof(ctx context.Context, claim peerStatus) {
	if claim.Epoch <= s.getKnownEpoch() {
		return
	}
	if snapshot, err := s.fetchSnapshot(ctx, s.ledger.Current(), claim.peer); err == nil {
		s.recordCertifiedHeader(snapshot.Chain.Latest.Header, claim.peer)
	}
}

// waitForProposedEpoch waits for the next epoch if one of answers has a proposal for it, since a
// publisher may already hold its certificate. It asks a few of those peers again until one has
// committed it: an epoch that only adds files is not announced.
func (s *Service) waitForProposedEpoch(ctx context.Context, answers []peerStatus) error {
	epoch := s.getKnownEpoch() + 1
	for deadline := time.Now().Add(proposalTimeout); time.Now().Before(deadline) && ctx.Err() == nil; {
		var signers []signing.PublicKey
		for _, answer := range answers {
			if answer.HasProposal && answer.Epoch+1 == epoch {
				signers = append(signers, answer.peer)
			}
		}
		if len(signers) == 0 || s.waitForKnownEpoch(ctx, epoch, proposalPollInterval) {
			return nil
		}
		isSelf := func(key signing.PublicKey) bool { return key == s.self }
		answers = s.poll(ctx, slices.DeleteFunc(signers, isSelf), largeRefreshPeerCount)
		if slices.ContainsFunc(answers, func(answer peerStatus) bool { return answer.Epoch >= epoch }) {
			return s.confirmClaims(ctx, answers)
		}
		answers = append(answers, peerStatus{s.getStatus(), s.self})
	}
	return nil
}
