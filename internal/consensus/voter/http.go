package voter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/publicerror"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/changeset"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// requestTimeout is how long a request waits for a quorum.
	requestTimeout = 20 * time.Second
	// maxRequestBytes bounds the bodies of all open requests together.
	maxRequestBytes = 8 * changeset.MaxSetBytes
	// requestBlockBytes is charged for each request, beside its body.
	requestBlockBytes = 16 << 10
)

// requestLimiter charges a request once it is complete, so that stalled bodies block no change.
// The public listener bounds the memory of incomplete ones.
type requestLimiter struct{ *semaphore.Weighted }

func newRequestLimiter() requestLimiter {
	return requestLimiter{semaphore.NewWeighted(maxRequestBytes)}
}

// readBody returns the body, and the number of bytes that the caller releases, even after an error.
func (l requestLimiter) readBody(body io.Reader) (data []byte, chargedBytes int64, err error) {
	data, err = io.ReadAll(body)
	chargedBytes = int64(len(data) + requestBlockBytes)
	if !l.TryAcquire(chargedBytes) {
		return nil, 0, fmt.Errorf("%w: open requests hold %d bytes", ErrBusy, maxRequestBytes)
	}
	return data, chargedBytes, err
}

// ServeHTTP serves [protocol.ChangesRoute] and [protocol.RebaseRoute].
func (s *Service) ServeHTTP(w http.ResponseWriter, request *http.Request) {
	if request.Method != http.MethodPost {
		w.Header().Set("Allow", http.MethodPost)
		http.Error(w, fmt.Sprintf("method=%.20q, expected POST", request.Method), http.StatusMethodNotAllowed)
		return
	}
	_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(3 * requestTimeout)) // Not every listener supports it.
	data, chargedBytes, err := s.requestSlots.readBody(http.MaxBytesReader(w, request.Body, changeset.MaxChangeBytes))
	defer s.requestSlots.Release(chargedBytes)
	var change changeset.Change
	byteCount := len(data)
	if err == nil && request.URL.Query().Has(protocol.RebaseParameter) {
		change, byteCount, err = s.fencedChanges.takeRebasedChange(s.config.Ledger.ArchiveID(), data)
	} else if err == nil {
		change, err = signing.Decode[changeset.Change](data)
	}
	switch _, isTooLarge := errors.AsType[*http.MaxBytesError](err); {
	case isTooLarge:
		http.Error(w, fmt.Sprintf("the change exceeds %d bytes", changeset.MaxChangeBytes), http.StatusRequestEntityTooLarge)
	case errors.Is(err, ErrBusy):
		writeUnavailable(w, err, s.config.Logger)
	case errors.Is(err, errNotCached):
		http.Error(w, err.Error(), http.StatusNotFound)
	case err != nil:
		http.Error(w, "read change: "+err.Error(), http.StatusBadRequest)
	default:
		s.serveChange(request.Context(), w, change, byteCount)
	}
}

func (s *Service) serveChange(ctx context.Context, w http.ResponseWriter, change changeset.Change, byteCount int) {
	if change.Files != nil && change.Files.BaseEpoch == nil {
		// Only fences keep an abandoned change from undoing a later command.
		writeResult(w, protocol.ChangeResult{Rejection: &changeset.Rejection{
			Code: changeset.CodeInvalid, Message: "changing files needs format=4: install a later release of mirrormesh, and have the admins run `mirrormesh admin upgrade`",
		}})
		return
	}
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	appliedEpoch, err := s.Submit(ctx, change)
	if errors.Is(err, errEndsQuorum) {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	rejection, isRejection := errors.AsType[*changeset.Rejection](err)
	if err != nil && !isRejection {
		writeUnavailable(w, err, s.config.Logger)
		return
	}
	if isRejection && rejection.Code == changeset.CodeFenced {
		s.fencedChanges.addChange(change.Files, byteCount)
	}
	writeResult(w, protocol.ChangeResult{Epoch: appliedEpoch, Rejection: rejection})
}

func writeResult(w http.ResponseWriter, result protocol.ChangeResult) {
	w.Header().Set("Content-Type", protocol.ContentType)
	_, _ = w.Write(signing.Encode(result)) // A client that left resubmits.
}

func writeUnavailable(w http.ResponseWriter, err error, logger *slog.Logger) {
	w.Header().Set("Retry-After", "1")
	http.Error(w, publicerror.Describe(err, logger), http.StatusServiceUnavailable)
}
