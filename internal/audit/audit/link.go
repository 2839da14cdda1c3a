package audit

import (
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

const (
	// linkReviewRounds is the number of audit intervals between reviews of all regions and rates.
	linkReviewRounds = 4
	// minPairSampleCount operators must be measured before the round trip between two regions counts as known.
	minPairSampleCount = 3
	// A round trip fits that of two regions within toleranceMillis plus a quarter.
	toleranceMillis = 20
	// A server is outside its region if most auditors measure remoteMillis more than it implies.
	remoteMillis = 120
)

// regionalMeasurement is a measurement with the certified region of its auditor.
type regionalMeasurement struct {
	region string
	attestation.Measurement
}

// MeasuredLink summarizes, for display, what AuditorCount auditors have measured of a server's network.
type MeasuredLink struct {
	AuditorCount int
	// RoundTripMillis is the shortest. MaxRateMbit is the median of the upper bounds on the rate, or 0 if there is none.
	RoundTripMillis, MaxRateMbit uint32
}

func summarizeMeasurements(measurements []regionalMeasurement) MeasuredLink {
	summary := MeasuredLink{AuditorCount: len(measurements)}
	var rates []uint32
	for index, measurement := range measurements {
		if index == 0 || measurement.RoundTripMillis < summary.RoundTripMillis {
			summary.RoundTripMillis = measurement.RoundTripMillis
		}
		if measurement.MaxRateMbit > 0 {
			rates = append(rates, measurement.MaxRateMbit)
		}
	}
	if len(rates) > 0 {
		slices.Sort(rates)
		summary.MaxRateMbit = rates[len(rates)/2]
	}
	return summary
}

// roundTripTable holds the median round trip, in milliseconds, between each two regions.
type roundTripTable map[[2]string]int

func newRegionPair(a, b string) [2]string { return [2]string{min(a, b), max(a, b)} }

// listMeasurements returns what the current auditors of server attest of its network.
func (t *Tracker) listMeasurements(server int) (measurements []regionalMeasurement) {
	for auditor := range t.ListAuditors(server) {
		if measurement, found := t.records[auditor].latest.FindMeasurement(server); found {
			measurements = append(measurements, regionalMeasurement{t.members.Servers[auditor].Region, measurement})
		}
	}
	return measurements
}

// reviewLinks compares each server's certified region and rate with its auditors' measurements.
func (t *Tracker) reviewLinks(now time.Time) {
	if now.Sub(t.linksReviewedAt).Abs() < linkReviewRounds*t.policy.AuditInterval {
		return
	}
	t.linksReviewedAt = now
	measurements := make([][]regionalMeasurement, len(t.records))
	for server := range measurements {
		measurements[server] = t.listMeasurements(server)
	}
	table := t.buildRoundTripTable(measurements)
	for server := range t.records {
		r, member := &t.records[server], &t.members.Servers[server]
		r.measured = summarizeMeasurements(measurements[server])
		link := protocol.Link{
			Region:   table.estimateRegion(member.Region, t.members.Regions, measurements[server], r.countCurrentSlots()),
			LinkMbit: estimateRate(member.LinkMbit, measurements[server], r.countCurrentSlots()),
		}
		if link != r.link {
			r.link, r.reviewAt = link, time.Time{}
		}
	}
}

// buildRoundTripTable takes one sample for each measured operator and pair, so that many servers of one do not move a median.
func (t *Tracker) buildRoundTripTable(measurements [][]regionalMeasurement) roundTripTable {
	samples := map[[2]string]map[int]int{}
	for server, list := range measurements {
		for _, measurement := range list {
			pair := newRegionPair(measurement.region, t.members.Servers[server].Region)
			if pair[0] == "" {
				continue
			}
			if samples[pair] == nil {
				samples[pair] = map[int]int{}
			}
			samples[pair][t.roster.findOperator(server)] = int(measurement.RoundTripMillis)
		}
	}
	table := roundTripTable{}
	for pair, byOperator := range samples {
		if len(byOperator) >= minPairSampleCount {
			table[pair] = slices.Sorted(maps.Values(byOperator))[len(byOperator)/2]
		}
	}
	return table
}

// countFits returns the number of measurements that a server in region would explain, and of those that it would not.
func (t roundTripTable) countFits(region string, measurements []regionalMeasurement) (fitCount, misfitCount int) {
	for _, measurement := range measurements {
		expected, isKnown := t[newRegionPair(region, measurement.region)]
		difference := int(measurement.RoundTripMillis) - expected
		switch {
		case !isKnown:
		case max(difference, -difference) <= toleranceMillis+expected/4:
			fitCount++
		default:
			misfitCount++
		}
	}
	return fitCount, misfitCount
}

// estimateRegion returns claimed, unless several auditors contradict it and most agree on a region that fits better.
// It returns "" for a server that is far from its region and fits no other.
func (t roundTripTable) estimateRegion(claimed string, regions []string, measurements []regionalMeasurement, auditorCount int) string {
	bestFitCount, misfitCount := t.countFits(claimed, measurements)
	if !IsCorroborated(misfitCount, auditorCount) {
		return claimed
	}
	best := claimed
	for _, region := range regions {
		fitCount, misfitCount := t.countFits(region, measurements)
		if fitCount > bestFitCount && 2*fitCount > auditorCount && !IsCorroborated(misfitCount, auditorCount) {
			best, bestFitCount = region, fitCount
		}
	}
	if best == claimed && 2*t.countRemote(claimed, measurements) > auditorCount {
		return ""
	}
	return best
}

func (t roundTripTable) countRemote(region string, measurements []regionalMeasurement) (remoteCount int) {
	for _, measurement := range measurements {
		expected, isKnown := t[newRegionPair(region, measurement.region)]
		if isKnown && int(measurement.RoundTripMillis) > expected+remoteMillis {
			remoteCount++
		}
	}
	return remoteCount
}

// estimateRate returns claimedMbit, unless several auditors measured far less and few confirm it. It then
// returns the highest of those rates, which is at least that of an honest auditor.
func estimateRate(claimedMbit int, measurements []regionalMeasurement, auditorCount int) int {
	slowCount, confirmedCount, highestMbit := 0, 0, 0
	for _, measurement := range measurements {
		switch rateMbit := int64(measurement.MaxRateMbit); {
		case rateMbit == 0:
		case rateMbit*rateTolerance >= int64(claimedMbit):
			confirmedCount++
		default:
			slowCount++
			highestMbit = max(highestMbit, int(rateMbit))
		}
	}
	if IsCorroborated(slowCount, auditorCount) && slowCount > 2*confirmedCount {
		return highestMbit
	}
	return claimedMbit
}
