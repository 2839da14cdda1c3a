package auditor

import (
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/violation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// maxOpenCount bounds the unanswered samples kept for one server. Past it, the server must pass the
// recovery sample count instead.
const maxOpenCount = 16 * challenge.MaxSampleCount

// progress is what one auditor knows about one server from earlier audits.
type progress struct {
	// open holds the samples that the server must answer before it gets a new draw.
	open     []challenge.Sample
	deferred []deferredSample
	// withdrawn holds the last [challenge.MaxSampleCount] samples that the server withdrew instead of answering, or admitted to have lost.
	withdrawn []challenge.Sample
	// remainingSampleCount is the number of further samples that the server must pass.
	remainingSampleCount int
	// suspectUntil is the time until which newly claimed shards, and newly claimed files up to maxPassedEpoch, get the recovery
	// sample count, so that a server cannot pass its recovery samples on a small claim and then claim the rest again.
	suspectUntil   time.Time
	maxPassedEpoch uint64
	// baseline is the part of the last passed inventory that the server has claimed ever since.
	baseline attestation.Inventory
	// unresolved is decided first in the next audit.
	unresolved *unresolvedFile
	// failedRead is repeated until it passes. publicFailureCount counts the failed audits in a row.
	failedRead         *publicRead
	publicFailureCount int
	// sampleTime and readTime estimate how long the server takes for one sample and for one public read.
	sampleTime, readTime time.Duration
	// otherResponder is the last incarnation that answered for another one's attestation, and
	// otherSequence the sequence of the first such attestation.
	otherResponder signing.Incarnation
	otherSequence  uint64
}

func (p *progress) requireRecovery(policy *membership.Policy, now time.Time) {
	p.remainingSampleCount = policy.RecoverySampleCount
	p.suspectUntil = now.Add(time.Duration(policy.AuditorCount) * policy.AuditorRotationInterval)
}

func (p *progress) addOpen(samples []challenge.Sample, policy *membership.Policy, now time.Time) {
	for _, sample := range samples {
		if len(p.open) >= maxOpenCount {
			p.requireRecovery(policy, now)
			return
		}
		if !slices.Contains(p.open, sample) {
			p.open = append(p.open, sample)
		}
	}
}

// appendWithdrawn appends the samples that withdrawn lacks, and keeps the last [challenge.MaxSampleCount].
func appendWithdrawn(withdrawn []challenge.Sample, samples ...challenge.Sample) []challenge.Sample {
	for _, sample := range samples {
		if !slices.Contains(withdrawn, sample) {
			withdrawn = append(withdrawn[max(0, len(withdrawn)+1-challenge.MaxSampleCount):], sample)
		}
	}
	return withdrawn
}

// forwardedChallenge identifies the open challenge last taken over from one operator.
type forwardedChallenge struct {
	samples []challenge.Sample
	at      time.Time
}

// auditAssignment is the assignment to audit one server. Its times are local and monotonic.
type auditAssignment struct {
	// releasedAt is zero while the assignment lasts. The verdict is listed for a while afterwards.
	releasedAt time.Time
	// progress belongs to the audit run while isRunning.
	progress
	isRunning bool
	// isDue is set by a round, and nextAt by anything else that calls for an audit.
	isDue        bool
	nextAt       time.Time
	finishedAt   time.Time
	failureCount int

	// outcome is zero until there is a verdict. passed is the inventory of the last pass.
	outcome  attestation.Outcome
	passedAt time.Time
	passed   struct {
		epoch  uint64
		digest attestation.ClaimDigest
	}
	// isPassOmitted is set when an attestation omits the pass because the server is behind.
	isPassOmitted bool
	// listed is the failed challenge, for the other auditors to ask.
	listed []challenge.Sample

	statement *attestation.Statement
	isOnline  bool
	forwarded map[int]forwardedChallenge
	// loss counts the losses that this auditor saw itself, and admittedLossAt is the time of the
	// last gossiped one that it has acted on. lostSamples is the last [audit.Target.LostSamples] that it has taken.
	loss           audit.LossRecord
	lostSamples    []challenge.Sample
	admittedLossAt time.Time
	violations     violation.Record
	trials         trialState
	meter          audit.LinkMeter
}

func (d *auditAssignment) auditAt(at time.Time) { advanceDeadline(&d.nextAt, at) }

// updateAssignments follows the assignment, and applies what changed about each assigned server.
func (s *Service) updateAssignments(self int, suspicions []suspicion, now time.Time) {
	assignments := s.schedule.assignments
	if version := s.tracker.getAssignmentVersion(); version != s.schedule.assignmentVersion {
		s.schedule.assignmentVersion = version
		targets := s.limitTargets(s.tracker.listTargets(self))
		for _, server := range targets {
			if assignments[server] == nil {
				assignments[server] = &auditAssignment{forwarded: map[int]forwardedChallenge{}, releasedAt: now}
				s.inheritChallenge(server, assignments[server], now)
			}
			if d := assignments[server]; !d.releasedAt.IsZero() {
				d.releasedAt, d.nextAt = time.Time{}, now
				s.inheritReceipts(server, d, now)
			}
		}
		for server, d := range assignments {
			if _, isAssigned := slices.BinarySearch(targets, server); !isAssigned && d.releasedAt.IsZero() {
				d.releasedAt = now
			}
		}
	}
	for server, d := range assignments {
		switch {
		case d.isRunning:
		case d.releasedAt.IsZero():
			s.updateAssignment(self, server, d, now)
		case now.Sub(d.releasedAt) >= s.config.Policy.PassLifetime:
			delete(assignments, server)
		}
	}
	s.queueSuspicions(suspicions, now)
}

// limitTargets keeps as many targets as one attestation has verdicts, from the smallest operators
// first, so that one operator's many servers do not displace the others.
func (s *Service) limitTargets(targets []int) []int {
	if len(targets) <= attestation.MaxVerdictCount {
		return targets
	}
	members := s.Snapshot().Members
	countSiblings := func(server int) int { return len(members.ActiveServers(members.Servers[server].OperatorIndex)) }
	slices.SortStableFunc(targets, func(a, b int) int { return countSiblings(a) - countSiblings(b) })
	targets = targets[:attestation.MaxVerdictCount]
	slices.Sort(targets)
	return targets
}

func (s *Service) updateAssignment(self, server int, d *auditAssignment, now time.Time) {
	target, policy := s.tracker.getTarget(server), &s.config.Policy
	if target.Statement == nil {
		return
	}
	if target.IsOnline && (!d.isOnline || (d.statement.Incarnation != target.Statement.Incarnation && d.outcome != attestation.OutcomePass)) {
		d.auditAt(now)
	}
	if d.statement != target.Statement {
		s.observeClaim(d, &target, now)
	}
	if d.isPassOmitted && target.IsOnline && target.Status.Cause != audit.CauseBehind {
		d.isPassOmitted = false
		s.requestAttestation(urgencyFlood, now)
	}
	if d.isOnline != target.IsOnline && len(d.listed) > 0 && target.IsOnline {
		d.failureCount = 0
	}
	d.statement, d.isOnline = target.Statement, target.IsOnline
	if target.Loss.Count > 0 && !target.Loss.At.Equal(d.admittedLossAt) {
		d.admittedLossAt = target.Loss.At
		if d.passedAt.IsZero() && s.Snapshot().Time.Sub(target.Loss.At) > target.Loss.Delay+policy.PassLifetime {
			d.suspectUntil = now.Add(policy.AuditorRotationInterval) // The earlier auditors have dealt with it.
		} else {
			d.requireRecovery(policy, now)
		}
	}
	// The challenger may have been a reader, or an auditor of another side. Recovery samples would miss a small loss.
	if !slices.Equal(d.lostSamples, target.LostSamples) {
		d.lostSamples, d.withdrawn = target.LostSamples, appendWithdrawn(d.withdrawn, target.LostSamples...)
	}
	verdicts := s.tracker.listVerdicts(server)
	s.followAccusations(d, &target, verdicts, now)
	// Before its first attestation, this server reads its own verdicts from before a restart.
	for _, verdict := range verdicts {
		if (verdict.auditor != self || s.attester.last == nil) && (verdict.Outcome == attestation.OutcomeOpen || verdict.Outcome == attestation.OutcomeLoss) {
			s.forwardChallenge(server, d, verdict.auditor, verdict.Samples, now)
		}
	}
	maps.DeleteFunc(d.forwarded, func(_ int, a forwardedChallenge) bool { return now.Sub(a.at) > policy.AuditorRotationInterval })
	s.violations.InheritFailures(&d.violations, target.Status.Key)
	switch hold := s.findHold(d, &target, now); {
	case hold != 0:
		s.setOutcome(d, &target, hold, now)
		d.auditAt(now)
	case !target.IsOnline && d.outcome != attestation.OutcomeLoss && (len(d.open) > 0 || d.remainingSampleCount > 0):
		d.outcome = attestation.OutcomeOpen // Later auditors inherit the open samples from this verdict.
	}
}

// findHold returns the outcome that stands without an audit, or zero if the server may be audited.
func (s *Service) findHold(d *auditAssignment, target *audit.Target, now time.Time) attestation.Outcome {
	switch {
	case d.loss.IsDelaying(now) || target.Loss.IsDelaying(s.Snapshot().Time) || (target.IsOnline && target.Statement.Scrubbing):
		return attestation.OutcomeLoss
	case target.IsDuplicated:
		return attestation.OutcomeDuplicate
	}
	return 0
}

// observeClaim narrows the baseline to what a new attestation still claims, and
// brings the next audit forward if it claims more.
func (s *Service) observeClaim(d *auditAssignment, target *audit.Target, now time.Time) {
	inventory := &target.Statement.Inventory
	d.baseline = d.baseline.Intersect(inventory, s.config.Policy.ShardBits)
	if len(d.baseline.Missing) > maxOpenCount {
		d.baseline = attestation.Inventory{}
		d.requireRecovery(&s.config.Policy, now)
	}
	if len(d.baseline.Retained) > 2*len(inventory.Retained)+attestation.MaxPayloadBytes { // Each intersection can add ranges.
		d.baseline.Retained = nil
	}
	if d.outcome != attestation.OutcomePass {
		return
	}
	hasNewShards := !inventory.Shards.Equal(d.baseline.Shards)
	hasNewFiles := len(d.baseline.Missing) > len(inventory.Missing) || !s.files.selectGrowth(inventory, &d.baseline).isEmpty()
	if hasNewShards || (hasNewFiles && s.schedule.admitEarlyAudit(now)) {
		d.auditAt(now.Add(s.computeReportDelay()))
	}
}

// forwardChallenge takes over the open challenge in another auditor's verdict. That auditor may be
// lying, so forwarding it never fails the server by itself, and its cost is bounded.
func (s *Service) forwardChallenge(server int, d *auditAssignment, auditor int, samples []challenge.Sample, now time.Time) {
	policy, operator := &s.config.Policy, s.Snapshot().Servers[auditor].OperatorIndex
	previous, isKnown := d.forwarded[operator]
	if isKnown && (slices.Equal(previous.samples, samples) || (now.Sub(previous.at) < policy.AttestationMinInterval && len(previous.samples) > 0)) {
		return
	}
	d.forwarded[operator] = forwardedChallenge{samples: samples, at: now}
	if len(samples) == 0 {
		if d.passedAt.IsZero() && len(d.open) == 0 {
			d.requireRecovery(policy, now)
		}
		return
	}
	// A sample that the server has withdrawn since stays in the list, and then costs it a recovery audit.
	claims := s.tracker.listRecentClaims(server)
	valid := slices.DeleteFunc(slices.Clone(samples), func(sample challenge.Sample) bool {
		record, isValid := s.lookUpSample(sample)
		return !isValid || !slices.ContainsFunc(claims, func(claim attestation.Inventory) bool {
			return claim.Covers(sample.ID, record.AddedEpoch, policy.ShardBits) || attestation.NeedsPages(&claim, sample.ID, record.AddedEpoch, policy.ShardBits)
		})
	})
	if len(valid) > 0 {
		d.addOpen(valid, policy, now)
		if d.failureCount == 0 {
			d.auditAt(now)
		}
	}
}

// setOutcome records a verdict, and requests an attestation if the verdict can change the server's state.
func (s *Service) setOutcome(d *auditAssignment, target *audit.Target, outcome attestation.Outcome, now time.Time) {
	previous := d.outcome
	d.outcome = outcome
	switch {
	case outcome == previous:
	case outcome >= attestation.OutcomeProtocolViolation && outcome != attestation.OutcomeOutsourcing:
		// A verdict on a protocol violation waits for the attestation of the round.
	case outcome == attestation.OutcomePass && !target.HasCurrentMajority:
		s.requestAttestation(urgencyFlood, now)
	case outcome != attestation.OutcomePass && target.Status.State == audit.Verified:
		s.requestAttestation(urgencyDelayedFlood, now)
	case previous != 0 || outcome != attestation.OutcomePass:
		s.requestAttestation(urgencyEarly, now)
	}
}

// listVerdicts returns the verdicts of the next attestation, current assignments before former ones.
func (s *Service) listVerdicts(now time.Time) []attestation.Verdict {
	var verdicts []attestation.Verdict
	sampleBudget, formerBudget := attestation.MaxOpenSampleCount, attestation.MaxVerdictCount
	for _, d := range s.schedule.assignments {
		if d.releasedAt.IsZero() {
			formerBudget--
		}
	}
	for _, server := range slices.Sorted(maps.Keys(s.schedule.assignments)) {
		d := s.schedule.assignments[server]
		verdict, age := attestation.Verdict{Server: uint32(server), Outcome: d.outcome}, now.Sub(d.passedAt)
		if d.outcome == 0 || (d.outcome == attestation.OutcomePass && age >= s.config.Policy.PassLifetime) {
			continue
		}
		if d.outcome == attestation.OutcomePass && s.Snapshot().Servers[server].Cause == audit.CauseBehind {
			d.isPassOmitted = true
			continue // A client has no history from which to derive that cause.
		}
		if !d.releasedAt.IsZero() {
			formerBudget--
			if formerBudget < 0 {
				continue
			}
		}
		if d.outcome == attestation.OutcomePass {
			verdict.AgeMillis, verdict.Epoch, verdict.Claim = uint32(age.Milliseconds()), d.passed.epoch, d.passed.digest
		} else if samples := slices.Concat(d.listed, d.violations.ListUnprovenFiles(d.outcome)); d.isOnline && len(samples) <= sampleBudget {
			// An offline server's samples are left out: they would double the gossip of an idle mesh.
			verdict.Samples = samples
		}
		sampleBudget -= len(verdict.Samples)
		verdicts = append(verdicts, verdict)
	}
	return verdicts
}
