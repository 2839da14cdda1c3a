package objects

import (
	"encoding/binary"
	"errors"
	"net/http"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/verified"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// batchBlockBytes is the size of one write of small objects. Larger ones are sent without a copy.
const batchBlockBytes = 64 << 10

// ServeBatch sends a status for each span of a request, and then the spans that this server holds and may send.
func (h *Handler) ServeBatch(r *httpserver.Request, _ string) error {
	query, err := download.ParseBatchQuery(r.RawQuery)
	if err != nil {
		return httpserver.NewStatusError(http.StatusBadRequest, "%v", err)
	}
	if h.Replica == nil {
		return errNotHeld
	}
	var proven credential
	if query.Token.Text != "" {
		proven = h.Tokens.verify(query.DescribeForToken(), h.ServerID)
	}
	if err := r.Admit(bandwidth.Response{Class: proven.class, SizeBytes: query.MeasureBody(), ReadBytes: query.ReadBytes, IsFile: true}); err != nil {
		return err
	}
	var statuses []byte
	var held []download.ObjectSpan
	contentLength, mayWait := int64(download.BatchStatusSize*len(query.Spans)), true
	uncounted := r.GetHeader(usage.UncountedHeader)
	for index, requested := range query.Spans {
		path, err := h.checkBatchSpan(r, requested, proven, &mayWait)
		if err == nil && !r.IsHead && query.Token.Text == "" && !usage.IsUncounted(uncounted, index) {
			h.Usage.RecordSpan(path, requested.Span.Offset, requested.Span.Length)
		}
		status, err := convertToStatus(err)
		if err != nil {
			return err
		}
		if statuses = binary.BigEndian.AppendUint16(statuses, uint16(status)); status == http.StatusOK {
			held, contentLength = append(held, requested), contentLength+requested.MeasureBody()
		}
	}
	writeBinaryHeader(r, contentLength)
	if !r.IsHead {
		h.sendBatch(r, statuses, held)
	}
	return nil
}

// checkBatchSpan decides as ServeObject does, for this server's own copy, and returns its path. Only the first object
// that the manifest lacks may wait for a newer epoch, and clears mayWait.
func (h *Handler) checkBatchSpan(r *httpserver.Request, requested download.ObjectSpan, proven credential, mayWait *bool) (path string, err error) {
	local, err := h.Reader.OpenLocal(requested.Object)
	isHeld := err == nil
	if isHeld {
		defer func() { _ = local.Close() }() // It is read-only.
	}
	query := &download.ObjectQuery{Object: requested.Object}
	if proven.isRepairer {
		query.Token.Purpose = download.PurposeRepair
	}
	file, _, err := h.resolveObjectQuery(query)
	if err == nil && file.Path == "" {
		if !isHeld || (!*mayWait && !h.mayReadUnlisted(query, proven)) {
			return "", errNotHeld
		}
		file, err = h.resolveUnlisted(r, query, proven)
		*mayWait = *mayWait && h.mayReadUnlisted(query, proven)
	}
	if err == nil {
		err = h.Reader.CheckBlocked(file)
	}
	switch {
	case err == nil && !isHeld:
		return "", errNotHeld
	case err == nil && !r.IsHead:
		local.Prefetch(requested.Span)
	}
	return file.Path, err
}

// convertToStatus returns the status of a span whose check has returned err, or err if that ends the whole request.
func convertToStatus(err error) (int, error) {
	refusal, isRefusal := errors.AsType[*httpserver.StatusError](err)
	switch {
	case err == nil:
		return http.StatusOK, nil
	case isRefusal:
		return refusal.Status, nil
	case errors.As(err, new(verified.BlockedError)):
		return http.StatusUnavailableForLegalReasons, nil
	case errors.Is(err, lookup.ErrNotFound):
		return http.StatusNotFound, nil
	case errors.Is(err, lookup.ErrRetired):
		return http.StatusGone, nil
	}
	return 0, err
}

// batchWriter joins small objects into blocks.
type batchWriter struct {
	request *httpserver.Request
	block   []byte
}

func (w *batchWriter) flush() error {
	_, err := w.request.Write(w.block)
	w.block = w.block[:0]
	return err
}

// sendBatch leaves the body short after a failure.
func (h *Handler) sendBatch(r *httpserver.Request, statuses []byte, held []download.ObjectSpan) {
	block := h.Memory.GetBuffer(batchBlockBytes)
	defer h.Memory.PutBuffer(block)
	w := &batchWriter{r, append((*block)[:0], statuses...)}
	for _, requested := range held {
		if h.sendBatchSpan(w, requested) != nil {
			break
		}
	}
	_ = w.flush() // The server closes a broken connection.
}

func (h *Handler) sendBatchSpan(w *batchWriter, requested download.ObjectSpan) error {
	object, span := requested.Object, requested.Span
	local, err := h.Reader.OpenLocal(object)
	if err != nil {
		return err
	}
	defer func() { _ = local.Close() }() // It is read-only.
	h.Reader.RecordUnverifiedSend(object.ID, span, requested.MeasureBody())
	isCopied := requested.MeasureProof() == 0 && span.Length <= int64(cap(w.block))/2 && !local.MayBeRestoredLink()
	if !isCopied || span.Length > int64(cap(w.block)-len(w.block)) {
		if err := w.flush(); err != nil {
			return err
		}
	}
	if isCopied {
		data := w.block[len(w.block):][:span.Length]
		if count, err := local.ReadAt(data, span.Offset); count < len(data) {
			return h.Reader.ReportDamage(object.ID, err)
		}
		w.block = w.block[:len(w.block)+len(data)]
		return nil
	}
	var proof []byte
	if requested.MeasureProof() > 0 || local.MayBeRestoredLink() {
		if proof, err = content.AppendProof(nil, local.CachedTree(), object.Size, span); err != nil {
			return h.Reader.ReportDamage(object.ID, err)
		}
	}
	if _, err := w.request.Write(proof[:requested.MeasureProof()]); err != nil {
		return err
	}
	return h.sendLocalBytes(w.request, local, requested, proof)
}
