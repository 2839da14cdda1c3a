package catchup

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
)

const (
	// hedgeDelay is how long the running attempts get before another starts, for each of them.
	hedgeDelay = 250 * time.Millisecond
	// maxAttemptCount bounds the concurrent attempts for one epoch.
	maxAttemptCount = 6
)

// followHints advances the ledger for as long as hints name later epochs.
func (s *Service) followHints(ctx context.Context) {
	for ctx.Err() == nil {
		s.advanceFrom(ctx, s.ledger.Current())
	}
}

// attemptResult is the outcome of the attempt with one operator.
type attemptResult struct {
	operator int
	err      error
}

// advanceFrom returns when state is superseded. Until then it tries hints, and hedges slow attempts
// with further operators, so that a peer that stalls costs one hedgeDelay.
func (s *Service) advanceFrom(ctx context.Context, state *ledger.State) {
	var attempts sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	defer attempts.Wait()
	defer cancel()
	running, results := map[int]time.Time{}, make(chan attemptResult, maxAttemptCount)
	var lastStart time.Time
	for {
		var timer <-chan time.Time
		if next, retryAt, ok := s.peers.pickHint(state.Header.Epoch, running); ok && len(running) < maxAttemptCount {
			delay := max(time.Until(retryAt), time.Until(lastStart.Add(time.Duration(len(running))*hedgeDelay)))
			// Any key can cause a comparison, so its verification does not count.
			if s.importCount.Load() > 0 || s.verificationCount.Load() > s.comparisonCount.Load() {
				delay = hedgeDelay // An import changes peers by itself, and a verification needs none.
			}
			if delay <= 0 {
				lastStart = time.Now()
				running[next.operator] = lastStart
				attempts.Go(func() { results <- attemptResult{next.operator, s.attempt(ctx, state, next)} })
				continue
			}
			timer = time.After(delay)
		}
		select {
		case <-ctx.Done():
			return
		case <-s.hinted:
		case <-timer:
		case result := <-results:
			delete(running, result.operator)
			if result.err == nil {
				s.recordOvertaken(running, lastStart)
				return
			}
		case <-state.Superseded():
			s.recordOvertaken(running, lastStart)
			return
		}
	}
}

// recordOvertaken counts a failure for each running attempt that had to be hedged. A success that
// is recorded later cancels it.
func (s *Service) recordOvertaken(running map[int]time.Time, lastStart time.Time) {
	for operator, startedAt := range running {
		if startedAt.Before(lastStart) {
			s.peers.recordFailure(operator)
		}
	}
}

// attempt returns nil only if the ledger has moved past state.
func (s *Service) attempt(ctx context.Context, state *ledger.State, claim hint) error {
	outcome, err := s.fetchNewerEpoch(ctx, state, claim)
	switch {
	case err == nil:
		s.peers.recordSuccess(claim.operator)
		s.syncs.WithLabelValues(outcome).Inc()
	case ctx.Err() == nil:
		s.peers.recordFailure(claim.operator)
		s.syncs.WithLabelValues("failed").Inc()
		if errors.Is(err, certificate.ErrInvalid) || errors.Is(err, changeset.ErrHeaderMismatch) {
			select {
			case s.conflictingPeers <- claim.peer:
			default:
			}
		}
		s.logger.Info("cannot fetch a newer epoch", "server", claim.peer, "epoch", state.Header.Epoch, "claimed_epoch", claim.epoch, "error", err)
	}
	return err
}
