package widearea

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestReportNamesTheLastMachineOfAPhaseAndTheReaderOfTheSlowestReads(t *testing.T) {
	results := []Result{{Machine: Machine{Host: "first", Role: roleCoordinator}, Scenario: Scenario{Duration: window}}}
	for index := range 20 {
		populate := phase{Name: phasePopulate, Duration: time.Duration(index+1) * time.Second, UserFraction: 0.5}
		if index == 19 {
			populate.DiskFraction = 0.25
		}
		results = append(results, Result{Machine: Machine{Host: fmt.Sprint("s", index), Region: "eu", Role: formatServerRole(50)}, Phases: []phase{populate}})
	}
	results = append(results,
		Result{Machine: Machine{Host: "fast", Region: "eu", Role: roleReader}, Samples: make([]sample, 99)},
		Result{
			Machine: Machine{Host: "slow", Region: "us", Role: roleReader}, Samples: []sample{{Latency: time.Second}},
			Phases: []phase{{Name: phaseReads, StealFraction: 0.6}},
		})
	report, err := NewReport(results)
	require.NoError(t, err)
	for _, expected := range []string{"populate 10.0 18.0 20.0 50 0 0 0 50 s19/eu/server-50 50 0 0 25 25", "slow/us/reader 100.0% 1.0% 0 0 60 0 40", "without starved readers 99 0 0"} {
		if !strings.Contains(strings.Join(strings.Fields(report.String()), " "), expected) {
			t.Errorf("the report lacks %q:\n%s", expected, report)
		}
	}
}
