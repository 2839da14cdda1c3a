// Package cachedread reads files through a block cache, with read-ahead. The library's Snapshot, the mount,
// a reader's gateway and the Python package all use it. docs/design/content-cache.md describes the design.
//
// Invariant: only bytes that were verified against their object's ID enter the cache, and a file that is known
// to be retired is not read from it.
package cachedread

import (
	"context"
	"fmt"
	"io"
	"iter"
	"sync"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/blockcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	blockBytes = blockcache.BlockBytes
	pieceBytes = download.PieceSize
	// maxWholeFileBytes is the size up to which any miss fetches the whole file.
	maxWholeFileBytes = 256 << 10
	// copyBufferBytes is the unit of a copy to a writer. It fits the L2 cache.
	copyBufferBytes = 128 << 10
	// Beyond maxCopyBufferCount copies at once, as to the slow clients of a gateway, the unit is one block.
	maxCopyBufferCount = 256
	// maxLoadCount bounds the fetches of one block into a cache that keeps losing it.
	maxLoadCount = 3
)

var (
	copyBuffers = sync.Pool{New: func() any { return new([copyBufferBytes]byte) }}
	copyCount   atomic.Int32
)

// Source is the archive. Its methods write only verified bytes.
type Source interface {
	// CheckFile returns an error if file is known to be retired.
	CheckFile(ctx context.Context, file model.File) error
	ReadRange(ctx context.Context, file model.File, selected model.Range, output io.Writer) (int64, error)
	// ReadFiles may return without a call of each Receive.
	ReadFiles(ctx context.Context, requests iter.Seq2[model.FileRequest, error]) error
	// ListAfter visits the files of tree that follow path, until visit returns false.
	ListAfter(ctx context.Context, tree Tree, path string, visit func(model.File) bool)
	// StartBackground runs task in a goroutine, unless the source is closed, which cancels the task and waits for it.
	StartBackground(task func(context.Context))
	// Done is closed when the source is.
	Done() <-chan struct{}
}

// Reader is safe for concurrent use. It keeps no state for an open file.
type Reader struct {
	// Order predicts the file that follows another.
	Order   *FileOrder
	source  Source
	cache   *blockcache.Cache
	fetcher *fetcher
	queue   *prefetchQueue
	// runs and streams are nil in a Reader without read-ahead.
	runs    *runTracker
	streams *streamTracker
}

// NewReader returns a Reader with read-ahead.
func NewReader(source Source, claims blockcache.Claims) *Reader {
	r := newExactReader(source, claims)
	r.Order = newFileOrder(source)
	r.runs, r.streams = newRunTracker(r.queue), newStreamTracker(source, r.queue, r.Order)
	return r
}

// newExactReader returns a Reader that fetches only the blocks that are read.
func newExactReader(source Source, claims blockcache.Claims) *Reader {
	f := newFetcher(source, claims)
	return &Reader{source: source, cache: claims.Cache, fetcher: f, queue: newPrefetchQueue(f)}
}

func newKey(file model.File, offset int64) blockcache.Key {
	return blockcache.Key{ID: file.BLAKE3, Size: file.Size, Index: offset / blockBytes}
}

func findPieceEnd(offset int64) int64 { return offset - offset%pieceBytes + pieceBytes }

// ReadAt follows [io.ReaderAt]. Blocks that data covers wholly are read without a copy.
func (r *Reader) ReadAt(ctx context.Context, file model.File, data []byte, offset int64) (int, error) {
	if offset < 0 {
		return 0, fmt.Errorf("%w: offset=%d must not be negative", model.ErrInvalidArgument, offset)
	}
	length := max(0, min(int64(len(data)), file.Size-offset))
	count, err := (&rangeRead{reader: r, ctx: ctx, file: file, offset: offset, end: offset + length, destination: data}).copyRange()
	if err == nil && count < int64(len(data)) {
		err = io.EOF
	}
	return int(count), err
}

// CopyRange writes a range of file to output, and returns the length that it wrote. An error from output is returned unchanged.
func (r *Reader) CopyRange(ctx context.Context, file model.File, selected model.Range, output io.Writer) (int64, error) {
	offset, length, err := selected.Clamp(file.Size)
	if err != nil {
		return 0, err
	}
	return (&rangeRead{reader: r, ctx: ctx, file: file, offset: offset, end: offset + length, output: output}).copyRange()
}

