package export

import (
	"bytes"
	"encoding/csv"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
)

func TestNamesStayTextInTheUsageCSV(t *testing.T) {
	for name, isProtected := range map[string]bool{
		"=1+1": true, "+1": true, "-1": true, "@SUM(A1)": true, "\t=1": true, " =1": true, "＝1": true, "2026/03": true, "'a": true, "été,\"=1\n": false,
	} {
		var output bytes.Buffer
		err := WriteUsageCSV(&output, report.Usage{
			Operators: []report.OperatorUsage{{Operator: name}}, DataSets: []report.DataSetUsage{{DataSet: name}}, Days: []report.DataSetUsage{{DataSet: name}},
			MissingServers: []report.MissingServer{{ServerName: report.ServerName{Name: name, Operator: name}, Reason: name}},
		})
		rows, readErr := csv.NewReader(&output).ReadAll()
		if err != nil || readErr != nil {
			t.Fatal(err, readErr)
		}
		expected := name
		if isProtected {
			expected = "'" + name
		}
		for _, actual := range []string{rows[2][3], rows[3][3], rows[3][4], rows[3][13], rows[4][2], rows[5][2]} {
			if actual != expected {
				t.Errorf("cell = %q, expected %q", actual, expected)
			}
		}
		if actual := strings.Join(rows[2][5:10], ","); actual != "unknown,unknown,0,unknown,unknown" {
			t.Errorf("an operator without statements has %s", actual)
		}
	}
}
