package cachedread

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// The cost of a file is the length of its head and fileOverheadBytes.
const (
	// headBytes of each file are fetched ahead. Reading them starts a run that covers the rest.
	headBytes = 8 * pieceBytes
	// maxBehindCost is how far a stream expects unread files behind its furthest read, for concurrent readers.
	maxBehindCost  = 32 << 20
	maxStreamCount = 16
	// streamIdleTimeout ends a stream that waits for a read.
	streamIdleTimeout = 10 * time.Second
	// Files outside every stream start one at doubling intervals, up to maxMissInterval.
	maxMissInterval = 256
	// maxRecentReadCount bounds the remembered reads, which a stream may reach only afterwards.
	maxRecentReadCount = 4096
)

// streamTracker fetches the files that follow those that are read. It follows any number of concurrent readers.
type streamTracker struct {
	source Source
	queue  *prefetchQueue
	order  *FileOrder

	// mutex also guards the streams and their files.
	mutex    sync.Mutex
	expected map[fileKey]*expectedFile
	// recentReads has the bytes that were read of heads outside every stream.
	recentReads             *simplelru.LRU[fileKey, int64]
	streams                 []*stream
	missCount, missInterval int
}

// fileKey has the path, since equal files at two paths are two positions.
type fileKey struct {
	path string
	id   content.ID
}

// stream visits the files that follow one read. It fetches nothing until one of them is read.
type stream struct {
	files []*expectedFile
	// readPosition and endPosition are the positions of the furthest file that was read, and expected.
	readPosition, endPosition int64
	// credit is wholeFileFactor times the cost that was read, less the cost that was fetched. It bounds the waste.
	credit  int64
	recent  recentBytes
	wasRead chan struct{}
	// ended is closed when a new stream displaces this one.
	ended chan struct{}
}

// expectedFile is a file that a stream has reached.
type expectedFile struct {
	key    fileKey
	stream *stream
	// position is the total cost of this file and the earlier ones of its stream.
	position, unreadBytes int64
	isRead                bool
}

func newStreamTracker(source Source, queue *prefetchQueue, order *FileOrder) *streamTracker {
	recentReads, _ := simplelru.NewLRU[fileKey, int64](maxRecentReadCount, nil) // It fails only for a size below 1.
	return &streamTracker{source: source, queue: queue, order: order, expected: map[fileKey]*expectedFile{}, recentReads: recentReads, missInterval: 1}
}

// recordRead takes a read from offset to end. t may be nil.
func (t *streamTracker) recordRead(file model.File, offset, end int64) {
	if t == nil || offset >= headBytes {
		return
	}
	key := fileKey{file.Path, file.BLAKE3}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if found := t.expected[key]; found != nil {
		t.creditRead(found, end-offset)
	} else if readBytes, isKnown := t.recentReads.Peek(key); isKnown {
		t.recentReads.Add(key, readBytes+end-offset)
	} else if offset == 0 {
		t.recentReads.Add(key, end)
		t.recordMiss(file)
	}
}

// recordMiss takes the first read of a file that no stream expects. A cached file counts too, since a stream also fetches the manifest ahead.
func (t *streamTracker) recordMiss(file model.File) {
	if t.missCount++; t.missCount < t.missInterval {
		return
	}
	t.missCount, t.missInterval = 0, min(2*t.missInterval, maxMissInterval)
	if len(t.streams) == maxStreamCount {
		t.endStream(slices.MinFunc(t.streams, func(a, b *stream) int { return cmp.Compare(a.recent.addBytes(0), b.recent.addBytes(0)) }))
	}
	s := &stream{wasRead: make(chan struct{}, 1), ended: make(chan struct{})}
	t.streams = append(t.streams, s)
	t.source.StartBackground(func(ctx context.Context) { t.runStream(ctx, s, file) })
}

func (t *streamTracker) creditRead(file *expectedFile, length int64) {
	s, cost := file.stream, min(length, file.unreadBytes)
	if file.unreadBytes -= cost; cost > 0 && file.unreadBytes == 0 {
		cost += fileOverheadBytes
	}
	file.isRead, s.credit, s.readPosition = true, s.credit+wholeFileFactor*cost, max(s.readPosition, file.position)
	s.recent.addBytes(cost)
	t.dropFiles(s, s.readPosition-maxBehindCost)
	wakeup.Signal(s.wasRead)
}

// dropFiles ends the expectation of the files of s up to position.
func (t *streamTracker) dropFiles(s *stream, position int64) {
	for ; len(s.files) > 0 && s.files[0].position <= position; s.files[0], s.files = nil, s.files[1:] {
		if first := s.files[0]; t.expected[first.key] == first {
			delete(t.expected, first.key)
		}
	}
}

func (t *streamTracker) endStream(s *stream) {
	if index := slices.Index(t.streams, s); index >= 0 {
		t.streams = slices.Delete(t.streams, index, index+1)
		t.dropFiles(s, s.endPosition)
		close(s.ended)
	}
}

func (t *streamTracker) runStream(ctx context.Context, s *stream, first model.File) {
	isActive := true
	waitForRead := func() bool {
		select {
		case <-s.wasRead:
			return true
		case <-s.ended:
		case <-time.After(streamIdleTimeout):
		case <-ctx.Done():
		}
		isActive = false
		return false
	}
	t.order.visitFilesAfter(ctx, first, func(file model.File) bool {
		return file.Size == 0 || file.RetiredEpoch != 0 || t.visitFile(s, file, waitForRead)
	}, waitForRead)
	for isActive { // Reads of its last files start no further stream.
		waitForRead()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.endStream(s)
}

// visitFile waits until s can afford the head of file, and requests it. It reports whether s goes on.
func (t *streamTracker) visitFile(s *stream, file model.File, waitForRead func() bool) bool {
	length := min(file.Size, headBytes)
	expected := t.expectFile(s, fileKey{file.Path, file.BLAKE3}, length)
	if expected == nil {
		return false
	}
	isCached := t.queue.cache.FindMissing(computeMask(file, content.Span{Length: min(length, pieceBytes)})) == 0
	for {
		maxAheadBytes := t.queue.getMaxAheadBytes()
		if !isCached { // Passing a cached file loads only the manifest.
			maxAheadBytes = min(maxAheadBytes, t.queue.fetcher.maxStreamBytes.Load())
		}
		t.mutex.Lock()
		cost, isRead := length+fileOverheadBytes, expected.isRead
		isAffordable := cost <= s.credit && expected.position-s.readPosition <= min(wholeFileFactor*s.recent.addBytes(0), maxAheadBytes)
		t.mutex.Unlock()
		if !isRead && isAffordable && t.queue.prefetchRange(file, 0, length) == length {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			s.credit, t.missInterval = s.credit-cost, 1
			return true
		}
		if isRead || !waitForRead() {
			return isRead
		}
	}
}

// expectFile returns nil if s has ended, or if a stream with more recent reads has reached the file first.
func (t *streamTracker) expectFile(s *stream, key fileKey, length int64) *expectedFile {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	other := t.expected[key]
	if wakeup.IsClosed(s.ended) || (other != nil && other.stream.recent.addBytes(0) >= s.recent.addBytes(0)) {
		return nil
	}
	s.endPosition += length + fileOverheadBytes
	file := &expectedFile{key: key, stream: s, position: s.endPosition, unreadBytes: length}
	t.expected[key], s.files = file, append(s.files, file)
	if readBytes, isRead := t.recentReads.Peek(key); isRead {
		t.recentReads.Remove(key)
		t.creditRead(file, readBytes)
	}
	return file
}
