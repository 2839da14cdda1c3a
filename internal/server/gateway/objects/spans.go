package objects

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

var errNotHeld = fmt.Errorf("the object is %w on this server", lookup.ErrNotFound)

// spanResponse is a response to a verifying client. Its body is prefix, the proof of span, and its bytes.
type spanResponse struct {
	file   lookup.File
	span   content.Span
	prefix []byte
	// mayFetch lets a server without the bytes fetch them, if span is inside one piece.
	mayFetch bool
	// waitsForDisk sends the header before the disk is read, so that the reader can tell a busy server from a silent one.
	waitsForDisk bool
	// hasToken marks an audit, a repair or a publisher's check, which is no download.
	hasToken bool
}

func isInsideOnePiece(size int64, span content.Span) bool {
	return span.Length > 0 && span.End() <= cache.FindPiece(size, span.Offset).End()
}

// hasSpan reports whether sendSpan needs no fetch. A small object that it opens stays open for sendSpan.
func (h *Handler) hasSpan(object content.Object, span content.Span) bool {
	return (isInsideOnePiece(object.Size, span) && h.Reader.Cache().Contains(object, span.Offset)) || h.Reader.HasLocalCopy(object)
}

// sendSpan answers from this server's copy, from the cache, or through a fetch. The caller has checked
// the manifest and the block list, and has admitted r. After an error, nothing has been sent: it is
// errNotHeld, or wraps [cache.ErrFull]. A later failure leaves the body short.
func (h *Handler) sendSpan(r *httpserver.Request, response spanResponse) error {
	if err := h.sendIntactSpan(r, response); !errors.Is(err, errNotHeld) {
		return err
	}
	return h.sendDamagedSpan(r, response)
}

func (h *Handler) sendIntactSpan(r *httpserver.Request, response spanResponse) error {
	object := response.file.Object
	err := h.sendLocalSpan(r, response)
	if !errors.Is(err, errNotHeld) || !isInsideOnePiece(object.Size, response.span) {
		return err
	}
	var fetch cache.FetchFunc
	if response.mayFetch && !r.IsHead {
		fetch = h.Reader.NewPieceFetch(response.file)
	}
	piece, err := h.Reader.Cache().Open(object, response.span.Offset, fetch)
	if errors.Is(err, cache.ErrFull) {
		return err
	}
	if err != nil {
		return errNotHeld
	}
	defer piece.Close()
	if !piece.WasComplete() {
		r.AddHeader(download.FetchingHeader, "1")
	}
	if !h.beginSpan(r, response) {
		return nil
	}
	if !piece.WasComplete() {
		r.Flush()
	}
	proof, err := piece.ReadProof(r.Context, response.span)
	if err == nil {
		r.BufferBody(proof)
		_ = piece.Send(r.Context, response.span, r.WriteFile) // The client sees a short body.
	}
	return nil
}

// sendLocalSpan sends this server's own copy without verifying it, unless it may have private bytes: the client does.
func (h *Handler) sendLocalSpan(r *httpserver.Request, response spanResponse) error {
	object, span := response.file.Object, response.span
	local, err := h.Reader.OpenLocal(object)
	if err != nil {
		return errNotHeld
	}
	defer func() { _ = local.Close() }() // It is read-only.
	if response.waitsForDisk {
		if !h.beginSpan(r, response) {
			return nil
		}
		r.Flush()
	}
	proof, err := h.disk.loadSpan(local, object, span)
	if err != nil {
		_ = h.Reader.ReportDamage(object.ID, err)
		if response.waitsForDisk {
			return nil // The client sees a short body.
		}
		return errNotHeld
	}
	if !response.waitsForDisk && !h.beginSpan(r, response) {
		return nil
	}
	r.BufferBody(proof)
	_ = h.sendLocalBytes(r, local, download.ObjectSpan{Object: object, Span: span}, proof) // The client sees a short body.
	return nil
}

// sendLocalBytes needs proof only if local may have private bytes.
func (h *Handler) sendLocalBytes(r *httpserver.Request, local *objectstore.Reader, requested download.ObjectSpan, proof []byte) error {
	if !local.MayBeRestoredLink() {
		return r.WriteFile(local.File(), requested.Span.Offset, requested.Span.Length)
	}
	if err := h.sendIntactGroups(r, local, requested, proof); err != nil {
		return h.Reader.ReportDamage(requested.Object.ID, err)
	}
	return nil
}

// sendIntactGroups sends the span up to its first damaged group, which the error describes. A failed write only ends it.
func (h *Handler) sendIntactGroups(r *httpserver.Request, local *objectstore.Reader, requested download.ObjectSpan, proof []byte) error {
	object, span := requested.Object, requested.Span
	verifier, err := content.NewSpanVerifier(object.ID, object.Size, span, proof)
	if err != nil {
		return err
	}
	buffer := h.Memory.GetBuffer(content.GroupSize)
	defer h.Memory.PutBuffer(buffer)
	for offset := span.Offset; offset < span.End(); offset += content.GroupSize {
		group := (*buffer)[:min(content.GroupSize, span.End()-offset)]
		if count, err := local.ReadAt(group, offset); count < len(group) {
			return fmt.Errorf("read offset=%d: %w", offset, err)
		}
		if err := verifier.Verify(offset, group); err != nil {
			return err
		}
		if _, err := r.Write(group); err != nil {
			break
		}
	}
	return nil
}

func writeBinaryHeader(r *httpserver.Request, contentLength int64) {
	r.AddContentType("application/octet-stream")
	r.AddHeader("Cache-Control", "no-store, no-transform")
	r.WriteHeader(http.StatusOK, contentLength)
}

// beginSpan writes the header and the prefix, and reports whether a proof and bytes follow.
func (h *Handler) beginSpan(r *httpserver.Request, response spanResponse) bool {
	contentLength := int64(len(response.prefix)+content.ProofSize(response.file.Object.Size, response.span)) + response.span.Length
	if len(response.prefix) > 0 {
		r.AddHeader(protocol.AnswerLengthHeader, strconv.Itoa(len(response.prefix)))
	}
	writeBinaryHeader(r, contentLength)
	if r.IsHead {
		return false
	}
	h.Reader.RecordUnverifiedSend(response.file.Object.ID, response.span, contentLength)
	if !response.hasToken && !usage.IsUncounted(r.GetHeader(usage.UncountedHeader), 0) {
		offset := response.span.Offset
		maxBytes := cache.FindPiece(response.file.Object.Size, offset).End() - offset
		h.Usage.RecordSpan(response.file.Path, offset, usage.ParseCountedBytes(r.GetHeader(usage.CountedBytesHeader), response.span.Length, maxBytes))
	}
	r.BufferBody(response.prefix)
	return response.span.Length > 0
}

// sendDamagedSpan sends the verified prefix of the span from a quarantined copy, and then leaves the
// body short. Every holder's copy may be damaged, each in another group.
func (h *Handler) sendDamagedSpan(r *httpserver.Request, response spanResponse) error {
	if h.Local == nil {
		return errNotHeld
	}
	damaged, err := h.Local.OpenDamaged(response.file.Object)
	if err != nil {
		return errNotHeld
	}
	defer damaged.Close()
	span := response.span
	proof, err := damaged.ReadProof(span)
	if err != nil || damaged.MeasureDamage(span.Offset, span.Offset+1) > 0 {
		return errNotHeld
	}
	if h.beginSpan(r, response) {
		r.BufferBody(proof)
		_, _ = damaged.CopyIntact(r, span.Offset, span.End()) // The client sees a short body.
	}
	return nil
}
