// Package remote reads the objects of an S3 bucket or of web servers, for an import.
//
// Invariant: every byte that a [Reader] returns is from a response that has the object's size and version.
package remote

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
)

const (
	// Concurrency is the number of objects to request at once.
	Concurrency = 32
	// A request or a read is tried maxAttemptCount times in a row, over about 25 s.
	maxAttemptCount                = 8
	firstRetryDelay, maxRetryDelay = 250 * time.Millisecond, 8 * time.Second
	// stallTimeout bounds the wait for the header of a response, and for each read of its body.
	stallTimeout = time.Minute
	// maxSkippedBytes are read and discarded in place of a new request.
	maxSkippedBytes = 1 << 20
)

// ErrChanged is wrapped by the error for an object that differs from its description.
var ErrChanged = errors.New("changed after it was listed")

// Object describes one version of a remote file.
type Object struct {
	// Location is a URL. It may have credentials, so no message has it.
	Location string
	Size     int64
	// Modified is zero if it is unknown.
	Modified time.Time
	// Version changes with the bytes. It is "" if the server gives no such value.
	Version string
	// Target is the path after redirects, to which Version belongs. It may differ for the same bytes, and may have credentials.
	Target string
}

// CheckSame fails with [ErrChanged] unless current is the same version as o.
func (o Object) CheckSame(current Object) error {
	if (current.Size != o.Size && current.Size != unknownSize) || (o.Version != "" && current.Version != o.Version) {
		return fmt.Errorf("%w: it has size=%d and version=%.200q, expected size=%d and version=%.200q", ErrChanged, current.Size, current.Version, o.Size, o.Version)
	}
	return nil
}

// Store is a [*Bucket] or a [*Web].
type Store interface {
	// fetch requests the bytes from offset on. It retries a temporary failure.
	fetch(ctx context.Context, location string, offset int64) (response, error)
}

// response is the part of an object that starts at offset.
type response struct {
	Object
	body   io.ReadCloser
	offset int64
}

// unknownSize is the size of a response that states none.
const unknownSize = -1

// parseRange returns the first offset of a response with header and contentLength, and the size of the whole object.
func parseRange(header http.Header, contentLength int64) (offset, size int64, _ error) {
	text := header.Get("Content-Range")
	if text == "" {
		return 0, contentLength, nil
	}
	var last int64
	if _, err := fmt.Sscanf(text, "bytes %d-%d/%d", &offset, &last, &size); err != nil || offset < 0 || offset > last || last >= size {
		return 0, 0, fmt.Errorf("the server sent Content-Range=%.100q, expected bytes FIRST-LAST/SIZE", text)
	}
	return offset, size, nil
}

func newTransport() *http.Transport {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	// An object that is stored with a Content-Encoding keeps its bytes.
	transport.DisableCompression, transport.MaxIdleConnsPerHost, transport.ResponseHeaderTimeout = true, 2*Concurrency, stallTimeout
	return transport
}

// waitToRetry returns cause if failureCount attempts are enough.
func waitToRetry(ctx context.Context, failureCount int, cause error) error {
	if failureCount >= maxAttemptCount {
		return cause
	}
	return wakeup.Sleep(ctx, backoff.ComputeDelay(firstRetryDelay, maxRetryDelay, failureCount-1))
}

// Reader reads an object. It sends no request before the first read, and continues a broken response at its offset.
// Each error but [io.EOF] is an [*fs.PathError]. It is not safe for concurrent use.
type Reader struct {
	*io.SectionReader
	stream *stream
	cancel context.CancelFunc
	// prefetching is the goroutine of Prefetch.
	prefetching sync.WaitGroup
}

// NewReader returns a reader of object. Its errors have name.
func NewReader(ctx context.Context, store Store, name string, object Object) *Reader {
	ctx, cancel := context.WithCancel(ctx)
	source := &stream{ctx: ctx, store: store, name: name, object: object}
	return &Reader{SectionReader: io.NewSectionReader(source, 0, object.Size), stream: source, cancel: cancel}
}

// prefetchSlots bounds the requests of [Reader.Prefetch] in the process.
var prefetchSlots = semaphore.NewWeighted(2 * Concurrency)

