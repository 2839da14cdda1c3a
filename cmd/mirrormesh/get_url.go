package main

import (
	"net/url"
	"regexp"
	"strings"
)

// citationPattern matches the path of a URL of the public HTTP interface, which may start with a server's own prefix.
var citationPattern = regexp.MustCompile(`(?s)^.*?(?:(?:/epochs/([^/]+))?/files/(.*)|/(blake3|sha256)/([^/]+))$`)

// citation is what a URL names. The URL's host is not used: the archive file selects the archive.
type citation struct {
	reference string
	// epochText is "" for the newest epoch.
	epochText   string
	isDirectory bool
}

// isURL is false for every path, since none has an empty segment.
func isURL(reference string) bool {
	scheme, _, hasScheme := strings.Cut(strings.ToLower(reference), "://")
	return hasScheme && (scheme == "http" || scheme == "https")
}

func parseCitation(text string) (citation, error) {
	parsed, err := url.Parse(text)
	if err != nil {
		return citation{}, newUsageError("%v", err)
	}
	match := citationPattern.FindStringSubmatch(parsed.Path)
	if match == nil {
		return citation{}, newUsageError("url=%q must end in /epochs/N/files/PATH, /files/PATH, /blake3/HEX or /sha256/HEX", text)
	}
	cited := citation{reference: match[2], epochText: parsed.Query().Get("epoch")}
	if match[1] != "" {
		cited.epochText = match[1]
	}
	if match[3] != "" {
		cited.reference = match[3] + ":" + match[4]
		return cited, nil
	}
	cited.isDirectory = strings.HasSuffix(parsed.Path, "/")
	if name := strings.TrimSuffix(cited.reference, "/"); escapedPathPattern.MatchString("/" + name) {
		cited.reference = "/" + cited.reference
	}
	return cited, nil
}