// rangeRead copies the bytes from offset to end to output or, if that is nil, to destination.
type rangeRead struct {
	reader      *Reader
	ctx         context.Context
	file        model.File
	offset, end int64
	output      io.Writer
	destination []byte
}

// copyRange checks for a retirement before each piece.
func (c *rangeRead) copyRange() (byteCount int64, err error) {
	r, start := c.reader, c.offset
	if c.file.RetiredEpoch != 0 {
		return 0, &model.RetiredError{File: c.file}
	}
	for isFirst := true; err == nil && (isFirst || c.offset < c.end); isFirst = false {
		if c.ctx.Err() != nil {
			err = context.Cause(c.ctx)
		} else if err = r.source.CheckFile(c.ctx, c.file); err == nil && c.offset < c.end {
			partEnd := min(c.end, findPieceEnd(c.offset))
			r.runs.recordRead(c.file, partRead{offset: c.offset, end: partEnd, rangeEnd: c.end, isFirst: isFirst, isToMemory: c.output == nil})
			r.streams.recordRead(c.file, c.offset, partEnd)
			if err = c.copyPart(partEnd); isFirst && partEnd < c.end {
				c.ctx = download.WithContinuation(c.ctx)
			}
		}
	}
	return c.offset - start, err
}

// copyPart copies up to end, within one piece.
func (c *rangeRead) copyPart(end int64) error {
	var loadErr error
	for loadCount := 0; c.offset < end; {
		switch isHit, err := c.copyCached(end); {
		case err != nil:
			return err
		case isHit:
		case loadErr != nil: // The bytes before the failure have been copied.
			return loadErr
		case loadCount == maxLoadCount:
			return c.copyDirectly(end)
		default:
			loadCount++
			loadErr = c.loadMissing(end)
		}
	}
	return nil
}

func (c *rangeRead) loadMissing(end int64) error {
	r, span := c.reader, content.AlignSpan(c.file.Size, c.offset, end-c.offset)
	if r.runs != nil && c.file.Size <= maxWholeFileBytes {
		span = content.Span{Length: c.file.Size}
	}
	return r.fetcher.loadSpan(c.ctx, c.file, span)
}

// copyCached copies some bytes before end, unless the cache lacks the block at offset.
func (c *rangeRead) copyCached(end int64) (isHit bool, err error) {
	key, span := newKey(c.file, c.offset), content.AlignSpan(c.file.Size, c.offset, end-c.offset)
	if c.output == nil && span.Offset == c.offset && (span.End() == end || end-c.offset >= blockBytes) {
		length := span.Length
		if span.End() != end {
			length = (end - c.offset) / blockBytes * blockBytes
		}
		count := c.reader.cache.ReadBlocks(key, c.destination[:length])
		c.offset, c.destination = c.offset+int64(count), c.destination[count:]
		return count > 0, nil
	}
	var buffer []byte
	defer copyCount.Add(-1)
	if copyCount.Add(1) <= maxCopyBufferCount {
		pooled := copyBuffers.Get().(*[copyBufferBytes]byte)
		defer copyBuffers.Put(pooled)
		buffer = pooled[:]
	} else {
		buffer = make([]byte, blockBytes)
	}
	count := int64(c.reader.cache.ReadBlocks(key, buffer[:min(span.Length, int64(len(buffer)))]))
	if count > 0 {
		_, err = c.Write(buffer[c.offset-span.Offset : min(count, end-span.Offset)])
	}
	return count > 0, err
}

func (c *rangeRead) copyDirectly(end int64) error {
	_, err := c.reader.source.ReadRange(c.ctx, c.file, model.Range{Offset: c.offset, Length: end - c.offset}, c)
	return err
}

// Write takes the bytes at offset.
func (c *rangeRead) Write(data []byte) (count int, err error) {
	if c.output != nil {
		count, err = c.output.Write(data)
	} else {
		count = copy(c.destination, data)
		c.destination = c.destination[count:]
	}
	c.offset += int64(count)
	return count, err
}
