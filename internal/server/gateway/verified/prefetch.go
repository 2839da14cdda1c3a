package verified

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/cache"
)

// The prefetcher counts the cost of a read or a piece, which is its length and pieceOverhead. See journal/gateway-prefetch.md.
const (
	pieceOverhead = 4 << 10
	// creditFactor multiplies the credit for growthPeriod after a read has waited. It bounds the bytes that are fetched in vain.
	creditFactor, growthPeriod = 4, 500 * time.Millisecond
	// maxBehindCost is how far a stream keeps unread pieces behind its furthest read, for concurrent clients.
	maxBehindCost  = 32 << 20
	maxStreamCount = 16
	// streamIdleTimeout ends a stream that waits for a read.
	streamIdleTimeout = 2 * time.Second
	// Reads outside every stream start one at doubling intervals, up to maxMissInterval. A long range always does.
	maxMissInterval = 256
	longRangeBytes  = 8 * cache.PieceSize
	// maxRecentReadCount bounds the remembered reads, which a stream may reach only afterwards.
	maxRecentReadCount = 4096
)

// prefetcher fetches pieces into the cache before clients read them. It follows any number of readers that
// go through a file and on to the next ones, in the order of the archive or of their listings, over any number of requests.
type prefetcher struct {
	catalog lookup.BulkReader
	cache   *cache.Cache
	order   *fileOrder
	// ctx ends the streams.
	ctx     context.Context
	cancel  context.CancelFunc
	streams sync.WaitGroup

	// mutex also guards the streams and their pieces.
	mutex    sync.Mutex
	expected map[pieceKey]*expectedPiece
	// recentReads has the bytes that were read of pieces outside every stream.
	recentReads                          *simplelru.LRU[pieceKey, int64]
	streamCount, missCount, missInterval int
}

// pieceKey has the path, since equal files at two paths are two positions.
type pieceKey struct {
	path   string
	offset int64
}

// stream visits the pieces that follow one read. Each fetch costs credit, which only reads of those pieces earn.
type stream struct {
	queue []*expectedPiece
	// readPosition and endPosition are the positions of the furthest piece that was read, and expected.
	credit, readPosition, endPosition int64
	// Pieces up to firstPosition belong to the range that has started the stream. Their credit lapses at its end.
	firstPosition int64
	waitedAt      time.Time
	// successor, if set, is the stream that this one has run into, and gets its credit.
	successor *stream
	wasRead   chan struct{}
	// readsEnded is closed once no further piece can arrive. After an outage some have not.
	readsEnded chan struct{}
}

func (s *stream) findLast() *stream {
	for s.successor != nil {
		s = s.successor
	}
	return s
}

// addCredit also wakes s, and the stream that gets it.
func (s *stream) addCredit(credit int64) {
	last := s.findLast()
	last.credit += credit
	wakeup.Signal(last.wasRead)
	wakeup.Signal(s.wasRead)
}

// expectedPiece is a piece that a stream has reached, and that has yet to be read to its end.
type expectedPiece struct {
	key    pieceKey
	stream *stream
	// position is the total cost of this piece and the earlier ones of its stream.
	position, unreadBytes int64
	// unpin is nil until the piece is paid for.
	unpin func()
}

func newPrefetcher(catalog lookup.BulkReader, pieces *cache.Cache) *prefetcher {
	p := &prefetcher{catalog: catalog, cache: pieces, order: newFileOrder(catalog), expected: map[pieceKey]*expectedPiece{}, missInterval: 2}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	p.recentReads, _ = simplelru.NewLRU[pieceKey, int64](maxRecentReadCount, nil) // It fails only for a size below 1.
	return p
}

func (p *prefetcher) close() {
	p.mutex.Lock()
	p.cancel()
	p.mutex.Unlock()
	p.streams.Wait()
}

// recordRead takes a read from offset, up to the end of its piece or to rangeEnd. It returns a
// function that the caller runs after the read.
func (p *prefetcher) recordRead(file lookup.File, offset, rangeEnd int64) (finish func()) {
	piece := cache.FindPiece(file.Object.Size, offset)
	key, length := pieceKey{file.Path, piece.Offset}, min(rangeEnd, piece.End())-offset
	hasToWait := !p.cache.Contains(file.Object, offset)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if found := p.expected[key]; found != nil {
		p.creditRead(found, length, hasToWait)
		return func() { p.finishRead(found) }
	}
	readBytes, _ := p.recentReads.Peek(key)
	p.recentReads.Add(key, readBytes+length)
	if !hasToWait {
		return func() {}
	}
	p.missCount++
	isDue := p.missCount >= p.missInterval
	if isDue {
		p.missCount, p.missInterval = 0, min(2*p.missInterval, maxMissInterval)
	}
	if (isDue || rangeEnd-offset >= longRangeBytes) && p.streamCount < maxStreamCount && p.ctx.Err() == nil {
		p.streamCount++
		p.streams.Go(func() { p.runStream(file, piece.End(), rangeEnd) })
	}
	return func() {}
}

// creditRead lets the stream move on by length. Its window grows only while its readers wait, so a slow client keeps little.
func (p *prefetcher) creditRead(piece *expectedPiece, length int64, hasWaited bool) {
	s, credit := piece.stream, min(length, piece.unreadBytes)
	piece.unreadBytes -= credit
	if credit > 0 && piece.unreadBytes == 0 {
		credit += pieceOverhead
	}
	if hasWaited {
		s.waitedAt = time.Now()
	}
	if time.Since(s.waitedAt) < growthPeriod {
		credit *= creditFactor
	}
	if piece.position <= s.firstPosition {
		credit = 0
	}
	s.addCredit(credit)
	s.readPosition = max(s.readPosition, piece.position)
	for len(s.queue) > 0 && s.queue[0].position < s.readPosition-maxBehindCost {
		p.dropPiece(s.queue[0])
		s.queue = s.queue[1:]
	}
}

