package catchup

import (
	"context"
	"time"
)

const (
	// A confirmation vouches for reads for baseConfirmationAge, and confirmationAgePerVoter more for
	// each voter, since a poll calls a third of them. It is renewed after half of that time.
	baseConfirmationAge     = 2 * time.Second
	confirmationAgePerVoter = 10 * time.Millisecond
	// confirmationTimeout is how long reads wait for one poll. They need no quorum, so they then go on.
	confirmationTimeout = 500 * time.Millisecond
	// confirmationRetryInterval follows a poll that has confirmed nothing.
	confirmationRetryInterval = 250 * time.Millisecond
	// An isolated server waits isolatedRetryIntervalPerVoter for each voter if that is longer, but no longer than between renewals.
	isolatedRetryIntervalPerVoter = 15 * time.Millisecond
)

// measureAge also compares wall clocks, since the monotonic one stops on a suspended machine.
func measureAge(now, then time.Time) time.Duration {
	return max(now.Sub(then), now.Round(0).Sub(then.Round(0)))
}

// canConfirmAlone reports whether every quorum includes this server, and it has signed no later epoch.
// Its polls then confirm as of their end, however long they have waited for silent peers.
func (s *Service) canConfirmAlone() bool {
	return s.isNextEpochRuledOut(s.ledger.Current(), []peerStatus{{s.getStatus(), s.self}})
}

// FindRecentEpoch is [Service.ConfirmEpochWithoutLease] for the read of a live file: it accepts a poll
// of the last seconds. Calls renew that poll in the background, so only one after an idle period
// waits, for at most confirmationTimeout.
func (s *Service) FindRecentEpoch(ctx context.Context) (epoch uint64, isConfirmed bool) {
	return s.findRecentEpoch(ctx, confirmationTimeout)
}

// WaitForRecentEpoch is [Service.FindRecentEpoch] for a status, which must not report a long round trip as
// a lost quorum. It waits for the poll for as long as the result would be recent.
func (s *Service) WaitForRecentEpoch(ctx context.Context) (epoch uint64, isConfirmed bool) {
	return s.findRecentEpoch(ctx, baseConfirmationAge)
}

// IsIsolated reports whether the last confirmation has just failed because polls reached too few voters for
// isolationTimeout. It is false while they are only slow, or hold a lock. It does not wait.
func (s *Service) IsIsolated() bool {
	r, maxAge := s.refreshers[ScopeQuorum], s.computeMaxConfirmationAge()
	last := r.finished.Load()
	return last != nil && !last.hasVoters && (s.isolation.hasExpired(maxAge) || r.voterShortage.hasExpired(maxAge))
}

func (s *Service) computeMaxConfirmationAge() time.Duration {
	return baseConfirmationAge + time.Duration(len(s.ledger.Current().Voters))*confirmationAgePerVoter
}

// isRetryDue reports whether reads start another poll, elapsed after one that has confirmed nothing.
func (s *Service) isRetryDue(elapsed, maxAge time.Duration) bool {
	isolatedInterval := min(time.Duration(len(s.ledger.Current().Voters))*isolatedRetryIntervalPerVoter, maxAge/2)
	return elapsed > confirmationRetryInterval && (elapsed > isolatedInterval || !s.IsIsolated())
}

func (s *Service) findRecentEpoch(ctx context.Context, timeout time.Duration) (epoch uint64, isConfirmed bool) {
	r, now := s.refreshers[ScopeQuorum], time.Now()
	maxAge := s.computeMaxConfirmationAge()
	running := r.running.Load()
	last := r.finished.Load()
	switch {
	case last == nil:
	case last.hasVoters && (measureAge(now, last.requestedAt) < maxAge || measureAge(now, last.finishedAt) < maxAge && s.canConfirmAlone()):
		if running == nil && now.Sub(last.requestedAt) > maxAge/2 {
			r.requestRefresh()
		}
		return s.getKnownEpoch(), true
	case !last.hasVoters && measureAge(now, last.finishedAt) < maxAge:
		if running == nil && s.isRetryDue(now.Sub(last.finishedAt), maxAge) {
			r.requestRefresh()
		}
		return s.getKnownEpoch(), false
	}
	if running == nil {
		running = r.requestRefresh()
	}
	ctx, cancel := context.WithTimeout(ctx, timeout-measureAge(now, running.requestedAt))
	defer cancel()
	isConfirmed, _ = s.waitForRefresh(ctx, running) // After a failure or a timeout it is false.
	return s.getKnownEpoch(), isConfirmed && measureAge(now, running.requestedAt) < maxAge
}
