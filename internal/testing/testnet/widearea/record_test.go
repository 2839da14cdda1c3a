package widearea

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
)

func TestOnlyABurstDeclaresItsDemand(t *testing.T) {
	for _, test := range []struct {
		event                  string
		rateMultiple           float64
		rangeBytes             int64
		minPercent, maxPercent int
	}{
		{eventBurst, 1, 0, 125, 145},
		{eventBurst, 0.2, 0, 25, 29},
		{eventBurst, 1, 64 << 10, 7, 8},
		{eventCrowd, 3, 0, 0, 0},
	} {
		r := &run{Mesh: &Mesh{Files: Files{Seed: 1, FileCount: 3000}}, Scenario: DefaultScenario(), state: testnet.State{Servers: planQuarterScale(t)}}
		r.Event, r.RateMultiple, r.RangeBytes = test.event, test.rateMultiple, test.rangeBytes
		events, err := r.listPlannedFaults()
		if err != nil || len(events) != 1 {
			t.Fatalf("%+v: eventCount=%d err=%v, expected one overload", test, len(events), err)
		}
		if actual := events[0].Fault.DemandPercent; actual < test.minPercent || actual > test.maxPercent {
			t.Errorf("DemandPercent=%d, expected %+v", actual, test)
		}
	}
}
