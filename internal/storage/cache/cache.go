// Package cache keeps verified pieces of objects on spare disk, one file for each piece.
//
// Invariants: the files and their index stay within the size limit, whatever the readers do. A piece
// has at most one fetch in progress. [Reader.ReadVerified] returns only bytes that a fetch wrote.
// Nothing is synced, and nothing survives the process. See journal/piece-cache.md.
package cache

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"hash/maphash"
	"io"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// PieceSize is the length and the alignment of a piece, in bytes.
const PieceSize = 1 << 20

var (
	// ErrUnavailable is wrapped by every failure of the cache itself, as opposed to that of a fetch.
	// The holders may still have the bytes.
	ErrUnavailable = errors.New("the piece is not available from the cache")
	// ErrFull means that too many bytes are pinned or queued to start another fetch.
	ErrFull = fmt.Errorf("%w: too many pieces are in use", ErrUnavailable)
)

// Config configures a Cache.
type Config struct {
	// Directory is created at the first fetch. Its parent must exist.
	Directory string
	// CapacityBytes bounds disk and memory together. With 0, nothing is cached.
	CapacityBytes int64
	// GetSpareBytes, if set, returns a second limit: the space that assigned copies do not use.
	GetSpareBytes func() int64
	// HasSpareInodes, if set, reports whether the volume has an inode for another piece. It may do I/O.
	HasSpareInodes func() bool
	// MayFetch, if set, reports whether another fetch may start beside those in progress, which have fetchingBytes. It must not block.
	MayFetch func(fetchingBytes int64) bool
	// HasProofs means that each fetch writes the piece's proof before its bytes.
	HasProofs bool
}

// FetchFunc writes the verified proof, if [Config.HasProofs], and then the verified bytes of piece.
type FetchFunc func(ctx context.Context, piece content.Span, output io.Writer) error

// Cache is safe for concurrent use. It does no I/O while it holds its mutex.
type Cache struct {
	config       Config
	checksumSeed maphash.Seed
	// filePrefix separates the files of processes that share a directory.
	filePrefix string
	startedAt  time.Time
	fetches    sync.WaitGroup

	mutex   sync.Mutex
	entries map[pieceKey]*entry
	// evictable holds the entries that are not pinned.
	evictable evictionQueue
	// history holds the frequencies of pieces that are not cached.
	history                *simplelru.LRU[pieceKey, frequency]
	usedBytes, pinnedBytes int64
	fileCount              uint64
	isClosed               bool
	// fetchingBytes is the length of the pieces whose fetch has not ended.
	fetchingBytes int64
}

type pieceKey struct {
	id    content.ID
	piece content.Span
}

// FindPiece returns the piece of an object of this size that contains offset.
func FindPiece(size, offset int64) content.Span {
	start := offset - offset%PieceSize
	return content.Span{Offset: start, Length: min(PieceSize, size-start)}
}

func newPieceKey(object content.Object, offset int64) pieceKey {
	return pieceKey{object.ID, FindPiece(object.Size, offset)}
}

// New returns an empty Cache, and deletes the pieces that an earlier process left in the directory.
func New(config Config) *Cache {
	deleteLeftoverFiles(config.Directory)
	c := &Cache{config: config, checksumSeed: maphash.MakeSeed(), filePrefix: rand.Text(), startedAt: time.Now(), entries: map[pieceKey]*entry{}}
	c.history, _ = simplelru.NewLRU[pieceKey, frequency](maxHistoryCount, nil) // It fails only for a size below 1.
	return c
}

// Close ends the fetches and deletes every piece.
func (c *Cache) Close() {
	c.mutex.Lock()
	c.isClosed = true
	c.mutex.Unlock()
	c.removeEntries(func(*entry) bool { return true })
	c.fetches.Wait()
}

// DiskBytes returns the space that the pieces take, with their index and those being fetched.
func (c *Cache) DiskBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.usedBytes
}

// Contains reports whether the piece of object at offset is complete. It does no I/O.
func (c *Cache) Contains(object content.Object, offset int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	found := c.entries[newPieceKey(object, offset)]
	return found != nil && found.isComplete()
}

// Open returns a Reader of the piece of object at offset, without waiting for its bytes. If the piece
// is missing, fetch runs in the background and outlives the Reader. With a nil fetch, only a complete
// piece is opened, or without [Config.HasProofs] one that is arriving. Every error wraps [ErrUnavailable].
func (c *Cache) Open(object content.Object, offset int64, fetch FetchFunc) (*Reader, error) {
	// A damaged piece is removed by the first attempt and fetched again by the second.
	for range 2 {
		reader, err := c.createReader(object, offset, fetch, demandShare)
		if err != nil {
			return nil, err
		}
		if !reader.WasComplete() || reader.checkFile() == nil {
			return reader, nil
		}
		reader.Close()
	}
	return nil, ErrUnavailable
}

// OpenAhead is Open for a piece that is not needed yet, and for [Reader.ReadVerified]. It leaves room for the
// pieces that are needed, and holds no descriptor before the first read.
func (c *Cache) OpenAhead(object content.Object, offset int64, fetch FetchFunc) (*Reader, error) {
	return c.createReader(object, offset, fetch, readAheadShare)
}

func (c *Cache) createReader(object content.Object, offset int64, fetch FetchFunc, maxPinnedShare float64) (*Reader, error) {
	limitBytes := c.computeLimit()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := newPieceKey(object, offset)
	found := c.entries[key]
	// A server must not wait for a piece that it may be fetching from the one that asks.
	if c.isClosed || (fetch == nil && (found == nil || (c.config.HasProofs && !found.isComplete()))) {
		return nil, ErrUnavailable
	}
	if found != nil {
		return c.newReaderLocked(found), nil
	}
	created := c.newEntryLocked(key, object.Size)
	if float64(c.pinnedBytes+created.costBytes) > maxPinnedShare*float64(limitBytes) || (c.config.MayFetch != nil && !c.config.MayFetch(c.fetchingBytes)) {
		return nil, ErrFull
	}
	evicted := c.evictLocked(limitBytes - created.costBytes)
	c.insertLocked(created)
	c.startFetchLocked(created, fetch, evicted)
	return c.newReaderLocked(created), nil
}

func (c *Cache) computeLimit() int64 {
	if c.config.GetSpareBytes == nil {
		return c.config.CapacityBytes
	}
	return min(c.config.CapacityBytes, c.config.GetSpareBytes())
}
