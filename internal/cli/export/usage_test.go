package export

import (
	"bytes"
	"encoding/csv"
	"strings"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
)

func TestNamesStayTextInTheUsageCSV(t *testing.T) {
	for name, expected := range map[string]string{
		"=1+1": "'=1+1", "+1": "'+1", "-1": "'-1", "@SUM(A1)": "'@SUM(A1)", "\t=1": "'\t'=1", " =1": "' =1", "＝1": "'＝1", "2026/03": "'2026/03", "'a": "''a", "été,\"=1\n": "été,\"=1\n",
		"March 2024": "'March 2024", "may-5": "'may-5", "TRUE": "'TRUE", "marine/2024": "marine/2024", "a;=1+1;": "a;'=1+1;", "a\n=1": "a\n'=1",
		"a\x1b[2J\r\u009b\u202e": `a\x1b[2J\r\u009b\u202e`,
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
