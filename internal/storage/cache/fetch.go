package cache

import (
	"context"
	"fmt"
	"hash/maphash"
	"io"
	"os"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// startFetchLocked fills target in the background, after it has deleted the files of evicted.
func (c *Cache) startFetchLocked(target *entry, fetch FetchFunc, evicted []*entry) {
	ctx, cancel := context.WithCancel(context.Background())
	target.cancelFetch = cancel
	c.pinLocked(target)
	c.fetchingBytes += target.piece.Length
	c.fetches.Go(func() {
		defer cancel()
		deleteFiles(evicted)
		err := c.writePiece(ctx, target, fetch)
		c.finishFetch(target, err)
	})
}

func (c *Cache) writePiece(ctx context.Context, target *entry, fetch FetchFunc) error {
	if c.config.HasSpareInodes != nil && !c.config.HasSpareInodes() {
		return fmt.Errorf("%w: the volume has no spare inodes", ErrUnavailable)
	}
	output := &pieceWriter{target: target, byteCount: -target.proofLength}
	defer func() { _ = output.file.Close() }() // The checksums detect a lost write.
	output.checksum.SetSeed(c.checksumSeed)
	err := fetch(ctx, target.piece, output)
	switch {
	case target.isComplete():
		return nil
	case err == nil:
		return fmt.Errorf("fetch piece: id=%s offset=%d: %w", target.id, target.piece.Offset, io.ErrUnexpectedEOF)
	}
	return err
}

func (c *Cache) finishFetch(target *entry, err error) {
	c.mutex.Lock()
	c.fetchingBytes -= target.piece.Length
	if target.isRemoved {
		err = fmt.Errorf("%w: it was removed during its fetch", ErrUnavailable)
	}
	if err != nil {
		c.removeLocked(target)
	}
	c.unpinLocked(target)
	c.mutex.Unlock()
	if err != nil {
		target.publishProgress(target.progress.Load().byteCount, err)
		deleteFiles([]*entry{target})
	}
}

// pieceWriter appends to the file of an entry, and publishes each whole group to its readers.
type pieceWriter struct {
	target *entry
	// file is nil until the first write, so a fetch that waits holds no descriptor.
	file *os.File
	// byteCount is the length of the piece's bytes that are written. It is negative within the proof.
	byteCount int64
	// checksum covers the written part of the current group, or of the proof.
	checksum maphash.Hash
}

func (w *pieceWriter) Write(data []byte) (int, error) {
	pieceLength := w.target.piece.Length
	if w.byteCount+int64(len(data)) > pieceLength {
		return 0, fmt.Errorf("write piece: length=%d at offset=%d exceeds pieceLength=%d", len(data), w.byteCount, pieceLength)
	}
	var err error
	if w.file == nil {
		w.file, err = w.target.createFile()
	}
	if err == nil {
		_, err = w.file.Write(data)
	}
	if err != nil {
		return 0, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	w.updateChecksums(data)
	if w.byteCount == pieceLength {
		w.target.publishProgress(pieceLength, nil)
	} else if w.byteCount >= content.GroupSize {
		w.target.publishProgress(w.byteCount-w.byteCount%content.GroupSize, nil)
	}
	return len(data), nil
}

func (w *pieceWriter) updateChecksums(data []byte) {
	for len(data) > 0 {
		end, result := int64(0), &w.target.proofChecksum
		if w.byteCount >= 0 {
			groupIndex := w.byteCount / content.GroupSize
			end = min((groupIndex+1)*content.GroupSize, w.target.piece.Length)
			result = &w.target.groupChecksums[groupIndex]
		}
		length := min(int64(len(data)), end-w.byteCount)
		_, _ = w.checksum.Write(data[:length]) // Hash writes never fail.
		data = data[length:]
		w.byteCount += length
		if w.byteCount == end {
			*result = w.checksum.Sum64()
			w.checksum.Reset()
		}
	}
}
