package auditor

import (
	"fmt"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
)

// deferredSample is one that a server denied in an epoch that this auditor lacks. No server proves
// a retired file, so only that epoch can show whether the denial was right.
type deferredSample struct {
	sample challenge.Sample
	// The file was live in drawEpoch.
	drawEpoch, denialEpoch uint64
	deferredAt             time.Time
}

// deferDenials reports whether a reply to batch lacks only proofs that a later retirement may explain,
// and if so keeps those samples. That prolongs a pass by at most one pass lifetime, and starts none.
func (e *auditRun) deferDenials(batch []probe, assessment *audit.Assessment) bool {
	isComplete := len(assessment.ProvenIDs)+len(assessment.DeniedIDs) == len(batch)
	isOverdue := len(e.deferred) > 0 && e.startedAt.Sub(e.deferred[0].deferredAt) >= e.service.config.Policy.PassLifetime
	if !e.wasPassing || !isComplete || isOverdue || assessment.DenialEpoch <= e.epoch || len(e.deferred) >= maxOpenCount {
		return false
	}
	for _, p := range batch {
		if slices.Contains(assessment.DeniedIDs, p.sample.ID) {
			e.deferred = append(e.deferred, deferredSample{p.sample, e.epoch, assessment.DenialEpoch, e.startedAt})
		}
	}
	return true
}

// checkDeferredSamples ends the deferrals whose epoch has arrived. It reports false, with an audit
// loss, if such a file was still live.
func (e *auditRun) checkDeferredSamples() bool {
	var remaining []deferredSample
	for _, deferred := range e.deferred {
		if deferred.denialEpoch > e.epoch {
			remaining = append(remaining, deferred)
			continue
		}
		record, isLive := e.service.lookUpSample(deferred.sample)
		if isLive && record.AddedEpoch <= deferred.drawEpoch && len(e.failed) < challenge.MaxSampleCount {
			e.failed = append(e.failed, deferred.sample)
		}
	}
	e.deferred = remaining
	if len(e.failed) == 0 {
		return true
	}
	e.addOpen(e.failed, &e.service.config.Policy, e.startedAt)
	e.outcome, e.err = attestation.OutcomeLoss, fmt.Errorf("the server denied file %s, which was not retired", e.failed[0].ID)
	return false
}