func (p *prefetcher) finishRead(piece *expectedPiece) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if piece.unreadBytes == 0 && piece.unpin != nil {
		p.dropPiece(piece)
	}
}

func (p *prefetcher) dropPiece(piece *expectedPiece) {
	if p.expected[piece.key] == piece {
		delete(p.expected, piece.key)
	}
	if piece.unpin != nil {
		piece.unpin()
	}
	piece.unpin = nil
}

// runStream follows a read of first that goes on from offset to rangeEnd.
func (p *prefetcher) runStream(first lookup.File, offset, rangeEnd int64) {
	s := &stream{wasRead: make(chan struct{}, 1), readsEnded: make(chan struct{})}
	defer p.endStream(s)
	p.catalog.ReadRanges(p.ctx, func(yield func(lookup.RangeRequest) bool) {
		visitRange := func(file lookup.File, offset, end int64) bool {
			for ; offset < end; offset += cache.PieceSize {
				if !p.visitPiece(s, file, cache.FindPiece(file.Object.Size, offset), yield) {
					return false
				}
			}
			return true
		}
		if !visitRange(first, offset, rangeEnd) {
			return
		}
		p.mutex.Lock()
		s.credit, s.firstPosition = 0, s.endPosition
		p.mutex.Unlock()
		if visitRange(first, cache.FindPiece(first.Object.Size, rangeEnd-1).End(), first.Object.Size) {
			p.order.visitFilesAfter(p.ctx, first, func(file lookup.File) bool { return visitRange(file, 0, file.Object.Size) }, func() bool { return p.waitForRead(s) })
		}
	})
	close(s.readsEnded)
	for isActive := true; isActive && p.hasUnreadPieces(s); {
		isActive = p.waitForRead(s)
	}
}

func (p *prefetcher) hasUnreadPieces(s *stream) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for len(s.queue) > 0 && s.queue[0].unpin == nil {
		p.dropPiece(s.queue[0])
		s.queue = s.queue[1:]
	}
	return len(s.queue) > 0
}

func (p *prefetcher) endStream(s *stream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.streamCount--
	for _, piece := range s.queue {
		p.dropPiece(piece)
	}
}

func (p *prefetcher) waitForRead(s *stream) bool {
	select {
	case <-s.wasRead:
		return true
	case <-time.After(streamIdleTimeout):
	case <-p.ctx.Done():
	}
	return false
}

// visitPiece waits until s has the credit and the cache has the room for span, and requests it. It reports whether s goes on.
func (p *prefetcher) visitPiece(s *stream, file lookup.File, span content.Span, yield func(lookup.RangeRequest) bool) bool {
	piece := p.expectPiece(s, pieceKey{file.Path, span.Offset}, span.Length)
	if piece == nil {
		return false
	}
	// The cache's goroutine copies the content, so nothing is written after its fetch has ended.
	contents, isCopied := make(chan io.WriterTo), make(chan struct{})
	fetch := func(ctx context.Context, _ content.Span, output io.Writer) error {
		defer close(isCopied)
		select {
		case received := <-contents:
			if _, err := received.WriteTo(output); err != nil {
				return errors.Join(cache.ErrUnavailable, err) // A reader then asks the holders itself.
			}
			return nil
		case <-s.readsEnded:
			return cache.ErrUnavailable
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	for {
		isPaid, isStarted := p.payForPiece(piece, file.Object, span, fetch)
		if isStarted {
			return yield(lookup.RangeRequest{File: file, Span: span, Receive: func(received io.WriterTo) {
				select {
				case contents <- received:
					<-isCopied
				case <-isCopied:
				}
			}})
		}
		if isPaid || !p.waitForRead(s) {
			return isPaid
		}
	}
}

// expectPiece returns nil if another stream has reached the piece first.
func (p *prefetcher) expectPiece(s *stream, key pieceKey, length int64) *expectedPiece {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if found := p.expected[key]; found != nil {
		if successor := found.stream.findLast(); successor != s {
			s.successor = successor
			s.addCredit(s.credit)
		}
		return nil
	}
	s.endPosition += length + pieceOverhead
	piece := &expectedPiece{key: key, stream: s, position: s.endPosition, unreadBytes: length}
	p.expected[key], s.queue = piece, append(s.queue, piece)
	if readBytes, ok := p.recentReads.Peek(key); ok {
		p.recentReads.Remove(key)
		p.creditRead(piece, readBytes, true)
	}
	return piece
}

// payForPiece pins piece in the cache if its stream can afford that. isStarted means that fetch runs.
func (p *prefetcher) payForPiece(piece *expectedPiece, object content.Object, span content.Span, fetch cache.FetchFunc) (isPaid, isStarted bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	s, cost := piece.stream, span.Length+pieceOverhead
	if s.credit < cost {
		return false, false
	}
	if piece.unreadBytes == 0 {
		p.dropPiece(piece)
	} else {
		var err error
		if piece.unpin, isStarted, err = p.cache.Prefetch(object, span.Offset, fetch); err != nil {
			return false, false
		}
		p.missInterval = 2
	}
	s.credit -= cost
	return true, isStarted
}
