package auditor

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit"
)

// inheritFailures takes over what most of a server's current auditors fail it for, so that a new or
// restarted auditor does not pass it for lack of history. Nothing is inherited from a minority, and an
// inherited failure ends no later than those that it came from.
func (s *Service) inheritFailures(d *duty, target *audit.Target, now time.Time) {
	if target.Status.State == audit.Verified {
		return
	}
	c, policy, server := &d.conduct, &s.config.Policy, target.Status.Index
	if _, isFound := s.tracker.FindMajorityFailure(server, attestation.OutcomeMisconduct, attestation.OutcomeWithholding, attestation.OutcomeFalseVerdicts); isFound {
		c.suspicion.extend(now, policy)
	}
	if expiry, isFound := s.tracker.FindMajorityFailure(server, attestation.OutcomeMisconduct); isFound {
		s.config.Misconduct.FlagPeer(target.Status.Key, expiry.Sub(s.config.Gossip.Now()))
	}
	s.inheritFiles(&c.receipts, target, attestation.OutcomeFalseReceipt, computeReceiptLifetime(policy), now)
	s.inheritFiles(&c.repairs, target, attestation.OutcomeFalseProgress, computeFalseProgressLifetime(policy), now)
}

// inheritFiles adds to list the files in the verdicts with outcome, once for each expiry and for at most lifetime.
func (s *Service) inheritFiles(list *requiredFiles, target *audit.Target, outcome attestation.Outcome, lifetime time.Duration, now time.Time) {
	expiry, isFound := s.tracker.FindMajorityFailure(target.Status.Index, outcome)
	if !isFound || !expiry.After(list.inheritedExpiry) {
		return
	}
	list.inheritedExpiry = expiry
	expiresAt := now.Add(min(expiry.Sub(s.config.Gossip.Now()), lifetime))
	if !expiresAt.After(now) {
		return
	}
	for _, verdict := range s.tracker.ListVerdicts(target.Status.Index) {
		if verdict.Outcome == outcome {
			for _, sample := range verdict.Samples[:min(len(verdict.Samples), maxListedFileCount)] {
				s.requireFile(list, requiredFile{id: sample.ID, expiresAt: expiresAt, incarnation: target.Statement.Incarnation})
			}
		}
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
