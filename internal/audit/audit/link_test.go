package audit

import (
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

func TestOnlyMostAuditorsChangeTheAssumedRegion(t *testing.T) {
	table := roundTripTable{{"eu", "eu"}: 20, {"us", "us"}: 20, {"eu", "us"}: 90}
	auditorRegions := []string{"eu", "eu", "eu", "eu", "us", "us", "us"}
	for name, test := range map[string]struct {
		roundTrips []uint32
		expected   string
	}{
		"true claim":       {[]uint32{20, 25, 35, 20, 90, 110, 85}, "eu"},
		"three liars":      {[]uint32{90, 90, 90, 20, 90, 90, 90}, "eu"},
		"slow access link": {[]uint32{60, 60, 60, 60, 130, 130, 130}, "eu"},
		"other region":     {[]uint32{90, 90, 20, 20, 20, 20, 20}, "us"},
		"no region":        {[]uint32{220, 220, 220, 220, 290, 290, 290}, ""},
		"few measurements": {[]uint32{220, 220, 220}, "eu"},
	} {
		var measurements []regionalMeasurement
		for index, roundTrip := range test.roundTrips {
			measurements = append(measurements, regionalMeasurement{auditorRegions[index], attestation.Measurement{RoundTripMillis: roundTrip}})
		}
		if actual := table.estimateRegion("eu", []string{"eu", "us"}, measurements, len(auditorRegions)); actual != test.expected {
			t.Errorf("%s: region=%q, expected %q", name, actual, test.expected)
		}
	}
}

func TestLowRateIsAttestedOnlyIfRepeatedAndNotTheAuditorsOwn(t *testing.T) {
	const slow, fast = 208 * time.Millisecond, 30 * time.Millisecond
	for name, test := range map[string]struct {
		ownMbit  int
		times    []time.Duration
		expected uint32
	}{
		"slow server":    {2000, []time.Duration{2 * slow, slow, 3 * slow}, 50},
		"too few reads":  {2000, []time.Duration{slow, slow}, 0},
		"load has ended": {2000, []time.Duration{slow, slow, slow, fast}, 500},
		"slow auditor":   {150, []time.Duration{slow, slow, slow}, 0},
	} {
		var meter LinkMeter
		for range minMeasurementCount {
			meter.RecordRoundTrip(20 * time.Millisecond)
		}
		for _, elapsed := range test.times {
			meter.RecordTransfer(elapsed, 500, test.ownMbit)
		}
		if actual, _ := meter.BuildMeasurement(0); actual.MaxRateMbit != test.expected {
			t.Errorf("%s: maxRateMbit=%d, expected %d", name, actual.MaxRateMbit, test.expected)
		}
	}
}
