package violation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
)

// Periods of the checks, in audit intervals.
const (
	// relayCheckRounds is the mean time between checks of a server that relays gossip.
	relayCheckRounds = 4
	// withholdingRounds is how long every check must fail before the verdict does.
	withholdingRounds = 2
	// staleSnapshotRounds is how long an auditor's snapshot may lack the servers that return from a partition.
	staleSnapshotRounds = 3
)

// maxUnansweredCheckCount is the number of relay checks in a row that may fail without an answer
// (14 minutes by default). An overloaded server answers challenges sooner than it accepts gossip.
const maxUnansweredCheckCount = 8

// Evaluator applies the rules to the servers that one server audits. It is not safe for concurrent use.
// Its methods take local times, and stored failures have mesh times.
type Evaluator struct {
	Policy  *membership.Policy
	Monitor *Monitor
	// LookupID reads the local manifest, and MeshTime the mesh's clock.
	LookupID func(content.ID) (ledger.ObjectRecord, bool, error)
	MeshTime func() time.Time
	Store    Store

	// ownMinorityVerdicts lasts while this server's minority verdicts would be excessive if all were published.
	ownMinorityVerdicts streak
}

// Record is what one auditor knows about one server's protocol violations. The zero value knows none.
type Record struct {
	// Receipts holds files from the server's receipts, and Repairs those that it reported as repaired and then denied.
	Receipts, Repairs RequiredFiles

	nextRelayCheckAt              time.Time
	unansweredCheckCount          int
	withholding, minorityVerdicts streak
	// isSuspected is set while this auditor, or most auditors, have recently failed the server with
	// one of suspicionOutcomes. One failed check then suffices.
	isSuspected      bool
	firstEvaluatedAt time.Time
	// accusedAt is the first audit since the last pass at which any server accused it of false verdicts.
	accusedAt time.Time
	// observedSince is the first audit since the last pass at which [audit.Target.WasFailedInPartition] was set.
	observedSince time.Time
}

// Checks is the part of one audit that concerns violations. The auditor fills in the results.
type Checks struct {
	HasRelayCheck     bool
	RelayErr          error
	Receipts, Repairs FileCheck
}

// RequestRelayCheck makes the next audit check that the server relays gossip.
func (r *Record) RequestRelayCheck(now time.Time) { r.nextRelayCheckAt = now }

// PlanChecks returns the checks of an audit of statement that starts now.
func (e *Evaluator) PlanChecks(r *Record, statement *attestation.Statement, now time.Time) Checks {
	if r.nextRelayCheckAt.IsZero() {
		r.nextRelayCheckAt = now.Add(rand.N(relayCheckRounds * e.Policy.AuditInterval))
	}
	return Checks{
		HasRelayCheck: !now.Before(r.nextRelayCheckAt) || r.isSuspected,
		Receipts:      e.planFileCheck(&r.Receipts, statement, now),
		Repairs:       e.planFileCheck(&r.Repairs, statement, now),
	}
}

// recordRelayCheck leaves the next check due at once if this one counts as withholding.
func (r *Record) recordRelayCheck(err error, now time.Time, policy *membership.Policy) {
	r.unansweredCheckCount++
	if err == nil {
		r.unansweredCheckCount = 0
	}
	isWithheld := errors.Is(err, gossip.ErrWithheld) || r.unansweredCheckCount > maxUnansweredCheckCount
	r.withholding.update(isWithheld, now, policy)
	if !isWithheld {
		r.nextRelayCheckAt = now.Add((relayCheckRounds-1)*policy.AuditInterval + rand.N(policy.AuditInterval))
	}
}

// ProvenAudit is an audit in which a server proved its claims.
type ProvenAudit struct {
	Snapshot *audit.Snapshot
	Target   audit.Target
	Checks   *Checks
	// WasPassing is set if the auditor's previous verdict is a pass.
	WasPassing bool
}

