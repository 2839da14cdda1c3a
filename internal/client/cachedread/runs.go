package cachedread

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/auditable-mirror-mesh/mirrormesh/client/model"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// The read-ahead of a reader is a factor times its recent bytes. See journal/content-cache.md.
const (
	// recentPeriod is the time constant with which bytes stop being recent. So a slow reader keeps little ahead.
	recentPeriod = 500 * time.Millisecond
	// wholeFileFactor is for a reader that began at the start of a file, or whose range names the bytes. One that began in
	// the middle, as at a column of a table, probably stops soon, and has partFactor.
	wholeFileFactor, partFactor = 8, 1
	// initialRangeBytes of a range are requested before its reader has shown its rate.
	initialRangeBytes = 8 * pieceBytes
	// maxReorderBytes is how far behind the end of its run a read may arrive.
	maxReorderBytes = 4 * pieceBytes
	// maxRunCount runs are tracked in each of maxTrackedFileCount files.
	maxRunCount, maxTrackedFileCount = 32, 1024
)

// recentBytes is a sum that decays exponentially.
type recentBytes struct {
	value     float64
	updatedAt time.Time
}

// addBytes returns the new sum.
func (b *recentBytes) addBytes(byteCount int64) int64 {
	now := time.Now()
	b.value, b.updatedAt = b.value*math.Exp(-now.Sub(b.updatedAt).Seconds()/recentPeriod.Seconds())+float64(byteCount), now
	return int64(b.value)
}

// run is a sequence of reads that advance through a file.
type run struct {
	// The bytes from start to end have been read, and those up to requestedEnd requested.
	start, end, requestedEnd int64
	recent                   recentBytes
	// isContinued is set once a second range has advanced the run. Only then is anything fetched beyond a range.
	isContinued bool
}

// runTracker fetches ahead of sequential reads within a file. It knows no reader, so any number may share a file or a run.
type runTracker struct {
	queue *prefetchQueue
	mutex sync.Mutex
	// files has the runs of each file, the most recent first.
	files *simplelru.LRU[content.ID, []*run]
}

func newRunTracker(queue *prefetchQueue) *runTracker {
	files, _ := simplelru.NewLRU[content.ID, []*run](maxTrackedFileCount, nil) // It fails only for a size below 1.
	return &runTracker{queue: queue, files: files}
}

// partRead is the part from offset to end of a range that goes on to rangeEnd.
type partRead struct {
	offset, end, rangeEnd int64
	// isToMemory means that the range's reader takes all of it at any rate.
	isFirst, isToMemory bool
}

// recordRead is called before part is read. t may be nil.
func (t *runTracker) recordRead(file model.File, part partRead) {
	if t == nil || file.Size <= maxWholeFileBytes {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.findRun(file.BLAKE3, part.offset)
	newBytes := max(0, part.end-max(current.end, part.offset))
	current.isContinued = current.isContinued || (part.isFirst && newBytes > 0 && current.end > current.start)
	current.end, current.requestedEnd = max(current.end, part.end), max(current.requestedEnd, part.end)
	recent := current.recent.addBytes(newBytes)
	window := wholeFileFactor * recent
	if part.isToMemory {
		window = math.MaxInt64
	} else if part.isFirst {
		window = initialRangeBytes
	}
	window = min(window, part.rangeEnd-current.end)
	if current.isContinued && current.start == 0 {
		window = max(window, wholeFileFactor*recent)
	} else if current.isContinued {
		window = max(window, partFactor*recent)
	}
	if window <= 0 {
		return
	}
	end := min(current.end+min(window, t.queue.getMaxAheadBytes()), file.Size)
	// Short reads would each add a short request. So the end moves in steps that grow with the window.
	if step := min(pieceBytes, int64(1)<<max(0, int(math.Log2(float64(window)))-1)); end < file.Size && end != part.rangeEnd {
		end -= end % step
	}
	current.requestedEnd = t.queue.prefetchRange(file, current.requestedEnd, end)
}

// findRun returns the longest run that a read at offset continues, or a new one.
func (t *runTracker) findRun(id content.ID, offset int64) (found *run) {
	runs, _ := t.files.Get(id)
	for _, other := range runs {
		if offset >= max(other.start, other.end-maxReorderBytes) && offset <= other.requestedEnd && (found == nil || other.start < found.start) {
			found = other
		}
	}
	if found == nil {
		found = &run{start: offset, end: offset}
	}
	runs = slices.DeleteFunc(runs, func(other *run) bool { return other == found })
	t.files.Add(id, slices.Insert(runs[:min(len(runs), maxRunCount-1)], 0, found))
	return found
}
