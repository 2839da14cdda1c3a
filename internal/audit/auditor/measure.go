package auditor

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// pingCount empty challenges measure one round trip. The first may have to open a connection.
const pingCount = 2

// startMeasurementIfDue measures the network of a server that has a certified region or rate. No result fails it.
func (s *Service) startMeasurementIfDue(ctx context.Context, server int, d *auditAssignment, now time.Time) {
	snapshot := s.Snapshot()
	member := &snapshot.Members.Servers[server]
	if (member.Region == "" && member.LinkMbit == 0) || !d.meter.StartMeasurement(now, &s.config.Policy) {
		return
	}
	meter, ownMbit := d.meter, snapshot.Members.Servers[snapshot.Find(s.key).Index].LinkMbit
	e := &auditRun{service: s, target: s.tracker.getTarget(server), timeout: s.config.Policy.AuditTimeout}
	s.startTask(func() completion {
		e.prepare(ctx)
		e.measureLink(ctx, &meter, member.LinkMbit, ownMbit)
		return func(time.Time) { d.meter = meter }
	})
}

func (e *auditRun) measureLink(ctx context.Context, meter *audit.LinkMeter, claimedMbit, ownMbit int) {
	roundTrip := e.timeout
	for range pingCount {
		sentAt := time.Now()
		if e.sendChallenge(ctx, nil).Finding != audit.FindingProven {
			return
		}
		roundTrip = min(roundTrip, time.Since(sentAt))
	}
	meter.RecordRoundTrip(roundTrip)
	if !meter.ShouldMeasureRate(claimedMbit, ownMbit) {
		return
	}
	if elapsed, isMeasured := e.timeTransfer(ctx); isMeasured {
		meter.RecordTransfer(elapsed, claimedMbit, ownMbit)
	}
}

// timeTransfer reads one piece twice, as any reader would, and returns the shorter time. The first read
// warms the disk cache and the connection. A refusal measures nothing, and a timeout counts as its duration.
func (e *auditRun) timeTransfer(ctx context.Context) (shortest time.Duration, isMeasured bool) {
	query, found := e.drawPiece()
	if !found {
		return 0, false
	}
	shortest = e.timeout
	for range 2 {
		startedAt := time.Now()
		readCtx, cancel := context.WithTimeout(ctx, e.timeout)
		err := e.service.config.ReadPublic(readCtx, e.describeMirror(), query, false)
		cancel()
		elapsed := time.Since(startedAt)
		if err != nil && elapsed < e.timeout {
			return 0, false
		}
		shortest = min(shortest, elapsed)
	}
	return shortest, true
}

func (e *auditRun) drawPiece() (download.ObjectQuery, bool) {
	covered := e.service.files.selectCovered(&e.inventory, e.inventory.Shards)
	for range maxRedrawFactor {
		object, found, err := e.drawObject(covered, true)
		if err == nil && found && object.Size >= audit.RateProbeBytes {
			offset := e.random.Int64N(object.Size/audit.RateProbeBytes) * audit.RateProbeBytes
			return download.ObjectQuery{Object: object, Span: content.Span{Offset: offset, Length: audit.RateProbeBytes}}, true
		}
	}
	return download.ObjectQuery{}, false
}

func (s *Service) listMeasurements() (measurements []attestation.Measurement) {
	for _, server := range slices.Sorted(maps.Keys(s.schedule.assignments)) {
		d := s.schedule.assignments[server]
		if measurement, found := d.meter.BuildMeasurement(server); found && d.releasedAt.IsZero() && len(measurements) < attestation.MaxObservationCount {
			measurements = append(measurements, measurement)
		}
	}
	return measurements
}
