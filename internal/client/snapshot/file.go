package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
)

const (
	// bufferBytes is the least that Read takes from the cache.
	bufferBytes = 32 << 10
	// maxPreallocatedBytes bounds the memory that the size in the manifest alone can reserve.
	maxPreallocatedBytes = 2<<30 - 1
)

// file is an open file. As with [os.File], ReadAt and Close are safe for concurrent use, and Close interrupts a read.
type file struct {
	snapshot Snapshot
	name     string
	info     *fileInfo
	ctx      context.Context
	cancel   context.CancelCauseFunc

	// offset is that of the next Read. buffered has the bytes from there on that a short Read has left in buffer.
	offset           int64
	buffer, buffered []byte
}

func newFile(s Snapshot, name string, info *fileInfo) *file {
	f := &file{snapshot: s, name: name, info: info}
	f.ctx, f.cancel = context.WithCancelCause(s.Context)
	return f
}

func (f *file) Stat() (fs.FileInfo, error) { return f.info, nil }

func (f *file) Close() error {
	f.cancel(fs.ErrClosed)
	return nil
}

// ReadAt implements [io.ReaderAt].
func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, newPathError("read", f.name, fmt.Errorf("%w: offset=%d must not be negative", fs.ErrInvalid, offset))
	}
	count, err := f.snapshot.reader.ReadAt(f.ctx, f.info.file, data, offset)
	if err == io.EOF { //nolint:errorlint // A failed download may wrap it.
		return count, err
	}
	return count, newPathError("read", f.name, err)
}

func (f *file) Read(data []byte) (count int, err error) {
	switch {
	case f.ctx.Err() != nil || (len(f.buffered) == 0 && len(data) >= int(min(bufferBytes, f.info.Size()-f.offset))):
		count, err = f.ReadAt(data, f.offset)
	case len(f.buffered) == 0:
		if f.buffer == nil {
			f.buffer = make([]byte, min(bufferBytes, f.info.Size()))
		}
		count, err = f.ReadAt(f.buffer[:min(bufferBytes-f.offset%bufferBytes, f.info.Size()-f.offset)], f.offset)
		f.buffered = f.buffer[:count]
		fallthrough
	default:
		count = copy(data, f.buffered)
		f.buffered = f.buffered[count:]
	}
	if f.offset += int64(count); count > 0 && (len(f.buffered) > 0 || errors.Is(err, io.EOF)) {
		return count, nil
	}
	return count, err
}

// Seek implements [io.Seeker].
func (f *file) Seek(offset int64, whence int) (int64, error) {
	position := offset + map[int]int64{io.SeekCurrent: f.offset, io.SeekEnd: f.info.Size()}[whence]
	if position < 0 || whence < io.SeekStart || whence > io.SeekEnd {
		return 0, newPathError("seek", f.name, fmt.Errorf("%w: offset=%d whence=%d is no position in the file", fs.ErrInvalid, offset, whence))
	}
	if position != f.offset {
		f.offset, f.buffered = position, nil
	}
	return position, nil
}

// WriteTo implements [io.WriterTo], so that [io.Copy] requests the rest of the file at once.
func (f *file) WriteTo(output io.Writer) (count int64, err error) {
	if err = context.Cause(f.ctx); f.offset < f.info.Size() {
		count, err = f.snapshot.reader.CopyRange(f.ctx, f.info.file, model.Range{Offset: f.offset}, output)
	}
	f.offset, f.buffered = f.offset+count, nil
	return count, newPathError("read", f.name, err)
}

// readAll returns a copy of the file.
func (f *file) readAll() ([]byte, error) {
	buffer := bytes.NewBuffer(make([]byte, 0, min(f.info.Size(), maxPreallocatedBytes)))
	if _, err := f.WriteTo(buffer); err != nil {
		return nil, err
	}
	return buffer.Bytes(), nil
}
