package snapshot

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"io/fs"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/read"
)

const (
	// maxWholeFileBytes is the size up to which any read downloads the whole file.
	maxWholeFileBytes = 256 << 10
	// readAheadFactor times the bytes that a program has read in sequence may be requested before it asks for them.
	readAheadFactor = 8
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

	wholeMutex sync.Mutex
	// whole is nil unless all bytes are in memory. Other files may share it.
	whole []byte

	// offset is that of the next Read, and runStart that of the first since the last Seek.
	offset, runStart int64
	// stream, if set, has the bytes from offset to streamEnd.
	stream    *io.PipeReader
	streamEnd int64
	endStream context.CancelFunc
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

// download writes length bytes from offset to output.
func (f *file) download(ctx context.Context, offset, length int64, output io.Writer) (int64, error) {
	result, err := read.StreamFile(ctx, f.snapshot.client, f.info.file, model.ReadOptions{Range: model.Range{Offset: offset, Length: length}}, output)
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	return result.ByteCount, err
}

// loadWhole returns all bytes of a file that is small or has been read ahead, and nil for any other.
func (f *file) loadWhole() ([]byte, error) {
	f.wholeMutex.Lock()
	defer f.wholeMutex.Unlock()
	if f.whole != nil || f.ctx.Err() != nil {
		return f.whole, context.Cause(f.ctx)
	}
	isSmall := f.info.Size() <= maxWholeFileBytes
	if isSmall {
		f.snapshot.readAhead.recordRead(f.info.file)
	}
	if f.whole = f.snapshot.readAhead.waitForBytes(f.ctx, f.info.file); f.whole == nil && isSmall {
		buffer := bytes.NewBuffer(make([]byte, 0, f.info.Size()))
		if _, err := f.download(f.ctx, 0, 0, buffer); err != nil {
			return nil, err
		}
		f.whole = buffer.Bytes()
	}
	return f.whole, nil
}

// recordLargeRead tells the read-ahead that the program reads all of f, unless loadWhole does.
func (f *file) recordLargeRead() {
	if f.runStart == 0 && f.info.Size() > maxWholeFileBytes {
		f.snapshot.readAhead.recordRead(f.info.file)
	}
}

// ReadAt requests only the bytes of data, unless the file is small.
func (f *file) ReadAt(data []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, newPathError("read", f.name, fmt.Errorf("%w: offset=%d must not be negative", fs.ErrInvalid, offset))
	}
	whole, err := f.loadWhole()
	count := max(min(int64(len(data)), f.info.Size()-offset), 0)
	switch {
	case err != nil || count == 0:
		count = 0
	case whole != nil:
		copy(data, whole[offset:])
	default:
		count, err = f.download(f.ctx, offset, count, bytes.NewBuffer(data[:0:count]))
	}
	if err == nil && count < int64(len(data)) {
		return int(count), io.EOF
	}
	return int(count), newPathError("read", f.name, err)
}

func (f *file) Read(data []byte) (count int, err error) {
	whole, err := f.loadWhole()
	switch {
	case err != nil || len(data) == 0:
	case f.offset >= f.info.Size():
		return 0, io.EOF
	case whole != nil:
		count = copy(data, whole[f.offset:])
	default:
		if f.stream == nil {
			f.startStream(max(int64(len(data)), maxWholeFileBytes, readAheadFactor*(f.offset-f.runStart)))
		}
		count, err = f.stream.Read(data)
	}
	if f.offset += int64(count); err != nil || f.offset == f.streamEnd {
		f.stopStream()
	}
	if count > 0 && f.offset == f.info.Size() {
		f.recordLargeRead()
	}
	return count, newPathError("read", f.name, err)
}

// startStream downloads up to length bytes from f.offset in the background.
func (f *file) startStream(length int64) {
	ctx, cancel := context.WithCancel(f.ctx)
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })
	offset := f.offset
	f.stream, f.streamEnd, f.endStream = reader, min(offset+length, f.info.Size()), cancel
	go func() {
		_, err := f.download(ctx, offset, length, writer)
		writer.CloseWithError(err)
	}()
}

func (f *file) stopStream() {
	if f.stream != nil {
		f.endStream()
		f.stream = nil
	}
}

// Seek implements [io.Seeker].
func (f *file) Seek(offset int64, whence int) (int64, error) {
	position := offset + map[int]int64{io.SeekCurrent: f.offset, io.SeekEnd: f.info.Size()}[whence]
	if position < 0 || whence < io.SeekStart || whence > io.SeekEnd {
		return 0, newPathError("seek", f.name, fmt.Errorf("%w: offset=%d whence=%d is no position in the file", fs.ErrInvalid, offset, whence))
	}
	if position != f.offset {
		f.stopStream()
		f.offset, f.runStart = position, position
	}
	return position, nil
}

// WriteTo implements [io.WriterTo], so that [io.Copy] requests the rest of the file at once.
func (f *file) WriteTo(output io.Writer) (count int64, err error) {
	f.stopStream()
	f.recordLargeRead()
	whole, err := f.loadWhole()
	switch {
	case err != nil || f.offset >= f.info.Size():
	case whole != nil:
		count, err = bytes.NewReader(whole[f.offset:]).WriteTo(output)
	default:
		count, err = f.download(f.ctx, f.offset, 0, output)
	}
	f.offset += count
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
