package httpwire

import (
	"net/url"
	"strings"
)

// IsHTTPS reports whether rawURL has the scheme https, in lower case.
func IsHTTPS(rawURL string) bool { return strings.HasPrefix(rawURL, "https://") }

// EscapeSegment percent-encodes all but the unreserved characters of RFC 3986,
// so that no client takes a name for a scheme, a query or the end of an attribute.
func EscapeSegment(segment string) string {
	return strings.ReplaceAll(url.QueryEscape(segment), "+", "%20")
}

// EscapePath applies [EscapeSegment] to each segment of path.
func EscapePath(path string) string { return strings.ReplaceAll(EscapeSegment(path), "%2F", "/") }
