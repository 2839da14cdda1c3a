package main

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/auditable-mirror-mesh/mirrormesh/client"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

// citationPattern matches the path of a URL of the public HTTP interface, which may start with a server's own prefix.
var citationPattern = regexp.MustCompile(`(?s)^(.*?)(?:(?:/epochs/([^/]+))?/files/(.*)|/(blake3|sha256)/([^/]+))$`)

// citation is what a URL names.
type citation struct {
	// location is the host and the prefix of a URL that names a path, and otherwise "".
	location  string
	reference string
	// epochText and tag are empty for the newest epoch.
	epochText, tag string
	isDirectory    bool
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
	version, err := lookup.ParseVersion(parsed.RawQuery)
	if err == nil && match[2] != "" {
		version.Epoch, err = version.PinToEpoch(match[2])
	}
	if err != nil {
		return citation{}, newUsageError("url=%q: %v", text, err)
	}
	cited := citation{reference: match[3], tag: version.Tag}
	if version.Epoch != lookup.LatestEpoch {
		cited.epochText = strconv.FormatUint(version.Epoch, 10)
	}
	if match[4] != "" {
		cited.reference = match[4] + ":" + match[5]
		return cited, nil
	}
	cited.location, cited.isDirectory = parsed.Host+match[1], strings.HasSuffix(parsed.Path, "/")
	if name := strings.TrimSuffix(cited.reference, "/"); escapedPathPattern.MatchString("/" + name) {
		cited.reference = "/" + cited.reference
	}
	return cited, nil
}

// checkArchive refuses a location that is neither the address nor a server of archive. Another archive may have other bytes at the same path and epoch.
func (c citation) checkArchive(ctx context.Context, archive *client.Client) error {
	if c.location == "" {
		return nil
	}
	isCited := func(baseURL string) bool {
		parsed, err := url.Parse(baseURL)
		return err == nil && strings.EqualFold(parsed.Host+strings.TrimSuffix(parsed.Path, "/"), c.location)
	}
	if baseURLs, err := archive.FetchBaseURLs(ctx); err != nil || slices.ContainsFunc(baseURLs, isCited) {
		return err
	}
	arguments := fmt.Sprintf("%q", cmp.Or(c.reference, "/"))
	if c.epochText != "" {
		arguments += " with --epoch=" + c.epochText
	}
	if c.tag != "" {
		arguments += " with --tag=" + c.tag
	}
	return newUsageError("%q is neither the address nor a server of the archive %q. If the URL is of this archive, get %s", c.location, archive.ArchiveName(), arguments)
}
