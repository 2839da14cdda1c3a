// Package objects serves verifying clients: lookups, and spans of objects with their proofs.
// Such a client checks the bytes itself, so they are sent without a copy.
package objects

import (
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/verified"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// Handler serves the routes of verifying clients. It is safe for concurrent use.
type Handler struct {
	// Replica is nil on a reader's machine, which then has no objects.
	Replica lookup.Replica
	Reader  *verified.Reader
	// Local, Tokens and Usage may be nil.
	Usage    usage.RecordFunc
	Local    verified.Local
	Tokens   *Tokens
	ServerID signing.PublicKey
	Memory   *bandwidth.Memory
	// Fallback answers lookups.
	Fallback http.Handler
	// FormatSuspects, if set, returns the value of [download.SuspectsHeader].
	FormatSuspects func() string

	demand schedule.Demand
	disk   diskMonitor
}

// ServeObject sends a span's proof and then its bytes to a verifying client.
func (h *Handler) ServeObject(r *httpserver.Request, idText string) error {
	query, err := download.ParseObjectQuery(idText, r.RawQuery)
	if err != nil {
		return httpserver.NewStatusError(http.StatusBadRequest, "%v", err)
	}
	file, err := h.checkObjectQuery(r, &query)
	if err != nil {
		return err
	}
	addSuspects(r, h.FormatSuspects)
	diskWait := h.disk.predictWait(h.Reader, query.Object, query.Span)
	err = h.admitObjectRead(r, &query, file, diskWait)
	h.recordDemand(r, &query, err != nil)
	if err != nil {
		return err
	}
	return h.sendSpan(r, spanResponse{file: file, span: query.Span, mayFetch: query.SpreadWidth > 0 && file.Path != "", waitsForDisk: diskWait > 0, hasToken: query.Token.Text != ""})
}

func addSuspects(r *httpserver.Request, formatSuspects func() string) {
	if formatSuspects == nil {
		return
	}
	if text := formatSuspects(); text != "" {
		r.AddHeader(download.SuspectsHeader, text)
	}
}

// checkObjectQuery compares query with the local manifest, and adds its epoch to
// the response. An unknown ID passes, as a File without a Path: it may be uploaded
// and not yet certified, or certified in an epoch that this server has yet to receive.
func (h *Handler) checkObjectQuery(r *httpserver.Request, query *download.ObjectQuery) (file lookup.File, err error) {
	if h.Replica == nil {
		return file, errNotHeld
	}
	file, epoch, err := h.resolveObjectQuery(query)
	r.AddHeader(download.EpochHeader, strconv.FormatUint(epoch, 10))
	return file, err
}

func (h *Handler) resolveObjectQuery(query *download.ObjectQuery) (file lookup.File, epoch uint64, err error) {
	if query.Path != "" {
		file, epoch, err = h.Replica.ResolveLocally(lookup.Reference{Path: query.Path, Epoch: lookup.LatestEpoch})
	}
	isPathCurrent := query.Path != "" && err == nil && file.Object.ID == query.Object.ID
	if !isPathCurrent && epoch > query.Epoch {
		return file, epoch, httpserver.NewStatusError(http.StatusConflict, "path=%q does not name object %s in epoch=%d", query.Path, query.Object.ID, epoch)
	}
	if !isPathCurrent {
		file, epoch, err = h.Replica.ResolveLocally(lookup.Reference{Kind: lookup.ByBLAKE3, Hash: query.Object.ID})
	}
	switch {
	case errors.Is(err, lookup.ErrNotFound),
		errors.Is(err, lookup.ErrRetired) && query.Token.Purpose == download.PurposeRepair && (h.Replica.IsStaged(query.Object.ID) || h.Tokens.isMergeRead(query, h.ServerID)):
		return lookup.File{Object: query.Object}, epoch, nil
	case err == nil && file.Object.Size != query.Object.Size:
		err = httpserver.NewStatusError(http.StatusBadRequest, "size=%d, but object %s has %d bytes", query.Object.Size, query.Object.ID, file.Object.Size)
	}
	return file, epoch, err
}

// admitObjectRead applies the block list and the bandwidth limits to a verifying client's read.
func (h *Handler) admitObjectRead(r *httpserver.Request, query *download.ObjectQuery, file lookup.File, diskWait time.Duration) (err error) {
	credential := h.Tokens.verify(query, h.ServerID)
	if file.Path == "" {
		file, err = h.resolveUnlisted(r, query, credential)
		if err != nil {
			return err
		}
	}
	if !credential.isAuditor {
		if err := h.Reader.CheckBlocked(file); err != nil {
			return err
		}
	}
	sizeBytes := int64(content.ProofSize(query.Object.Size, query.Span)) + query.Span.Length
	return r.Admit(bandwidth.Response{Class: credential.class, SizeBytes: sizeBytes, ReadBytes: query.ReadBytes, DiskWait: diskWait, IsFile: true})
}

// resolveUnlisted decides on a read of an object that the local manifest lacks. Either an epoch that
// this server has yet to receive certifies it, or it is an upload, which only a publisher may read.
// A repair may also read a staged one.
func (h *Handler) resolveUnlisted(r *httpserver.Request, query *download.ObjectQuery, credential credential) (lookup.File, error) {
	if h.mayReadUnlisted(query, credential) {
		return lookup.File{Object: query.Object}, nil
	}
	if !h.Reader.HasLocalCopy(query.Object) {
		return lookup.File{}, errNotHeld
	}
	file, err := h.Replica.Resolve(r.Context, lookup.Reference{Kind: lookup.ByBLAKE3, Hash: query.Object.ID})
	if errors.Is(err, lookup.ErrNotFound) {
		return lookup.File{}, errNotHeld
	}
	return file, err
}

func (h *Handler) mayReadUnlisted(query *download.ObjectQuery, credential credential) bool {
	return credential.isPublisher || (credential.isRepairer && h.Replica.IsStaged(query.Object.ID))
}

// recordDemand counts a verifying reader's request, and tells the reader how many caches of its
// region should share the piece. A refusal carries that header too.
func (h *Handler) recordDemand(r *httpserver.Request, query *download.ObjectQuery, isRefused bool) {
	link := h.Replica.DescribeLink()
	read := schedule.PieceRead{
		Object: query.Object.ID, PieceIndex: query.Span.Offset / schedule.PieceSize, ByteCount: query.Span.Length,
		Region: query.Region, IsRemote: query.Region != link.Region, CopyCount: query.SpreadWidth, IsRefused: isRefused,
	}
	if copyCount := h.demand.RecordRead(time.Now(), read, link.LinkMbit); copyCount > 0 {
		r.AddHeader(download.SpreadHeader, strconv.Itoa(copyCount))
	}
}