// Prefetch starts to download the whole object into memory. It precedes any other call.
func (r *Reader) Prefetch() {
	buffer := &prefetchBuffer{done: make(chan struct{})}
	r.SectionReader = io.NewSectionReader(buffer, 0, r.stream.object.Size)
	r.prefetching.Go(func() {
		defer close(buffer.done)
		if buffer.err = prefetchSlots.Acquire(r.stream.ctx, 1); buffer.err == nil {
			defer prefetchSlots.Release(1)
			buffer.data = make([]byte, r.stream.object.Size)
			_, buffer.err = r.stream.ReadAt(buffer.data, 0)
		}
	})
}

// Close ends the open response.
func (r *Reader) Close() error {
	r.cancel()
	r.prefetching.Wait()
	r.stream.disconnect()
	return nil
}

// prefetchBuffer has data or err once done is closed.
type prefetchBuffer struct {
	done chan struct{}
	data []byte
	err  error
}

// ReadAt reads a range inside the object.
func (b *prefetchBuffer) ReadAt(buffer []byte, offset int64) (int, error) {
	if <-b.done; b.err != nil {
		return 0, b.err
	}
	return copy(buffer, b.data[offset:]), nil
}

// stream keeps one response open, for reads at ascending offsets.
type stream struct {
	ctx    context.Context
	store  Store
	name   string
	object Object
	// body is nil without a response. Its next byte has offset, and cancel ends it.
	body   io.ReadCloser
	offset int64
	cancel context.CancelCauseFunc
}

// ReadAt reads a range inside the object.
func (s *stream) ReadAt(buffer []byte, offset int64) (count int, err error) {
	for failureCount := 0; count < len(buffer) && err == nil; {
		position := offset + int64(count)
		if s.body == nil || position < s.offset || position > s.offset+maxSkippedBytes {
			if err = s.connect(position); err != nil {
				break
			}
		}
		readCount, readErr := s.readBody(buffer[count:], position)
		if count += readCount; readCount > 0 {
			failureCount = 0
		}
		if readErr != nil && count < len(buffer) {
			s.disconnect()
			failureCount++
			// The cause is not wrapped, so that no caller takes it for the end of the file.
			err = waitToRetry(s.ctx, failureCount, fmt.Errorf("the response ended at offset=%d of size=%d: %s", offset+int64(count), s.object.Size, readErr.Error()))
		}
	}
	if err == nil && s.offset == s.object.Size && s.body != nil {
		if extraCount, _ := s.Read(make([]byte, 1)); extraCount > 0 { // Reading the end also frees the connection.
			err = fmt.Errorf("%w: it is longer than size=%d", ErrChanged, s.object.Size)
		}
		s.disconnect()
	}
	if err != nil {
		return 0, &fs.PathError{Op: "download", Path: fmt.Sprintf("%q", s.name), Err: err}
	}
	return count, nil
}

// readBody discards the bytes before position, of which a server without ranges sends all.
func (s *stream) readBody(buffer []byte, position int64) (int, error) {
	if _, err := io.CopyN(io.Discard, s, position-s.offset); err != nil {
		return 0, err
	}
	return s.Read(buffer)
}

// Read reads the open response.
func (s *stream) Read(buffer []byte) (int, error) {
	cancel := s.cancel
	defer time.AfterFunc(stallTimeout, func() { cancel(fmt.Errorf("no byte arrived in %v", stallTimeout)) }).Stop()
	count, err := s.body.Read(buffer)
	s.offset += int64(count)
	return count, err
}

func (s *stream) connect(offset int64) error {
	s.disconnect()
	ctx, cancel := context.WithCancelCause(s.ctx)
	result, err := s.store.fetch(ctx, s.object.Location, offset)
	if err != nil {
		cancel(nil)
		return cmp.Or(context.Cause(s.ctx), err)
	}
	s.body, s.offset, s.cancel = result.body, result.offset, cancel
	if err = s.object.CheckSame(result.Object); err == nil && result.offset > offset {
		err = fmt.Errorf("the server sent offset=%d, expected %d", result.offset, offset)
	}
	if err != nil {
		s.disconnect()
	}
	return err
}

func (s *stream) disconnect() {
	if s.body != nil {
		_ = s.body.Close() // Nothing was written.
		s.cancel(nil)
		s.body = nil
	}
}
