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
