package download

import (
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// maxReadSize keeps the bytes of one read within the L2 cache.
const maxReadSize = 256 << 10

// spanResponse receives and verifies one mirror's response to an ObjectQuery.
type spanResponse struct {
	call  *Call
	query ObjectQuery
	// wakeBytes, if not 0, wakes the job after each such number of verified bytes.
	wakeBytes int64
	// isForwarded means that the bytes are sent on as they arrive.
	isForwarded bool
	// parts is nil unless the response is one of the parts of a split request.
	parts []*spanResponse

	proof, buffer *buffer
	// verifiedBytes is the length of the verified prefix of buffer. The Downloader's mutex guards it.
	// Once it is positive, that mutex guards buffer too, and the other fields no longer change.
	verifiedBytes int64
}

// release may be called once the request has ended, after an error too.
func (s *spanResponse) release() {
	s.proof.release()
	s.buffer.release()
}

// readResponse implements consumer.
func (s *spanResponse) readResponse(header responseHeader, body io.Reader) error {
	if header.status == http.StatusConflict && s.query.Path != "" && header.epoch > s.query.Epoch {
		return &StaleError{Mirror: *s.call.Mirror, Epoch: header.epoch}
	}
	if header.status != http.StatusOK {
		return header.describeRefusal()
	}
	object, span := s.query.Object, s.query.Span
	if span.Length == 0 {
		return nil
	}
	proofSize := content.ProofSize(object.Size, span)
	if expected := int64(proofSize) + span.Length; header.contentLength >= 0 && header.contentLength != expected {
		return &wrongBytesError{span.Offset, fmt.Errorf("Content-Length=%d, expected %d", header.contentLength, expected)}
	}
	s.proof = acquireBuffer(proofSize)
	if _, err := io.ReadFull(body, s.proof.data); err != nil {
		return fmt.Errorf("read proof: %w", err)
	}
	verifier, err := content.NewSpanVerifier(object.ID, object.Size, span, s.proof.data)
	if err != nil {
		return &wrongBytesError{span.Offset, err}
	}
	reportProof(s.call, ObjectSpan{object, span}, s.proof.data)
	err = s.readGroups(body, verifier)
	if err != nil {
		s.call.updateAttempt(func(time.Time) { s.trimBuffer() })
	}
	return err
}

func reportProof(call *Call, verified ObjectSpan, proof []byte) {
	if onProof := call.downloader.OnProof.Load(); onProof != nil && len(proof) > 0 {
		(*onProof)(verified, proof)
	}
}

// trimBuffer keeps only the verified bytes, so that the failed responses of a piece do not each retain its length.
func (s *spanResponse) trimBuffer() {
	if s.verifiedBytes == 0 {
		s.buffer.release()
		s.buffer = nil
		return
	}
	// The output may still read the old buffer, so that does not return to its pool.
	trimmed := acquireBuffer(int(s.verifiedBytes))
	copy(trimmed.data, s.buffer.data)
	s.buffer = trimmed
}

// readGroups verifies groups as they arrive, while they are in the CPU's cache.
func (s *spanResponse) readGroups(body io.Reader, verifier *content.SpanVerifier) error {
	span := s.query.Span
	s.buffer = acquireBuffer(int(span.Length))
	var receivedBytes, verifiedBytes, wokenBytes int64
	for verifiedBytes < span.Length {
		if verifiedBytes > 0 && !s.isForwarded { // The first group decides between two requests for the same bytes.
			coalesceReads(body)
		}
		count, readError := body.Read(s.buffer.data[receivedBytes:min(receivedBytes+maxReadSize, span.Length)])
		receivedBytes += int64(count)
		end := receivedBytes
		if end < span.Length {
			end -= end % content.GroupSize
		}
		intactBytes, verifyError := verifyPrefix(verifier, span.Offset+verifiedBytes, s.buffer.data[verifiedBytes:end])
		verifiedBytes += intactBytes
		s.call.updateAttempt(func(now time.Time) {
			s.verifiedBytes = verifiedBytes
			s.call.attempt.RecordBytes(now, int64(count), countVerifiedPrefix(s))
		})
		if verifyError != nil {
			return &wrongBytesError{span.Offset + verifiedBytes, verifyError}
		}
		if readError != nil && receivedBytes < span.Length {
			return fmt.Errorf("body ends after %d of %d bytes: %w", receivedBytes, span.Length, readError)
		}
		// While further bytes are ready, this goroutine ends sooner than another thread would wake.
		if s.wakeBytes > 0 && receivedBytes < span.Length && count < maxReadSize && receivedBytes/s.wakeBytes > wokenBytes/s.wakeBytes {
			wokenBytes = receivedBytes
			s.call.wake()
		}
	}
	return nil
}

// verifyPrefix returns the length of the leading groups that are intact. The error is nil if all are.
func verifyPrefix(verifier *content.SpanVerifier, offset int64, groups []byte) (length int64, err error) {
	if len(groups) > 0 {
		err = verifier.Verify(offset, groups)
	}
	if err == nil {
		return int64(len(groups)), nil
	}
	for length+content.GroupSize < int64(len(groups)) && verifier.Verify(offset+length, groups[length:length+content.GroupSize]) == nil {
		length += content.GroupSize
	}
	return length, err
}
