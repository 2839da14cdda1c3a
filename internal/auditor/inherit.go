package auditor

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
)

// suspicionOutcomes are the verdicts that no accident explains.
var suspicionOutcomes = []attestation.Outcome{attestation.OutcomeMisconduct, attestation.OutcomeWithholding, attestation.OutcomeFalseVerdicts}

// expiringOutcomes are the verdicts that carry an expiry.
var expiringOutcomes = []attestation.Outcome{attestation.OutcomeMisconduct, attestation.OutcomeFalseReceipt, attestation.OutcomeFalseProgress}

// computeFailureLifetime returns the longest time for which a failure with outcome stands.
func (s *Service) computeFailureLifetime(outcome attestation.Outcome) time.Duration {
	if outcome == attestation.OutcomeFalseReceipt {
		return computeReceiptLifetime(&s.config.Policy)
	}
	return s.config.Policy.AuditorRotationInterval
}

// computeRemainingTime returns the time until failure expires. It is not positive for an expiry that
// is further ahead than any can be, which means that the clock has been wrong.
func (s *Service) computeRemainingTime(failure *storedFailure) time.Duration {
	remaining := attestation.DecodeExpiry(failure.Expiry).Sub(s.config.Gossip.Now())
	if remaining > s.computeFailureLifetime(failure.Outcome)+s.config.Policy.AuditInterval {
		return 0
	}
	return remaining
}

// recordMajorityFailures stores what most current auditors fail a server for. Every server does so for
// every other, since a partition or a power loss can replace all auditors at once.
func (s *Service) recordMajorityFailures(status *audit.ServerStatus) {
	if !status.Cause.IsConduct() {
		return
	}
	if _, isFound := s.tracker.FindMajorityFailure(status.Index, suspicionOutcomes...); isFound {
		s.recordSuspicion(status.Index)
	}
	for _, outcome := range expiringOutcomes {
		if expiry, isFound := s.tracker.FindMajorityFailure(status.Index, outcome); isFound {
			var verdicts []*attestation.Verdict
			for _, verdict := range s.tracker.ListVerdicts(status.Index) {
				verdicts = append(verdicts, verdict)
			}
			s.recordFailure(status.Index, outcome, expiry, verdicts...)
		}
	}
}

// recordOwnFailure stores this auditor's verdict on conduct, so that the verdicts of auditors that
// restart add up to a majority.
func (s *Service) recordOwnFailure(server int, d *duty) {
	if slices.Contains(suspicionOutcomes, d.outcome) {
		s.recordSuspicion(server)
	}
	if slices.Contains(expiringOutcomes, d.outcome) {
		verdict := attestation.Verdict{Server: uint32(server), Outcome: d.outcome}
		s.describeFailure(&verdict, d)
		s.recordFailure(server, d.outcome, attestation.DecodeExpiry(verdict.Epoch), &verdict)
	}
}

func (s *Service) recordSuspicion(server int) {
	s.recordFailure(server, outcomeSuspicion, s.Snapshot().Time.Add(s.computeFailureLifetime(outcomeSuspicion)))
}

// recordFailure stores a failure of server for at most one lifetime, with the files that the verdicts with outcome list.
func (s *Service) recordFailure(server int, outcome attestation.Outcome, expiry time.Time, verdicts ...*attestation.Verdict) {
	target, latestExpiry := s.tracker.Target(server), s.Snapshot().Time.Add(s.computeFailureLifetime(outcome))
	failure := storedFailure{
		Server: target.Status.Key, Outcome: outcome, Incarnation: target.Statement.Incarnation,
		Expiry: min(attestation.EncodeExpiry(expiry), attestation.EncodeExpiry(latestExpiry)),
	}
	for _, verdict := range verdicts {
		for _, sample := range verdict.Samples[:min(len(verdict.Samples), maxListedFileCount)] {
			if verdict.Outcome == outcome && len(failure.Files) < challenge.MaxSampleCount && !slices.Contains(failure.Files, sample.ID) {
				failure.Files = append(failure.Files, sample.ID)
			}
		}
	}
	s.failureStore.add(failure)
}

// inheritFailures takes over the stored failures of server, so that a new or restarted auditor does not
// pass it for lack of history. An inherited failure ends no later than those that it came from.
func (s *Service) inheritFailures(server signing.PublicKey, c *conductRecord, now time.Time) {
	if len(s.failureStore.failures) == 0 {
		c.isSuspected = false
		return
	}
	find := func(outcome attestation.Outcome) (storedFailure, time.Duration) {
		failure := s.failureStore.failures[failureKey{server, outcome}]
		return failure, s.computeRemainingTime(&failure)
	}
	_, remaining := find(outcomeSuspicion)
	c.isSuspected = remaining > 0
	_, remaining = find(attestation.OutcomeMisconduct)
	s.config.Misconduct.FlagPeer(server, remaining)
	inheritFiles := func(outcome attestation.Outcome, list *requiredFiles) {
		if failure, remaining := find(outcome); remaining > 0 && failure.Expiry > list.inheritedExpiry {
			list.inheritedExpiry = failure.Expiry
			for _, id := range failure.Files {
				s.requireFile(list, requiredFile{id: id, expiresAt: now.Add(remaining), incarnation: failure.Incarnation})
			}
		}
	}
	inheritFiles(attestation.OutcomeFalseReceipt, &c.receipts)
	inheritFiles(attestation.OutcomeFalseProgress, &c.repairs)
}

// describeFailure adds to a failing verdict what the other auditors need to take it over.
func (s *Service) describeFailure(verdict *attestation.Verdict, d *duty) {
	var expiresAt time.Time
	switch verdict.Outcome {
	case attestation.OutcomeMisconduct:
		expiresAt = s.config.Misconduct.GetFlagExpiry(s.Snapshot().Servers[verdict.Server].Key)
	case attestation.OutcomeFalseReceipt:
		verdict.Samples, expiresAt = d.conduct.receipts.listDenied()
	case attestation.OutcomeFalseProgress:
		verdict.Samples, expiresAt = d.conduct.repairs.listDenied()
	default:
		verdict.Samples = d.listed
	}
	if remaining := time.Until(expiresAt); remaining > 0 {
		verdict.Epoch = attestation.EncodeExpiry(s.config.Gossip.Now().Add(remaining))
	}
}
