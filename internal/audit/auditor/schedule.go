package auditor

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/violation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// maxRunningCount bounds concurrent audits, and maxOperatorRunningCount those of one operator's
// servers, so that its timeouts cannot delay the audits of the others. An operator's first audit
// is exempt from maxRunningCount, which a few silent operators can exhaust.
const (
	maxRunningCount         = 128
	maxOperatorRunningCount = 32
)

// schedule decides when audits run. A round audits every assigned server and ends in an
// attestation, so each pass is published when it is newest.
type schedule struct {
	assignments       map[int]*auditAssignment
	assignmentVersion uint64
	nextRoundAt       time.Time
	// receiptEpoch is the last epoch whose receipts were read, and drawnSigners has the signers with a draw since receiptPeriodStart.
	receiptEpoch       uint64
	receiptPeriodStart time.Time
	drawnSigners       map[int]bool
	// drawnReceipts holds the last samples of every signer, in case this server becomes its auditor.
	drawnReceipts map[int][]drawnReceipt
	// roundDeadline is when the round's attestation stops waiting for audits. It is zero between rounds.
	roundDeadline          time.Time
	runningCount           int
	runningCountByOperator map[int]int
	// earlyLimiter paces the audits of newly added files between rounds. One token covers earlyPeriod.
	earlyLimiter *rate.Limiter
	earlyUntil   time.Time
	earlyPeriod  time.Duration
	// readerLimiter paces the challenges that this server sends as a reader.
	readerLimiter    *rate.Limiter
	readerChallenges []*auditRun
}

func newSchedule(policy membership.Policy) schedule {
	return schedule{
		assignments: map[int]*auditAssignment{}, runningCountByOperator: map[int]int{}, drawnSigners: map[int]bool{}, drawnReceipts: map[int][]drawnReceipt{},
		earlyLimiter: rate.NewLimiter(rate.Every(4*policy.AuditInterval), 3), earlyPeriod: policy.AttestationMinInterval,
		readerLimiter: rate.NewLimiter(rate.Every(policy.AttestationMinInterval), 4),
	}
}

// admitEarlyAudit lets a quiet mesh count a new file within seconds, while under steady
// publishing new files wait for the next round and cost no further attestations.
func (c *schedule) admitEarlyAudit(now time.Time) bool {
	if !now.Before(c.earlyUntil) && c.earlyLimiter.AllowN(now, 1) {
		c.earlyUntil = now.Add(c.earlyPeriod)
	}
	return now.Before(c.earlyUntil)
}

func (s *Service) startAudits(ctx context.Context, now time.Time) {
	c, interval := &s.schedule, s.config.Policy.AuditInterval
	if c.nextRoundAt.IsZero() {
		// A random phase keeps servers that started together from attesting together.
		c.nextRoundAt = now.Add(interval/8 + rand.N(interval*7/8))
	}
	isNewRound := !now.Add(s.tick / 2).Before(c.nextRoundAt)
	if isNewRound {
		c.nextRoundAt, c.roundDeadline = now.Add(interval), now.Add(2*s.tick)
	}
	for server, d := range c.assignments {
		d.isDue = d.isDue || (isNewRound && !d.isRunning)
		isEarly := !d.nextAt.IsZero() && !now.Before(d.nextAt) && now.Sub(d.finishedAt) >= s.tick
		if (!d.isDue && !isEarly) || d.isRunning || !d.releasedAt.IsZero() || !d.isOnline {
			continue
		}
		target := s.tracker.getTarget(server)
		if s.findHold(d, &target, now) != 0 || !s.hasCapacity(target.Status) {
			continue
		}
		if target.IsAccusedOfWithholding && d.outcome != attestation.OutcomePass {
			// The accusation only brings the check forward, which needs an attestation of this server.
			d.violations.RequestRelayCheck(now)
			if s.attester.last == nil {
				continue
			}
		}
		d.isRunning, d.isDue, d.nextAt = true, false, time.Time{}
		// A slow server gets up to a whole interval, so that slowness alone delays a pass and no more.
		timeout := min(s.config.Policy.AuditTimeout<<min(d.failureCount, 8), computeMaxTimeout(&s.config.Policy))
		checks := s.violations.PlanChecks(&d.violations, target.Statement, now)
		s.startAuditRun(ctx, &auditRun{target: target, assignment: d, progress: d.progress, checks: checks, timeout: timeout, wasPassing: d.outcome == attestation.OutcomePass})
	}
	for _, e := range c.readerChallenges {
		if s.hasCapacity(e.target.Status) {
			s.startAuditRun(ctx, e)
		}
	}
	c.readerChallenges = nil
}