// EvaluateAudit returns the verdict, or zero for none yet, and the reason unless it is a pass.
func (e *Evaluator) EvaluateAudit(r *Record, proven ProvenAudit, now time.Time) (attestation.Outcome, error) {
	checks := proven.Checks
	if r.firstEvaluatedAt.IsZero() {
		r.firstEvaluatedAt = now
	}
	if checks.HasRelayCheck {
		r.recordRelayCheck(checks.RelayErr, now, e.Policy)
	}
	if proven.Target.WasFailedInPartition && r.observedSince.IsZero() {
		r.observedSince = now
	}
	verdicts := countVerdicts(proven.Snapshot, proven.Target.Statement.Verdicts, func(verdict *attestation.Verdict) bool {
		return proven.Snapshot.Servers[verdict.Server].State == audit.Verified
	})
	r.minorityVerdicts.update(verdicts.isExcessive(), now, e.Policy)
	if r.isSuspected {
		r.withholding.backdate(withholdingRounds, e.Policy)
		r.minorityVerdicts.backdate(falseVerdictRounds, e.Policy)
	}
	receiptErr := r.Receipts.recordCheck(&checks.Receipts)
	repairErr := r.Repairs.recordCheck(&checks.Repairs)
	flagErr := e.Monitor.CheckPeer(proven.Target.Status.Key)
	switch {
	case flagErr != nil:
		return attestation.OutcomeProtocolViolation, flagErr
	case r.withholding.hasLasted(withholdingRounds, now, e.Policy):
		return attestation.OutcomeWithholding, checks.RelayErr
	case r.minorityVerdicts.hasLasted(falseVerdictRounds, now, e.Policy):
		return attestation.OutcomeFalseVerdicts, fmt.Errorf("it fails verified servers of %d operators, and passes those of %d", len(verdicts.failed), verdicts.passedCount)
	case receiptErr != nil:
		return attestation.OutcomeFalseReceipt, receiptErr
	case repairErr != nil:
		return attestation.OutcomeFalseProgress, repairErr
	case errors.Is(checks.RelayErr, gossip.ErrWithheld) && !proven.WasPassing:
		return 0, checks.RelayErr // A wrong answer is too little to end a pass, and enough not to start one.
	case !proven.WasPassing && e.isAccusationPlausible(r, &proven, verdicts, now):
		return 0, errors.New("it is accused of false verdicts, and fails more operators than it passes")
	case r.isSuspected && now.Sub(r.firstEvaluatedAt) < e.Policy.AuditInterval:
		// Just after a start, this server has no attestation to relay and the other has no verdicts.
		return 0, errors.New("a server with a recent protocol violation is observed for one round before its first pass")
	case !proven.WasPassing && now.Sub(r.observedSince) < e.Policy.AuditInterval:
		return 0, errors.New("a server that was failed in a partition is observed for one round before its first pass")
	}
	r.accusedAt, r.observedSince = time.Time{}, time.Time{}
	return attestation.OutcomePass, nil
}

// isAccusationPlausible reports whether a server that was accused of false verdicts fails too many others
// to get a first pass. An accusation thus fails nobody, and delays only a server whose own attestation
// supports it, which the released server's does not for long. verdicts counts those on verified servers.
func (e *Evaluator) isAccusationPlausible(r *Record, proven *ProvenAudit, verdicts verdictCounts, now time.Time) bool {
	if r.accusedAt.IsZero() {
		if !proven.Target.IsAccusedOfFalseVerdicts {
			return false
		}
		r.accusedAt = now
	}
	mayBeStale := now.Sub(r.accusedAt) < staleSnapshotRounds*e.Policy.AuditInterval
	allVerdicts := countVerdicts(proven.Snapshot, proven.Target.Statement.Verdicts, func(*attestation.Verdict) bool { return true })
	return verdicts.isExcessive() || (mayBeStale && allVerdicts.isExcessive())
}
