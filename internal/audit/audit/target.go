package audit

import (
	"iter"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
)

// AccusationRotationCount is the number of rotation intervals for which a verdict of outsourcing is
// remembered, since a partition can replace all auditors before most of them agree.
const AccusationRotationCount = 3

// Target is what an auditor needs to know about a server, as of the last [Tracker.Update].
type Target struct {
	Status *ServerStatus
	// Statement is the latest attestation, or nil.
	Statement *attestation.Statement
	// IsOnline is true while Statement is fresh, and IsDuplicated while two incarnations are live.
	IsOnline, IsDuplicated bool
	// HasCurrentMajority is true if the server is verified without the passes of former auditors.
	HasCurrentMajority bool
	// These are true after a recent such verdict from any server, auditor or not.
	IsAccusedOfWithholding, IsAccusedOfFalseVerdicts, IsAccusedOfOutsourcing bool
	// HasOutsourcingVerdict is IsAccusedOfOutsourcing for a verdict of one of its auditors at the time.
	HasOutsourcingVerdict bool
	// WasFailedInPartition is true for a pass lifetime after several operators return with verdicts on its violations.
	WasFailedInPartition bool
	// Loss counts the losses that the server itself admitted.
	Loss LossRecord
	// LostSamples are the chunks that its latest admission names, however old that is.
	LostSamples []challenge.Sample
}

// Target returns the state of the server with the given index. Call it after [Tracker.Update].
func (t *Tracker) Target(server int) Target {
	r := &t.records[server]
	accusationLifetime := AccusationRotationCount * t.policy.AuditorRotationInterval
	return Target{
		Status: r.status, Statement: r.latest, IsOnline: t.isOnline(r, t.updatedAt), IsDuplicated: t.isDuplicated(r, t.updatedAt),
		HasCurrentMajority: r.hasCurrentMajority, Loss: r.loss, LostSamples: r.lostSamples, WasFailedInPartition: t.wasFailedInPartition(r),
		IsAccusedOfWithholding:   isWithin(t.updatedAt, r.withholdingReportedAt, t.policy.PassLifetime, &t.policy),
		IsAccusedOfOutsourcing:   isWithin(t.updatedAt, r.outsourcingReportedAt, accusationLifetime, &t.policy),
		HasOutsourcingVerdict:    isWithin(t.updatedAt, r.outsourcingVerdictAt, accusationLifetime, &t.policy),
		IsAccusedOfFalseVerdicts: isWithin(t.updatedAt, r.falseVerdictsReportedAt, t.policy.PassLifetime, &t.policy),
	}
}

// AssignmentVersion changes whenever [Tracker.ListTargets] may have a different result.
func (t *Tracker) AssignmentVersion() uint64 { return t.slotVersion }

// ListTargets returns, in ascending order, the servers that auditor audits.
func (t *Tracker) ListTargets(auditor int) []int {
	var targets []int
	for target := range t.records {
		r := &t.records[target]
		if position := r.findSlot(auditor); position >= 0 && r.slots[position].isCurrent() {
			targets = append(targets, target)
		}
	}
	return targets
}

// ListVerdicts yields current and recent auditors of server with the verdict in their latest attestations.
// It yields only the latest such auditor of each operator, and then the open challenges from the other side of a partition.
func (t *Tracker) ListVerdicts(server int) iter.Seq2[int, *attestation.Verdict] {
	return func(yield func(int, *attestation.Verdict) bool) {
		operators := make([]int, 0, maxSlotCount)
		for _, s := range t.records[server].slots {
			verdict := t.records[s.auditor].latest.FindVerdict(server)
			if verdict == nil || slices.Contains(operators, s.operator) {
				continue
			}
			operators = append(operators, s.operator)
			if !yield(s.auditor, verdict) {
				return
			}
		}
		for _, c := range t.records[server].returnChallenges {
			// The samples may be of files that only the server's own attestation after the partition claims.
			isDue := isWithin(t.updatedAt, c.at, t.policy.PassLifetime, &t.policy) && t.isOnline(&t.records[server], t.updatedAt)
			if isDue && !slices.Contains(operators, t.records[c.auditor].status.AuditingOperator()) && !yield(c.auditor, &c.verdict) {
				return
			}
		}
	}
}

// CountPasses returns the number of current and recent auditors of server whose pass another node may count.
// An expired pass counts only while server is offline, since the renewal may be on its side of a partition.
func (t *Tracker) CountPasses(server int) (passCount int) {
	isOnline := t.isOnline(&t.records[server], t.updatedAt)
	for auditor, verdict := range t.ListVerdicts(server) {
		passedAt := t.records[auditor].latest.Time().Add(-time.Duration(verdict.AgeMillis) * time.Millisecond)
		if verdict.Outcome == attestation.OutcomePass && (!isOnline || t.updatedAt.Sub(passedAt) < t.policy.PassLifetime) {
			passCount++
		}
	}
	return passCount
}

// ListRecentClaims returns the inventories that server attested within the last pass lifetime.
func (t *Tracker) ListRecentClaims(server int) []attestation.Inventory {
	inventories := make([]attestation.Inventory, 0, len(t.records[server].claims))
	for _, c := range t.records[server].claims {
		inventories = append(inventories, c.inventory)
	}
	return inventories
}
