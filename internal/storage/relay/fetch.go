package relay

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/lowpriority"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/holdings"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/inbound"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

const (
	// requestBytes is about what one connection delivers in a round trip. Smaller objects share a request of that size, and a larger one is divided.
	requestBytes = 2 << 20
	// A fetch requests what this server's link carries in a few round trips to its source. More would only fill that link's queue.
	regionalWindowDuration, remoteWindowDuration = 150 * time.Millisecond, time.Second
	minConnectionCount, maxConnectionCount       = 2, 32
	// wholeWindow is the sum of the shares that the running tasks of a fetch may have.
	wholeWindow = 1 << 20
	// maxTaskCount is divided among the running fetches. More requests would only wait at their sources until they time out.
	maxTaskCount = 128
	// After stallTimeout without a byte, a fetch requests its earliest missing object even beyond its window.
	stallTimeout = 200 * time.Millisecond
	// maxPieceCount bounds the buffers of all fetches. Without one, a large object is read from a single connection.
	maxPieceCount     = 64
	receiveBufferSize = 64 << 10
)

// Fetcher reads the objects of an offer from the sources that it names. All fields but Inbound are required. It is safe for concurrent use.
type Fetcher struct {
	ArchiveID signing.Hash
	Key       signing.PrivateKey
	// HTTPClient must open a connection for each concurrent request, and follow no redirect.
	HTTPClient *http.Client
	// FindPeer returns the address of the server with an index in the membership, if that may be contacted.
	FindPeer func(serverIndex uint32) (download.Mirror, bool)
	// GetLink returns this server's certified region and link rate, each of which may be zero.
	GetLink func() (region string, linkMbit int)
	Inbound *inbound.Limiter

	// ReceivedBytes is the total of all fetches.
	ReceivedBytes          atomic.Int64
	pieceCount, fetchCount atomic.Int64
}

// GetCapacity returns the bytes per second that this server can receive. It is infinite without a cap or a certified link.
func (f *Fetcher) GetCapacity() float64 {
	_, linkMbit := f.GetLink()
	return min(f.Inbound.GetBytesPerSecond(), cmp.Or(float64(linkMbit)*1e6/8, math.Inf(1)))
}

// computeWindow returns the bytes that a fetch may have requested from source.
func (f *Fetcher) computeWindow(source download.Mirror) int64 {
	region, linkMbit := f.GetLink()
	duration := remoteWindowDuration
	if region != "" && region == source.Region {
		duration = regionalWindowDuration
	}
	windowBytes := int64(float64(linkMbit) * 1e6 / 8 * duration.Seconds())
	windowBytes = min(max(cmp.Or(windowBytes, math.MaxInt64), minConnectionCount*requestBytes), maxConnectionCount*requestBytes)
	// Pieces that share a low cap would each take minutes, and only a whole piece is stored.
	return int64(min(float64(windowBytes), max(requestBytes, f.Inbound.GetBytesPerSecond()*remoteWindowDuration.Seconds())))
}

// openRanges uses up to connectionCount connections. Several need a single range.
func (f *Fetcher) openRanges(ctx context.Context, source *peer, ranges []protocol.RelayRange, connectionCount int64) (_ io.ReadCloser, release func()) {
	for {
		usedCount := f.pieceCount.Load()
		count := min(connectionCount, maxPieceCount-usedCount)
		if count < 2 {
			return f.openStream(ctx, source, ranges...), func() {}
		}
		if f.pieceCount.CompareAndSwap(usedCount, usedCount+count) {
			return f.openPieces(ctx, source, ranges[0], count), func() { f.pieceCount.Add(-count) }
		}
	}
}

// Progress describes a running fetch.
type Progress struct {
	ReceivedBytes atomic.Int64
	// DiskTaskCount counts the tasks that hash stored copies, or commit.
	DiskTaskCount atomic.Int32
}

// task is one request: objects of the offer, by ascending index, that have the same next source.
type task struct {
	source    *peer
	indexes   []uint32
	byteCount int64
	// awaitedIndex is that of the object that the task is reading. It is nil until the task starts.
	awaitedIndex *atomic.Uint32
}

func (t task) countConnections() int64 {
	return (min(t.byteCount, t.source.windowBytes) + requestBytes - 1) / requestBytes
}

// computeShare returns the task's part of wholeWindow.
func (t task) computeShare() int64 {
	return max(wholeWindow*min(t.byteCount, t.source.windowBytes)/t.source.windowBytes, wholeWindow/maxConnectionCount)
}

