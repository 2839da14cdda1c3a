package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

// maxSmallReadBytes is the size up to which a response fits the socket's buffer,
// so that slow readers of large ones cannot use up its budget.
const maxSmallReadBytes = 64 << 10

var errNotHeld = fmt.Errorf("the object is %w on this server", ErrNotFound)

// serveObject sends a span's proof and then its bytes to a verifying client.
func (g *Gateway) serveObject(r *request, idText string) error {
	query, err := download.ParseObjectQuery(idText, r.rawQuery)
	if err != nil {
		return newStatusError(http.StatusBadRequest, "%v", err)
	}
	file, err := g.checkObjectQuery(r, &query)
	if err != nil {
		return err
	}
	if g.config.Audits.admit(&query, g.config.ServerID) {
		return g.sendLocalSpan(r, &query)
	}
	if err := g.checkBlocked(file); err != nil {
		return err
	}
	if err := g.applyCaps(r, query.Span.Length, maxVerifyingClientDelay); err != nil {
		return err
	}
	reads := &g.smallObjectReads
	if query.Span.Length > maxSmallReadBytes {
		reads = &g.largeObjectReads
	}
	if err := reads.acquire(1); err != nil {
		return err
	}
	defer reads.release(1)
	if width := g.popularity.suggestWidth(&query, time.Now()); width > 0 {
		r.addHeader(download.SpreadHeader, strconv.Itoa(width))
	}
	if isCertified := file.Path != ""; query.SpreadWidth > 0 && query.IsSpreadable() && isCertified {
		return g.sendSpreadSpan(r, &query, file)
	}
	if size := query.Object.Size; size > 0 && size <= content.GroupSize && g.sendSmallCopy(r, file) {
		return nil
	}
	return g.sendLocalSpan(r, &query)
}

// sendSmallCopy sends a popular local object of one group, which has no proof,
// from memory. It reports whether it did.
func (g *Gateway) sendSmallCopy(r *request, file File) bool {
	key, whole := copyKey{id: file.Object.ID, span: content.Span{Length: file.Object.Size}}, byteRange{0, file.Object.Size}
	entry := g.copies.acquire(key)
	if entry == nil {
		entry, _ = g.fillCopy(key, whole.length, func(created *verifiedCopy) error {
			_, err := g.copyLocal(file.Object, whole, created)
			return err
		})
	}
	if entry != nil {
		g.sendCopy(r, entry)
	}
	return entry != nil
}

// sendCopy sends and releases a copy that is a proof followed by its span.
func (g *Gateway) sendCopy(r *request, entry *cacheEntry[*verifiedCopy]) {
	defer g.copies.release(entry)
	if g.beginObject(r, entry.value.length) {
		_ = entry.value.send(r.exchange, byteRange{0, entry.value.length}) // The client sees a short body.
	}
}

// sendLocalSpan sends from the page cache without verifying: the client does.
func (g *Gateway) sendLocalSpan(r *request, query *download.ObjectQuery) error {
	local, entry, err := g.openLocal(query.Object)
	if err != nil {
		return errNotHeld
	}
	defer g.closeLocal(local, entry)
	proof, err := local.readProof(query.Span)
	if err != nil {
		g.reportDamage(local, err)
		return errNotHeld
	}
	if g.beginObject(r, int64(len(proof))+query.Span.Length) {
		r.bufferBody(proof)
		_ = r.writeFile(local.File(), query.Span.Offset, query.Span.Length) // The client sees a short body.
	}
	return nil
}

// sendSpreadSpan serves a popular object that this server need not hold. It
// fetches without SpreadWidth, so that requests cannot loop between servers.
func (g *Gateway) sendSpreadSpan(r *request, query *download.ObjectQuery, file File) error {
	key := copyKey{id: file.Object.ID, span: query.Span, hasProof: true}
	entry := g.copies.acquire(key)
	if entry == nil {
		if err := g.sendLocalSpan(r, query); !errors.Is(err, errNotHeld) {
			return err
		}
		length := int64(content.ProofSize(file.Object.Size, query.Span)) + query.Span.Length
		var err error
		entry, err = g.fillCopy(key, length, func(created *verifiedCopy) error {
			mirrors, err := g.findOtherMirrors(r.ctx, file)
			if err != nil {
				return err
			}
			return g.config.Downloader.ReadWithProof(r.ctx, file.Object, query.Span, mirrors, created)
		})
		if err != nil {
			return errNotHeld
		}
	}
	g.sendCopy(r, entry)
	return nil
}

// beginObject writes the header, and reports whether a body follows.
func (g *Gateway) beginObject(r *request, contentLength int64) bool {
	r.addContentType(binaryType)
	r.addHeader("Cache-Control", "no-store, no-transform")
	r.writeHeader(http.StatusOK, contentLength)
	if !r.isHead {
		g.metrics.objectBytes.Add(float64(contentLength))
	}
	return !r.isHead && contentLength > 0
}

// checkObjectQuery compares query with the local manifest, and adds its epoch to
// the response. An unknown ID passes, as a File without a Path: it may be uploaded
// and not yet certified, or certified in an epoch that this server has yet to receive.
func (g *Gateway) checkObjectQuery(r *request, query *download.ObjectQuery) (file File, err error) {
	if g.replica == nil {
		return file, errNotHeld
	}
	var epoch uint64
	if query.Path != "" {
		file, epoch, err = g.replica.ResolveLocally(Reference{Path: query.Path, Epoch: LatestEpoch})
	}
	isPathCurrent := query.Path != "" && err == nil && file.Object.ID == query.Object.ID
	if !isPathCurrent && epoch > query.Epoch {
		r.addHeader(download.EpochHeader, strconv.FormatUint(epoch, 10))
		return file, newStatusError(http.StatusConflict, "path=%q does not name object %s in epoch=%d", query.Path, query.Object.ID, epoch)
	}
	if !isPathCurrent {
		file, epoch, err = g.replica.ResolveLocally(Reference{Kind: ByBLAKE3, Hash: query.Object.ID})
	}
	r.addHeader(download.EpochHeader, strconv.FormatUint(epoch, 10))
	switch {
	case errors.Is(err, ErrNotFound):
		return File{Object: query.Object}, nil
	case err == nil && file.Object.Size != query.Object.Size:
		err = newStatusError(http.StatusBadRequest, "size=%d, but object %s has %d bytes", query.Object.Size, query.Object.ID, file.Object.Size)
	}
	return file, err
}
