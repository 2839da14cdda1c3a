// Package listing sends a directory as an HTML page.
package listing

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"html"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/description"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/plain"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
)

// maxBufferedListing is the size above which a listing is rendered a second time
// instead of being kept in memory.
const maxBufferedListing = 512 << 10

// streamedListingBytes is about what the second rendering holds: one batch of entries and a write buffer.
const streamedListingBytes = 512 << 10

// streamedBatchSize entries with the longest paths take about streamedListingBytes.
const streamedBatchSize = 128

// remoteSlotCount bounds the listings of a catalog that waits for other servers.
const remoteSlotCount = 64

// Handler lists directories. It is safe for concurrent use.
type Handler struct {
	catalog lookup.Catalog
	// Queue bounds the listings that are being read, in any format.
	Queue *workqueue.Queue
	// FindReplacement, if set, reports whether this server must not offer itself, and the URL of a verified mirror or "".
	FindReplacement func() (baseURL string, isDistrusted bool)
}

// New returns a Handler.
func New(catalog lookup.Catalog) *Handler {
	config := workqueue.Config{Name: "listings", SlotCount: remoteSlotCount}
	if _, isReplica := catalog.(lookup.Replica); isReplica {
		config.SlotCount = workqueue.ComputeSlotCount()
	}
	return &Handler{catalog: catalog, Queue: workqueue.New(config)}
}

// ServePage sends the HTML listing of directory, which the client has named rawPath.
func (h *Handler) ServePage(r *plain.Request, directory, rawPath string, epoch uint64) error {
	page := listingPage{directory: directory, linkPrefixes: listLinkPrefixes(r, rawPath), rootLink: strings.Repeat("../", strings.Count(r.Path, "/")-1)}
	if h.FindReplacement != nil {
		page.replacementURL, page.isDistrusted = h.FindReplacement()
	}
	return r.RunInView(h.catalog, epoch, func(view lookup.View) error {
		page.view = view
		return h.sendListing(r, page)
	})
}

// sendListing sends a directory as one page, which rclone, wget and fsspec need.
// The page is measured first: rclone sync deletes the files that a truncated
// listing lacks, and only Content-Length reveals truncation through every proxy.
func (h *Handler) sendListing(r *plain.Request, page listingPage) error {
	page.catalog, page.bufferBytes = QueuedCatalog{h.catalog, h.Queue}, smallBatchBytes
	page.linkSuffix = r.FormatEpochQuery()
	measured := measuringBuffer{socket: r.Socket}
	entryCount, err := page.render(r.Context, &measured)
	isBuffered := err == nil && measured.length <= maxBufferedListing
	page.catalog, page.bufferBytes, page.batchSize = h.catalog, 32<<10, streamedBatchSize // The second rendering waits for its reader, and its charge bounds it.
	if errors.Is(err, limits.ErrResponseMemoryFull) {
		page.catalog, page.bufferBytes, measured = smallBatchCatalog{h.catalog, h.Queue}, smallBatchBytes, measuringBuffer{countsOnly: true}
		entryCount, err = page.render(r.Context, &measured)
	}
	if err != nil {
		return err
	}
	if entryCount == 0 && (page.directory != "" || !page.view.IsConfirmed && !page.view.IsPinned) {
		return fmt.Errorf("directory=%q: %w in epoch=%d", page.directory, lookup.ErrNotFound, page.view.Epoch)
	}
	if r.AnswerPreconditions() {
		return nil
	}
	body := &httpserver.DeferredBody{Request: r.Request, WriteHeader: func() {
		r.AddContentType("text/html; charset=utf-8")
		r.AddHeader("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'")
		plain.AddCacheControl(r, false)
		r.WriteHeader(http.StatusOK, measured.length)
	}}
	switch {
	case r.IsHead:
		body.Begin()
	case isBuffered:
		_, err = body.Write(measured.prefix.Bytes())
	default:
		_, err = page.render(r.Context, body)
	}
	return body.Finish(err)
}

// measuringBuffer counts bytes and keeps them while they are at most maxBufferedListing, unless countsOnly is set.
type measuringBuffer struct {
	socket     *limits.Socket
	length     int64
	prefix     bytes.Buffer
	countsOnly bool
}

func (b *measuringBuffer) Write(data []byte) (int, error) {
	b.length += int64(len(data))
	if b.countsOnly {
		return len(data), nil
	}
	if b.length > maxBufferedListing {
		b.prefix = bytes.Buffer{}
		return len(data), b.socket.ChargeResponse(streamedListingBytes)
	}
	b.prefix.Write(data)
	return len(data), b.socket.ChargeResponse(b.prefix.Cap())
}

// listingPage is a directory in one epoch, so it has the same length every time.
type listingPage struct {
	catalog     lookup.Catalog
	bufferBytes int
	batchSize   int
	directory   string
	view        lookup.View
	// linkPrefixes is not empty. Each entry has a link for each, of which the first is visible.
	linkPrefixes []string
	linkSuffix   string
	// rootLink leads from the page to the root of the server.
	rootLink string
	// replacementURL and isDistrusted are the result of Handler.FindReplacement.
	replacementURL string
	isDistrusted   bool
}

// maxLinkPrefixCount bounds the links of one entry.
const maxLinkPrefixCount = 8

// listLinkPrefixes returns the prefix for rawPath. A proxy may have removed rclone's "." segment, so
// rclone also gets the prefix for each position of it, and ignores all but one.
func listLinkPrefixes(r *plain.Request, rawPath string) []string {
	prefixes := []string{formatLinkPrefix(rawPath)}
	if prefixes[0] != "" || !r.IsRclone {
		return prefixes
	}
	for segment := range strings.SplitAfterSeq(rawPath, "/") {
		if strings.Contains(segment, ":") && len(prefixes) < maxLinkPrefixCount {
			prefixes = append(prefixes, formatLinkPrefix("./"+rawPath))
		}
		rawPath = rawPath[len(segment):]
	}
	return prefixes
}

