package relay

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// A request ends if its source sends no header for headerTimeout, or nothing for any request of the fetch for unresponsiveTimeout.
	// The first is shorter, so that a holder has replaced a paused source before its own requesters give up.
	headerTimeout       = 2 * time.Second
	unresponsiveTimeout = 3 * time.Second
)

var (
	errSilent = errors.New("the source is silent")
	// errRefused marks a failure of a source that came at once, and that a repetition would not change.
	errRefused = errors.New("the source refuses")
)

// sourceError is a failure of a source, and not of this server's storage.
type sourceError struct{ error }

func (e sourceError) Unwrap() error { return e.error }

// peer is a source of one fetch.
type peer struct {
	serverIndex uint32
	// Mirror and windowBytes are zero until the address is known, and constant afterwards.
	download.Mirror
	windowBytes int64
	progress    *Progress
	// progressTime is that of the last byte from it.
	progressTime atomic.Pointer[time.Time]
}

// stream is the response to one relay request. Each error of Read before its end is a sourceError.
type stream struct {
	ctx       context.Context
	cancel    context.CancelCauseFunc
	fetcher   *Fetcher
	source    *peer
	body      io.ReadCloser
	limited   io.Reader
	startTime time.Time
	// watchdog acts only while isWaiting, so that a slow disk or a cap on this side is no silence.
	watchdog  *time.Timer
	isWaiting atomic.Bool
	// remainingBytes have yet to be read.
	remainingBytes int64
}

// openStream requests ranges. It reports a failure through Read.
func (f *Fetcher) openStream(ctx context.Context, source *peer, ranges ...protocol.RelayRange) io.ReadCloser {
	s := &stream{fetcher: f, source: source, body: http.NoBody, startTime: time.Now()}
	s.ctx, s.cancel = context.WithCancelCause(ctx)
	s.limited = f.Inbound.LimitReader(s.ctx, readerFunc(s.readBody))
	for _, requested := range ranges {
		s.remainingBytes += requested.End - requested.Start
	}
	s.watchdog = time.AfterFunc(idleTimeout, s.checkUnresponsive)
	s.waitForSource(headerTimeout, func() {
		if err := s.sendRequest(f, ranges); err != nil {
			s.cancel(err)
		}
	})
	return s
}

func (s *stream) sendRequest(f *Fetcher, ranges []protocol.RelayRange) error {
	body := signing.Encode(signing.Sign(f.Key, f.ArchiveID, protocol.RelayRequest{Server: s.source.ID, Ranges: ranges}))
	request, err := http.NewRequestWithContext(s.ctx, http.MethodPost, s.source.URL+protocol.RelayRoute, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header["Idempotency-Key"] = nil // Not sent; lets net/http retry on a closed idle connection.
	response, err := f.HTTPClient.Do(request)
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return errors.Join(fmt.Errorf("relay request: status=%d", response.StatusCode), response.Body.Close())
	}
	s.body = response.Body
	return nil
}

func (s *stream) waitForSource(timeout time.Duration, wait func()) {
	s.watchdog.Reset(timeout)
	s.isWaiting.Store(true)
	defer s.isWaiting.Store(false)
	wait()
}

func (s *stream) checkUnresponsive() {
	if !s.isWaiting.Load() {
		return
	}
	if progressTime := s.source.progressTime.Load(); progressTime != nil && time.Since(*progressTime) < unresponsiveTimeout {
		s.watchdog.Reset(unresponsiveTimeout - time.Since(*progressTime))
	} else {
		s.cancel(errSilent)
	}
}

func (s *stream) readBody(buffer []byte) (count int, err error) {
	s.waitForSource(unresponsiveTimeout, func() { count, err = s.body.Read(buffer[:min(int64(len(buffer)), s.remainingBytes)]) })
	if count == 0 {
		return 0, err
	}
	s.remainingBytes -= int64(count)
	s.source.progress.ReceivedBytes.Add(int64(count))
	s.fetcher.ReceivedBytes.Add(int64(count))
	s.source.progressTime.Store(new(time.Now()))
	return count, nil // The next call repeats an error.
}

func (s *stream) Read(buffer []byte) (int, error) {
	if s.remainingBytes == 0 {
		return 0, io.EOF
	}
	count, err := s.limited.Read(buffer)
	switch {
	case err == nil:
		return count, nil
	case time.Since(s.startTime) < headerTimeout:
		return 0, sourceError{errRefused}
	}
	return 0, sourceError{errSilent}
}

// Close keeps the connection of a complete response.
func (s *stream) Close() error {
	if s.remainingBytes == 0 {
		s.waitForSource(headerTimeout, func() { _, _ = s.body.Read(make([]byte, 1)) }) // It reads the end of the body.
	}
	defer s.cancel(nil)
	s.watchdog.Stop()
	return s.body.Close()
}

// readerFunc implements [io.Reader].
type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

var piecePool = sync.Pool{New: func() any { return new([requestBytes]byte) }}

// piece is the buffer of one request of a pieceReader.
type piece struct {
	buffer *[requestBytes]byte
	// done is closed once data and err are set.
	done chan struct{}
	data []byte
	err  error
}

// pieceReader reads one range through concurrent requests. Each drains its connection into
// memory, because BBR takes a full receive window for the rate of the path. See journal/upload-relay.md.
type pieceReader struct {
	fetcher *Fetcher
	ctx     context.Context
	cancel  context.CancelFunc
	source  *peer
	// remaining is the part that has not been requested.
	remaining protocol.RelayRange
	pieces    []*piece
}

func (f *Fetcher) openPieces(ctx context.Context, source *peer, whole protocol.RelayRange, pieceCount int64) io.ReadCloser {
	r := &pieceReader{fetcher: f, source: source, remaining: whole}
	r.ctx, r.cancel = context.WithCancel(ctx)
	for range pieceCount {
		r.requestPiece()
	}
	return r
}

func (r *pieceReader) requestPiece() {
	requested := r.remaining
	if requested.End = min(requested.End, requested.Start+requestBytes); requested.Start == requested.End {
		return
	}
	next := &piece{buffer: piecePool.Get().(*[requestBytes]byte), done: make(chan struct{})}
	r.remaining.Start, r.pieces = requested.End, append(r.pieces, next)
	go func() {
		defer close(next.done)
		body := r.fetcher.openStream(r.ctx, r.source, requested)
		defer func() { _ = body.Close() }()
		count, err := io.ReadFull(body, next.buffer[:requested.End-requested.Start])
		next.data, next.err = next.buffer[:count], err
	}()
}

func (r *pieceReader) Read(buffer []byte) (int, error) {
	for len(r.pieces) > 0 {
		first := r.pieces[0]
		<-first.done
		if len(first.data) > 0 {
			count := copy(buffer, first.data)
			first.data = first.data[count:]
			return count, nil
		}
		if first.err != nil {
			return 0, first.err
		}
		piecePool.Put(first.buffer)
		r.pieces = r.pieces[1:]
		r.requestPiece()
	}
	return 0, io.EOF
}

func (r *pieceReader) Close() error {
	r.cancel()
	for _, running := range r.pieces {
		<-running.done
		piecePool.Put(running.buffer)
	}
	return nil
}
