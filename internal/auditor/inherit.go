package auditor

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
)

// suspicionOutcomes are the verdicts that no accident explains.
var suspicionOutcomes = []attestation.Outcome{attestation.OutcomeMisconduct, attestation.OutcomeWithholding, attestation.OutcomeFalseVerdicts}

// computeFailureLifetime returns the longest time for which a failure with outcome stands.
func (s *Service) computeFailureLifetime(outcome attestation.Outcome) time.Duration {
	if outcome == attestation.OutcomeFalseReceipt {
		return computeReceiptLifetime(&s.config.Policy)
	}
	return s.config.Policy.AuditorRotationInterval
}

// computeRemainingTime returns the time until failure expires. It is not positive for an expiry that
// is further ahead than any can be, which means that the clock has been wrong.
func (s *Service) computeRemainingTime(failure *majorityFailure) time.Duration {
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
	record := func(outcome attestation.Outcome, expiry time.Time, files []content.ID) {
		latestExpiry := attestation.EncodeExpiry(s.Snapshot().Time.Add(s.computeFailureLifetime(outcome)))
		s.failureStore.add(majorityFailure{
			Server: status.Key, Outcome: outcome, Expiry: min(attestation.EncodeExpiry(expiry), latestExpiry),
			Files: files, Incarnation: s.tracker.Target(status.Index).Statement.Incarnation,
		})
	}
	if _, isFound := s.tracker.FindMajorityFailure(status.Index, suspicionOutcomes...); isFound {
		record(outcomeSuspicion, s.Snapshot().Time.Add(s.computeFailureLifetime(outcomeSuspicion)), nil)
	}
	for _, outcome := range []attestation.Outcome{attestation.OutcomeMisconduct, attestation.OutcomeFalseReceipt, attestation.OutcomeFalseProgress} {
		if expiry, isFound := s.tracker.FindMajorityFailure(status.Index, outcome); isFound {
			record(outcome, expiry, s.listDeniedFiles(status.Index, outcome))
		}
	}
}

// listDeniedFiles returns the files that the verdicts on server with outcome list.
func (s *Service) listDeniedFiles(server int, outcome attestation.Outcome) []content.ID {
	var files []content.ID
	for _, verdict := range s.tracker.ListVerdicts(server) {
		for _, sample := range verdict.Samples[:min(len(verdict.Samples), maxListedFileCount)] {
			if verdict.Outcome == outcome && len(files) < challenge.MaxSampleCount && !slices.Contains(files, sample.ID) {
				files = append(files, sample.ID)
			}
		}
	}
	return files
}

// inheritFailures takes over the stored failures of server, so that a new or restarted auditor does not
// pass it for lack of history. An inherited failure ends no later than those that it came from.
func (s *Service) inheritFailures(server signing.PublicKey, c *conductRecord, now time.Time) {
	if len(s.failureStore.failures) == 0 {
		c.isSuspected = false
		return
	}
	find := func(outcome attestation.Outcome) (majorityFailure, time.Duration) {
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
