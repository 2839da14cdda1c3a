package audit

import (
	"iter"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/attestation"
)

// ListAuditors yields the current auditors of server.
func (t *Tracker) ListAuditors(server int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, s := range t.records[server].seats {
			if !s.isCurrent() || !yield(s.auditor) {
				return
			}
		}
	}
}

// FindMajorityFailure reports whether most of server's current auditors have a fresh verdict with one
// of outcomes. The majority is of a full group, and more than two thirds of the operators must be
// available: a few Byzantine ones that start first after a power loss are every server's auditors.
//
// expiry is the latest time that the verdicts of a majority reach. A minority therefore cannot raise
// it, and neither can an auditor that repeats it in its own verdict.
func (t *Tracker) FindMajorityFailure(server int, outcomes ...attestation.Outcome) (expiry time.Time, isFound bool) {
	r := &t.records[server]
	if t.roster == nil || 3*len(t.roster.operators) <= 2*t.roster.operatorCount {
		return time.Time{}, false
	}
	majority := min(t.policy.AuditorCount, max(t.roster.operatorCount-1, 1))/2 + 1
	var expiries []time.Time
	for index := range r.countCurrentSeats() {
		if s := &r.seats[index]; slices.Contains(outcomes, r.readOutcome(s, t.updatedAt, &t.policy)) {
			expiries = append(expiries, attestation.DecodeExpiry(s.epoch))
		}
	}
	if len(expiries) < majority {
		return time.Time{}, false
	}
	slices.SortFunc(expiries, time.Time.Compare)
	return expiries[len(expiries)-majority], true
}