// outcome is the end of a task, whose indexes are those of the objects that it has not stored.
type outcome struct {
	task
	// isRefused means that the source has failed in a way that a repetition would not change.
	isRefused bool
	// err is a failure of this server's storage.
	err error
}

// fetch is one call of [Fetcher.Fetch].
type fetch struct {
	*Fetcher
	upload   *holdings.Upload
	objects  []content.Object
	progress *Progress
	// sources has the remaining sources of each object, the next one first.
	sources [][]*peer
	queue   []task
	missing []uint32
}

// Fetch stores and commits each object of offer through upload. It asks the sources of an object in turn, and continues
// at the offset that it has reached. missing lists the objects that all their sources have refused or falsified, or that
// remain when ctx ends or nothing has arrived for a minute. An error is a failure of the storage.
func (f *Fetcher) Fetch(ctx context.Context, upload *holdings.Upload, offer protocol.UploadOffer, progress *Progress) (missing []uint32, firstErr error) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	f.fetchCount.Add(1)
	defer f.fetchCount.Add(-1)
	state := &fetch{Fetcher: f, upload: upload, objects: offer.Objects, progress: progress}
	state.enqueueObjects(state.initializeSources(offer.Sources))
	outcomes, usedShare := make(chan outcome), int64(0)
	var running []*atomic.Uint32
	hasRoom := func(next task) bool {
		return usedShare+next.computeShare() <= wholeWindow && int64(len(running)) < max(1, maxTaskCount/f.fetchCount.Load())
	}
	startNextTask := func() {
		next := state.queue[0]
		next.awaitedIndex = new(atomic.Uint32)
		next.awaitedIndex.Store(next.indexes[0])
		state.queue, usedShare, running = state.queue[1:], usedShare+next.computeShare(), append(running, next.awaitedIndex)
		tasks.Go(func() { outcomes <- state.runTask(ctx, next) })
	}
	progressTime, progressBytes := time.Now(), int64(0)
	for len(state.queue) > 0 || len(running) > 0 {
		for len(state.queue) > 0 && hasRoom(state.queue[0]) {
			startNextTask()
		}
		var ended outcome
		startBytes := progress.ReceivedBytes.Load()
		select {
		case ended = <-outcomes:
		case <-time.After(stallTimeout):
			// Requests span the offer, so jobs that read from each other can fill their windows with requests that wait in a cycle.
			// None has a cycle while it requests its earliest missing object. That adds at most one request for each source.
			isEarlier := func(awaitedIndex *atomic.Uint32) bool { return awaitedIndex.Load() < state.queue[0].indexes[0] }
			if len(state.queue) > 0 && progress.ReceivedBytes.Load() == startBytes && !slices.ContainsFunc(running, isEarlier) {
				startNextTask()
			}
			continue
		}
		usedShare -= ended.computeShare()
		running = slices.DeleteFunc(running, func(awaitedIndex *atomic.Uint32) bool { return awaitedIndex == ended.awaitedIndex })
		if byteCount := progress.ReceivedBytes.Load(); byteCount > progressBytes || len(ended.indexes) == 0 {
			progressTime, progressBytes = time.Now(), byteCount
		}
		if ended.err != nil || time.Since(progressTime) > idleTimeout {
			cancel()
		}
		if firstErr == nil {
			firstErr = ended.err
		}
		state.replaceSource(ended, ctx.Err() != nil)
	}
	slices.Sort(state.missing)
	return state.missing, firstErr
}

// initializeSources returns the first index of each object.
func (f *fetch) initializeSources(serverIndexes [][]uint32) (indexes []uint32) {
	peers, isSeen := map[uint32]*peer{}, make(map[content.Object]bool, len(f.objects))
	f.sources = make([][]*peer, len(f.objects))
	for index, object := range f.objects {
		if isSeen[object] {
			continue
		}
		isSeen[object], indexes = true, append(indexes, uint32(index))
		for _, serverIndex := range serverIndexes[index] {
			if peers[serverIndex] == nil {
				peers[serverIndex] = &peer{serverIndex: serverIndex, progress: f.progress}
			}
			f.sources[index] = append(f.sources[index], peers[serverIndex])
		}
	}
	return indexes
}

// resolveAddress reports whether source may be contacted. A server that has just started learns the addresses during its first fetches.
func resolveAddress(f *Fetcher, source *peer) bool {
	if source.URL == "" {
		if mirror, isFound := f.FindPeer(source.serverIndex); isFound {
			source.Mirror, source.windowBytes = mirror, f.computeWindow(mirror)
		}
	}
	return source.URL != ""
}

