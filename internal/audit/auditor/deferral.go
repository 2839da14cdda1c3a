package auditor

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/challenge"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// deferredSample is one that a server denied in an epoch that this auditor lacks. No server proves
// a retired file, so only that epoch can show whether the denial was right.
type deferredSample struct {
	sample challenge.Sample
	// The file was live in drawEpoch.
	drawEpoch, denialEpoch uint64
	deferredAt             time.Time
	// isReopened is set once the sample has been challenged again.
	isReopened bool
}

// findNewerEntry returns the entry that a certified later epoch has for id, which is live in the ledger.
// A ledger on a full disk never reaches that epoch.
func (s *Service) findNewerEntry(ctx context.Context, id content.ID) (manifest.Entry, bool) {
	record, isLive := s.lookUpSample(challenge.Sample{ID: id})
	if !isLive || s.config.FindNewerEntry == nil {
		return manifest.Entry{}, false
	}
	return s.config.FindNewerEntry(ctx, record)
}

// isDeniedInLaterEpoch reports whether a reply proves all of batch, except what it denies in an epoch after e.epoch.
func (e *auditRun) isDeniedInLaterEpoch(batch []probe, assessment *audit.Assessment) bool {
	return len(assessment.ProvenIDs)+len(assessment.DeniedIDs) == len(batch) && assessment.DenialEpoch > e.epoch
}

// deniesOnlyRetiredFiles reports whether a certified retirement explains each proof that a reply to batch lacks.
func (e *auditRun) deniesOnlyRetiredFiles(ctx context.Context, batch []probe, assessment *audit.Assessment) bool {
	return e.isDeniedInLaterEpoch(batch, assessment) && !slices.ContainsFunc(assessment.DeniedIDs, func(id content.ID) bool {
		entry, found := e.service.findNewerEntry(ctx, id)
		return !found || !entry.IsRetired()
	})
}

// deferDenials reports whether a reply to batch lacks only proofs that a later retirement may explain,
// and if so keeps those samples. That prolongs a pass by at most one pass lifetime, and starts none.
func (e *auditRun) deferDenials(batch []probe, assessment *audit.Assessment) bool {
	isOverdue := len(e.deferred) > 0 && e.startedAt.Sub(e.deferred[0].deferredAt) >= e.service.config.Policy.PassLifetime
	if !e.wasPassing || !e.isDeniedInLaterEpoch(batch, assessment) || isOverdue || len(e.deferred) >= maxOpenCount {
		return false
	}
	for _, p := range batch {
		if slices.Contains(assessment.DeniedIDs, p.sample.ID) {
			e.deferred = append(e.deferred, deferredSample{p.sample, e.epoch, assessment.DenialEpoch, e.startedAt, false})
		}
	}
	return true
}

// scheduleReopening requests an audit at the deadline of each deferral, which the next round may miss.
func (d *auditAssignment) scheduleReopening(policy *membership.Policy) {
	for _, deferred := range d.deferred {
		if !deferred.isReopened {
			d.auditAt(deferred.deferredAt.Add(policy.PassLifetime))
		}
	}
}

// checkDeferredSamples ends the deferrals whose epoch has arrived. It reports false, with an audit
// loss, if such a file was still live. It reopens a sample whose epoch is overdue, since that may not exist.
func (e *auditRun) checkDeferredSamples() bool {
	var remaining []deferredSample
	for _, deferred := range e.deferred {
		if deferred.denialEpoch > e.epoch {
			if policy := &e.service.config.Policy; !deferred.isReopened && e.startedAt.Sub(deferred.deferredAt) >= policy.PassLifetime {
				deferred.isReopened = true
				e.addOpen([]challenge.Sample{deferred.sample}, policy, e.startedAt)
			}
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
