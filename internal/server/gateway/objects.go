package gateway

import (
	"errors"
	"net/http"
	"strconv"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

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
	err = g.admitObjectRead(r, &query, file)
	g.recordDemand(r, &query, err != nil)
	if err != nil {
		return err
	}
	return g.sendSpan(r, spanResponse{file: file, span: query.Span, mayFetch: query.SpreadWidth > 0 && file.Path != ""})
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
	case errors.Is(err, ErrNotFound), errors.Is(err, ErrRetired) && query.Token.Purpose == download.PurposeRepair && g.replica.IsStaged(query.Object.ID):
		return File{Object: query.Object}, nil
	case err == nil && file.Object.Size != query.Object.Size:
		err = newStatusError(http.StatusBadRequest, "size=%d, but object %s has %d bytes", query.Object.Size, query.Object.ID, file.Object.Size)
	}
	return file, err
}