// enqueueObjects keeps the queue in the order of the offer, in which the objects arrive at their sources.
// A source without an address is asked after the others. The objects of a failed task join those that wait
// for the same sources, or each round of timeouts would multiply the requests.
func (f *fetch) enqueueObjects(indexes []uint32) {
	if len(indexes) == 0 {
		return
	}
	openTasks := map[*peer]int{}
	for position, queued := range f.queue {
		openTasks[queued.source] = position
	}
	for _, index := range indexes {
		skippedCount := slices.IndexFunc(f.sources[index], func(source *peer) bool { return resolveAddress(f.Fetcher, source) })
		if skippedCount < 0 {
			f.missing = append(f.missing, index)
			continue
		}
		f.sources[index] = append(f.sources[index][skippedCount:], f.sources[index][:skippedCount]...)
		source, size := f.sources[index][0], f.objects[index].Size
		position, isOpen := openTasks[source]
		if !isOpen || f.queue[position].byteCount+size > requestBytes || len(f.queue[position].indexes) == protocol.MaxRelayRanges {
			position, f.queue = len(f.queue), append(f.queue, task{source: source})
			openTasks[source] = position
		}
		insertionIndex, _ := slices.BinarySearch(f.queue[position].indexes, index)
		f.queue[position].indexes = slices.Insert(f.queue[position].indexes, insertionIndex, index)
		f.queue[position].byteCount += size
	}
	slices.SortFunc(f.queue, func(left, right task) int { return int(left.indexes[0]) - int(right.indexes[0]) })
}

// replaceSource passes the remaining objects of a task to their next sources. A silent one is asked again after the others.
func (f *fetch) replaceSource(ended outcome, isStopping bool) {
	for _, index := range ended.indexes {
		f.sources[index] = f.sources[index][1:]
		if isStopping {
			f.sources[index] = nil
		} else if !ended.isRefused {
			f.sources[index] = append(f.sources[index], ended.source)
		}
	}
	f.enqueueObjects(ended.indexes)
}

func (f *fetch) runTask(ctx context.Context, next task) outcome {
	result := outcome{task: next}
	if ctx.Err() != nil {
		return result
	}
	f.progress.DiskTaskCount.Add(1)
	defer f.progress.DiskTaskCount.Add(-1)
	lowpriority.Yield()
	upload := f.upload.Fork()
	// The publisher may have sent an object itself, after its sources had failed.
	result.indexes = slices.DeleteFunc(slices.Clone(next.indexes), func(index uint32) bool {
		isStored, err := upload.AddStored(f.objects[index])
		result.err = errors.Join(result.err, err)
		return isStored
	})
	if result.err == nil && len(result.indexes) > 0 {
		f.receiveObjects(ctx, upload, &result)
	}
	result.err = errors.Join(result.err, upload.Commit())
	return result
}

// receiveObjects requests the objects of result, and removes from it those that it has stored.
func (f *fetch) receiveObjects(ctx context.Context, upload *holdings.Upload, result *outcome) {
	f.progress.DiskTaskCount.Add(-1)
	defer f.progress.DiskTaskCount.Add(1)
	offsets := upload.FindOffsets(result.indexes)
	ranges := make([]protocol.RelayRange, len(result.indexes))
	for position, index := range result.indexes {
		ranges[position] = protocol.RelayRange{ID: f.objects[index].ID, Start: offsets[index], End: f.objects[index].Size}
	}
	source, release := f.openRanges(ctx, result.source, ranges, result.countConnections())
	defer release()
	defer func() { _ = source.Close() }()
	body := bufio.NewReaderSize(source, receiveBufferSize)
	var err error
	for err == nil && len(result.indexes) > 0 {
		index := result.indexes[0]
		result.awaitedIndex.Store(index)
		if f.objects[index].Size > 0 { // Until a byte arrives, the received part of the object stays available to the publisher.
			_, err = body.Peek(1)
		}
		if err == nil {
			err = upload.Receive(f.objects[index], offsets[index], body)
		}
		if err == nil {
			result.indexes = result.indexes[1:]
		}
	}
	_, isSourceError := errors.AsType[sourceError](err)
	if result.isRefused = errors.Is(err, errRefused) || errors.Is(err, content.ErrMismatch); !result.isRefused && !isSourceError && !errors.Is(err, holdings.ErrPartLost) {
		result.err = err
	}
}
