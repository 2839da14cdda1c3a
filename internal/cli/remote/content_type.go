package remote

import (
	"fmt"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
)

// checkContentCoding refuses a compressed response unless name has an extension of that format.
// The archive records no coding, so readers would take the compressed bytes for the file.
func checkContentCoding(name string, header http.Header) error {
	for coding := range strings.SplitSeq(strings.ToLower(strings.Join(header.Values("Content-Encoding"), ",")), ",") {
		coding = strings.TrimPrefix(strings.TrimSpace(coding), "x-")
		if extensions := listCodingExtensions(coding); extensions != nil && !hasExtension(name, extensions...) {
			return fmt.Errorf("the response has Content-Encoding=%q, but the name does not end with %s; pass --allow-type-mismatch to save the compressed bytes", coding, extensions[0])
		}
	}
	return nil
}

// listCodingExtensions returns nil for a value that is no compression, such as "aws-chunked" or a misplaced "utf-8".
func listCodingExtensions(coding string) []string {
	switch coding {
	case "gzip":
		return []string{".gz", ".tgz", ".bgz", ".gzip", ".svgz"}
	case "br":
		return []string{".br"}
	case "zstd":
		return []string{".zst", ".zstd", ".tzst"}
	case "deflate":
		return []string{".zz"}
	case "compress":
		return []string{".z"}
	case "bzip2":
		return []string{".bz2", ".tbz2"}
	case "xz":
		return []string{".xz", ".txz"}
	}
	return nil
}

// checkPage refuses an HTML response, such as a sign-in or error page, unless name is that of an HTML file
// and no redirect from requested led to a page with another name.
func checkPage(name string, requested *url.URL, answer *http.Response) error {
	mediaType, _, _ := strings.Cut(strings.ToLower(answer.Header.Get("Content-Type")), ";")
	if mediaType = strings.TrimSpace(mediaType); mediaType != "text/html" && mediaType != "application/xhtml+xml" {
		return nil
	}
	const advice = "it may be a sign-in or error page; pass --allow-type-mismatch to save it"
	if getStem(answer.Request.URL.Path) != getStem(requested.Path) {
		return fmt.Errorf("the URL redirects to another page with Content-Type=%q: %s", mediaType, advice)
	}
	if !hasExtension(name, ".html", ".htm", ".xhtml", ".shtml", ".html.gz") {
		return fmt.Errorf("the response has Content-Type=%q, but the name does not end with .html: %s", mediaType, advice)
	}
	return nil
}

// getStem returns the last segment of urlPath without its extension.
func getStem(urlPath string) string {
	base := path.Base("/" + urlPath)
	return strings.TrimSuffix(base, path.Ext(base))
}

func hasExtension(name string, extensions ...string) bool {
	return slices.ContainsFunc(extensions, func(extension string) bool { return strings.HasSuffix(strings.ToLower(name), extension) })
}
