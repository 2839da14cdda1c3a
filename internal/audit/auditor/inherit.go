package auditor

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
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
		failure, isFound := s.tracker.FindMajorityFailure(status.Index, outcome)
		if isFound && (outcome == attestation.OutcomeMisconduct || len(failure.SampleLists) >= failure.MajorityCount) {
			s.recordFailure(status.Index, storedFailure{Outcome: outcome, MajorityCount: failure.MajorityCount}, failure.Expiry, failure.SampleLists...)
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
		s.recordFailure(server, storedFailure{Outcome: d.outcome, IsOwn: len(verdict.Samples) > 0}, attestation.DecodeExpiry(verdict.Epoch), verdict.Samples)
	}
}

func (s *Service) recordSuspicion(server int) {
	s.recordFailure(server, storedFailure{Outcome: outcomeSuspicion}, s.Snapshot().Time.Add(s.computeFailureLifetime(outcomeSuspicion)))
}

// recordFailure completes failure, and stores it for at most one lifetime.
func (s *Service) recordFailure(server int, failure storedFailure, expiry time.Time, sampleLists ...[]challenge.Sample) {
	target, latestExpiry := s.tracker.Target(server), s.Snapshot().Time.Add(s.computeFailureLifetime(failure.Outcome))
	failure.Server, failure.Incarnation = target.Status.Key, target.Statement.Incarnation
	failure.Expiry = min(attestation.EncodeExpiry(expiry), attestation.EncodeExpiry(latestExpiry))
	for _, samples := range sampleLists {
		var files []content.ID
		for _, sample := range samples[:min(len(samples), maxListedFileCount)] {
			files = append(files, sample.ID)
		}
		if len(files) > 0 {
			failure.FileLists = append(failure.FileLists, files)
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
	suspicion := s.failureStore.failures[failureKey{server: server, outcome: outcomeSuspicion}]
	c.isSuspected = s.computeRemainingTime(&suspicion) > 0
	flag := s.failureStore.failures[failureKey{server: server, outcome: attestation.OutcomeMisconduct}]
	s.config.Misconduct.FlagPeer(server, s.computeRemainingTime(&flag))
	s.inheritFiles(&c.receipts, server, attestation.OutcomeFalseReceipt, now)
	s.inheritFiles(&c.repairs, server, attestation.OutcomeFalseProgress, now)
}

// inheritFiles adds the files of this server's own stored failure to list once, and those of a majority
// once for each expiry.
func (s *Service) inheritFiles(list *requiredFiles, server signing.PublicKey, outcome attestation.Outcome, now time.Time) {
	requireFiles := func(failure *storedFailure) {
		remaining := s.computeRemainingTime(failure)
		for _, id := range slices.Concat(failure.FileLists...) {
			if remaining > 0 && list.findFile(id) < 0 {
				s.requireFile(list, requiredFile{
					id: id, expiresAt: now.Add(remaining), incarnation: failure.Incarnation, isDenied: failure.IsOwn, isInherited: !failure.IsOwn,
				})
			}
		}
	}
	if !list.isRestored {
		list.isRestored = true
		requireFiles(new(s.failureStore.failures[failureKey{server, outcome, true}]))
	}
	if failure := s.failureStore.failures[failureKey{server, outcome, false}]; failure.Expiry > list.inherited.Expiry {
		list.removeInherited()
		list.inherited = failure
		requireFiles(&failure)
	}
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
