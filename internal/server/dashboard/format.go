package dashboard

import (
	"html/template"
	"math"
	"net/url"
	"reflect"
	"regexp"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

var templateFunctions = template.FuncMap{
	"formatCount":     func(count any) string { return humanize.Comma(convertToInt64(count)) },
	"formatBytes":     func(count any) string { return humanize.IBytes(uint64(convertToInt64(count))) },
	"formatAge":       formatAge,
	"formatTime":      func(instant time.Time) string { return instant.UTC().Format(time.DateTime) + " UTC" },
	"escapePath":      escapePath,
	"quoteShell":      quoteShell,
	"formatReference": formatReference,
}

func convertToInt64(count any) int64 {
	if value := reflect.ValueOf(count); value.CanUint() {
		return int64(min(value.Uint(), math.MaxInt64))
	}
	return reflect.ValueOf(count).Int()
}

// formatAge describes instant relative to now, both in mesh time.
func formatAge(now, instant time.Time) string {
	if instant.IsZero() {
		return "never"
	}
	return humanize.RelTime(instant, now, "ago", "from now")
}

func escapePath(path string) string {
	segments := strings.Split(path, "/")
	for index, segment := range segments {
		segments[index] = url.PathEscape(segment)
	}
	return strings.Join(segments, "/")
}

// formatReference returns the argument of `get` for path, which could otherwise be read as a hash.
func formatReference(path string) string {
	if path == "" || strings.HasPrefix(path, "blake3:") || strings.HasPrefix(path, "sha256:") {
		path = "/" + path
	}
	return quoteShell(path)
}

var plainWordPattern = regexp.MustCompile(`^[A-Za-z0-9_./:%+=,@-]+$`)

// quoteShell returns text as one word of a POSIX shell, so that a pasted path cannot run a command.
func quoteShell(text string) string {
	if plainWordPattern.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}
