package relay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// A stream ends if its source sends no header for headerTimeout, or nothing on any stream of the fetch for silenceTimeout.
	// The first is shorter, so that a holder has replaced a paused source before its own requesters give up.
	headerTimeout  = 2 * time.Second
	silenceTimeout = 3 * time.Second
)

var errSilent = errors.New("the source is silent")

// peer is a source of one fetch.
type peer struct {
	download.Mirror
	// progressTime is that of the last byte from it.
	progressTime atomic.Pointer[time.Time]
}

func (p *peer) measureSilence() time.Duration {
	if progressTime := p.progressTime.Load(); progressTime != nil {
		return time.Since(*progressTime)
	}
	return silenceTimeout
}

// stream joins the stripes of one relay request. It has no buffer: the stripes advance in
// parallel in the receive windows of their connections.
type stream struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	source *peer
	bodies []io.ReadCloser
	// offset counts the bytes read.
	offset int64
	// watchdog runs during a Read, so that a slow disk on this side is no silence.
	watchdog  *time.Timer
	isReading atomic.Bool
	// err is the first error of Read.
	err error
}

// openStream requests ranges over stripeCount connections. Several stripes need a single range. The caller closes the result, also after an error.
func (f *Fetcher) openStream(ctx context.Context, source *peer, ranges []protocol.RelayRange, stripeCount int64) (*stream, error) {
	s := &stream{source: source, bodies: make([]io.ReadCloser, stripeCount)}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.isReading.Store(true)
	defer s.isReading.Store(false)
	s.watchdog = time.AfterFunc(idleTimeout, s.checkSilence)
	s.watchdog.Reset(headerTimeout)
	var requests errgroup.Group
	for index := range stripeCount {
		requests.Go(func() (err error) {
			s.bodies[index], err = f.requestStripe(s.ctx, source.URL, protocol.RelayRequest{Server: source.ID, Ranges: ranges, StripeIndex: index, StripeCount: stripeCount})
			return err
		})
	}
	return s, requests.Wait()
}

func (f *Fetcher) requestStripe(ctx context.Context, baseURL string, request protocol.RelayRequest) (io.ReadCloser, error) {
	body := signing.Encode(signing.Sign(f.Key, f.ArchiveID, request))
	httpRequest, err := http.NewRequestWithContext(ctx, http.MethodPost, baseURL+protocol.RelayRoute, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	httpRequest.Header["Idempotency-Key"] = nil // Not sent; lets net/http retry on a closed idle connection.
	response, err := f.HTTPClient.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return response.Body, fmt.Errorf("relay request: status=%d", response.StatusCode)
	}
	return response.Body, nil
}

func (s *stream) checkSilence() {
	switch remaining := silenceTimeout - s.source.measureSilence(); {
	case !s.isReading.Load():
	case remaining > 0:
		s.watchdog.Reset(remaining)
	default:
		s.cancel(errSilent)
	}
}

func (s *stream) Read(buffer []byte) (count int, _ error) {
	body := s.bodies[s.offset/protocol.RelayBlockSize%int64(len(s.bodies))]
	s.watchdog.Reset(silenceTimeout)
	s.isReading.Store(true)
	count, err := body.Read(buffer[:min(int64(len(buffer)), protocol.RelayBlockSize-s.offset%protocol.RelayBlockSize)])
	s.isReading.Store(false)
	if s.offset += int64(count); count > 0 {
		s.source.progressTime.Store(new(time.Now()))
		return count, nil // A stripe may end with its last block. Any error is repeated.
	}
	s.err = err
	return 0, err
}

// close keeps the connections for further requests if isComplete.
func (s *stream) close(isComplete bool) {
	s.watchdog.Reset(silenceTimeout)
	s.isReading.Store(true)
	for _, body := range s.bodies {
		if body == nil {
			continue
		}
		if isComplete {
			_, _ = body.Read(make([]byte, 1)) // It reads the end of the body.
		}
		_ = body.Close()
	}
	s.isReading.Store(false)
	s.watchdog.Stop()
	s.cancel(nil)
}
