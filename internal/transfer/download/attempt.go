package download

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// attempt is one request for one segment to one mirror.
type attempt struct {
	mirror Mirror
	health *mirrorHealth
	query  ObjectQuery
	start  time.Time
	// output, if set, receives verified bytes before the segment is complete.
	output     *rangeWriter
	onProgress func()
	// Only these fields change and may be read while the attempt runs.
	receivedBytes, outputTime atomic.Int64
	isWriting, hasResponse    atomic.Bool
	// isLastResort means that the mirror was silent and being avoided at start. isHedged is set by
	// the first hedge beside the attempt.
	isLastResort, isHedged bool

	proof, buffer *buffer
	epoch         uint64
	spreadWidth   int
	latency       time.Duration
	transferTime  time.Duration
	err           error
}

// assignMirror is called once, after start is set.
func (a *attempt) assignMirror(mirror Mirror, health *mirrorHealth) {
	a.mirror, a.health = mirror, health
	a.isLastResort = a.isSilent() && health.isAvoided(a.start)
}

// isSilent reports whether the attempt is unanswered and its mirror is known to be silent.
func (a *attempt) isSilent() bool {
	return a.health != nil && a.health.silence.isConfirmed.Load() && !a.hasResponse.Load()
}

func (a *attempt) release() {
	a.proof.release()
	a.buffer.release()
}

// runAttempt reads the verified span. The caller releases
// current, after an error too.
func (d *Downloader) runAttempt(ctx context.Context, current *attempt) error {
	return d.pool.get(ctx, current.mirror.URL, &current.query, current.readResponse)
}

func (a *attempt) readResponse(header responseHeader, body io.Reader) error {
	a.latency, a.epoch, a.spreadWidth = time.Since(a.start), header.epoch, header.spreadWidth
	a.hasResponse.Store(true)
	if a.health != nil {
		a.health.silence.recordResponse(a.start.Add(a.latency))
	}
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
	err = a.readGroups(body, verifier)
	a.transferTime = time.Since(a.start) - a.latency - time.Duration(a.outputTime.Load())
	return err
}

// maxReadSize keeps the bytes of one read within the L2 cache.
const maxReadSize = 256 << 10

// readGroups verifies groups as they arrive, while they are in the CPU's cache. It
// leaves the span in a.buffer, or passes it to a.output through a smaller buffer.
func (a *attempt) readGroups(body io.Reader, verifier *content.SpanVerifier) error {
	span := a.query.Span
	isStreaming := a.output != nil && span.Length > maxReadSize
	if isStreaming {
		a.buffer = acquireBuffer(maxReadSize)
	} else {
		a.buffer = acquireBuffer(int(span.Length))
	}
	// window starts with the unverified bytes, which are at offset.
	window, unverifiedCount := a.buffer.data, 0
	for offset := span.Offset; offset < span.End(); {
		remaining := int(span.End() - offset)
		count, err := body.Read(window[unverifiedCount:min(maxReadSize, remaining)])
		unverifiedCount += count
		groups := window[:unverifiedCount]
		if received := a.receivedBytes.Add(int64(count)); unverifiedCount < remaining {
			if err != nil {
				return fmt.Errorf("body ends after %d of %d bytes: %w", received, span.Length, err)
			}
			groups = groups[:unverifiedCount-unverifiedCount%content.GroupSize]
		}
		if len(groups) == 0 {
			continue
		}
		if err := verifier.Verify(offset, groups); err != nil {
			return &wrongBytesError{offset, err}
		}
		if a.onProgress != nil {
			a.onProgress()
		}
		if !isStreaming {
			window = window[len(groups):]
		} else if err := a.writeOutput(offset, groups); err != nil {
			return err
		} else {
			copy(window, window[len(groups):unverifiedCount])
		}
		offset, unverifiedCount = offset+int64(len(groups)), unverifiedCount-len(groups)
	}
	if isStreaming {
		a.buffer.data = a.buffer.data[:0]
	}
	return nil
}

// writeOutput keeps the time that a slow consumer takes from counting against the mirror.
func (a *attempt) writeOutput(offset int64, groups []byte) error {
	before := time.Since(a.start)
	a.isWriting.Store(true)
	err := a.output.write(a, offset, groups)
	a.outputTime.Add(int64(time.Since(a.start) - before))
	a.isWriting.Store(false)
	return err
}
