package main

import (
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync/atomic"
	"text/tabwriter"
	"unicode"

	"github.com/spf13/cobra"
)

// printResult prints value as JSON under --json, and otherwise calls printText.
// Tabs that printText writes align columns; write errors are reported once, at the end.
func (g *globalOptions) printResult(command *cobra.Command, value any, printText func(output io.Writer)) error {
	if g.json {
		return printJSON(command.OutOrStdout(), value)
	}
	table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
	printText(table)
	return table.Flush()
}

func printJSON(output io.Writer, value any) error {
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// checkedWriter records the first error of writer, which [printLine] and a tabwriter discard.
type checkedWriter struct {
	writer   io.Writer
	firstErr atomic.Pointer[error]
}

func (w *checkedWriter) Write(data []byte) (int, error) {
	count, err := w.writer.Write(data)
	if err != nil {
		w.firstErr.CompareAndSwap(nil, new(err))
	}
	return count, err
}

// printLine writes one formatted line. It is for printText callbacks and diagnostics,
// whose write errors are reported elsewhere or cannot be reported.
func printLine(output io.Writer, format string, arguments ...any) {
	_, _ = fmt.Fprintf(output, format+"\n", arguments...)
}

// escapeText replaces control and bidirectional formatting characters with Go escapes, so that
// a path, an operator name or a reason cannot forge a line or send a terminal command.
func escapeText(text string) string {
	var escaped strings.Builder
	for _, character := range text {
		if unicode.IsControl(character) || unicode.Is(unicode.Bidi_Control, character) {
			escaped.WriteString(strings.Trim(strconv.QuoteRuneToASCII(character), "'"))
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// formatBytes returns byteCount in binary units, such as "1.5 MiB".
func formatBytes(byteCount int64) string {
	if byteCount < 1024 {
		return fmt.Sprintf("%d B", byteCount)
	}
	value, unitIndex := float64(byteCount)/1024, 0
	for ; value >= 1024; unitIndex++ {
		value /= 1024
	}
	return fmt.Sprintf("%.1f %ciB", value, "KMGTPE"[unitIndex])
}
