package catchup

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/lease"
)

const (
	// A grant may delay an epoch, so a server asks for leases only during a run of misses: after more than
	// missBurstCount polls of ScopeQuorum and one for each missInterval, until leaseIdleTimeout without a miss.
	missBurstCount   = 3
	missInterval     = 5 * time.Second
	leaseIdleTimeout = 10 * time.Second
	// leaseRetryInterval follows a failed renewal, so that few misses wait for one before their own polls.
	leaseRetryInterval = time.Second
	// clockRateDivisor shortens a grant by the share by which the rates of two clocks may differ.
	clockRateDivisor = 16
)

// heldLease combines grants of a member of every quorum. Until expiresAt, no epoch after baseEpoch
// is certified that changes a key outside changedKeys. It is immutable.
type heldLease struct {
	baseEpoch          uint64
	changedKeys        map[lease.Key]bool
	renewAt, expiresAt time.Time
}

// isValidAt also compares wall clocks, since the monotonic one stops on a suspended machine. l may be nil.
func (l *heldLease) isValidAt(now time.Time) bool {
	return l != nil && now.Before(l.expiresAt) && now.Round(0).Before(l.expiresAt.Round(0))
}

type leaseHolder struct {
	current     atomic.Pointer[heldLease]
	missLimiter *rate.Limiter
	// lastMissAt is nil outside a run of misses.
	lastMissAt atomic.Pointer[time.Time]
	failedAt   atomic.Pointer[time.Time]
}

func (h *leaseHolder) recordPolledMiss(now time.Time) {
	failedAt := h.failedAt.Load()
	if !h.missLimiter.AllowN(now, 1) && (failedAt == nil || now.Sub(*failedAt) > leaseRetryInterval) {
		h.lastMissAt.Store(&now)
	}
}

// IsUnchangedSince reports whether leases show that no epoch after epoch, and certified before the
// call, changes key. It waits for at most one poll. If it reports false, the caller must refresh.
func (s *Service) IsUnchangedSince(ctx context.Context, key lease.Key, epoch uint64) bool {
	now := time.Now()
	if lastMissAt := s.leases.lastMissAt.Load(); lastMissAt == nil || now.Sub(*lastMissAt) > leaseIdleTimeout {
		return false
	}
	held := s.waitForLease(ctx, now)
	if !held.isValidAt(now) || epoch < held.baseEpoch || held.changedKeys[key] {
		return false
	}
	s.leases.lastMissAt.Store(&now)
	return true
}

// waitForLease returns the newest lease, after a poll if it is not valid at now.
func (s *Service) waitForLease(ctx context.Context, now time.Time) *heldLease {
	r, held := s.refreshers[scopeLease], s.leases.current.Load()
	running := r.running.Load()
	if held.isValidAt(now) {
		if running == nil && now.After(held.renewAt) {
			r.requestRefresh()
		}
		return held
	}
	if running == nil {
		running = r.requestRefresh()
	}
	_, _ = s.waitForRefresh(ctx, running) // After a failure the lease is not valid.
	return s.leases.current.Load()
}

// renewLease polls once. A failure ends the run of misses.
func (s *Service) renewLease(ctx context.Context, r *refresher) {
	startedAt, state := time.Now(), s.ledger.Current()
	answers, isConnected, _ := s.pollForRefresh(ctx, r, nil)
	answers = append(answers, peerStatus{s.answerStatus(leaseRequest), s.self})
	held, duration := &heldLease{changedKeys: map[lease.Key]bool{}}, lease.MaxDuration
	missingCount := len(state.Voters) - state.Voters.QuorumSize() + 1
	for _, answer := range answers {
		grant := answer.Lease
		if grant == nil || len(grant.ChangedKeys) > lease.MaxKeyCount || grant.Duration < s.ledger.Leases().Duration() {
			r.demoteOperator(state.Members.FindServerOperator(answer.peer))
			continue
		}
		if grant.BaseEpoch <= state.Header.Epoch && slices.Contains(state.Voters, answer.peer) {
			missingCount--
			held.baseEpoch, duration = max(held.baseEpoch, grant.BaseEpoch), min(duration, grant.Duration)
			for _, key := range grant.ChangedKeys {
				held.changedKeys[key] = true
			}
		}
	}
	if missingCount > 0 || !isConnected {
		s.leases.lastMissAt.Store(nil)
		s.leases.failedAt.Store(new(time.Now()))
		return
	}
	// A renewal that takes half as long again as this poll still ends in time.
	held.expiresAt = startedAt.Add(duration - duration/clockRateDivisor)
	held.renewAt = held.expiresAt.Add(-max(time.Since(startedAt)*3/2, duration/4))
	s.leases.current.Store(held)
}
