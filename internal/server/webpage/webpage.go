// Package webpage has what the dashboard and the data set pages share: their style, their headers and their formatting.
//
// Invariant: a page runs no script, and loads nothing from another origin.
package webpage

import (
	"embed"
	"html/template"
	"math"
	"net/http"
	"reflect"
	"regexp"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
)

// HTMLType is the content type of a page.
const HTMLType = "text/html; charset=utf-8"

const contentSecurityPolicy = "default-src 'none'; style-src 'self'; img-src 'self'; form-action 'self'; frame-ancestors 'none'"

//go:embed static
var assets embed.FS

// RegisterAssets adds the route of the style sheet and the icon.
func RegisterAssets(routes *http.ServeMux) {
	routes.HandleFunc("GET /dashboard/static/{name}", func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("Cache-Control", "max-age=3600")
		http.ServeFileFS(writer, request, assets, "static/"+request.PathValue("name"))
	})
}

// Write sends a rendered page.
func Write(writer http.ResponseWriter, statusCode int, contentType string, body []byte) {
	header := writer.Header()
	header.Set("Content-Type", contentType)
	header.Set("Content-Length", strconv.Itoa(len(body)))
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cache-Control", "no-cache")
	writer.WriteHeader(statusCode)
	_, _ = writer.Write(body) // A failed write means that the client has gone.
}

// Functions are for templates.
var Functions = template.FuncMap{
	"formatCount": func(count any) string { return humanize.Comma(convertToInt64(count)) },
	"formatBytes": func(count any) string { return humanize.IBytes(uint64(convertToInt64(count))) },
	"hasSuffix":   strings.HasSuffix,
	"escapePath":  httpwire.EscapePath,
	"quoteShell":  QuoteShell,
}

func convertToInt64(count any) int64 {
	if value := reflect.ValueOf(count); value.CanUint() {
		return int64(min(value.Uint(), math.MaxInt64))
	}
	return reflect.ValueOf(count).Int()
}

var plainWordPattern = regexp.MustCompile(`^[A-Za-z0-9_./:%+=,@-]+$`)

// QuoteShell returns text as one word of a POSIX shell or fish, so that a pasted path cannot run a command.
// In fish, a backslash is an escape inside quotation marks too.
func QuoteShell(text string) string {
	if plainWordPattern.MatchString(text) {
		return text
	}
	return "'" + strings.NewReplacer("'", `'\''`, `\`, `'\\'`).Replace(text) + "'"
}
