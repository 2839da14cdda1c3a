package violation

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// streak measures how long a condition has held. A gap of one pass lifetime between observations ends it.
type streak struct{ startedAt, observedAt time.Time }

func (s *streak) isActive(now time.Time, policy *membership.Policy) bool {
	return now.Sub(s.observedAt) < policy.PassLifetime
}

// extend records that the condition holds at now.
func (s *streak) extend(now time.Time, policy *membership.Policy) {
	if !s.isActive(now, policy) {
		s.startedAt = now
	}
	s.observedAt = now
}

// hasLasted reports whether the streak is active and spans roundCount audit intervals, to the nearest one.
func (s *streak) hasLasted(roundCount int, now time.Time, policy *membership.Policy) bool {
	return s.isActive(now, policy) && s.observedAt.Sub(s.startedAt).Round(policy.AuditInterval) >= time.Duration(roundCount)*policy.AuditInterval
}

// backdate makes an active streak span at least roundCount audit intervals.
func (s *streak) backdate(roundCount int, policy *membership.Policy) {
	if startedAt := s.observedAt.Add(-time.Duration(roundCount) * policy.AuditInterval); startedAt.Before(s.startedAt) {
		s.startedAt = startedAt
	}
}

// update extends the streak if the condition holds, and ends it otherwise.
func (s *streak) update(holds bool, now time.Time, policy *membership.Policy) {
	if holds {
		s.extend(now, policy)
	} else {
		*s = streak{}
	}
}
