package holdings

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

const (
	// maxPinCount bounds the unexpired pins.
	maxPinCount = 100_000
	// maxSampleCount random groups take a hard disk under a second.
	maxSampleCount = 16
)

// Upload stores the objects of one offer under its pin. It is not safe for concurrent use.
type Upload struct {
	*writer
	objects []content.Object
	// isAdded has the objects that a commit has covered, or that the next one covers.
	isAdded map[content.Object]bool
}

// CheckUploadSpace returns an error if there is no space for a further upload or its pin. It does no I/O.
func (g *ingester) CheckUploadSpace() error {
	if g.space.GetRepairBytes() == 0 {
		return fmt.Errorf("%w: availableBytes=0", objectstore.ErrFull)
	}
	if g.store.PinCount() >= maxPinCount {
		return fmt.Errorf("server has %d unexpired receipts, the limit; publish in larger batches", maxPinCount)
	}
	return nil
}

// CheckOwnCopy verifies the stored copy of object, which is no adopted file: a sample of it above [protocol.MaxFullyCheckedSize].
// It records a damaged one, so that repair begins.
func (g *ingester) CheckOwnCopy(object content.Object) (isIntact bool, _ error) {
	if object.Size > protocol.MaxFullyCheckedSize && !g.store.IsAdopted(object.ID) && hasIntactSample(g.store, object) {
		return true, nil
	}
	err := g.store.NewBatch().AddStored(object) // A batch without a new file needs no commit.
	if errors.Is(err, objectstore.ErrDamaged) {
		g.logFailure("record a lost object", g.losses.recordLoss(object.ID, err))
	}
	if objectstore.IsLost(err) {
		return false, nil
	}
	return err == nil, err
}

// hasIntactSample verifies the last group of object, and random ones, against its ID. No sample suffices
// for a file that something has written since it was stored: a faulty program can do that on every holder.
func hasIntactSample(store *objectstore.Store, object content.Object) bool {
	reader, err := store.Open(object)
	if err != nil {
		return false
	}
	defer func() { _ = reader.Close() }() // Read-only.
	if objectstore.IsWrittenAfterTree(reader) {
		return false
	}
	chunkCount := content.ChunkCount(object.Size)
	_, err = content.ProveChunk(reader, reader.Tree(), object.ID, object.Size, chunkCount-1)
	for count := min(maxSampleCount, object.Size/protocol.MaxFullyCheckedSize); count > 0 && err == nil; count-- {
		_, err = content.ProveChunk(reader, reader.Tree(), object.ID, object.Size, rand.Int64N(chunkCount))
	}
	return err == nil
}

// BeginUpload pins the objects of offer. The caller calls [Upload.Commit], also after an error, and then [Upload.Close].
func (g *ingester) BeginUpload(offer protocol.UploadOffer) *Upload {
	return &Upload{writer: g.newWriter(g.pins.pinOffer(offer)), objects: offer.Objects, isAdded: map[content.Object]bool{}}
}

// Fork returns an upload of the same offer for another goroutine. The caller commits it before it closes u, and does not close it.
func (u *Upload) Fork() *Upload {
	return &Upload{writer: u.ingester.newWriter(u.pin), objects: u.objects, isAdded: map[content.Object]bool{}}
}

// OpenUploaded has the contract of [objectstore.Store.OpenGrowing].
func (g *ingester) OpenUploaded(id content.ID) (backend.File, error) { return g.store.OpenGrowing(id) }

// Receive reads the bytes of object from offset on. It skips those of a stored object, which needs no space or sync.
func (u *Upload) Receive(object content.Object, offset int64, body io.Reader) error {
	isStored, err := u.AddStored(object)
	switch {
	case err != nil:
	case isStored:
		_, err = io.CopyN(io.Discard, body, object.Size-offset)
		err = convertEOF(object, err)
	case object.Size >= minResumableSize || offset > 0:
		err = u.addResumable(object, offset, body)
	default:
		err = u.add(object, body)
	}
	u.isAdded[object] = err == nil
	return err
}

// AddStored reports whether the store has an intact copy of object, which the next commit covers.
func (u *Upload) AddStored(object content.Object) (isStored bool, err error) {
	if u.isAdded[object] {
		return true, nil
	}
	err = u.batch.AddStored(object)
	if errors.Is(err, objectstore.ErrDamaged) {
		return false, u.ingester.losses.recordLoss(object.ID, err)
	}
	if errors.Is(err, objectstore.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// Renew reports whether each object has an own copy, by name and size. It replaces [Upload.AddStored]
// for objects that this process has checked and synced.
func (u *Upload) Renew() bool {
	for _, object := range u.objects {
		if isPresent, _ := u.ingester.store.Has(object); !isPresent || u.ingester.store.IsAdopted(object.ID) { // The full check reports an error.
			return false
		}
	}
	return true
}

// Commit returns nil once the pin and every added object are durable.
func (u *Upload) Commit() error { return u.commit() }

// FindOffsets returns, by index, the offsets at which interrupted writes of the missing objects continue.
func (u *Upload) FindOffsets(missing []uint32) map[uint32]int64 {
	return u.ingester.suspended.findOffsets(u.objects, missing)
}

// DiscardParts frees the space of all interrupted writes, also those of other uploads.
func (u *Upload) DiscardParts() { u.ingester.suspended.abortAll() }

// Close ends the upload. Its pin stays. Only with hasReceipt does it also keep the other objects of its
// shards: an upload that has failed for lack of space must not prevent the eviction that provides it.
func (u *Upload) Close(hasReceipt bool) {
	if hasReceipt {
		u.ingester.surplus.recordReceipt(u.objects)
	}
	u.pin.Close()
}

// convertEOF reports the end of the body inside object as unexpected.
func convertEOF(object content.Object, err error) error {
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("read object %s: %w", object.ID, io.ErrUnexpectedEOF)
	}
	return err
}
