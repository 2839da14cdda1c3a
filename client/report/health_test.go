package report

import (
	"testing"
	"time"
)

func TestProgressRunsFromTheFirstFileAtRiskToFinished(t *testing.T) {
	var incident Incident
	for minute, step := range []struct {
		report   Repair
		expected string
	}{
		{Repair{}, "No file needs an urgent repair."},
		{Repair{AtRiskFileCount: 99}, "In progress: 0 of 99 files no longer at risk, 0 copied and awaiting an audit, 99 still need copies."},
		{Repair{AtRiskFileCount: 9, CopiedFileCount: 8}, "In progress: 90 of 99 files no longer at risk, 8 copied and awaiting an audit, 1 still needs copies."},
		{Repair{}, "Finished at 1970-01-01 00:03:00 UTC, after 2m0s: 99 files are no longer at risk."},
		{Repair{}, "Finished at 1970-01-01 00:03:00 UTC, after 2m0s: 99 files are no longer at risk."},
		{
			Repair{AtRiskFileCount: 2, NoHolderFileCount: 2},
			"Waiting for a holder to return: 0 of 2 files no longer at risk, 0 copied and awaiting an audit, 2 still need copies.",
		},
		{
			Repair{AtRiskFileCount: 3, LacksOperators: true},
			"Waiting for mirrors of more operators: 0 of 3 files no longer at risk, 0 copied and awaiting an audit, 3 still need copies.",
		},
	} {
		incident.Observe(time.Unix(int64(60*minute), 0), step.report.AtRiskFileCount)
		step.report.Incident = incident
		if actual := step.report.DescribeProgress(); actual != step.expected {
			t.Errorf("minute=%d: %q, expected %q", minute, actual, step.expected)
		}
	}
}