func (s *Service) hasCapacity(target *audit.ServerStatus) bool {
	operatorRunningCount := s.schedule.runningCountByOperator[target.AuditingOperator()]
	return operatorRunningCount == 0 || (s.schedule.runningCount < maxRunningCount && operatorRunningCount < maxOperatorRunningCount)
}

func (c *schedule) addRunningCount(target *audit.ServerStatus, count int) {
	c.runningCount += count
	c.runningCountByOperator[target.AuditingOperator()] += count
}

func (s *Service) startAuditRun(ctx context.Context, e *auditRun) {
	s.schedule.addRunningCount(e.target.Status, 1)
	e.service, e.startedAt = s, time.Now()
	s.startTask(func() completion {
		e.run(ctx)
		return func(now time.Time) { s.finishAudit(ctx, e, now) }
	})
}

// queueSuspicions challenges the chunks for which this server received wrong bytes.
func (s *Service) queueSuspicions(suspicions []suspicion, now time.Time) {
	for _, suspect := range suspicions {
		status := s.Snapshot().Find(suspect.server)
		if status == nil || status.State != audit.Verified || !s.schedule.readerLimiter.AllowN(now, 1) {
			continue
		}
		e := &auditRun{target: s.tracker.getTarget(status.Index), timeout: s.config.Policy.AuditTimeout}
		for _, index := range audit.ListGroupChunks(suspect.object.Size, suspect.offset) {
			e.open = append(e.open, challenge.Sample{ID: suspect.object.ID, Index: index})
		}
		s.schedule.readerChallenges = append(s.schedule.readerChallenges, e)
		if d := s.schedule.assignments[status.Index]; d != nil {
			d.auditAt(now)
		}
	}
}

// finishAudit turns the result of an audit run into a verdict.
func (s *Service) finishAudit(ctx context.Context, e *auditRun, now time.Time) {
	server, policy := e.target.Status, &s.config.Policy
	s.schedule.addRunningCount(server, -1)
	d := e.assignment
	if d == nil {
		return
	}
	d.isRunning, d.finishedAt, d.progress = false, now, e.progress
	d.scheduleReopening(policy)
	target := s.tracker.getTarget(server.Index)
	if e.outcome == attestation.OutcomePass {
		proven := violation.ProvenAudit{Snapshot: s.Snapshot(), Target: target, Checks: &e.checks, WasPassing: e.wasPassing}
		e.outcome, e.err = s.violations.EvaluateAudit(&d.violations, proven, now)
		d.failureCount, d.listed = 0, nil
		d.trials.responseTime = max(d.trials.responseTime/2, e.responseTime)
		s.followAccusations(d, &target, s.tracker.listVerdicts(server.Index), now)
		s.startTrialIfDue(ctx, server.Index, d, now)
		s.startMeasurementIfDue(ctx, server.Index, d, now)
		if e.outcome == attestation.OutcomePass {
			e.outcome, e.err = s.evaluateTrials(e)
			d.listed = e.failed
		}
	} else {
		d.auditAt(now.Add(min(s.tick<<min(d.failureCount, 8), policy.AttestationMinInterval)))
		d.failureCount++
		s.recordFailedAudit(d, e, now)
		s.startTrialIfDue(ctx, server.Index, d, now)
		d.violations.RequireDeniedRepairs(&e.repairProgress)
	}
	if e.outcome == attestation.OutcomePass {
		// Counting a new claim ends a repair, so a pass that covers more is published early.
		if d.outcome == attestation.OutcomePass && e.hasNewFiles {
			s.requestAttestation(urgencyEarly, now)
		}
		d.passedAt, d.passed.epoch, d.passed.digest = now, e.inventory.Epoch, e.inventory.Digest()
	}
	if e.outcome == 0 {
		s.logger.Debug("audit postponed", "server", server.Key, "error", e.err)
		return
	}
	if e.outcome == attestation.OutcomeLoss {
		d.loss.Add(now, policy)
		s.challenges.editEntry(server.Key, func(entry *storedChallenge) { entry.ObservedLoss = encodeLoss(d.loss) })
		d.requireRecovery(policy, now)
	}
	if e.outcome != attestation.OutcomePass {
		if e.outcome != d.outcome {
			s.logger.Info("audit failed", "server", server.Key, "outcome", e.outcome.String(), "error", e.err)
		} else if !slices.Equal(d.listed, e.failed) {
			s.requestAttestation(urgencyEarly, now)
		}
		d.listed = e.failed
	}
	s.metrics.audits.WithLabelValues(e.outcome.String()).Inc()
	s.setOutcome(d, &target, e.outcome, now)
	s.violations.RecordOwnVerdict(&d.violations, server.Key, d.outcome)
}
