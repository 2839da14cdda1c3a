package main

import (
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
)

func TestReportMarksEverySumThatLacksAnExcludedServer(t *testing.T) {
	var output strings.Builder
	rows := []report.DataSetUsage{{DataSet: "d", DownloadCount: 3, ByteCount: 4}}
	printReport(&output, report.Usage{
		Operators: []report.OperatorUsage{{Operator: "a", ServerCount: 1, AnsweredCount: 1, DownloadCount: new(int64(7)), FreeBytes: new(int64(5))}},
		DataSets:  rows, Days: rows, MissingServers: []report.MissingServer{{ServerName: report.ServerName{Operator: "a"}}},
	})
	for _, expected := range []string{"\t5 B\t>= 7\t", "\t>= 3\t>= 4 B\td\n"} {
		if !strings.Contains(output.String(), expected) {
			t.Errorf("the report lacks %q:\n%s", expected, &output)
		}
	}
}
