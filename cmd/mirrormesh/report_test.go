package main

import (
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
)

func TestReportMarksTheSumsOfAnOperatorWithAnExcludedServer(t *testing.T) {
	var output strings.Builder
	row := report.OperatorUsage{Operator: "a", ServerCount: 1, AnsweredCount: 1, DownloadCount: new(int64(7)), FreeBytes: new(int64(5))}
	printReport(&output, report.Usage{Operators: []report.OperatorUsage{row}, MissingServers: []report.MissingServer{{ServerName: report.ServerName{Operator: "a"}}}})
	if expected := "\t5 B\t>= 7\t"; !strings.Contains(output.String(), expected) {
		t.Errorf("the report lacks %q:\n%s", expected, &output)
	}
}