// formatLinkPrefix returns "" unless rawPath, which ends in a slash, has a "." segment. rclone requests
// the directory "a:b" as "./a:b/", and ignores every link that does not resolve to a path with that
// prefix. An escaped dot survives its resolution.
func formatLinkPrefix(rawPath string) string {
	_, below, _ := strings.Cut("/"+rawPath, "/./")
	if below == "" {
		return ""
	}
	prefix := strings.Repeat("../", strings.Count(below, "/")) + "%2E/"
	return prefix + httpwire.EscapePath(below)
}

// GDAL reads a page as a listing if the text after the first ": " of its title is part of the URL. Unlike
// the whole path, "files" is that behind any proxy and with any escaping.
const listingHeader = `<!DOCTYPE html>
<html lang="en"><head><meta charset="utf-8"><meta name="viewport" content="width=device-width"><title>%[3]s in epoch %[2]d: files</title>
<style>:root{color-scheme:light dark}body{font-family:system-ui,sans-serif;margin:2em;display:grid;justify-items:start}h1{overflow-wrap:anywhere}table{order:1}form{margin-bottom:1em}button{font:inherit}td,th{padding:.1em 2em .1em 0;text-align:left}:is(td,th):nth-child(2){text-align:right}</style></head>
<body><h1>Index of %[1]s</h1><p>Epoch %[2]d</p>
<table><tr><th>Name</th><th>Bytes</th><th>Modified (UTC)</th></tr>
`

// render writes bare, percent-encoded, relative links and no others: fsspec
// keeps a "./" in a name, and wget saves a query link as a file.
func (p *listingPage) render(ctx context.Context, output io.Writer) (entryCount int, err error) {
	writer := bufio.NewWriterSize(output, p.bufferBytes)
	heading := html.EscapeString(strings.TrimSuffix("/"+p.directory, "/") + "/")
	fmt.Fprintf(writer, listingHeader, heading, p.view.Epoch, strings.ReplaceAll(heading, ":", "&#58;"))
	if p.directory != "" {
		fmt.Fprintf(writer, "<tr><td><a href=\"../%s\">../</a></td></tr>\n", p.linkSuffix)
	}
	var directoryHas struct{ description, retiredFile bool }
	query := p.view.NewListQuery(p.directory)
	query.BatchSize = p.batchSize
	err = p.catalog.List(ctx, query, func(entry lookup.ListEntry) (err error) {
		entryCount++
		link, name := httpwire.EscapeSegment(entry.Name), html.EscapeString(entry.Name)
		if entry.IsDirectory {
			link += "/"
		}
		for _, prefix := range p.linkPrefixes[1:] {
			fmt.Fprintf(writer, "<tr hidden><td><a href=\"%s%s%s\"></a></td></tr>\n", prefix, link, p.linkSuffix)
		}
		link = p.linkPrefixes[0] + link
		if entry.IsDirectory {
			_, err = fmt.Fprintf(writer, "<tr><td><a href=\"%s%s\">%s/</a></td></tr>\n", link, p.linkSuffix, name)
			return err
		}
		directoryHas.description = directoryHas.description || slices.Contains(description.Names, entry.Name)
		modified := time.Unix(entry.File.ModifiedUnix, 0).UTC().Format(time.DateTime)
		if entry.File.IsRetired { // The length stays, since a file may be retired between two renderings.
			modified, directoryHas.retiredFile = fmt.Sprintf("%-*s", len(modified), "retired"), true
		}
		_, err = fmt.Fprintf(writer, "<tr><td><a href=\"%s%s\">%s</a></td><td>%d</td><td>%s</td></tr>\n",
			link, p.linkSuffix, name, entry.File.Object.Size, modified)
		return err
	})
	if err != nil {
		return entryCount, err
	}
	// A program that walks the listing follows every link, but submits no form.
	directory, root := httpwire.EscapePath(p.directory), p.rootLink
	fmt.Fprint(writer, "</table>\n")
	if p.isDistrusted {
		fmt.Fprint(writer, "<p role=\"alert\"><strong>This mirror is excluded or not admitted, so the files below may be wrong.</strong> Use a verified mirror, or mirrormesh get.</p>\n")
		if p.replacementURL == "" {
			fmt.Fprint(writer, "</body></html>\n")
			return entryCount, writer.Flush()
		}
		root = html.EscapeString(p.replacementURL) + "/"
		fmt.Fprintf(writer, "<form action=\"%sepochs/%d/files/%s\"><button>Open on a verified mirror</button></form>\n", root, p.view.Epoch, httpwire.EscapePath(manifest.FormatPrefix(p.directory)))
	}
	if directoryHas.description {
		fmt.Fprintf(writer, "<form action=\"%sdatasets/%s\"><button name=\"epoch\" value=\"%d\">Description and citation</button></form>\n", root, directory, p.view.Epoch)
	}
	fmt.Fprintf(writer, "<form action=\"%sepochs/%d/zip/%s\">", root, p.view.Epoch, directory)
	if directoryHas.retiredFile { // The two buttons have one length.
		fmt.Fprint(writer, "<button disabled>")
	} else {
		fmt.Fprint(writer, "<button         >")
	}
	fmt.Fprint(writer, "Download as ZIP</button></form></body></html>\n")
	return entryCount, writer.Flush()
}
