package cache

import (
	"context"
	"fmt"
	"hash/maphash"
	"os"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// pinTimeout is how long a Reader keeps a complete piece from eviction, so that slow readers
	// cannot occupy the cache.
	pinTimeout = 2 * time.Second
	// checkInterval bounds how long [Reader.Send], which does not read the bytes, serves a damaged file.
	checkInterval = time.Minute
)

// Reader reads one piece, which may still be arriving. Offsets count from the start of the object.
// It is not safe for concurrent use.
type Reader struct {
	cache       *Cache
	entry       *entry
	wasComplete bool
	// file is nil until the first read.
	file *os.File
	// byteCount is added to the piece's frequency by Close.
	byteCount int64

	// Cache.mutex guards the remaining fields.
	pinTimer *time.Timer
	isPinned bool
}

func (c *Cache) newReaderLocked(target *entry) *Reader {
	c.pinLocked(target)
	reader := &Reader{cache: c, entry: target, wasComplete: target.isComplete(), isPinned: true}
	reader.pinTimer = time.AfterFunc(pinTimeout, reader.expirePin)
	return reader
}

func (r *Reader) expirePin() {
	r.cache.mutex.Lock()
	defer r.cache.mutex.Unlock()
	if !r.isPinned || r.entry.isRemoved {
		return
	}
	if !r.entry.isComplete() {
		r.pinTimer.Reset(pinTimeout)
		return
	}
	r.isPinned = false
	r.cache.unpinLocked(r.entry)
}

// Close must be called once.
func (r *Reader) Close() {
	if r.file != nil {
		_ = r.file.Close() // It is read-only.
	}
	c := r.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	r.pinTimer.Stop()
	if r.entry.isRemoved {
		return
	}
	if !r.isPinned {
		c.pinLocked(r.entry) // A frequency must not change inside the eviction queue.
	}
	r.isPinned = false
	r.entry.frequency = r.entry.frequency.add(c.convertReadCount(float64(r.byteCount) / float64(r.entry.costBytes)))
	c.unpinLocked(r.entry)
}

// WasComplete reports whether the whole piece was in the cache when it was opened.
func (r *Reader) WasComplete() bool { return r.wasComplete }

// waitForGroup blocks until the group at offset is in the file, and returns the end of those that are.
func (r *Reader) waitForGroup(ctx context.Context, offset int64) (end int64, err error) {
	for {
		current := r.entry.progress.Load()
		if current.err != nil {
			return 0, current.err
		}
		end = r.entry.piece.Offset + current.byteCount
		if offset < end {
			return end, r.openFile()
		}
		select {
		case <-current.superseded:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

func (r *Reader) openFile() (err error) {
	if r.file != nil {
		return nil
	}
	r.file, err = os.Open(r.entry.path)
	if err != nil {
		return r.discardPiece(err)
	}
	return nil
}

// discardPiece removes a piece whose file is damaged or gone.
func (r *Reader) discardPiece(cause error) error {
	if err := r.entry.progress.Load().err; err != nil {
		return err // The failed fetch has deleted the file.
	}
	r.cache.removeEntry(r.entry)
	return fmt.Errorf("%w: %w", ErrUnavailable, cause)
}

// ReadProof returns the proof of a span inside the piece. It requires [Config.HasProofs].
func (r *Reader) ReadProof(ctx context.Context, span content.Span) ([]byte, error) {
	if _, err := r.waitForGroup(ctx, r.entry.piece.Offset); err != nil {
		return nil, err
	}
	proof := make([]byte, r.entry.proofLength)
	if _, err := r.file.ReadAt(proof, 0); err != nil {
		return nil, r.discardPiece(err)
	}
	if len(proof) > 0 && maphash.Bytes(r.cache.checksumSeed, proof) != r.entry.proofChecksum {
		return nil, r.discardPiece(content.ErrMismatch)
	}
	return content.NarrowProof(r.entry.objectSize, r.entry.piece, proof, span)
}

// Send passes a span inside the piece to sendFile, in parts as they arrive. It does not check the
// bytes, so it is for a client that verifies them. The file may become empty at any time.
func (r *Reader) Send(ctx context.Context, span content.Span, sendFile func(file *os.File, offset, length int64) error) error {
	for offset := span.Offset; offset < span.End(); {
		end, err := r.waitForGroup(ctx, offset)
		if err != nil {
			return err
		}
		length := min(end, span.End()) - offset
		if err := sendFile(r.file, r.entry.findFileOffset(offset), length); err != nil {
			return err
		}
		r.byteCount += length
		offset += length
	}
	return nil
}

// ReadVerified reads at least one group from offset into buffer, checks that the disk has not changed
// the bytes, and returns them. offset and the length of buffer are multiples of [content.GroupSize].
func (r *Reader) ReadVerified(ctx context.Context, offset int64, buffer []byte) ([]byte, error) {
	end, err := r.waitForGroup(ctx, offset)
	if err != nil {
		return nil, err
	}
	data := buffer[:min(int64(len(buffer)), end-offset)]
	if err := r.readGroups(offset, data); err != nil {
		return nil, err
	}
	r.byteCount += int64(len(data))
	return data, nil
}

func (r *Reader) readGroups(offset int64, data []byte) error {
	if _, err := r.file.ReadAt(data, r.entry.findFileOffset(offset)); err != nil {
		return r.discardPiece(err)
	}
	groupIndex := (offset - r.entry.piece.Offset) / content.GroupSize
	for group := range slices.Chunk(data, content.GroupSize) {
		if maphash.Bytes(r.cache.checksumSeed, group) != r.entry.groupChecksums[groupIndex] {
			return r.discardPiece(content.ErrMismatch)
		}
		groupIndex++
	}
	return nil
}

// checkFile opens the file of a complete piece, and reads all of it once in each checkInterval.
func (r *Reader) checkFile() error {
	if err := r.openFile(); err != nil {
		return err
	}
	now := time.Since(r.cache.startedAt)
	if now-time.Duration(r.entry.checkedAt.Load()) < checkInterval {
		return nil
	}
	r.entry.checkedAt.Store(int64(now))
	piece := r.entry.piece
	buffer := make([]byte, content.GroupSize)
	for offset := piece.Offset; offset < piece.End(); offset += content.GroupSize {
		if err := r.readGroups(offset, buffer[:min(content.GroupSize, piece.End()-offset)]); err != nil {
			return err
		}
	}
	return nil
}
