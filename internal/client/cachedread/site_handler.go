package cachedread

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/blockcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/read"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/session"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/sitecache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// siteQueryTimeout ends the search for a server that has an old root.
	siteQueryTimeout = 10 * time.Second
	// maxSiteLookupCount bounds the concurrent lookups of one request.
	maxSiteLookupCount = 16
)

// siteHandler serves the routes of package sitecache.
type siteHandler struct {
	archive *Archive
	// reader has no read-ahead, since the clients have their own.
	reader *Reader
	// keepProofs makes all later fetches store their proofs. A gateway that no client uses as its site cache needs none.
	keepProofs func()
	// responseCount counts the responses being sent. Beyond maxCopyBufferCount, each buffers one block.
	responseCount atomic.Int32
}

// NewSiteHandler implements client.NewSiteHandler.
func (a *Archive) NewSiteHandler() http.Handler {
	var treeMutexes [64]sync.Mutex
	storeProof := func(verified download.ObjectSpan, proof []byte) {
		mutex := &treeMutexes[int(verified.Object.ID[0])%len(treeMutexes)]
		mutex.Lock()
		defer mutex.Unlock()
		_ = content.WriteProof(cachedTree{a.Cache, verified.Object}, verified.Object.Size, verified.Span, proof) // Its writes never fail.
	}
	return &siteHandler{
		archive: a, reader: newExactReader(a, blockcache.Claims{Cache: a.Cache}),
		keepProofs: sync.OnceFunc(func() { a.Downloader.OnProof.Store(&storeProof) }),
	}
}

// ServeHTTP implements [http.Handler].
func (h *siteHandler) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Cache-Control", "no-store, no-transform")
	writer.Header().Set("Content-Type", "application/octet-stream")
	status, err := http.StatusNotFound, fmt.Errorf("this site cache serves archive=%s", h.archive.ArchiveID)
	if request.URL.Query().Get(sitecache.ArchiveParameter) == h.archive.ArchiveID.String() {
		h.archive.RequestHolderMap()
		if list, isSpans := strings.CutPrefix(request.URL.Path, sitecache.SpansRoute); isSpans {
			status, err = h.serveSpans(request.Context(), list, writer)
		} else {
			status, err = h.serveQuery(request, writer)
		}
	}
	if err != nil {
		text := err.Error()
		if status == http.StatusBadGateway || status == sitecache.RefusalStatus {
			text = "no mirror has delivered" // err may name private addresses.
		}
		http.Error(writer, text, status)
	}
}

func (h *siteHandler) serveQuery(request *http.Request, writer http.ResponseWriter) (status int, err error) {
	encoded, readErr := io.ReadAll(http.MaxBytesReader(writer, request.Body, protocol.MaxQueryBytes))
	query, err := protocol.ParseQuery(encoded)
	if err = errors.Join(readErr, err); err != nil {
		return http.StatusBadRequest, err
	}
	ctx, cancel := context.WithTimeout(request.Context(), siteQueryTimeout)
	defer cancel()
	answer, err := session.AnswerForSite(ctx, h.archive.Client, query)
	if err == nil {
		_, _ = writer.Write(answer) // The client has gone.
	}
	return http.StatusBadGateway, err
}

