package gateway

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

var errNotHeld = fmt.Errorf("the object is %w on this server", ErrNotFound)

// spanResponse is a response to a verifying client. Its body is prefix, the proof of span, and its bytes.
type spanResponse struct {
	file   File
	span   content.Span
	prefix []byte
	// mayFetch lets a server without the bytes fetch them, if span is inside one piece.
	mayFetch bool
}

func isInsideOnePiece(size int64, span content.Span) bool {
	return span.Length > 0 && span.End() <= cache.FindPiece(size, span.Offset).End()
}

// hasSpan reports whether sendSpan needs no fetch. A small object that it opens stays open for sendSpan.
func (g *Gateway) hasSpan(object content.Object, span content.Span) bool {
	return (isInsideOnePiece(object.Size, span) && g.cache.Contains(object, span.Offset)) || g.hasLocalCopy(object)
}

// sendSpan answers from this server's copy, from the cache, or through a fetch. The caller has checked
// the manifest and the block list, and has admitted r. After an error, nothing has been sent: it is
// errNotHeld, or wraps [cache.ErrFull]. A later failure leaves the body short.
func (g *Gateway) sendSpan(r *request, response spanResponse) error {
	if err := g.sendIntactSpan(r, response); !errors.Is(err, errNotHeld) {
		return err
	}
	return g.sendDamagedSpan(r, response)
}

func (g *Gateway) sendIntactSpan(r *request, response spanResponse) error {
	object := response.file.Object
	err := g.sendLocalSpan(r, response)
	if !errors.Is(err, errNotHeld) || !isInsideOnePiece(object.Size, response.span) {
		return err
	}
	var fetch cache.FetchFunc
	if response.mayFetch && !r.isHead {
		fetch = g.newPieceFetch(response.file)
	}
	piece, err := g.cache.Open(object, response.span.Offset, fetch)
	if errors.Is(err, cache.ErrFull) {
		return err
	}
	if err != nil {
		return errNotHeld
	}
	defer piece.Close()
	if !piece.WasComplete() {
		r.addHeader(download.FetchingHeader, "1")
	}
	if !g.beginSpan(r, response) {
		return nil
	}
	if !piece.WasComplete() {
		r.flush()
	}
	proof, err := piece.ReadProof(r.ctx, response.span)
	if err == nil {
		r.bufferBody(proof)
		_ = piece.Send(r.ctx, response.span, r.writeFile) // The client sees a short body.
	}
	return nil
}

// sendLocalSpan sends this server's own copy without verifying it, unless it may have private bytes: the client does.
func (g *Gateway) sendLocalSpan(r *request, response spanResponse) error {
	object, span := response.file.Object, response.span
	local, err := g.openLocal(object)
	if err != nil {
		return errNotHeld
	}
	defer func() { _ = local.Close() }() // It is read-only.
	if !r.isHead {
		local.Prefetch(span)
	}
	proof, err := content.AppendProof(nil, local.CachedTree(), object.Size, span)
	if err != nil {
		_ = g.reportDamage(object.ID, err)
		return errNotHeld
	}
	if !g.beginSpan(r, response) {
		return nil
	}
	r.bufferBody(proof)
	if local.MayBeRestoredLink() {
		if err := g.sendIntactGroups(r, local, response, proof); err != nil {
			_ = g.reportDamage(object.ID, err) // The client sees a short body.
		}
	} else {
		_ = r.writeFile(local.File(), span.Offset, span.Length) // The client sees a short body.
	}
	return nil
}

// sendIntactGroups sends the span up to its first damaged group, which the error describes. A failed write only ends it.
func (g *Gateway) sendIntactGroups(r *request, local *objectstore.Reader, response spanResponse, proof []byte) error {
	object, span := response.file.Object, response.span
	verifier, err := content.NewSpanVerifier(object.ID, object.Size, span, proof)
	if err != nil {
		return err
	}
	buffer := g.memory.GetBuffer(content.GroupSize)
	defer g.memory.PutBuffer(buffer)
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

// beginSpan writes the header and the prefix, and reports whether a proof and bytes follow.
func (g *Gateway) beginSpan(r *request, response spanResponse) bool {
	contentLength := int64(len(response.prefix)+content.ProofSize(response.file.Object.Size, response.span)) + response.span.Length
	r.addContentType(binaryType)
	r.addAnswerLength(response.prefix)
	r.addHeader("Cache-Control", "no-store, no-transform")
	r.writeHeader(http.StatusOK, contentLength)
	if r.isHead {
		return false
	}
	g.config.Deliveries.RecordSpan(response.file.Object.ID, response.span)
	g.metrics.objectBytes.Add(float64(contentLength))
	r.bufferBody(response.prefix)
	return response.span.Length > 0
}
