package source

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
)

// minRewindBytes is the distance by which a [lookaheadReader] can always return. It exceeds the longest gzip or zip header.
const minRewindBytes = 160 << 10

// lookaheadReader reads source without discarding the latest bytes, so that they can be read again.
// The buffer of source is larger than minRewindBytes. Any error of source is reported as [io.EOF].
type lookaheadReader struct {
	source *bufio.Reader
	// window is the start of the buffer of source, and offset the number of its bytes that have been read.
	window []byte
	offset int
	// err is the first failure to read the file.
	err error
}

// fillWindow reports whether byteCount unread bytes are available.
func (r *lookaheadReader) fillWindow(byteCount int) bool {
	if r.offset+byteCount <= len(r.window) {
		return true
	}
	if r.offset+byteCount > r.source.Size() {
		_, _ = r.source.Discard(r.offset - minRewindBytes) // These bytes are buffered.
		r.offset = minRewindBytes
	}
	_, err := r.source.Peek(r.offset + byteCount)
	r.window, _ = r.source.Peek(r.source.Buffered()) // These bytes are buffered.
	r.err = cmp.Or(r.err, selectFileError(err))
	return err == nil
}

func (r *lookaheadReader) hasPrefix(prefix string) bool {
	return r.fillWindow(len(prefix)) && bytes.HasPrefix(r.window[r.offset:], []byte(prefix))
}

func (r *lookaheadReader) Read(buffer []byte) (int, error) {
	if !r.fillWindow(1) {
		return 0, io.EOF
	}
	count := copy(buffer, r.window[r.offset:])
	r.offset += count
	return count, nil
}

func (r *lookaheadReader) ReadByte() (byte, error) {
	if r.offset == len(r.window) && !r.fillWindow(1) {
		return 0, io.EOF
	}
	r.offset++
	return r.window[r.offset-1], nil
}

// commit discards the bytes that have been read from source.
func (r *lookaheadReader) commit() {
	_, _ = r.source.Discard(r.offset) // These bytes are buffered.
	r.window, r.offset = nil, 0
}

// rewind discards only the first of the uncommitted bytes, and returns their number.
func (r *lookaheadReader) rewind() (byteCount int) {
	byteCount, r.offset = r.offset, 1
	r.commit()
	return byteCount
}