// serveSpans returns an error only before the response has begun. A later failure leaves the body short.
func (h *siteHandler) serveSpans(ctx context.Context, list string, writer http.ResponseWriter) (status int, err error) {
	spans, err := sitecache.ParseSpans(list)
	if err != nil {
		return http.StatusBadRequest, err
	}
	h.keepProofs()
	answerCount := h.archive.Downloader.Statistics().AnswerCount
	files, lookupErrors, contentLength := make([]model.File, len(spans)), make([]error, len(spans)), int64(0)
	var lookups errgroup.Group
	lookups.SetLimit(maxSiteLookupCount)
	for index, span := range spans {
		contentLength += span.ToObjectSpan().MeasureBody()
		lookups.Go(func() error {
			files[index], lookupErrors[index] = h.resolveSpan(ctx, span)
			if lookupErrors[index] == nil && (len(spans) > 1 || span.Length == pieceBytes) {
				h.reader.queue.prefetchRange(files[index], span.Offset, span.Offset+span.Length)
			}
			return nil
		})
	}
	_ = lookups.Wait() // lookupErrors has the results.
	writer.Header().Set("Content-Length", strconv.FormatInt(contentLength, 10))
	bufferBytes := min(contentLength, copyBufferBytes)
	defer h.responseCount.Add(-1)
	if h.responseCount.Add(1) > maxCopyBufferCount {
		bufferBytes = min(bufferBytes, blockBytes)
	}
	body := &trackedWriter{Writer: writer}
	output := bufio.NewWriterSize(body, int(bufferBytes))
	for index, span := range spans {
		if err = lookupErrors[index]; err == nil {
			err = h.writeSpan(ctx, files[index], span.ToObjectSpan(), output)
		}
		if err != nil && index == 0 && !body.hasBegun {
			return h.selectFailureStatus(err, answerCount), err
		} else if err != nil {
			break
		}
	}
	_ = output.Flush() // The client has gone.
	return http.StatusOK, nil
}

// selectFailureStatus tells the failure of one span from one that all would share. answerCount is that of the downloader before the attempt.
func (h *siteHandler) selectFailureStatus(err error, answerCount int64) int {
	_, allFailed := errors.AsType[*download.Error](err)
	isAnswered := h.archive.Downloader.Statistics().AnswerCount != answerCount && model.RetryAfter(err) == 0
	if errors.Is(err, model.ErrNotFound) || errors.Is(err, model.ErrRetired) || (allFailed && isAnswered) {
		return sitecache.RefusalStatus
	}
	return http.StatusBadGateway
}

// trackedWriter records whether the response has begun.
type trackedWriter struct {
	io.Writer
	hasBegun bool
}

func (w *trackedWriter) Write(data []byte) (int, error) {
	w.hasBegun = true
	return w.Writer.Write(data)
}

// resolveSpan returns an error unless the manifest has the span's file, and has not retired it.
func (h *siteHandler) resolveSpan(ctx context.Context, span sitecache.Span) (file model.File, err error) {
	if span.Path == "" {
		file, err = read.ResolveCached(ctx, h.archive.Client, "blake3:"+span.ID.String(), 0)
	} else {
		file, err = read.ResolvePath(ctx, h.archive.Client, span.Path, span.AddedEpoch)
	}
	if err == nil && (file.BLAKE3 != span.ID || file.Size != span.Size || file.RetiredEpoch != 0) {
		err = model.ErrNotFound
	}
	return file, err
}

func (h *siteHandler) writeSpan(ctx context.Context, file model.File, requested download.ObjectSpan, output io.Writer) error {
	selected := model.Range(requested.Span)
	if requested.MeasureProof() > 0 {
		proof, err := h.loadProof(ctx, file, requested)
		if err != nil {
			return err
		}
		if _, err := output.Write(proof); err != nil {
			return err
		}
	}
	_, err := h.reader.CopyRange(ctx, file, selected, output)
	return err
}

// loadProof fetches the span's bytes again if they were cached without their proof.
func (h *siteHandler) loadProof(ctx context.Context, file model.File, requested download.ObjectSpan) ([]byte, error) {
	tree, selected := cachedTree{h.archive.Cache, requested.Object}, model.Range(requested.Span)
	proof := tree.readProof(requested.Span)
	if proof == nil {
		if _, err := h.reader.CopyRange(ctx, file, selected, io.Discard); err != nil {
			return nil, err
		}
		proof = tree.readProof(requested.Span)
	}
	for attemptCount := 0; proof == nil && attemptCount < maxLoadCount; attemptCount++ {
		done, finish := h.archive.Lookups.Join(signing.HashBytes("site-proof/1", fmt.Append(file.BLAKE3[:], selected)))
		if finish == nil {
			session.WaitForTask(ctx, done)
		} else {
			_, err := h.archive.ReadRange(ctx, file, selected, io.Discard)
			if finish(); err != nil {
				return nil, err
			}
		}
		proof = tree.readProof(requested.Span)
	}
	if proof == nil {
		return nil, model.ErrUnavailable
	}
	return proof, nil
}
