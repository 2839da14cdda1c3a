// Package zipstream sends a directory of one epoch as an uncompressed ZIP with a checksum list.
//
// Invariant: a body is the whole archive, or a prefix of it that is shorter than its Content-Length and
// that no ZIP reader opens. archive/zip is not used: it cannot predict its length, and keeps every header in memory.
package zipstream

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"mime"
	"net/http"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/httpwire"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/usage"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/bandwidth"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/httpserver"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/limits"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/listing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/plain"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/pacing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/workqueue"
)

const (
	// readAheadBytes is shared by all archives. Without a share, an archive reads one file at a time.
	readAheadBytes = 64 << 20
	// maxMeasureCount bounds the directories that are measured at once. On a mirror they share one core.
	maxMeasureCount = 4
	// streamBytes is about what an archive holds beside its CRCs and read-ahead, for names of usual length.
	streamBytes = 96 << 10
)

// Reader supplies verified bytes. verified.Reader implements it.
type Reader interface {
	CopyRange(ctx context.Context, file lookup.File, selected content.Span, output io.Writer) error
	CheckBlocked(file lookup.File) error
	CheckWithdrawn(file lookup.File) error
}

// Handler is safe for concurrent use.
type Handler struct {
	catalog      lookup.Catalog
	reader       Reader
	selector     plain.MirrorSelector
	recordUsage  usage.RecordFunc
	memory       *semaphore.Weighted
	measurements *workqueue.Queue
}

// New returns a Handler. If selector is not nil, it redirects each download to a mirror. recordUsage may be nil.
func New(catalog lookup.Catalog, reader Reader, selector plain.MirrorSelector, recordUsage usage.RecordFunc) *Handler {
	config := workqueue.Config{Name: "ZIPs", SlotCount: maxMeasureCount}
	if _, isReplica := catalog.(lookup.Replica); isReplica { // Any other catalog mostly waits in its slot.
		config.CoreShare = 1
	}
	return &Handler{catalog, reader, selector, recordUsage, semaphore.NewWeighted(readAheadBytes), workqueue.New(config)}
}

// Serve sends directory, a clean path, as of view.
func (h *Handler) Serve(r *plain.Request, directory string, view lookup.View) error {
	zipped := &archive{catalog: listing.QueuedCatalog{Catalog: h.catalog, Queue: h.measurements}, reader: h.reader, recordUsage: h.recordUsage, directory: directory, view: view}
	err := zipped.measure(r.Context)
	if err != nil {
		return err
	}
	zipped.catalog = h.catalog // The later scans wait for the reader.
	if h.selector != nil && !r.IsHead {
		return h.redirectToMirror(r, zipped)
	}
	if err := r.Admit(bandwidth.Response{Class: pacing.Plain, SizeBytes: zipped.byteCount, IsFile: true}); err != nil {
		return err
	}
	hasBegun := false
	body := &httpserver.DeferredBody{Request: r.Request, WriteHeader: func() {
		hasBegun = true
		r.AddContentType("application/zip")
		r.AddHeader("Content-Disposition", mime.FormatMediaType("attachment", map[string]string{"filename": fmt.Sprintf("%s-epoch-%d.zip", zipped.getRootName(), view.Epoch)}))
		r.AddHeader("Accept-Ranges", "none")
		r.AddHeader("Cache-Control", "no-store, no-transform")
		r.WriteHeader(http.StatusOK, zipped.byteCount)
	}}
	if r.IsHead {
		body.Begin()
		return nil
	}
	if err := r.Socket.ChargeStream(zipped.estimateMemory()); err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(body, limits.SmallResponseBytes)
	if err = zipped.write(r.Context, h.memory, buffered); err == nil {
		err = buffered.Flush()
	} else if hasBegun {
		_ = buffered.Flush() // It may hold the last truncationField. The body stays short in any case.
	}
	return body.Finish(err)
}

// redirectToMirror selects by the directory's name, so that few mirrors of a region cache its files.
func (h *Handler) redirectToMirror(r *plain.Request, zipped *archive) error {
	object := content.Object{ID: content.DescribeBytes([]byte(zipped.directory)).ID, Size: zipped.byteCount}
	baseURL, err := h.selector.SelectMirror(object, zipped.view.Epoch, r.FindClientAddress().Addr().Unmap(), r.IsHTTPS())
	if err != nil {
		return err
	}
	r.AddHeader("Location", baseURL+httpwire.EscapePath(r.Path))
	r.AddHeader("Cache-Control", "no-store")
	r.WriteHeader(http.StatusFound, 0)
	return nil
}
