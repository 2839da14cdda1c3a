package remote

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
)

// maxSkippedBytes are read and discarded in place of a new request.
const maxSkippedBytes = 1 << 20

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

// HasOtherVersion reports whether a response did not confirm the validators of the object, so that its bytes may be of another version.
// That is ordinary for replicas behind one address. It must not follow Prefetch.
func (r *Reader) HasOtherVersion() bool { return r.stream.hasOtherVersion }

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
	// validators are those that the responses have had so far.
	validators      Validators
	hasOtherVersion bool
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
			err = waitToRetry(s.ctx, failureCount, nil, fmt.Errorf("the response ended at offset=%d of size=%d: %s", offset+int64(count), s.object.Size, readErr.Error()))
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

// connect never joins responses whose validators conflict. It repeats the request, which may then reach the earlier replica.
func (s *stream) connect(offset int64) error {
	for failureCount := 1; ; failureCount++ {
		s.disconnect()
		ctx, cancel := context.WithCancelCause(s.ctx)
		result, err := s.store.fetch(ctx, s.name, s.object.Location, offset)
		if err != nil {
			cancel(nil)
			return cmp.Or(context.Cause(s.ctx), err)
		}
		s.body, s.offset, s.cancel = result.body, result.offset, cancel
		if err = s.object.CheckSize(result.Object); err == nil && result.offset > offset {
			err = fmt.Errorf("the server sent offset=%d, expected %d", result.offset, offset)
		}
		current := result.Validators
		if err == nil && (s.object.Validators == Validators{} || !s.validators.conflictsWith(current)) {
			s.validators = Validators{ETag: cmp.Or(current.ETag, s.validators.ETag), LastModified: cmp.Or(current.LastModified, s.validators.LastModified)}
			s.hasOtherVersion = s.hasOtherVersion || !s.object.Validators.isConfirmedBy(current)
			return nil
		}
		s.disconnect()
		if err == nil {
			err = waitToRetry(s.ctx, failureCount, nil, fmt.Errorf("%w: it has validators=%.200q, expected %.200q", ErrChanged, current, s.validators))
		}
		if err != nil {
			return err
		}
	}
}

func (s *stream) disconnect() {
	if s.body != nil {
		_ = s.body.Close() // Nothing was written.
		s.cancel(nil)
		s.body = nil
	}
}
