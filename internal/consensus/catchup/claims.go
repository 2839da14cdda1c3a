package catchup

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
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

// confirmClaims waits until the newest epoch in answers is known. It ignores a claim that its own peer
// has refuted, and one that stays unproven for claimTimeout. If an import may have delayed the proof,
// it returns ErrBehind instead.
func (s *Service) confirmClaims(ctx context.Context, answers []peerStatus) error {
	claims := slices.SortedStableFunc(slices.Values(answers), func(a, b peerStatus) int { return cmp.Compare(b.Epoch, a.Epoch) })
	isRefuted := make([]atomic.Bool, len(claims))
	findClaimedEpoch := func() uint64 {
		for index, claim := range claims {
			if !isRefuted[index].Load() {
				return claim.Epoch
			}
		}
		return 0
	}
	var proofs sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer proofs.Wait()
	defer cancel()
	startedAt, delay := time.Now(), proofDelay
	if s.NewerEpoch() != nil {
		delay = 0 // The ledger is known to be slow.
	}
	for requestCount := 0; ctx.Err() == nil; delay = proofDelay {
		if s.waitForKnownEpoch(ctx, findClaimedEpoch(), delay) {
			return nil
		}
		switch elapsed := time.Since(startedAt); {
		case elapsed >= busyClaimTimeout && s.importCount.Load() > 0:
			return ErrBehind
		case elapsed >= busyClaimTimeout, elapsed >= claimTimeout && !s.isBusy():
			return nil
		}
		for limit := min(2*requestCount+2, len(claims)); requestCount < limit; requestCount++ {
			index := requestCount
			proofs.Go(func() { isRefuted[index].Store(s.refuteClaim(ctx, claims[index])) })
		}
	}
	return nil
}

// refuteClaim asks claim.peer for its newest certificate and records it. It reports whether the peer
// has answered without proving claim.Epoch.
func (s *Service) refuteClaim(ctx context.Context, claim peerStatus) bool {
	if claim.Epoch <= s.getKnownEpoch() {
		return false
	}
	state := s.ledger.Current()
	snapshot, err := s.fetchDescendant(ctx, state, s.buildPosition(state), claim.peer)
	if err != nil {
		return errors.Is(err, errNoProof)
	}
	s.recordCertifiedHeader(snapshot.Chain.Latest.Header, claim.peer)
	return snapshot.Chain.Latest.Header.Epoch < claim.Epoch
}

// FetchProvenEpoch returns the newest epoch whose certificate this server knows or peer sends. It needs no voter.
func (s *Service) FetchProvenEpoch(ctx context.Context, peer signing.PublicKey) uint64 {
	state := s.ledger.Current()
	snapshot, err := s.fetchDescendant(ctx, state, s.buildPosition(state), peer)
	if err != nil {
		return s.getKnownEpoch()
	}
	return max(snapshot.Chain.Latest.Header.Epoch, s.getKnownEpoch())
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
		answers = s.poll(ctx, slices.DeleteFunc(signers, isSelf), maxRefreshPeerCount)
		if slices.ContainsFunc(answers, func(answer peerStatus) bool { return answer.Epoch >= epoch }) {
			// If the claim is false, the other signers are still awaited.
			if err := s.confirmClaims(ctx, answers); err != nil || s.getKnownEpoch() >= epoch {
				return err
			}
		}
		answers = append(answers, peerStatus{s.getStatus(), s.self})
	}
	return nil
}

// demoteClaimants moves to the end of r.order the operators whose epoch or proposal is still unproven,
// so that one liar does not delay every poll. Other voters take their part, so demoting an honest one
// loses nothing. If most answers are unproven, the mesh or this server is slow, and the order stays.
func (s *Service) demoteClaimants(r *refresher, answers []peerStatus) {
	members, knownEpoch := s.ledger.Current().Members, s.getKnownEpoch()
	var claimants []int
	for _, answer := range answers {
		if answer.Epoch > knownEpoch || (answer.Epoch == knownEpoch && answer.HasProposal) {
			claimants = append(claimants, members.FindServerOperator(answer.peer))
		}
	}
	if len(claimants) == 0 || 2*len(claimants) > len(answers) {
		return
	}
	for _, operator := range claimants {
		r.demoteOperator(operator)
	}
}
