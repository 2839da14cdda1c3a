package auditor

import (
	"context"
	"errors"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// selectiveFailureCount unanswered audits in a row, of a server that keeps attesting, start an investigation.
// An outsourcer fails in that way while its sources are unreachable.
const selectiveFailureCount = 3

// trialState is what one auditor knows about whether one server outsources its storage.
type trialState struct {
	test      audit.OutsourcingTest
	isRunning bool
	// responseTime is a decaying maximum of the time in which the server answers a challenge.
	responseTime time.Duration
	// The last trial was in screenedTurn. incarnation is the one that it tested, or the first that this auditor saw.
	screenedTurn int64
	incarnation  signing.Incarnation
	finishedAt   time.Time
	// failingSince is the mesh time of the first of the current failed audits.
	failingSince time.Time
}

// followAccusations investigates a server that another one fails for outsourcing. While the server is verified,
// only its own auditors can accuse it. Otherwise any server can: a partition gives it other auditors.
func (s *Service) followAccusations(d *auditAssignment, target *audit.Target, verdicts []auditorVerdict, now time.Time) {
	accusation := audit.Accusation{IsUnverified: target.Status.State != audit.Verified, IsCorroborated: s.violations.HasOutsourced(target.Status.Key)}
	isAccused := accusation.IsCorroborated || target.HasOutsourcingVerdict || (accusation.IsUnverified && target.IsAccusedOfOutsourcing)
	verdictCount := 0
	for _, verdict := range verdicts {
		if verdict.Outcome != attestation.OutcomeOutsourcing {
			continue
		}
		verdictCount++
		if len(verdict.Samples) > 0 {
			accusation.Suspect = verdict.Samples[0].ID
		}
	}
	accusation.IsCorroborated = accusation.IsCorroborated || audit.IsCorroborated(verdictCount, s.config.Policy.AuditorCount)
	if (isAccused || verdictCount > 0) && target.IsOnline && d.trials.test.RecordAccusation(accusation, now, &s.config.Policy) {
		d.auditAt(now)
	}
}

// recordFailedAudit follows a failure of e, which d.failureCount includes.
func (s *Service) recordFailedAudit(d *auditAssignment, e *auditRun, now time.Time) {
	t, policy := &d.trials, &s.config.Policy
	t.test.RecordFailedAudit()
	if d.failureCount == 1 {
		t.failingSince = s.Snapshot().Time
	}
	if e.outcome != attestation.OutcomeOpen && e.outcome != attestation.OutcomePublicRead {
		return
	}
	if d.failureCount >= selectiveFailureCount && e.target.Statement.Time().Sub(t.failingSince) > policy.AuditTimeout {
		t.test.RecordAccusation(audit.Accusation{IsUnverified: true}, now, policy)
	}
	if t.test.IsFailed() {
		e.outcome, e.err = s.evaluateTrials(e)
	}
}

// evaluateTrials returns the verdict of the trials, or zero for none yet.
func (s *Service) evaluateTrials(e *auditRun) (attestation.Outcome, error) {
	switch test := &e.assignment.trials.test; {
	case test.IsFailed():
		e.failed = []challenge.Sample{{ID: test.GetFetchedFile()}}
		return attestation.OutcomeOutsourcing, errors.New("other holders deliver the chunks that it is challenged for, or it refuses such challenges")
	case !e.wasPassing && test.PostponesFirstPass(s.violations.HasOutsourced(e.target.Status.Key)):
		return 0, errors.New("a server that is accused of outsourcing is tested before its first pass")
	}
	return attestation.OutcomePass, nil
}

// startTrialIfDue runs a trial during an investigation, once in each of this auditor's turns, and after
// a restart of the server, which may have lost its disk.
func (s *Service) startTrialIfDue(ctx context.Context, server int, d *auditAssignment, now time.Time) {
	t, policy := &d.trials, &s.config.Policy
	auditors := s.tracker.listAuditors(server)
	if t.isRunning || !d.releasedAt.IsZero() || !d.isOnline || (d.failureCount > 0 && !t.test.IsUndecided()) || len(auditors) == 0 {
		return
	}
	if t.incarnation == (signing.Incarnation{}) {
		t.incarnation = d.statement.Incarnation
	}
	screener, turn := audit.FindScreeningAuditor(auditors, server, s.Snapshot().Time, policy)
	isOwnTurn := s.Snapshot().Servers[screener].Key == s.key && turn != t.screenedTurn
	isFollowUp := t.test.IsInvestigating() && now.Sub(t.finishedAt) >= t.test.ComputeTrialDelay(policy)
	hasRestarted := d.statement.Incarnation != t.incarnation
	if !isOwnTurn && !isFollowUp && !hasRestarted {
		return
	}
	t.isRunning, t.screenedTurn, t.incarnation = true, turn, d.statement.Incarnation
	plan := t.test.PlanTrial(hasRestarted, policy)
	e := &auditRun{service: s, target: s.tracker.getTarget(server), timeout: max(policy.AuditTimeout, min(2*t.responseTime, policy.AuditInterval/2))}
	s.startTask(func() completion {
		result := e.runTrial(ctx, plan)
		return func(now time.Time) {
			s.finishTrial(d, e, result, now)
			s.startTrialIfDue(ctx, server, d, now)
		}
	})
}

func (s *Service) finishTrial(d *auditAssignment, e *auditRun, result audit.TrialResult, now time.Time) {
	t := &d.trials
	wasFailed := t.test.IsFailed()
	t.test.RecordTrial(result)
	t.isRunning, t.finishedAt, t.responseTime = false, now, max(t.responseTime, e.responseTime)
	s.metrics.witnessTrials.Inc()
	s.logger.Debug("witness trial", "server", e.target.Status.Key, "likelihood_ratio", result.LikelihoodRatio,
		"large", result.Plan.IsLarge, "period", result.Plan.Period, "incomplete", result.IsIncomplete, "late", result.IsLate)
	if t.test.IsFailed() != wasFailed || (!wasFailed && d.outcome != attestation.OutcomePass) {
		d.auditAt(now)
	}
}
