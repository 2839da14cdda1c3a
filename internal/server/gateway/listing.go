package gateway

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"html"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// maxBufferedListing is the size above which a listing is rendered a second time
// instead of being kept in memory.
const maxBufferedListing = 512 << 10

// streamedListingBytes is about what the second rendering holds: one batch of entries and a write buffer.
const streamedListingBytes = 512 << 10

// runListing calls list with epoch, or with the newest one for LatestEpoch. It reports ErrNotFound for
// the newest epoch, or an unknown one, only if the catalog is fresh. Any listing shows later retirements, so it is otherwise marked.
func (g *Gateway) runListing(r *request, epoch uint64, list func(epoch uint64, isConfirmed bool) error) error {
	if epoch != LatestEpoch && g.replica == nil {
		return list(epoch, true) // Such a Catalog looks for an unknown epoch itself.
	}
	knownEpoch, isConfirmed, err := g.config.Catalog.ConfirmEpoch(r.ctx)
	if err == nil && epoch != LatestEpoch && epoch > knownEpoch {
		knownEpoch, err = g.config.Catalog.RefreshEpoch(r.ctx) // Its command may not have waited.
	}
	if err != nil {
		return err
	}
	r.addConfirmation(isConfirmed)
	switch {
	case epoch == LatestEpoch:
		err = list(knownEpoch, isConfirmed)
	case epoch <= knownEpoch:
		return list(epoch, true)
	default:
		err = fmt.Errorf("epoch=%d: %w: the newest is %d", epoch, ErrNotFound, knownEpoch)
	}
	if !isConfirmed {
		return ConvertUnconfirmedNotFound(err, epoch, knownEpoch)
	}
	return err
}

// addConfirmation marks a response whose epoch may not be the newest.
func (r *request) addConfirmation(isConfirmed bool) {
	if !isConfirmed && !r.isUnconfirmed {
		r.isUnconfirmed = true
		r.addHeader(protocol.UnconfirmedHeader, "1")
	}
}

func (g *Gateway) serveListing(r *request, page listingPage) error {
	return g.runListing(r, page.epoch, func(epoch uint64, isConfirmed bool) error {
		page.epoch = epoch
		return g.sendListing(r, page, isConfirmed)
	})
}

// sendListing sends a directory as one page, which rclone, wget and fsspec need.
// The page is measured first: rclone sync deletes the files that a truncated
// listing lacks, and only Content-Length reveals truncation through every proxy.
func (g *Gateway) sendListing(r *request, page listingPage, isConfirmed bool) error {
	page.catalog, page.bufferBytes = g.config.Catalog, 32<<10
	page.linkSuffix = r.formatEpochQuery()
	measured := measuringBuffer{socket: r.socket}
	entryCount, err := page.render(r.ctx, &measured)
	isBuffered := err == nil && measured.length <= maxBufferedListing
	if errors.Is(err, errResponseMemoryFull) {
		page.catalog, page.bufferBytes, measured = g.smallBatches, smallBatchBytes, measuringBuffer{countsOnly: true}
		entryCount, err = page.render(r.ctx, &measured)
	}
	if err != nil {
		return err
	}
	if entryCount == 0 && (page.directory != "" || !isConfirmed) {
		return fmt.Errorf("directory=%q: %w in epoch=%d", page.directory, ErrNotFound, page.epoch)
	}
	if r.answerPreconditions() {
		return nil
	}
	body := &deferredBody{request: r, writeHeader: func() {
		r.addContentType("text/html; charset=utf-8")
		r.addHeader("Content-Security-Policy", "default-src 'none'; style-src 'unsafe-inline'")
		addCacheControl(r, false)
		r.writeHeader(http.StatusOK, measured.length)
	}}
	switch {
	case r.isHead:
		body.begin()
	case isBuffered:
		_, err = body.Write(measured.prefix.Bytes())
	default:
		_, err = page.render(r.ctx, body)
	}
	return g.finishBody(body, err)
}

// measuringBuffer counts bytes and keeps them while they are at most maxBufferedListing, unless countsOnly is set.
type measuringBuffer struct {
	socket     *clientSocket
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
		return len(data), b.socket.chargeResponse(streamedListingBytes)
	}
	b.prefix.Write(data)
	return len(data), b.socket.chargeResponse(b.prefix.Cap())
}

// listingPage is a directory in one epoch, so it has the same length every time.
type listingPage struct {
	catalog     Catalog
	bufferBytes int
	directory   string
	epoch       uint64
	// linkPrefixes is not empty. Each entry has a link for each, of which the first is visible.
	linkPrefixes []string
	linkSuffix   string
}

// maxLinkPrefixCount bounds the links of one entry.
const maxLinkPrefixCount = 8

// listLinkPrefixes returns the prefix for rawPath. A proxy may have removed rclone's "." segment, so
// rclone also gets the prefix for each position of it, and ignores all but one.
func (r *request) listLinkPrefixes(rawPath string) []string {
	prefixes := []string{formatLinkPrefix(rawPath)}
	if prefixes[0] != "" || !r.isRclone {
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
<style>:root{color-scheme:light dark}body{font-family:system-ui,sans-serif;margin:2em}td,th{padding:.1em 2em .1em 0;text-align:left}:is(td,th):nth-child(2){text-align:right}</style></head>
<body><h1>Index of %[1]s</h1><p>Epoch %[2]d</p>
<table><tr><th>Name</th><th>Bytes</th><th>Modified (UTC)</th></tr>
`

// render writes bare, percent-encoded, relative links and no others: fsspec
// keeps a "./" in a name, and wget saves a query link as a file.
func (p *listingPage) render(ctx context.Context, output io.Writer) (entryCount int, err error) {
	writer := bufio.NewWriterSize(output, p.bufferBytes)
	heading := html.EscapeString(strings.TrimSuffix("/"+p.directory, "/") + "/")
	fmt.Fprintf(writer, listingHeader, heading, p.epoch, strings.ReplaceAll(heading, ":", "&#58;"))
	if p.directory != "" {
		fmt.Fprintf(writer, "<tr><td><a href=\"../%s\">../</a></td></tr>\n", p.linkSuffix)
	}
	err = p.catalog.List(ctx, ListQuery{Directory: p.directory, Epoch: p.epoch}, func(entry ListEntry) (err error) {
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
		modified := time.Unix(entry.File.ModifiedUnix, 0).UTC().Format(time.DateTime)
		if entry.File.IsRetired { // The length stays, since a file may be retired between two renderings.
			modified = fmt.Sprintf("%-*s", len(modified), "retired")
		}
		_, err = fmt.Fprintf(writer, "<tr><td><a href=\"%s%s\">%s</a></td><td>%d</td><td>%s</td></tr>\n",
			link, p.linkSuffix, name, entry.File.Object.Size, modified)
		return err
	})
	if err != nil {
		return entryCount, err
	}
	fmt.Fprint(writer, "</table></body></html>\n")
	return entryCount, writer.Flush()
}
