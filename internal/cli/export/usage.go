package export

import (
	"encoding/csv"
	"io"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/auditable-mirror-mesh/mirrormesh/client/report"
)

var usageColumns = []string{
	"record", "day", "data_set", "operator", "server", "download_count", "byte_count",
	"audited_bytes", "free_bytes", "availability", "answered_count", "server_count", "counted_since", "note",
}

var (
	// valuePattern matches the English dates and truth values that start with a letter.
	valuePattern = regexp.MustCompile(`(?i)^((jan(uary)?|feb(ruary)?|mar(ch)?|apr(il)?|may|june?|july?|aug(ust)?|sep(t|tember)?|oct(ober)?|(nov|dec)(ember)?)[-./, ]*\d[-./,: \d]*|true|false)\s*$`)
	// innerFormulaPattern matches the start of a formula for a spreadsheet that splits at semicolons or tabs, and so misreads the quoting.
	innerFormulaPattern = regexp.MustCompile(`([;\t\r\n])([" ]*[-=+@])`)
	// controlPattern matches the control and bidirectional formatting characters, except the tab and the line feed of a quoted cell.
	controlPattern = regexp.MustCompile(`[\x00-\x08\x0b-\x1f\x7f-\x9f\x{61c}\x{200e}\x{200f}\x{202a}-\x{202e}\x{2066}-\x{2069}]`)
)

// protectCell puts an apostrophe before text that a spreadsheet could read as a formula, a number, a date or a truth value.
func protectCell(text string) string {
	text = innerFormulaPattern.ReplaceAllString(text, "$1'$2")
	if first, _ := utf8.DecodeRuneInString(text); text != "" && (!unicode.IsLetter(first) || valuePattern.MatchString(text)) {
		return "'" + text
	}
	return text
}

// escapeCharacter returns the Go escape of character, which a terminal does not execute.
func escapeCharacter(character string) string {
	return strings.Trim(strconv.QuoteToASCII(character), `"`)
}

func formatCell(number *int64) string {
	if number == nil {
		return "unknown"
	}
	return strconv.FormatInt(*number, 10)
}

// WriteUsageCSV writes usage as one table, whose first column names the kind of each row. A cell that does not apply is empty.
func WriteUsageCSV(output io.Writer, usage report.Usage) error {
	writer := csv.NewWriter(output)
	_ = writer.Write(usageColumns) // Error returns the first failure.
	row := make([]string, len(usageColumns))
	writeRow := func(cells map[string]string) {
		for index, column := range usageColumns {
			row[index] = controlPattern.ReplaceAllStringFunc(cells[column], escapeCharacter)
		}
		_ = writer.Write(row)
	}
	writeRow(map[string]string{
		"record": "total", "download_count": formatCell(usage.DownloadCount), "byte_count": formatCell(usage.ByteCount),
		"counted_since": usage.CountedSince, "note": "From " + usage.From + " to " + usage.To + ". " + usage.Notice,
	})
	for _, operator := range usage.Operators {
		availability := "unknown"
		if operator.Availability != nil {
			availability = strconv.FormatFloat(*operator.Availability, 'f', 6, 64)
		}
		writeRow(map[string]string{
			"record": "operator", "operator": protectCell(operator.Operator), "download_count": formatCell(operator.DownloadCount), "byte_count": formatCell(operator.ServedBytes),
			"audited_bytes": formatCell(&operator.AuditedBytes), "free_bytes": formatCell(operator.FreeBytes), "availability": availability,
			"answered_count": strconv.Itoa(operator.AnsweredCount), "server_count": strconv.Itoa(operator.ServerCount), "counted_since": operator.CountedSince,
		})
	}
	for _, server := range usage.MissingServers {
		writeRow(map[string]string{"record": "missing_server", "operator": protectCell(server.Operator), "server": protectCell(server.Name), "note": protectCell(server.Reason)})
	}
	writeCounts := func(record string, rows []report.DataSetUsage) {
		for _, counts := range rows {
			writeRow(map[string]string{
				"record": record, "day": counts.Day, "data_set": protectCell(counts.DataSet),
				"download_count": formatCell(&counts.DownloadCount), "byte_count": formatCell(&counts.ByteCount),
			})
		}
	}
	writeCounts("data_set", usage.DataSets)
	writeCounts("day", usage.Days)
	writer.Flush()
	return writer.Error()
}
