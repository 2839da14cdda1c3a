package upload

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
)

// bodyReader streams an upload's header and then its objects, with one file open at a time.
// net/http may call Close during a Read.
type bodyReader struct {
	ctx       context.Context
	transfer  *transfer
	flow      *Flow
	header    []byte
	positions []uint32
	offsets   map[uint32]int64

	mutex         sync.Mutex
	isClosed      bool
	item          Item
	file          io.ReadCloser
	remainingSize int64
	writtenBytes  int64
}

func (t *transfer) newBodyReader(ctx context.Context, header protocol.UploadHeader, flow *Flow) *bodyReader {
	return &bodyReader{ctx: ctx, transfer: t, flow: flow, header: protocol.EncodeUploadHeader(header), positions: header.Included, offsets: header.Offsets}
}

// Read fills buffer across file boundaries, so that small files share a system call.
func (r *bodyReader) Read(buffer []byte) (count int, _ error) {
	r.flow.WaitForTurn(r.ctx, func() { r.transfer.waitedDuration.Add(int64(sampleInterval)) })
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return 0, os.ErrClosed
	}
	defer func() {
		r.writtenBytes += int64(count)
		r.transfer.sentByteCount.Add(int64(count))
		r.flow.RecordWritten(r.writtenBytes)
	}()
	count = copy(buffer, r.header)
	r.header = r.header[count:]
	for count < len(buffer) {
		if r.file == nil && len(r.positions) == 0 {
			return count, io.EOF
		}
		readCount, err := r.readItem(buffer[count:])
		if err != nil {
			return 0, &fatalError{fmt.Errorf("read %q: %w", r.item.Name, err)}
		}
		count += readCount
	}
	return count, nil
}

// openNextItem opens the next item at its offset.
func (r *bodyReader) openNextItem() error {
	position := r.positions[0]
	r.positions = r.positions[1:]
	r.item = r.transfer.batch.Items[r.transfer.itemIndexes[position]]
	file, err := r.item.Open()
	if err != nil {
		return err
	}
	offset := r.offsets[position]
	r.file, r.remainingSize = file, r.item.Object.Size-offset
	if offset == 0 {
		return nil
	}
	if seeker, ok := file.(io.Seeker); ok {
		if _, err := seeker.Seek(offset, io.SeekCurrent); err == nil { // A pipe has a Seek method that fails.
			return nil
		}
	}
	_, err = io.CopyN(io.Discard, file, offset)
	return err
}

func (r *bodyReader) readItem(buffer []byte) (int, error) {
	if r.file == nil {
		if err := r.openNextItem(); err != nil {
			return 0, err
		}
	}
	count, err := io.ReadFull(r.file, buffer[:min(int64(len(buffer)), r.remainingSize)])
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return 0, fmt.Errorf("the file became shorter than size=%d while it was being published", r.item.Object.Size)
	}
	r.remainingSize -= int64(count)
	if r.remainingSize == 0 && err == nil {
		if extraCount, _ := io.CopyN(io.Discard, r.file, 1); extraCount > 0 {
			return 0, fmt.Errorf("the file became longer than size=%d while it was being published", r.item.Object.Size)
		}
		err, r.file = r.file.Close(), nil
	}
	return count, err
}

func (r *bodyReader) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isClosed = true
	if file := r.file; file != nil {
		r.file = nil
		return file.Close()
	}
	return nil
}
