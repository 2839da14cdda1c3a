package plain

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"hash"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
)

// serveFile answers a plain HTTP client. HEAD and 304 need only the manifest.
func (h *Files) serveFile(r *Request, file lookup.File, kind lookup.ReferenceKind) error {
	// HEAD succeeds, because rclone sync deletes its copy of a file whose HEAD fails.
	if err := h.Reader.CheckBlocked(file); err != nil && !r.IsHead {
		return err
	}
	date, err := h.findDate(r.Context, file, kind)
	if err != nil {
		return err
	}
	date.isReplaced = r.isUnconfirmed
	if date.isKnown() && date.isOnlyVersion() && r.GetHeader("If-Modified-Since") != "" {
		date.isReplaced = h.mayHaveOtherVersions(r, file)
	}
	if r.IsS3Client && date.isKnown() && file.AddedUnix != 0 {
		r.AddHeader("X-Amz-Meta-Mtime", strconv.FormatInt(date.unixSeconds, 10)) // rclone dates its copy with this.
		date.unixSeconds, date.isUploadTime = computeS3Date(file, date, r.GetDate()), true
	}
	described, size := describeFile(file, kind, date), file.Object.Size
	switch status := evaluatePreconditions(r, described.entityTag, date); status {
	case http.StatusNotModified:
		described.addValidators(r)
		r.WriteHeader(status, -1)
		return nil
	case http.StatusPreconditionFailed:
		return httpserver.NewStatusError(status, "precondition failed: the entity tag is %s", described.entityTag)
	}
	if err := checkResume(r, h.Catalog, file, date); err != nil {
		return err
	}
	if h.shouldRedirect(r, file) {
		return h.redirectToMirror(r, file, &described)
	}
	if r.isWget && kind == lookup.ByPath && !r.isPinned && !r.IsHead && size > 0 {
		redirectToEpoch(r, file)
		return nil
	}

	var ranges []content.Span
	if !r.IsHead && evaluateIfRange(r, described.entityTag, date) {
		var isSatisfiable bool
		ranges, isSatisfiable = parseRanges(r.GetHeader("Range"), size)
		if !isSatisfiable {
			r.AddHeader("Content-Range", fmt.Sprintf("bytes */%d", size))
			return httpserver.NewStatusError(http.StatusRequestedRangeNotSatisfiable, "no range starts below size=%d", size)
		}
	}
	selected, status := content.Span{Offset: 0, Length: size}, http.StatusOK
	if len(ranges) > 0 {
		selected, status = ranges[0], http.StatusPartialContent
	}
	if err := h.Reader.AdmitRead(file.Object, selected.Offset); err != nil && !r.IsHead {
		return h.offerOtherHolder(r, file, err)
	}
	if err := r.Admit(bandwidth.Response{Class: pacing.Plain, SizeBytes: selected.Length, IsFile: true}); err != nil {
		return h.offerOtherHolder(r, file, err)
	}
	if len(ranges) > 1 {
		return h.serveMultipart(r, file, &described, ranges)
	}

	body := &httpserver.DeferredBody{Request: r.Request, WriteHeader: func() {
		described.addHeaders(r, described.contentType)
		if status == http.StatusPartialContent {
			r.AddHeader("Content-Range", formatContentRange(selected, size))
		}
		r.WriteHeader(status, selected.Length)
	}}
	output := h.Usage.WrapWriter(body, file.Path, selected.Offset)
	if r.isBySHA256 && selected.Length == size && !r.IsHead {
		return body.Finish(h.copyCheckingSHA256(r.Context, file, output))
	}
	if r.IsHead || size == 0 {
		body.Begin()
		return nil
	}
	if r.IsRclone && r.livePath != "" {
		output = &liveVersionWriter{Writer: output, ctx: r.Context, catalog: h.Catalog, path: r.livePath, object: file.Object, checkedAt: time.Now()}
	}
	return body.Finish(h.Reader.CopyRange(r.Context, file, selected, output))
}

// serveMultipart sends several ranges as multipart/byteranges.
func (h *Files) serveMultipart(r *Request, file lookup.File, described *representation, ranges []content.Span) error {
	boundary := rand.Text()
	formatPartHeader := func(selected content.Span) string {
		return fmt.Sprintf("\r\n--%s\r\nContent-Type: %s\r\nContent-Range: %s\r\n\r\n",
			boundary, described.contentType, formatContentRange(selected, file.Object.Size))
	}
	trailer := "\r\n--" + boundary + "--\r\n"
	contentLength := int64(len(trailer))
	for _, selected := range ranges {
		contentLength += int64(len(formatPartHeader(selected))) + selected.Length
	}
	body := &httpserver.DeferredBody{Request: r.Request, WriteHeader: func() {
		described.addHeaders(r, "multipart/byteranges; boundary="+boundary)
		r.WriteHeader(http.StatusPartialContent, contentLength)
	}}
	for _, selected := range ranges {
		body.Preamble = formatPartHeader(selected)
		err := h.Reader.CheckWithdrawn(file)
		if err == nil {
			err = h.Reader.CopyRange(r.Context, file, selected, h.Usage.WrapWriter(body, file.Path, selected.Offset))
		}
		if err != nil {
			return body.Finish(err)
		}
	}
	_, err := io.WriteString(body, trailer)
	return body.Finish(err)
}

func formatContentRange(selected content.Span, size int64) string {
	return fmt.Sprintf("bytes %d-%d/%d", selected.Offset, selected.Offset+selected.Length-1, size)
}

// copyCheckingSHA256 writes all of file, but withholds the end unless the bytes have the SHA-256 of
// the manifest's entry. Verification by BLAKE3 does not show that.
func (h *Files) copyCheckingSHA256(ctx context.Context, file lookup.File, output io.Writer) error {
	checked := &sha256Writer{output: output, object: file.Object, hash: sha256.New()}
	if file.Object.Size == 0 {
		_, err := checked.Write(nil)
		return err
	}
	return h.Reader.CopyRange(ctx, file, content.Span{Offset: 0, Length: file.Object.Size}, checked)
}

// sha256Writer refuses the write that would complete object with another SHA-256.
type sha256Writer struct {
	output    io.Writer
	object    content.Object
	hash      hash.Hash
	byteCount int64
}

func (w *sha256Writer) Write(data []byte) (int, error) {
	_, _ = w.hash.Write(data) // Hash writes never fail.
	w.byteCount += int64(len(data))
	if w.byteCount == w.object.Size {
		if actual := signing.Hash(w.hash.Sum(nil)); actual != w.object.SHA256 {
			return 0, httpserver.NewStatusError(http.StatusBadGateway, "the manifest gives sha256=%s for blake3:%s, whose SHA-256 is %s", w.object.SHA256, w.object.ID, actual)
		}
	}
	return w.output.Write(data)
}
