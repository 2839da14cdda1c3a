package dashboard

import (
	"html/template"
	"regexp"
	"strings"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/webpage"
)

var templateFunctions = template.FuncMap{
	"formatAge":           formatAge,
	"formatTime":          formatTime,
	"formatSentence":      formatSentence,
	"formatCommands":      formatCommands,
	"classifyHolders":     classifyHolders,
	"formatReference":     formatReference,
	"isSafeForAria2":      isSafeForAria2,
	"formatManualCommand": formatManualCommand,
}

func formatTime(instant time.Time) string { return instant.UTC().Format(time.DateTime) + " UTC" }

// formatSentence turns a clause that starts with an ASCII character into a sentence.
func formatSentence(clause string) string {
	if clause == "" {
		return ""
	}
	return strings.ToUpper(clause[:1]) + strings.TrimSuffix(clause[1:], ".") + "."
}

var commandPattern = regexp.MustCompile("`([^`]*)`")

// formatCommands escapes text, and sets the parts between backticks as code.
func formatCommands(text string) template.HTML {
	return template.HTML(commandPattern.ReplaceAllString(template.HTMLEscapeString(text), "<code>$1</code>"))
}

// classifyHolders returns the CSS class of a file with holderCount audited holders.
func classifyHolders(repair protocol.RepairReport, holderCount int) string {
	switch {
	case holderCount < repair.SafeHolderCount:
		return "bad"
	case holderCount < repair.HolderTarget:
		return "warn"
	}
	return "good"
}

// formatAge describes instant relative to now, both in mesh time. A server knows no event from before its start.
func formatAge(now, instant time.Time) string {
	if instant.IsZero() {
		return "unknown"
	}
	return humanize.RelTime(instant, now, "ago", "from now")
}

// formatReference returns the argument of `get` for the file at path. A top-level one could otherwise be read as a hash.
func formatReference(path string) string {
	if !strings.Contains(path, "/") && (strings.HasPrefix(path, "blake3:") || strings.HasPrefix(path, "sha256:")) {
		path = "/" + path
	}
	return webpage.QuoteShell(path)
}

// isSafeForAria2 reports whether aria2 saves a Metalink's file under name. It writes "&" as "&#38;",
// and skips a name with a control character without failing.
func isSafeForAria2(name string) bool {
	return !strings.ContainsFunc(name, func(character rune) bool { return character == '&' || unicode.IsControl(character) })
}
