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

// At most maxPrefetchCount files of a request, with maxPrefetchBytes, are open ahead of the current one.
const maxPrefetchCount, maxPrefetchBytes = 32, 2 << 20

// prefetcher is an opened source whose first read would wait for a round trip.
type prefetcher interface{ Prefetch() }

// bodyReader streams an upload's header and then its objects, with one file open at a time, unless they are prefetchers.
// net/http may call Close during a Read.
type bodyReader struct {
	ctx       context.Context
	transfer  *transfer
	flow      *Flow
	header    []byte
	positions []uint32
	offsets   map[uint32]int64

	mutex    sync.Mutex
	isClosed bool
	item     Item
	file     io.ReadCloser
	// nextFiles are those of the first positions.
	nextFiles     []io.ReadCloser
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
	var err error
	if len(r.nextFiles) > 0 {
		r.file, r.nextFiles = r.nextFiles[0], r.nextFiles[1:]
	} else if r.file, err = r.item.Open(); err != nil {
		r.file = nil
		return err
	}
	if _, ok := r.file.(prefetcher); ok {
		r.nextFiles = prefetchItems(r.transfer, r.positions, r.nextFiles)
	}
	offset := r.offsets[position]
	if r.remainingSize = r.item.Object.Size - offset; offset == 0 {
		return nil
	}
	if seeker, ok := r.file.(io.Seeker); ok {
		if _, err := seeker.Seek(offset, io.SeekCurrent); err == nil { // A pipe has a Seek method that fails.
			return nil
		}
	}
	_, err = io.CopyN(io.Discard, r.file, offset)
	return err
}

// prefetchItems extends opened, the files of the first positions, up to the limits.
func prefetchItems(t *transfer, positions []uint32, opened []io.ReadCloser) []io.ReadCloser {
	var byteCount int64
	for index, position := range positions[:min(len(positions), maxPrefetchCount)] {
		item := t.batch.Items[t.itemIndexes[position]]
		if byteCount += item.Object.Size; byteCount > maxPrefetchBytes {
			break
		} else if index < len(opened) {
			continue
		}
		file, err := item.Open()
		if err != nil { // It is opened again in its turn.
			break
		}
		if source, ok := file.(prefetcher); ok {
			source.Prefetch()
		}
		opened = append(opened, file)
	}
	return opened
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
	for _, file := range r.nextFiles {
		_ = file.Close() // Nothing was read from it.
	}
	r.nextFiles = nil
	if file := r.file; file != nil {
		r.file = nil
		return file.Close()
	}
	return nil
}
