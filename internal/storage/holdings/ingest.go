package holdings

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

const (
	// A batch is committed at either bound, so that a crash loses little of a long transfer.
	maxBatchObjectCount = 2048
	maxBatchBytes       = 256 << 20
)

// ingester writes the objects of uploads and repairs.
type ingester struct {
	*environment
	inventory *inventoryKeeper
	pins      pinKeeper
	suspended *suspendedObjects
	losses    *lossTracker
	surplus   *surplusTable
	space     *spaceMonitor
	collector *collector
	evictor   *evictor
}

// Store reads each object from what open returns, checks it, and commits in batches. It goes on
// past an object that fails, keeps those that succeed, and returns the first error. That wraps
// [objectstore.ErrFull] if there was no space. Calls may run concurrently.
func (g *ingester) Store(ctx context.Context, objects iter.Seq[content.Object], open func(content.Object) (io.ReadCloser, error)) error {
	writer := g.newWriter(nil)
	var firstErr error
	stopErr := ctx.Err() // It is an error only if an object remains.
	for object := range objects {
		if stopErr != nil {
			firstErr = cmp.Or(firstErr, stopErr)
			break
		}
		err := g.storeObject(writer, object, open)
		firstErr = cmp.Or(firstErr, err)
		if errors.Is(err, objectstore.ErrFull) {
			g.space.recordAllocationFailure(objectstore.Footprint(object.Size), err)
		}
		stopErr = ctx.Err()
		// A copy that has begun may use the margin of a full server, since an incomplete one counts for nothing.
		if err != nil && g.space.IsFull() {
			stopErr = objectstore.ErrFull
		}
	}
	commitErr := writer.commit()
	if errors.Is(commitErr, objectstore.ErrFull) {
		g.space.recordAllocationFailure(objectstore.Footprint(0), commitErr)
	}
	return errors.Join(firstErr, commitErr)
}

func (g *ingester) storeObject(writer *writer, object content.Object, open func(content.Object) (io.ReadCloser, error)) error {
	source, err := open(object)
	if err != nil {
		return fmt.Errorf("fetch object %s: %w", object.ID, err)
	}
	defer func() { _ = source.Close() }() // The bytes are checked, so its error adds nothing.
	if g.mustRepairInPlace(object) {
		return g.repairInPlace(object, source)
	}
	return writer.add(object, source)
}

// mustRepairInPlace reports whether a second copy of object does not fit beside its quarantined one.
func (g *ingester) mustRepairInPlace(object content.Object) bool {
	return objectstore.Footprint(object.Size) > g.store.Usage().GetMaxObjectBytes() && g.store.MeasureQuarantined(object) > 0
}

func (g *ingester) repairInPlace(object content.Object, source io.Reader) error {
	defer g.collector.deletePurgedWrites(object.ID)
	if err := g.store.RepairInPlace(object, source); err != nil {
		return err
	}
	g.metrics.storedObjects.Inc()
	g.inventory.update(func(*claims) { g.losses.recordStored(object.ID) })
	g.inventory.scanTrigger.fire()
	return nil
}

// writer commits objects in bounded batches and enters them in the claims.
type writer struct {
	ingester  *ingester
	pin       *objectstore.Pin // Nil for a repair, whose objects are live already.
	batch     *objectstore.Batch
	ids       []content.ID
	byteCount int64
}

func (g *ingester) newWriter(pin *objectstore.Pin) *writer {
	_ = g.store.RefreshSpace() // The write that follows reports a disk error.
	w := &writer{ingester: g, pin: pin, batch: g.store.NewBatch()}
	if pin != nil {
		w.batch.LastValidEpoch = pin.LastValidEpoch()
	}
	return w
}

func (w *writer) add(object content.Object, data io.Reader) error {
	if err := w.batch.Add(object, data); err != nil {
		return err
	}
	w.ids, w.byteCount = append(w.ids, object.ID), w.byteCount+object.Size
	if len(w.ids) >= maxBatchObjectCount || w.byteCount >= maxBatchBytes {
		return w.commit()
	}
	return nil
}

func (w *writer) commit() error {
	ids, byteCount, g := w.ids, w.byteCount, w.ingester
	w.ids, w.byteCount = nil, 0
	defer g.collector.deletePurgedWrites(ids...) // A failed commit may have stored some of them.
	if err := w.batch.Commit(w.pin); err != nil {
		return err
	}
	g.metrics.storedObjects.Add(float64(len(ids)))
	g.metrics.storedBytes.Add(float64(byteCount))
	g.inventory.update(func(*claims) {
		for _, id := range ids {
			g.losses.recordStored(id)
		}
	})
	_ = g.store.RefreshSpace() // The last value stays in effect.
	g.logFailure("evict surplus copies", g.evictor.restoreSpareSpace())
	g.inventory.scanTrigger.fire()
	return nil
}
