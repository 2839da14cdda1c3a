// Package relay passes the objects of an upload from holder to holder while they arrive.
// docs/design/uploads.md describes the exchange.
//
// Invariants: bytes go only to an active member, and only those of an object that a publisher has
// recently offered to this server. Relayed bytes are unverified until their receiver has hashed them.
package relay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/lowpriority"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
)

const (
	// maxResponseCount bounds the responses in progress. Each has a buffer of sendBufferSize and one open file.
	maxResponseCount = 2048
	sendBufferSize   = 64 << 10
	// A response looks for bytes that have not arrived at growing intervals, for up to idleTimeout.
	firstPollInterval = 2 * time.Millisecond
	maxPollInterval   = 50 * time.Millisecond
	idleTimeout       = time.Minute
)

// SourceConfig configures a [Source].
type SourceConfig struct {
	ArchiveID signing.Hash
	Server    signing.PublicKey
	Offers    *OfferTable
	// Open returns the bytes that have arrived of an object.
	Open func(content.ID) (backend.File, error)
	// IsPeer reports whether key is that of an active server which the operator does not block.
	IsPeer func(key signing.PublicKey) bool
	// IsBlocked reports whether the operator's block list names an object.
	IsBlocked func(content.ID) bool
}

// Source serves [protocol.RelayRoute]. It is safe for concurrent use.
type Source struct {
	config SourceConfig
	slots  *semaphore.Weighted
}

// NewSource returns a source, which has no background work.
func NewSource(config SourceConfig) *Source {
	return &Source{config: config, slots: semaphore.NewWeighted(maxResponseCount)}
}

// ServeHTTP sends its header at once, so that the requester can tell a waiting server from a silent one.
func (s *Source) ServeHTTP(response http.ResponseWriter, httpRequest *http.Request) {
	request, status, err := s.admitRequest(httpRequest.Body)
	if err != nil {
		http.Error(response, err.Error(), status)
		return
	}
	defer s.slots.Release(1)
	inbound.ReportAdmission(httpRequest.Context())
	controller := http.NewResponseController(response)
	_ = controller.SetReadDeadline(time.Time{}) // Not every server has deadlines.
	response.Header().Set("Content-Type", "application/octet-stream")
	response.Header().Set("X-Accel-Buffering", "no")
	response.WriteHeader(http.StatusOK)
	stream := &sender{config: &s.config, ctx: httpRequest.Context(), response: response, controller: controller, buffer: make([]byte, 0, sendBufferSize)}
	err = stream.flush()
	for _, requested := range request.Ranges {
		if err == nil {
			err = stream.sendRange(requested)
		}
	}
	_ = stream.flush() // After any error, the requester finds the body short.
}

// admitRequest takes a slot, or returns the status of its refusal.
func (s *Source) admitRequest(body io.Reader) (request protocol.RelayRequest, status int, _ error) {
	encoded, err := io.ReadAll(io.LimitReader(body, protocol.MaxRelayRequestSize))
	signed, decodeErr := signing.Decode[signing.Signed[protocol.RelayRequest]](encoded)
	if err != nil || decodeErr != nil {
		return request, http.StatusBadRequest, fmt.Errorf("the body must be a signed relay request of at most %d bytes", protocol.MaxRelayRequestSize)
	}
	if !s.config.IsPeer(signed.Signer) {
		return request, http.StatusForbidden, fmt.Errorf("key=%s is not an active server", signed.Signer)
	}
	if request, err = signed.Verify(s.config.ArchiveID); err != nil || request.Server != s.config.Server {
		return request, http.StatusForbidden, fmt.Errorf("the request must be signed for server=%s", s.config.Server)
	}
	if err := request.Validate(); err != nil {
		return request, http.StatusBadRequest, err
	}
	if !s.slots.TryAcquire(1) {
		return request, http.StatusServiceUnavailable, fmt.Errorf("server is busy with %d relay requests", maxResponseCount)
	}
	return request, http.StatusOK, nil
}

// sender writes one response. Small objects share a write.
type sender struct {
	config     *SourceConfig
	ctx        context.Context
	response   io.Writer
	controller *http.ResponseController
	buffer     []byte
	// file is nil, or an open file of the current range.
	file backend.File
}

// flush yields after the write, so that a busy server's header does not look like silence.
func (s *sender) flush() error {
	defer lowpriority.Yield()
	_, err := s.response.Write(s.buffer)
	s.buffer = s.buffer[:0]
	return errors.Join(err, s.controller.Flush())
}

func (s *sender) closeFile() {
	if s.file != nil {
		_ = s.file.Close() // It was only read.
		s.file = nil
	}
}

// sendRange waits for the offer of the object too, which may arrive after the requester's.
func (s *sender) sendRange(requested protocol.RelayRange) error {
	defer s.closeFile()
	id, offset, end := requested.ID, requested.Start, requested.End
	if s.config.IsBlocked(id) {
		return fmt.Errorf("object %s is blocked", id)
	}
	for pollCount, progressTime := 0, time.Now(); offset < end; {
		if s.file == nil && s.config.Offers.contains(id) {
			s.file, _ = s.config.Open(id) // An unreadable object counts as one that has not arrived.
		}
		free := s.buffer[len(s.buffer):min(int64(cap(s.buffer)), int64(len(s.buffer))+end-offset)]
		count := 0
		if s.file != nil {
			count, _ = s.file.ReadAt(free, offset) // As above.
		}
		s.buffer, offset = s.buffer[:len(s.buffer)+count], offset+int64(count)
		if count > 0 {
			pollCount, progressTime = 0, time.Now()
		}
		if len(s.buffer) == cap(s.buffer) || (count < len(free) && len(s.buffer) > 0) {
			if err := s.flush(); err != nil {
				return err
			}
		}
		if count == len(free) {
			continue
		}
		s.closeFile() // A new write of the object has another file.
		if time.Since(progressTime) > idleTimeout {
			return fmt.Errorf("offset=%d of object %s has not arrived", offset, id)
		}
		if err := wakeup.Sleep(s.ctx, backoff.ComputeDelay(firstPollInterval, maxPollInterval, pollCount)); err != nil {
			return err
		}
		pollCount++
	}
	return nil
}
