package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/download"
)

// serveObject sends a span's proof and then its bytes to a verifying client.
func (g *Gateway) serveObject(r *request, idText string) error {
	query, err := download.ParseObjectQuery(idText, r.rawQuery)
	if err != nil {
		return newStatusError(http.StatusBadRequest, "%v", err)
	}
	if err := g.checkObjectQuery(r, &query); err != nil {
		return err
	}
	local, entry, err := g.openLocal(query.Object)
	if err != nil {
		return fmt.Errorf("object %s: %w on this server", query.Object.ID, ErrNotFound)
	}
	defer g.closeLocal(local, entry)
	proof, err := local.readProof(query.Span)
	if err != nil {
		g.reportDamage(local, err)
		return fmt.Errorf("object %s: %w on this server", query.Object.ID, ErrNotFound)
	}
	if g.beginObject(r, int64(len(proof))+query.Span.Length) {
		r.bufferBody(proof)
		_ = r.writeFile(local.File(), query.Span.Offset, query.Span.Length) // The client sees a short body.
	}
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
// the response. An unknown ID passes: it may be uploaded and not yet certified,
// or certified in an epoch that this server has yet to receive.
func (g *Gateway) checkObjectQuery(r *request, query *download.ObjectQuery) error {
	replica, ok := g.config.Catalog.(Replica)
	if !ok {
		return fmt.Errorf("%w: this gateway holds no objects", ErrNotFound)
	}
	var file File
	var epoch uint64
	var err error
	if query.Path != "" {
		file, epoch, err = replica.ResolveLocally(Reference{Path: query.Path, Epoch: LatestEpoch})
	}
	isPathCurrent := query.Path != "" && err == nil && file.Object.ID == query.Object.ID
	if isStale := !isPathCurrent && epoch > query.Epoch; isStale {
		r.addHeader(download.EpochHeader, strconv.FormatUint(epoch, 10))
		return newStatusError(http.StatusConflict, "path=%q does not name object %s in epoch=%d", query.Path, query.Object.ID, epoch)
	}
	if !isPathCurrent {
		file, epoch, err = replica.ResolveLocally(Reference{Kind: ByBLAKE3, Hash: query.Object.ID})
	}
	r.addHeader(download.EpochHeader, strconv.FormatUint(epoch, 10))
	switch {
	case errors.Is(err, ErrNotFound):
		return nil
	case err == nil && file.Object.Size != query.Object.Size:
		return newStatusError(http.StatusBadRequest, "size=%d, but object %s has %d bytes", query.Object.Size, query.Object.ID, file.Object.Size)
	}
	return err
}
