package holdings

import (
	"cmp"
	"errors"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

const (
	// minResumableSize is the size from which an interrupted object is kept.
	minResumableSize = 8 << 20
	// maxSuspendedCount bounds the interrupted objects. Each holds a goroutine, two files and its reserved space.
	maxSuspendedCount = 64
)

var errUploadAbandoned = errors.New("the interrupted upload was not resumed")

// incomingObject is a large object whose write runs on its own goroutine. It outlasts the request
// that started it, with its open files and hash states, so another request can continue it.
type incomingObject struct {
	batch *objectstore.Batch
	input *io.PipeWriter
	// done is closed when the write has ended with err.
	done chan struct{}
	err  error

	// offset is the number of bytes written to input.
	offset      int64
	startEpoch  uint64
	suspendedAt time.Time
}

func (s *Service) startIncomingObject(object content.Object, lastValidEpoch uint64) *incomingObject {
	output, input := io.Pipe()
	incoming := &incomingObject{batch: s.store.NewBatch(), input: input, done: make(chan struct{}), startEpoch: s.getLedgerEpoch()}
	incoming.batch.LastValidEpoch = lastValidEpoch
	go func() {
		incoming.err = incoming.batch.Add(object, output)
		close(incoming.done)
		output.CloseWithError(incoming.err)
	}()
	return incoming
}

// abort ends an incomplete write, which deletes its files and releases its space.
func (o *incomingObject) abort() {
	o.input.CloseWithError(errUploadAbandoned)
	<-o.done
	_ = o.batch.Commit(nil) // It has no object, so this only closes its descriptors.
}

// suspendedObjects holds the incoming objects that no request is writing. The zero value is usable.
type suspendedObjects struct {
	mutex   sync.Mutex
	objects map[content.Object]*incomingObject
	// isClosed is set once the service has stopped, after which nothing would release an object.
	isClosed bool
	// reservedBytes is the space of objects.
	reservedBytes atomic.Int64
}

// unlock updates reservedBytes and releases the mutex.
func (t *suspendedObjects) unlock() {
	var byteCount int64
	for object := range t.objects {
		byteCount += objectstore.Footprint(object.Size)
	}
	t.reservedBytes.Store(byteCount)
	t.mutex.Unlock()
}

// suspend keeps incoming unless it is empty, or a longer prefix of object is kept. At the limit it evicts the shortest.
func (t *suspendedObjects) suspend(object content.Object, incoming *incomingObject) {
	if incoming.offset == 0 {
		incoming.abort() // Its write may still be reclaiming space, which takes the mutex.
		return
	}
	t.mutex.Lock()
	defer t.unlock()
	previous := t.objects[object]
	if t.isClosed || (previous != nil && previous.offset >= incoming.offset) {
		incoming.abort()
		return
	}
	if previous != nil {
		previous.abort()
	}
	if t.objects == nil {
		t.objects = map[content.Object]*incomingObject{}
	}
	incoming.suspendedAt = time.Now()
	t.objects[object] = incoming
	if len(t.objects) > maxSuspendedCount {
		shortest := slices.MinFunc(slices.Collect(maps.Keys(t.objects)), func(left, right content.Object) int {
			return cmp.Compare(t.objects[left].offset, t.objects[right].offset)
		})
		t.objects[shortest].abort()
		delete(t.objects, shortest)
	}
}

// take removes and returns the incoming object, or nil.
func (t *suspendedObjects) take(object content.Object) *incomingObject {
	t.mutex.Lock()
	defer t.unlock()
	incoming := t.objects[object]
	delete(t.objects, object)
	return incoming
}

// findOffsets returns the value of [protocol.UploadResult.Offsets].
func (t *suspendedObjects) findOffsets(objects []content.Object, missing []uint32) map[uint32]int64 {
	t.mutex.Lock()
	defer t.unlock()
	offsets := map[uint32]int64{}
	for _, index := range missing {
		if incoming := t.objects[objects[index]]; incoming != nil {
			offsets[index] = incoming.offset
		}
	}
	return offsets
}

func (t *suspendedObjects) abortIf(isObsolete func(content.Object, *incomingObject) bool) {
	t.mutex.Lock()
	defer t.unlock()
	for object, incoming := range t.objects {
		if isObsolete(object, incoming) {
			incoming.abort()
			delete(t.objects, object)
		}
	}
}

func (t *suspendedObjects) abortAll() {
	t.abortIf(func(content.Object, *incomingObject) bool { return true })
}

// close aborts every object, and each one that is suspended later.
func (t *suspendedObjects) close() {
	t.mutex.Lock()
	t.isClosed = true
	t.unlock()
	t.abortAll()
}

// isAbandoned reports whether a suspended object is too old, uses space that is needed, or was
// certified without this server, so that its publisher will not return.
func (s *Service) isAbandoned(object content.Object, incoming *incomingObject) bool {
	record, _, _ := s.config.Ledger.LookupID(object.ID) // After an error the other conditions decide.
	return record.AddedEpoch > incoming.startEpoch || time.Since(incoming.suspendedAt) > s.getOrphanRetention() || s.store.Usage().AvailableBytes == 0
}

// addResumable stores object from body, which starts at offset. If body fails, the bytes received
// until then are kept for a later call.
func (w *writer) addResumable(object content.Object, offset int64, body io.Reader) error {
	if err := w.commit(); err != nil {
		return err
	}
	suspended := &w.service.suspended
	incoming := suspended.take(object)
	if incoming != nil && incoming.offset != offset {
		incoming.abort()
		incoming = nil
	}
	if incoming == nil && offset > 0 {
		return newUploadError(http.StatusConflict, "this server no longer has object %s up to offset=%d", object.ID, offset)
	}
	if incoming == nil {
		incoming = w.service.startIncomingObject(object, w.pin.LastValidEpoch())
	}
	byteCount, err := io.CopyN(incoming.input, body, object.Size-offset)
	incoming.offset += byteCount
	if err != nil {
		select {
		case <-incoming.done: // The write failed, not the body.
		default:
			suspended.suspend(object, incoming)
			return convertEOF(object, err)
		}
	}
	<-incoming.done
	w.batch = incoming.batch
	w.batch.LastValidEpoch = w.pin.LastValidEpoch()
	if incoming.err != nil {
		return incoming.err
	}
	w.service.recordUpload(object.ID)
	w.ids = append(w.ids, object.ID)
	w.byteCount += object.Size
	return w.commit()
}
