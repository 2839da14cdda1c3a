package holdings

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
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

// ErrPartLost is wrapped by the error for a resumed write whose earlier bytes are gone or damaged.
var ErrPartLost = errors.New("the upload cannot be resumed")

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
	// isLate means that the write began after the service stopped.
	isLate bool
	// stopCause is the argument of stop.
	stopCause atomic.Pointer[error]
}

// newIncomingObject also returns the reader of the object's input.
func (g *ingester) newIncomingObject(lastValidEpoch uint64) (*incomingObject, *io.PipeReader) {
	output, input := io.Pipe()
	incoming := &incomingObject{batch: g.store.NewBatch(), input: input, done: make(chan struct{}), startEpoch: g.getLedgerEpoch(), isLate: g.suspended.isClosed.Load()}
	incoming.batch.LastValidEpoch = lastValidEpoch
	return incoming, output
}

func (g *ingester) startIncomingObject(object content.Object, lastValidEpoch uint64) *incomingObject {
	incoming, output := g.newIncomingObject(lastValidEpoch)
	go incoming.write(object, output, objectstore.Part{}, output)
	return incoming
}

// write stores source, which is the bytes of restored and then those of output.
func (o *incomingObject) write(object content.Object, source io.Reader, restored objectstore.Part, output *io.PipeReader) {
	o.err = o.batch.AddResumable(object, source, restored)
	close(o.done)
	output.CloseWithError(o.err)
}

// abort ends an incomplete write, which deletes its files and releases its space.
func (o *incomingObject) abort() { o.stop(errUploadAbandoned) }

// stop ends an incomplete write. With [objectstore.ErrSuspended], its bytes stay on the disk for the next start.
func (o *incomingObject) stop(cause error) {
	o.stopCause.Store(&cause)
	o.input.CloseWithError(cause)
	<-o.done
	_ = o.batch.Commit(nil) // It has no object, so this only closes its descriptors.
}

// suspendedObjects holds the incoming objects that no request is writing. The zero value is usable.
type suspendedObjects struct {
	mutex   sync.Mutex
	objects map[content.Object]*incomingObject
	// isClosed is set once the service has stopped, after which nothing would release an object.
	isClosed atomic.Bool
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
	if incoming.offset == 0 || incoming.isLate {
		incoming.abort() // Its write may still be reclaiming space, which takes the mutex.
		return
	}
	t.mutex.Lock()
	defer t.unlock()
	if t.isClosed.Load() {
		incoming.stop(objectstore.ErrSuspended)
		return
	}
	previous := t.objects[object]
	if previous != nil && previous.offset >= incoming.offset {
		incoming.abort()
		return
	}
	if previous != nil {
		previous.abort()
	}
	if t.objects == nil {
		t.objects = map[content.Object]*incomingObject{}
	}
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

// close leaves every object to the next start, and each one that is suspended later.
func (t *suspendedObjects) close() {
	t.mutex.Lock()
	defer t.unlock()
	t.isClosed.Store(true)
	for _, incoming := range t.objects {
		incoming.stop(objectstore.ErrSuspended)
	}
	clear(t.objects)
}

// isAbandoned reports whether a suspended object is too old, uses space that is needed, or was
// certified without this server, so that its publisher will not return.
func (g *ingester) isAbandoned(object content.Object, incoming *incomingObject) bool {
	record, _, _ := g.config.Ledger.LookupID(object.ID) // After an error the other conditions decide.
	return record.AddedEpoch > incoming.startEpoch || time.Since(incoming.suspendedAt) > g.getOrphanRetention() || g.store.Usage().AvailableBytes == 0
}

// addResumable stores object from body, which starts at offset. If body fails, the bytes received
// until then are kept for a later call.
func (w *writer) addResumable(object content.Object, offset int64, body io.Reader) error {
	if err := w.commit(); err != nil {
		return err
	}
	suspended := w.ingester.suspended
	incoming := suspended.take(object)
	if incoming != nil && incoming.offset != offset {
		incoming.abort()
		incoming = nil
	}
	if incoming == nil && offset > 0 {
		return fmt.Errorf("%w: this server no longer has object %s up to offset=%d", ErrPartLost, object.ID, offset)
	}
	if incoming == nil {
		incoming = w.ingester.startIncomingObject(object, w.pin.LastValidEpoch())
	}
	byteCount, err := io.CopyN(incoming.input, body, object.Size-offset)
	incoming.offset += byteCount
	if err != nil {
		select {
		case <-incoming.done: // The write failed, not the body.
		default:
			incoming.suspendedAt = time.Now()
			suspended.suspend(object, incoming)
			return convertEOF(object, err)
		}
	}
	<-incoming.done
	w.batch = incoming.batch
	w.batch.LastValidEpoch = w.pin.LastValidEpoch()
	if offset > 0 && errors.Is(incoming.err, content.ErrMismatch) { // A power loss may have damaged the part, or a relay may have falsified it.
		return fmt.Errorf("%w: object %s does not match its hashes after it was resumed at offset=%d", ErrPartLost, object.ID, offset)
	}
	if incoming.err != nil {
		return incoming.err
	}
	w.ids = append(w.ids, object.ID)
	w.byteCount += object.Size
	return w.commit()
}
