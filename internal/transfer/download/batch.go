package download

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

// A batch reports its progress when it has emptied its buffer, and after batchReportBytes. Each report takes the scheduler's mutex.
const batchReportBytes = 4 * content.GroupSize

// batchResponse receives and verifies one mirror's response to a BatchQuery.
type batchResponse struct {
	queue   *Queue
	call    *Call
	parts   []*queuedPart
	query   BatchQuery
	request claimingRequest
	body    io.Reader
	// unreportedBytes have been read. verifiedBytes is the size of the verified spans.
	unreportedBytes, verifiedBytes int64
	// onProgress is that of the current part. It is called for each group of uncountedBytes.
	onProgress     func()
	uncountedBytes int
	// arrivals are delivered with the next report.
	arrivals []arrival
}

// arrival is a verified part, which another request may have delivered first.
type arrival struct {
	part     *queuedPart
	response *spanResponse
	isNeeded bool
}

// sendBatch requests parts, and completes each one that the mirror of call delivers.
func (q *Queue) sendBatch(ctx context.Context, call *Call, parts []*queuedPart) schedule.Result {
	b := &batchResponse{queue: q, call: call, parts: parts, query: BatchQuery{ReadBytes: call.attempt.ReadBytes, MaxWait: call.attempt.MaxWait}}
	for _, part := range parts {
		b.query.Spans = append(b.query.Spans, ObjectSpan{part.Owner.read.Object, part.Owner.span})
		b.request.claims = append(b.request.claims, &part.Owner.count)
	}
	if options := &q.downloader.options; parts[0].Owner.read.IsRepair && options.AuditKey != nil {
		b.query.MaxWait = 0
		b.query.Token = b.query.DescribeForToken().SignToken(PurposeRepair, *options.AuditKey, options.ArchiveID, call.Mirror.ID)
	}
	b.request.outgoingRequest = &b.query
	err := call.get(ctx, &b.request, b.readResponse)
	b.request.releaseIfUnserved(err)
	result := classifyError(err)
	if refusal, ok := errors.AsType[*StatusError](err); ok && result.Outcome == schedule.Failed && refusal.Status < http.StatusInternalServerError {
		result.Outcome = schedule.Absent // A proxy may refuse the long URL, and pass the request for each object.
	}
	return result
}

// readResponse implements consumer.
func (b *batchResponse) readResponse(header responseHeader, body io.Reader) error {
	if header.status != http.StatusOK {
		return header.describeRefusal()
	}
	b.body = body
	defer b.reportProgress()
	statuses := make([]byte, BatchStatusSize*len(b.parts))
	if _, err := io.ReadFull(b, statuses); err != nil {
		return fmt.Errorf("read statuses: %w", err)
	}
	for index, part := range b.parts {
		if binary.BigEndian.Uint16(statuses[BatchStatusSize*index:]) != http.StatusOK {
			b.request.release(index)
			continue
		}
		b.onProgress = part.Owner.read.OnProgress
		response, err := b.readSpan(b.query.Spans[index])
		if err != nil {
			response.release()
			part.Owner.reportWrongBytes(b.call.Mirror, err)
			return err
		}
		b.verifiedBytes, b.arrivals = b.verifiedBytes+response.verifiedBytes, append(b.arrivals, arrival{part: part, response: response})
	}
	return nil
}

// readSpan returns a response to release, with an error too.
func (b *batchResponse) readSpan(requested ObjectSpan) (*spanResponse, error) {
	object, span, proofSize := requested.Object, requested.Span, requested.MeasureProof()
	response := &spanResponse{call: b.call, query: ObjectQuery{Span: span}, buffer: acquireBuffer(int(span.Length)), verifiedBytes: span.Length}
	proof := make([]byte, proofSize)
	for _, data := range [][]byte{proof, response.buffer.data} {
		if _, err := io.ReadFull(b, data); err != nil {
			return response, fmt.Errorf("read %s: %w", object.ID, err)
		}
	}
	if err := VerifySpan(requested, proof, response.buffer.data); err != nil {
		return response, &wrongBytesError{span.Offset, err}
	}
	reportProof(b.call, requested, proof)
	return response, nil
}

// VerifySpan checks the proof and the bytes that a batch has for requested.
func VerifySpan(requested ObjectSpan, proof, data []byte) error {
	object, span := requested.Object, requested.Span
	if span.Length == object.Size {
		return content.VerifyBytes(object.ID, data)
	}
	verifier, err := content.NewSpanVerifier(object.ID, object.Size, span, proof)
	if err != nil {
		return err
	}
	return verifier.Verify(span.Offset, data)
}

func (b *batchResponse) Read(data []byte) (int, error) {
	count, err := b.body.Read(data)
	if b.unreportedBytes += int64(count); b.unreportedBytes >= batchReportBytes || count < len(data) {
		b.reportProgress()
	}
	if b.uncountedBytes += count; b.uncountedBytes >= content.GroupSize && b.onProgress != nil {
		b.uncountedBytes = 0
		b.onProgress()
	}
	return count, err
}

func (b *batchResponse) reportProgress() {
	b.call.updateAttempt(func(now time.Time) {
		b.call.attempt.RecordBytes(now, b.unreportedBytes, b.verifiedBytes)
		for index := range b.arrivals {
			b.arrivals[index].isNeeded, b.queue.deliveredAt = b.queue.backlog.Remove(b.arrivals[index].part), now
		}
	})
	for _, next := range b.arrivals {
		if !next.isNeeded {
			next.response.release()
			continue
		}
		p := next.part.Owner
		p.responses = append(p.responses, next.response)
		p.finish(nil)
	}
	b.unreportedBytes, b.arrivals = 0, b.arrivals[:0]
}
