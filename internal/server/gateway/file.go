package gateway

import (
	"crypto/rand"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
)

// serveFile answers a plain HTTP client. HEAD and 304 need only the manifest.
func (g *Gateway) serveFile(r *request, file File, kind ReferenceKind) error {
	// HEAD succeeds, because rclone sync deletes its copy of a file whose HEAD fails.
	if err := g.checkBlocked(file); err != nil && !r.isHead {
		return err
	}
	date, err := g.findDate(r.ctx, file, kind)
	if err != nil {
		return err
	}
	date.isReplaced = r.isUnconfirmed
	if r.isPinned && !r.isUnconfirmed && date.isKnown() && r.requestHeader("If-Modified-Since") != "" {
		latest, err := g.config.Catalog.Resolve(r.ctx, Reference{Path: file.Path, Epoch: LatestEpoch})
		date.isReplaced = err != nil || latest.AddedEpoch != file.AddedEpoch
	}
	if r.isS3Client && date.isKnown() && file.AddedUnix != 0 {
		r.addHeader("X-Amz-Meta-Mtime", strconv.FormatInt(date.unixSeconds, 10)) // rclone dates its copy with this.
		date.unixSeconds, date.isUploadTime = computeS3Date(file, date, r.getDate()), true
	}
	described, size := describeFile(file, kind, date), file.Object.Size
	switch status := evaluatePreconditions(r, described.entityTag, date); status {
	case http.StatusNotModified:
		described.addValidators(r)
		r.writeHeader(status, -1)
		return nil
	case http.StatusPreconditionFailed:
		return newStatusError(status, "precondition failed: the entity tag is %s", described.entityTag)
	}
	if err := checkResume(r, g.config.Catalog, file, date); err != nil {
		return err
	}
	if g.shouldRedirect(r, file) {
		return g.redirectToMirror(r, file, &described)
	}
	if r.isWget && kind == ByPath && !r.isPinned && !r.isHead && size > 0 {
		redirectToEpoch(r, file)
		return nil
	}

	var ranges []byteRange
	if !r.isHead && evaluateIfRange(r, described.entityTag, date) {
		var isSatisfiable bool
		ranges, isSatisfiable = parseRanges(r.requestHeader("Range"), size)
		if !isSatisfiable {
			r.addHeader("Content-Range", fmt.Sprintf("bytes */%d", size))
			return newStatusError(http.StatusRequestedRangeNotSatisfiable, "no range starts below size=%d", size)
		}
	}
	length := size
	if len(ranges) > 0 {
		length = ranges[0].length
	}
	if err := g.admit(r, pacing.Plain, length); err != nil {
		return g.offerOtherHolder(r, file, err)
	}
	if len(ranges) > 1 {
		return g.serveMultipart(r, file, &described, ranges)
	}

	selected, status := byteRange{0, size}, http.StatusOK
	if len(ranges) == 1 {
		selected, status = ranges[0], http.StatusPartialContent
	}
	body := &deferredBody{request: r, writeHeader: func() {
		described.addHeaders(r, described.contentType)
		if status == http.StatusPartialContent {
			r.addHeader("Content-Range", formatContentRange(selected, size))
		}
		r.writeHeader(status, selected.length)
	}}
	if r.isBySHA256 && selected.length == size && !r.isHead {
		return g.finishBody(body, g.copyCheckingSHA256(r.ctx, file, body))
	}
	if r.isHead || size == 0 {
		body.begin()
		return nil
	}
	var output io.Writer = body
	if r.isRclone && r.livePath != "" {
		output = &liveVersionWriter{Writer: body, ctx: r.ctx, catalog: g.config.Catalog, path: r.livePath, object: file.Object, checkedAt: time.Now()}
	}
	return g.finishBody(body, g.copyVerified(r.ctx, file, selected, output))
}

// serveMultipart sends several ranges as multipart/byteranges.
func (g *Gateway) serveMultipart(r *request, file File, described *representation, ranges []byteRange) error {
	boundary := rand.Text()
	formatPartHeader := func(selected byteRange) string {
		return fmt.Sprintf("\r\n--%s\r\nContent-Type: %s\r\nContent-Range: %s\r\n\r\n",
			boundary, described.contentType, formatContentRange(selected, file.Object.Size))
	}
	trailer := "\r\n--" + boundary + "--\r\n"
	contentLength := int64(len(trailer))
	for _, selected := range ranges {
		contentLength += int64(len(formatPartHeader(selected))) + selected.length
	}
	body := &deferredBody{request: r, writeHeader: func() {
		described.addHeaders(r, "multipart/byteranges; boundary="+boundary)
		r.writeHeader(http.StatusPartialContent, contentLength)
	}}
	for _, selected := range ranges {
		body.preamble = formatPartHeader(selected)
		err := g.checkWithdrawn(file)
		if err == nil {
			err = g.copyVerified(r.ctx, file, selected, body)
		}
		if err != nil {
			return g.finishBody(body, err)
		}
	}
	_, err := io.WriteString(body, trailer)
	return g.finishBody(body, err)
}

func formatContentRange(selected byteRange, size int64) string {
	return fmt.Sprintf("bytes %d-%d/%d", selected.offset, selected.offset+selected.length-1, size)
}

// deferredBody sends the response header with the first verified byte, so that
// a file with no reachable holder gets a 503 instead of a short 200.
type deferredBody struct {
	request     *request
	writeHeader func()
	// preamble is sent before the next write.
	preamble string
	hasBegun bool
	// isClientGone is set once a write has failed.
	isClientGone bool
}

func (b *deferredBody) begin() {
	if !b.hasBegun {
		b.hasBegun = true
		b.writeHeader()
	}
	if b.preamble != "" {
		b.request.bufferBody([]byte(b.preamble))
		b.preamble = ""
	}
}

func (b *deferredBody) Write(data []byte) (int, error) {
	b.begin()
	count, err := b.request.Write(data)
	b.isClientGone = err != nil
	return count, err
}

// finishBody returns err if it can still become a status. Otherwise the body
// stays short, which makes the server close the connection.
func (g *Gateway) finishBody(body *deferredBody, err error) error {
	if err == nil || !body.hasBegun {
		return err
	}
	if !body.isClientGone && body.request.ctx.Err() == nil {
		g.metrics.abortedResponses.Inc()
		g.config.Logger.Warn("response aborted", "error", err)
	}
	return nil
}
