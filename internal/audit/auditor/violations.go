package auditor

import (
	"context"
	"fmt"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/violation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

func (e *auditRun) checkRelay(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, e.timeout)
	defer cancel()
	e.checks.RelayErr = e.service.config.Gossip.CheckRelay(ctx, e.target.Status.Key)
}

func (e *auditRun) askRequiredFiles(ctx context.Context, check *violation.FileCheck) {
	var probes []probe
	for _, object := range check.Objects {
		probes = append(probes, e.drawChunk(object))
	}
	if len(probes) > 0 {
		check.Assessment = e.sendChallenge(ctx, probes)
	}
}

// recordMajorityVerdicts passes each status that changed since the last call to the evaluator and the challenge store.
func (s *Service) recordMajorityVerdicts(snapshot *audit.Snapshot) {
	for index, status := range snapshot.Servers {
		if index >= len(s.recordedStatuses) || status != s.recordedStatuses[index] {
			s.violations.RecordMajorityVerdicts(status, s.tracker.findMajority)
			s.recordOpenChallenge(status)
		}
	}
	s.recordedStatuses = snapshot.Servers
}

// fetchRequiredFiles fetches the files for whose absence several auditors fail this server. Nothing
// else ends that failure while a file is live.
func (s *Service) fetchRequiredFiles(ctx context.Context, own *audit.ServerStatus, now time.Time) {
	if s.isFetching.Load() || now.Sub(s.fetchedAt) < s.config.Policy.AttestationMinInterval {
		return
	}
	var samples []challenge.Sample
	reportCount := 0
	for _, verdict := range s.tracker.listVerdicts(own.Index) {
		if verdict.Outcome == attestation.OutcomeFalseReceipt || verdict.Outcome == attestation.OutcomeFalseProgress {
			samples = append(samples, verdict.Samples[:min(len(verdict.Samples), violation.MaxListedFileCount)]...)
			reportCount++
		}
	}
	if !audit.IsCorroborated(reportCount, len(s.tracker.listAuditors(own.Index))) {
		return
	}
	s.fetchedAt = now
	s.isFetching.Store(true)
	s.workers.Go(func() {
		defer s.isFetching.Store(false)
		for _, sample := range samples {
			record, isLive := s.lookUpSample(sample)
			if !isLive {
				continue
			}
			if _, err := s.config.Holdings.ProveChunk(record.Object, 0); err == nil {
				continue
			}
			if err := s.Repairer.FetchObject(ctx, record.Object); err != nil && ctx.Err() == nil {
				s.logger.Warn("cannot fetch a file that this server's auditors require", "id", sample.ID, "error", err)
			}
		}
	})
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

func (s *Service) listFlagExpiries(verdicts []attestation.Verdict) (expiries []attestation.FlagExpiry) {
	for _, verdict := range verdicts {
		if verdict.Outcome == attestation.OutcomeProtocolViolation && len(expiries) < attestation.MaxObservationCount {
			expiry := s.violations.GetFlagExpiry(s.Snapshot().Servers[verdict.Server].Key)
			expiries = append(expiries, attestation.FlagExpiry{Server: verdict.Server, UnixSeconds: attestation.EncodeExpiry(expiry)})
		}
	}
	return expiries
}
