package download

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
)

// attempt is one request for one segment to one mirror.
type attempt struct {
	mirror Mirror
	health *mirrorHealth
	query  ObjectQuery
	start  time.Time
	// receivedBytes is the only field that may be read while the attempt runs.
	receivedBytes atomic.Int64

	proof, buffer *buffer
	epoch         uint64
	spreadWidth   int
	latency       time.Duration
	transferTime  time.Duration
	err           error
}

func (a *attempt) release() {
	a.proof.release()
	a.buffer.release()
}

// responseHeader is the part of a mirror's response header that matters here.
type responseHeader struct {
	status int
	// contentLength is negative if it is unknown.
	contentLength int64
	epoch         uint64
	retryAfter    time.Duration
	spreadWidth   int
}

// runAttempt fills current.buffer with the verified span. The caller releases
// current, after an error too.
func (d *Downloader) runAttempt(ctx context.Context, current *attempt) error {
	return d.pool.get(ctx, current.mirror.URL, &current.query, current.readResponse)
}

func (a *attempt) readResponse(header responseHeader, body io.Reader) error {
	a.latency, a.epoch, a.spreadWidth = time.Since(a.start), header.epoch, header.spreadWidth
	if header.status == http.StatusConflict && a.query.Path != "" && header.epoch > a.query.Epoch {
		return &StaleError{Mirror: a.mirror, Epoch: header.epoch}
	}
	if header.status != http.StatusOK {
		return &statusError{status: header.status, retryAfter: header.retryAfter}
	}
	object, span := a.query.Object, a.query.Span
	if span.Length == 0 {
		return nil
	}
	proofSize := content.ProofSize(object.Size, span)
	if expected := int64(proofSize) + span.Length; header.contentLength >= 0 && header.contentLength != expected {
		return &wrongBytesError{span.Offset, fmt.Errorf("Content-Length=%d, expected %d", header.contentLength, expected)}
	}
	a.proof = acquireBuffer(proofSize)
	if _, err := io.ReadFull(body, a.proof.data); err != nil {
		return fmt.Errorf("read proof: %w", err)
	}
	verifier, err := content.NewSpanVerifier(object.ID, object.Size, span, a.proof.data)
	if err != nil {
		return &wrongBytesError{span.Offset, err}
	}

	// Groups are verified as they arrive, while they are in the CPU's cache.
	a.buffer = acquireBuffer(int(span.Length))
	data := a.buffer.data
	for received, verified := 0, 0; verified < len(data); {
		count, err := body.Read(data[received:min(received+maxReadSize, len(data))])
		received += count
		a.receivedBytes.Store(int64(received))
		complete := received
		if received < len(data) {
			if err != nil {
				return fmt.Errorf("body ends after %d of %d bytes: %w", received, len(data), err)
			}
			complete -= received % content.GroupSize
		}
		if complete > verified {
			if err := verifier.Verify(span.Offset+int64(verified), data[verified:complete]); err != nil {
				return &wrongBytesError{span.Offset + int64(verified), err}
			}
			verified = complete
		}
	}
	a.transferTime = time.Since(a.start) - a.latency
	return nil
}

// maxReadSize keeps the bytes of one read within the L2 cache.
const maxReadSize = 256 << 10
