package audit

import (
	"iter"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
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

// ListRecentAuditors returns the current auditors of server, and those of the last pass lifetime.
func (t *Tracker) ListRecentAuditors(server int) []int {
	auditors := make([]int, len(t.records[server].seats))
	for index, s := range t.records[server].seats {
		auditors[index] = s.auditor
	}
	return auditors
}

// MajorityFailure describes the verdicts with which most of a server's current auditors fail it.
type MajorityFailure struct {
	// Expiry is the latest time that MajorityCount of the verdicts reach. A minority therefore cannot
	// raise it, and neither can an auditor that repeats it in its own verdict.
	Expiry        time.Time
	MajorityCount int
	// SampleLists holds the samples of each verdict that has any.
	SampleLists [][]challenge.Sample
}

// FindMajorityFailure reports whether most of server's current auditors have a fresh verdict with one
// of outcomes. The majority is of a full group, and more than two thirds of the operators must be
// available: a few Byzantine ones that start first after a power loss are every server's auditors.
func (t *Tracker) FindMajorityFailure(server int, outcomes ...attestation.Outcome) (MajorityFailure, bool) {
	if t.roster == nil || 3*len(t.roster.operators) <= 2*t.roster.operatorCount {
		return MajorityFailure{}, false
	}
	r, failure := &t.records[server], MajorityFailure{MajorityCount: min(t.policy.AuditorCount, max(t.roster.operatorCount-1, 1))/2 + 1}
	var expiries []time.Time
	for index := range r.countCurrentSeats() {
		s := &r.seats[index]
		if !slices.Contains(outcomes, r.readOutcome(s, t.updatedAt, &t.policy)) {
			continue
		}
		expiries = append(expiries, attestation.DecodeExpiry(s.epoch))
		if verdict := t.records[s.auditor].latest.FindVerdict(server); verdict != nil && len(verdict.Samples) > 0 {
			failure.SampleLists = append(failure.SampleLists, verdict.Samples)
		}
	}
	if len(expiries) < failure.MajorityCount {
		return MajorityFailure{}, false
	}
	slices.SortFunc(expiries, time.Time.Compare)
	failure.Expiry = expiries[len(expiries)-failure.MajorityCount]
	return failure, true
}
