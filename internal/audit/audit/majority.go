package audit

import (
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// ListAuditors yields the current auditors of server.
func (t *Tracker) ListAuditors(server int) iter.Seq[int] {
	return func(yield func(int) bool) {
		for _, s := range t.records[server].slots {
			if !s.isCurrent() || !yield(s.auditor) {
				return
			}
		}
	}
}

// ListRecentAuditors returns the current auditors of server, and those of the last pass lifetime.
func (t *Tracker) ListRecentAuditors(server int) []int {
	auditors := make([]int, len(t.records[server].slots))
	for index, s := range t.records[server].slots {
		auditors[index] = s.auditor
	}
	return auditors
}

// IsCorroborated reports whether reportCount of a server's auditorCount auditors are more than lying
// ones can be expected to be: more than a third, and more than one of several.
func IsCorroborated(reportCount, auditorCount int) bool {
	return 3*reportCount > auditorCount && reportCount >= min(2, auditorCount)
}

// recordReturnAccusation keeps at most one entry for each of AuditorCount operators.
func (t *Tracker) recordReturnAccusation(target *record, accuser int, now time.Time) {
	if target.returnAccusations == nil {
		target.returnAccusations = map[int]time.Time{}
	}
	maps.DeleteFunc(target.returnAccusations, func(_ int, at time.Time) bool { return !isWithin(now, at, t.policy.PassLifetime, &t.policy) })
	if len(target.returnAccusations) < t.policy.AuditorCount {
		target.returnAccusations[t.holderOperators[t.members.Servers[accuser].OperatorIndex]] = now
	}
}

// wasFailedInPartition reports whether as many operators as a majority of auditors have just come back
// online with verdicts on violations of r. They may have been its auditors in a partition, or may collude.
func (t *Tracker) wasFailedInPartition(r *record) bool {
	count := 0
	for _, at := range r.returnAccusations {
		if isWithin(t.updatedAt, at, t.policy.PassLifetime, &t.policy) {
			count++
		}
	}
	return 2*count > t.policy.AuditorCount
}

// returnChallenge is a failed challenge that a server reported when it came back online. The server may have been an auditor
// in a partition. Its verdict counts for nothing, and its samples need no check, since they are only asked.
type returnChallenge struct {
	auditor, operator int
	verdict           attestation.Verdict
	at                time.Time
}

// addReturnChallenge bounds the samples that liars can add to the audits of r in one pass lifetime.
func (r *record) addReturnChallenge(added returnChallenge, policy *membership.Policy) {
	r.returnChallenges = slices.DeleteFunc(r.returnChallenges, func(c returnChallenge) bool { return !isWithin(added.at, c.at, policy.PassLifetime, policy) })
	if len(r.returnChallenges) < policy.AuditorCount && !slices.ContainsFunc(r.returnChallenges, func(c returnChallenge) bool { return c.operator == added.operator }) {
		r.returnChallenges = append(r.returnChallenges, added)
	}
}

// Majority describes the verdicts on which most of a server's current auditors agree.
type Majority struct {
	// Count is the smallest number of verdicts that is a majority.
	Count int
	// FlagExpiry is the latest time that Count of the flags reach. A minority therefore cannot
	// raise it, and neither can an auditor that repeats it in its own attestation.
	FlagExpiry time.Time
	// SampleLists holds the samples of each verdict that has any.
	SampleLists [][]challenge.Sample
}

// FindMajority reports whether most of server's current auditors have a fresh verdict with one
// of outcomes. The majority is of a full group, and more than two thirds of the operators must be
// available: a few Byzantine ones that start first after a power loss are every server's auditors.
func (t *Tracker) FindMajority(server int, outcomes ...attestation.Outcome) (Majority, bool) {
	if t.roster == nil || !t.roster.hasMostOperators() {
		return Majority{}, false
	}
	r, majority := &t.records[server], Majority{Count: min(t.policy.AuditorCount, max(t.roster.operatorCount-1, 1))/2 + 1}
	var expiries []time.Time
	for index := range r.countCurrentSlots() {
		s := &r.slots[index]
		if !slices.Contains(outcomes, r.readOutcome(s, t.updatedAt, &t.policy)) {
			continue
		}
		expiries = append(expiries, t.records[s.auditor].latest.FindFlagExpiry(server))
		if verdict := t.records[s.auditor].latest.FindVerdict(server); verdict != nil && len(verdict.Samples) > 0 {
			majority.SampleLists = append(majority.SampleLists, verdict.Samples)
		}
	}
	if len(expiries) < majority.Count {
		return Majority{}, false
	}
	slices.SortFunc(expiries, time.Time.Compare)
	majority.FlagExpiry = expiries[len(expiries)-majority.Count]
	return majority, true
}
