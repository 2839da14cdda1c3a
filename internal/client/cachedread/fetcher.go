package cachedread

import (
	"context"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/client/blockcache"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// claimPollInterval is the delay between two checks of a block that another process is fetching.
	claimPollInterval = 2 * time.Millisecond
	// A stream stays within what the link delivers in maxStreamTime. More would only delay the reads.
	maxStreamTime = 2 * time.Second
)

// fetch is the download of adjacent blocks of one piece into the cache.
type fetch struct {
	file model.File
	// piece is the key of the piece's first block, and mask has a bit for each block of the fetch.
	piece blockcache.Key
	mask  uint64
	// err is set before done is closed, if another attempt would probably fail too.
	done chan struct{}
	err  error
	// earlierBytes is the fetcher's finishedBytes at startedAt.
	startedAt    time.Time
	earlierBytes int64
}

func (f *fetch) getRange() model.Range {
	offset := (f.piece.Index + int64(bits.TrailingZeros64(f.mask))) * blockBytes
	return model.Range{Offset: offset, Length: min(int64(bits.OnesCount64(f.mask))*blockBytes, f.file.Size-offset)}
}

// fetcher fills the cache. A block has one fetch at a time, among all processes.
type fetcher struct {
	source Source
	claims blockcache.Claims

	mutex   sync.Mutex
	running map[blockcache.Key][]*fetch
	// isRenewing is set while renewClaims runs.
	isRenewing    bool
	finishedBytes int64
	// maxStreamBytes bounds how far a stream fetches ahead. It is 0 until a fetch has ended.
	maxStreamBytes atomic.Int64
}

func newFetcher(source Source, claims blockcache.Claims) *fetcher {
	return &fetcher{source: source, claims: claims, running: map[blockcache.Key][]*fetch{}}
}

// computeMask returns the key of the piece that contains span, and the mask of span's blocks.
func computeMask(file model.File, span content.Span) (piece blockcache.Key, mask uint64) {
	pieceOffset := span.Offset - span.Offset%pieceBytes
	return newKey(file, pieceOffset), (1<<content.GroupCount(span.Length) - 1) << ((span.Offset - pieceOffset) / blockBytes)
}

// startFetches registers fetches for the blocks of mask that are neither cached nor being fetched. It returns them with this
// process's fetches of the others, and the blocks that other processes are fetching.
func (f *fetcher) startFetches(file model.File, piece blockcache.Key, mask uint64) (started, joined []*fetch, heldElsewhere uint64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, other := range f.running[piece] {
		if other.mask&mask != 0 {
			joined, mask = append(joined, other), mask&^other.mask
		}
	}
	mask = f.claims.Cache.FindMissing(piece, mask)
	heldElsewhere = f.claims.Acquire(piece, mask)
	acquired := mask &^ heldElsewhere
	mask = f.claims.Cache.FindMissing(piece, acquired) // Another process may have finished between the two steps.
	f.claims.Release(piece, acquired&^mask)
	for mask != 0 {
		rest := mask & (mask + mask&-mask) // This clears the lowest run of bits.
		next := &fetch{file: file, piece: piece, mask: mask &^ rest, done: make(chan struct{}), startedAt: time.Now(), earlierBytes: f.finishedBytes}
		started, mask = append(started, next), rest
	}
	if len(started) > 0 {
		f.running[piece] = append(f.running[piece], started...)
		if !f.isRenewing {
			f.isRenewing = true
			f.source.StartBackground(f.renewClaims)
		}
	}
	return started, joined, heldElsewhere
}

func (f *fetcher) renewClaims(ctx context.Context) {
	for isRenewing := true; isRenewing && wakeup.Sleep(ctx, blockcache.ClaimDuration/4) == nil; {
		f.mutex.Lock()
		for piece, fetches := range f.running {
			for _, next := range fetches {
				f.claims.Renew(piece, next.mask)
			}
		}
		isRenewing = len(f.running) > 0
		f.isRenewing = isRenewing
		f.mutex.Unlock()
	}
}

// finishFetch is called once for each fetch.
func (f *fetcher) finishFetch(finished *fetch) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.claims.Release(finished.piece, finished.mask)
	if rest := slices.DeleteFunc(f.running[finished.piece], func(other *fetch) bool { return other == finished }); len(rest) > 0 {
		f.running[finished.piece] = rest
	} else {
		delete(f.running, finished.piece)
	}
	f.finishedBytes += finished.getRange().Length + fileOverheadBytes
	rate := float64(f.finishedBytes-finished.earlierBytes) / max(time.Since(finished.startedAt), time.Millisecond).Seconds()
	f.maxStreamBytes.Store(int64(rate * maxStreamTime.Seconds()))
	close(finished.done)
}

// loadSpan returns once each block of span, which lies in one piece, has been in the cache, or has had a fetch that failed.
func (f *fetcher) loadSpan(ctx context.Context, file model.File, span content.Span) error {
	piece, mask := computeMask(file, span)
	for {
		started, joined, heldElsewhere := f.startFetches(file, piece, mask)
		if err := f.runFetches(ctx, started); err != nil {
			return err
		}
		for _, other := range joined {
			select {
			case <-other.done:
			case <-ctx.Done():
				return context.Cause(ctx)
			case <-f.source.Done(): // A prefetch may never start.
				return context.Canceled
			}
			if other.err != nil && other.mask&^mask == 0 { // A wider one may have failed at a block that this read does not need.
				return other.err
			}
		}
		if mask = heldElsewhere; mask == 0 {
			return nil
		}
		if wakeup.Sleep(ctx, claimPollInterval) != nil {
			return context.Cause(ctx)
		}
	}
}

// runFetches runs the last of fetches on the calling goroutine.
func (f *fetcher) runFetches(ctx context.Context, fetches []*fetch) (err error) {
	run := func(next *fetch) error {
		_, err := f.source.ReadRange(ctx, next.file, next.getRange(), newBlockWriter(f.claims.Cache, next))
		if ctx.Err() == nil {
			next.err = err
		} else if err != nil {
			err = context.Cause(ctx)
		}
		f.finishFetch(next)
		return err
	}
	var group errgroup.Group
	for index, next := range fetches {
		if index < len(fetches)-1 {
			group.Go(func() error { return run(next) })
		} else {
			err = run(next)
		}
	}
	if otherErr := group.Wait(); otherErr != nil {
		return otherErr
	}
	return err
}

// blockWriter stores the bytes of a fetch.
type blockWriter struct {
	cache *blockcache.Cache
	file  model.File
	// offset is that of partial, which is less than a block.
	offset  int64
	partial []byte
}

func newBlockWriter(cache *blockcache.Cache, f *fetch) *blockWriter {
	return &blockWriter{cache: cache, file: f.file, offset: f.getRange().Offset}
}

func (w *blockWriter) Write(data []byte) (int, error) {
	blocks := data
	if len(w.partial) > 0 {
		blocks = append(w.partial, data...)
	}
	length := len(blocks)
	if w.offset+int64(length) < w.file.Size {
		length -= length % blockBytes
	}
	w.cache.WriteBlocks(newKey(w.file, w.offset), blocks[:length])
	w.offset, w.partial = w.offset+int64(length), slices.Clone(blocks[length:])
	return len(data), nil
}
