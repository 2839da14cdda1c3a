package audit

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

const (
	// RateProbeBytes is the size of the transfer that is timed. It is one piece, as any reader asks for.
	RateProbeBytes = 1 << 20
	// rateTolerance is the factor by which a transfer may be slower than the links that it crosses.
	rateTolerance = 4
	// maxRateRoundTrip is the longest round trip at which the time of such a transfer says more of the link than of the path.
	maxRateRoundTrip = 125 * time.Millisecond
	// An auditor reports the best of at least minMeasurementCount measurements. They are measurementRounds audit
	// intervals apart, so that a burst of load does not reach them all, and later ones four times that.
	minMeasurementCount = 3
	measurementRounds   = 5
	// rateRecheckCount measurements after a good rate, 10 hours by default, the rate is measured again.
	rateRecheckCount = 60
)

// LinkMeter keeps one auditor's best measurements of one server's network. The zero value has none.
type LinkMeter struct {
	measuredAt time.Time
	// roundTrips holds the latest measurements, so that the result follows a server that moves.
	roundTrips []time.Duration
	// maxRateMbit is the best bound of the last slowCount transfers, or that of a good one.
	maxRateMbit, slowCount int
	skippedRateCount       int
}

// StartMeasurement reports whether a measurement is due, and if so counts it as started.
func (m *LinkMeter) StartMeasurement(now time.Time, policy *membership.Policy) bool {
	interval := measurementRounds * policy.AuditInterval
	if len(m.roundTrips) >= minMeasurementCount {
		interval *= 4
	}
	if m.measuredAt.IsZero() {
		m.measuredAt = now // An auditor that only substitutes for a moment measures nothing.
	}
	if now.Sub(m.measuredAt) < interval {
		return false
	}
	m.measuredAt = now
	return true
}

// RecordRoundTrip adds one measurement.
func (m *LinkMeter) RecordRoundTrip(roundTrip time.Duration) {
	const keptCount = 2 * minMeasurementCount
	m.roundTrips = append(slices.Clone(m.roundTrips[max(len(m.roundTrips)+1-keptCount, 0):]), roundTrip)
	m.skippedRateCount = max(m.skippedRateCount-1, 0)
}

// ShouldMeasureRate reports whether a transfer would be informative. It follows [LinkMeter.RecordRoundTrip].
// The rates are the certified ones of the server and the auditor.
func (m *LinkMeter) ShouldMeasureRate(claimedMbit, ownMbit int) bool {
	return m.skippedRateCount == 0 && claimedMbit > 0 && ownMbit*rateTolerance >= claimedMbit && slices.Min(m.roundTrips) <= maxRateRoundTrip
}

// RecordTransfer adds the time of RateProbeBytes on a connection that has just carried as much. That allows
// one round trip for the request, and one for the congestion window.
func (m *LinkMeter) RecordTransfer(elapsed time.Duration, claimedMbit, ownMbit int) {
	transmission := max(elapsed-2*slices.Min(m.roundTrips), time.Microsecond)
	rateMbit := int(min(8*RateProbeBytes/transmission.Microseconds()+1, int64(claimedMbit)))
	switch {
	case rateMbit*rateTolerance >= claimedMbit:
		m.maxRateMbit, m.slowCount, m.skippedRateCount = claimedMbit, 0, rateRecheckCount
	case rateMbit*rateTolerance >= ownMbit: // The auditor's own link may be the limit.
		m.maxRateMbit, m.slowCount, m.skippedRateCount = 0, 0, rateRecheckCount
	case m.slowCount == 0:
		m.maxRateMbit, m.slowCount = rateMbit, 1
	default:
		m.maxRateMbit, m.slowCount = max(m.maxRateMbit, rateMbit), m.slowCount+1
	}
}

// BuildMeasurement returns what the auditor attests of server, once it has measured enough.
func (m *LinkMeter) BuildMeasurement(server int) (attestation.Measurement, bool) {
	if len(m.roundTrips) < minMeasurementCount {
		return attestation.Measurement{}, false
	}
	measurement := attestation.Measurement{Server: uint32(server), RoundTripMillis: uint32(slices.Min(m.roundTrips).Milliseconds())}
	if m.slowCount == 0 || m.slowCount >= minMeasurementCount {
		measurement.MaxRateMbit = uint32(m.maxRateMbit)
	}
	return measurement, true
}
