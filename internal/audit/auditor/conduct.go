package auditor

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/peer/gossip"
)

// Periods of the conduct checks, in audit intervals.
const (
	// relayCheckRounds is the mean time between checks of a server that relays gossip.
	relayCheckRounds = 4
	// withholdingRounds is how long every check must fail before the verdict does.
	withholdingRounds = 2
	// unsettledRounds is how long an auditor's snapshot may lack the servers that return from a partition.
	unsettledRounds = 3
)

// maxUnansweredCheckCount is the number of relay checks in a row that may fail without an answer
// (14 minutes by default). An overloaded server answers challenges sooner than it accepts gossip.
const maxUnansweredCheckCount = 8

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

// conductRecord is what one auditor knows about a server's conduct. The goroutine of Run owns it.
type conductRecord struct {
	nextRelayCheckAt     time.Time
	unansweredCheckCount int
	withholding, dissent streak
	// isSuspected is set while this auditor, or most auditors, have recently failed the server's conduct. One failed check then suffices.
	isSuspected   bool
	firstJudgedAt time.Time
	// accusedAt is the first audit since the last pass at which any server accused it of false verdicts.
	accusedAt time.Time
	// receipts holds files from the server's receipts, and repairs those that it reported as repaired and then denied.
	receipts, repairs requiredFiles
}

// conductChecks is the part of an examination that concerns conduct.
type conductChecks struct {
	hasRelayCheck     bool
	relayErr          error
	receipts, repairs fileCheck
	// repairProgress is the assessment of a failed challenge of the current repair progress.
	repairProgress audit.Assessment
}

// planChecks returns the checks of an audit that starts now.
func (c *conductRecord) planChecks(statement *attestation.Statement, now time.Time, policy *membership.Policy) conductChecks {
	if c.nextRelayCheckAt.IsZero() {
		c.nextRelayCheckAt = now.Add(rand.N(relayCheckRounds * policy.AuditInterval))
	}
	return conductChecks{
		hasRelayCheck: !now.Before(c.nextRelayCheckAt) || c.isSuspected,
		receipts:      fileCheck{due: c.receipts.listDue(statement, now, policy)}, repairs: fileCheck{due: c.repairs.listDue(statement, now, policy)},
	}
}

func (e *examination) checkRelay(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, e.timeout)
	defer cancel()
	e.relayErr = e.service.config.Gossip.CheckRelay(ctx, e.target.Status.Key)
}

// recordRelayCheck leaves the next check due at once if this one counts as withholding.
func (c *conductRecord) recordRelayCheck(err error, now time.Time, policy *membership.Policy) {
	c.unansweredCheckCount++
	if err == nil {
		c.unansweredCheckCount = 0
	}
	isWithheld := errors.Is(err, gossip.ErrWithheld) || c.unansweredCheckCount > maxUnansweredCheckCount
	c.withholding.update(isWithheld, now, policy)
	if !isWithheld {
		c.nextRelayCheckAt = now.Add((relayCheckRounds-1)*policy.AuditInterval + rand.N(policy.AuditInterval))
	}
}

// judgeConduct returns the verdict on a server that has passed e, or zero for none yet, and the reason unless it is a pass.
func (s *Service) judgeConduct(e *examination, now time.Time) (attestation.Outcome, error) {
	c, policy := &e.duty.conduct, &s.config.Policy
	if c.firstJudgedAt.IsZero() {
		c.firstJudgedAt = now
	}
	if e.hasRelayCheck {
		c.recordRelayCheck(e.relayErr, now, policy)
	}
	verdicts := countDissent(s.Snapshot(), e.target.Statement.Verdicts, s.isVerified)
	c.dissent.update(verdicts.isExcessive(), now, policy)
	if c.isSuspected {
		c.withholding.backdate(withholdingRounds, policy)
		c.dissent.backdate(falseVerdictRounds, policy)
	}
	c.receipts.recordCheck(&e.receipts, e)
	c.repairs.recordCheck(&e.repairs, e)
	if err := s.config.Misconduct.CheckPeer(e.target.Status.Key); err != nil {
		return attestation.OutcomeMisconduct, err
	}
	switch {
	case c.withholding.hasLasted(withholdingRounds, now, policy):
		return attestation.OutcomeWithholding, e.relayErr
	case c.dissent.hasLasted(falseVerdictRounds, now, policy):
		return attestation.OutcomeFalseVerdicts, fmt.Errorf("it fails verified servers of %d operators, and passes those of %d", len(verdicts.failed), verdicts.passedCount)
	case e.receipts.err != nil:
		return attestation.OutcomeFalseReceipt, e.receipts.err
	case e.repairs.err != nil:
		return attestation.OutcomeFalseProgress, e.repairs.err
	case errors.Is(e.relayErr, gossip.ErrWithheld) && e.duty.outcome != attestation.OutcomePass:
		return 0, e.relayErr // A wrong answer is too little to end a pass, and enough not to start one.
	case e.duty.outcome != attestation.OutcomePass && s.isAccusationPlausible(e, verdicts, now):
		return 0, errors.New("it is accused of false verdicts, and fails more operators than it passes")
	case c.isSuspected && now.Sub(c.firstJudgedAt) < policy.AuditInterval:
		// Just after a start, this server has no attestation to relay and the other has no verdicts.
		return 0, errors.New("a server that recently failed for its conduct is observed for one round before its first pass")
	}
	c.accusedAt = time.Time{}
	return attestation.OutcomePass, nil
}

// isAccusationPlausible reports whether a server that was accused of false verdicts fails too many others
// to get a first pass. An accusation thus fails nobody, and delays only a server whose own attestation
// supports it, which the released server's does not for long. verdicts counts those on verified servers.
func (s *Service) isAccusationPlausible(e *examination, verdicts dissentTally, now time.Time) bool {
	c := &e.duty.conduct
	if c.accusedAt.IsZero() {
		if !s.tracker.Target(e.target.Status.Index).IsAccusedOfFalseVerdicts {
			return false
		}
		c.accusedAt = now
	}
	isUnsettled := now.Sub(c.accusedAt) < unsettledRounds*s.config.Policy.AuditInterval
	return verdicts.isExcessive() ||
		isUnsettled && countDissent(s.Snapshot(), e.target.Statement.Verdicts, func(*attestation.Verdict) bool { return true }).isExcessive()
}

// requireDeniedRepairs keeps asking for the denied files, so that withdrawing the report does not end the failure.
func (s *Service) requireDeniedRepairs(e *examination, now time.Time) {
	for _, id := range e.repairProgress.DeniedIDs {
		s.requireFile(&e.duty.conduct.repairs, requiredFile{
			id: id, expiresAt: now.Add(s.computeFailureLifetime(attestation.OutcomeFalseProgress)), incarnation: e.target.Statement.Incarnation,
			denialEpoch: e.repairProgress.DenialEpoch,
		})
	}
}

// checkSamples returns an error for a challenge that no released auditor sends. One that names this
// incarnation was drawn from an epoch that this server has attested, so its manifest has every file.
// response answers question.
func (s *Service) checkSamples(question *challenge.Challenge, response *challenge.Response) error {
	if question.Incarnation != s.incarnation {
		return nil
	}
	for _, answer := range response.Answers {
		if answer.Status != challenge.StatusNotClaimed {
			continue
		}
		record, found, err := s.config.Ledger.LookupID(answer.ID)
		if err == nil && (!found || answer.Index < 0 || answer.Index >= content.ChunkCount(record.Object.Size)) {
			return fmt.Errorf("it challenged chunkIndex=%d of file %s, which the manifest does not have", answer.Index, answer.ID)
		}
	}
	return nil
}
