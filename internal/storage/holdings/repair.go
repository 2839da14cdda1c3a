package holdings

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

const (
	// A batch is committed at either bound, so that a crash loses little of a long transfer.
	maxBatchObjectCount = 2048
	maxBatchBytes       = 256 << 20
)

// SetAssignedShards names the shards to hold. Each is claimed as soon as it is complete. A shard
// that is no longer assigned stays claimed, and keeps needing its new objects, until
// [Service.SetReleasableShards] names it: it may be the only complete copy.
func (s *Service) SetAssignedShards(assigned attestation.ShardSet) {
	s.inventory.update(func(c *claims) {
		for shard := range uint32(len(c.shards)) {
			c.assign(shard, assigned.Contains(shard))
		}
		maps.DeleteFunc(s.loadedRetractionTimes, func(shard uint32, _ int64) bool { return assigned.Contains(shard) })
		for shard := range s.surplus {
			if c.has(shard, isAssigned) {
				delete(s.surplus, shard)
			}
		}
	})
	s.inventory.scanTrigger.fire()
}

// IncompleteShards returns, in ascending order, the assigned or claimed shards that are known to
// lack objects. It does no I/O. It is empty until the adopted trees have been read.
func (s *Service) IncompleteShards() (shards []uint32) {
	if s.isAdopting.Load() {
		return nil
	}
	s.withLock(func() { shards = s.inventory.claims.listShards(s.inventory.claims.lacksObjects) })
	return shards
}

// MissingObjects scans shard and returns up to limit of the live objects that the store lacks and has
// the space for. If there are none and the shard is assigned, it is claimed before the call returns.
func (s *Service) MissingObjects(shard uint32, limit int) ([]content.Object, error) {
	if int(shard) >= s.config.Policy.ShardCount() {
		return nil, fmt.Errorf("list missing objects: shard=%d must be less than %d", shard, s.config.Policy.ShardCount())
	}
	objects, wasCovered, err := s.inventory.scanShard(shard, limit)
	s.inventory.announce()
	if wasCovered {
		s.requestClaimScan()
	}
	return objects, err
}

// HasSkippedObjects reports whether the last [Service.MissingObjects] of shard left out an object for its size.
func (s *Service) HasSkippedObjects(shard uint32) (hasSkipped bool) {
	s.withLock(func() { hasSkipped = s.inventory.claims.skipped[shard] })
	return hasSkipped
}

// MeasureMissing returns the space of the objects that scans have found missing in a claimed shard. It does no I/O.
func (s *Service) MeasureMissing(shard uint32) (byteCount int64) {
	s.withLock(func() {
		for _, object := range cmp.Or(s.inventory.claims.shortfalls[shard], &shortfall{}).objects {
			byteCount += object.byteCount
		}
	})
	return byteCount
}

// ListLostObjects returns the missing objects of claimed shards that this server has held, and while it is full or draining,
// the quarantined ones of any shard. It may repeat an ID. It does no I/O.
func (s *Service) ListLostObjects() (ids []content.ID) {
	if s.isAdopting.Load() {
		return nil
	}
	s.withLock(func() {
		ids = slices.Collect(maps.Keys(s.quarantinedIDs))
		for _, lacked := range s.inventory.claims.shortfalls {
			for id, object := range lacked.objects {
				if object.isLost {
					ids = append(ids, id)
				}
			}
		}
	})
	return ids
}

// Store reads each object from what open returns, checks it, and commits in batches. It goes on
// past an object that fails, keeps those that succeed, and returns the first error. That wraps
// [objectstore.ErrFull] if there was no space. Calls may run concurrently.
func (s *Service) Store(ctx context.Context, objects iter.Seq[content.Object], open func(content.Object) (io.ReadCloser, error)) error {
	writer := s.newWriter(nil)
	var firstErr error
	stopErr := ctx.Err() // It is an error only if an object remains.
	for object := range objects {
		if stopErr != nil {
			firstErr = cmp.Or(firstErr, stopErr)
			break
		}
		err := s.storeObject(writer, object, open)
		firstErr = cmp.Or(firstErr, err)
		if errors.Is(err, objectstore.ErrFull) {
			s.recordAllocationFailure(objectstore.Footprint(object.Size), err)
		}
		stopErr = ctx.Err()
		// A copy that has begun may use the margin of a full server, since an incomplete one counts for nothing.
		if err != nil && s.IsFull() {
			stopErr = objectstore.ErrFull
		}
	}
	commitErr := writer.commit()
	if errors.Is(commitErr, objectstore.ErrFull) {
		s.recordAllocationFailure(objectstore.Footprint(0), commitErr)
	}
	return errors.Join(firstErr, commitErr)
}

func (s *Service) storeObject(writer *writer, object content.Object, open func(content.Object) (io.ReadCloser, error)) error {
	source, err := open(object)
	if err != nil {
		return fmt.Errorf("fetch object %s: %w", object.ID, err)
	}
	defer func() { _ = source.Close() }() // The bytes are checked, so its error adds nothing.
	if s.mustRepairInPlace(object) {
		return s.repairInPlace(object, source)
	}
	return writer.add(object, source)
}

// mustRepairInPlace reports whether a second copy of object does not fit beside its quarantined one.
func (s *Service) mustRepairInPlace(object content.Object) bool {
	return objectstore.Footprint(object.Size) > s.store.Usage().AvailableBytes && s.store.MeasureQuarantined(object) > 0
}

func (s *Service) repairInPlace(object content.Object, source io.Reader) error {
	defer s.collector.deletePurgedWrites(object.ID)
	if err := s.store.RepairInPlace(object, source); err != nil {
		return err
	}
	s.metrics.storedObjects.Inc()
	s.inventory.update(func(*claims) { s.recordStored(object.ID) })
	s.inventory.scanTrigger.fire()
	return nil
}

// recordStored enters an object that was just renamed to its final name. The caller holds the mutex.
func (s *Service) recordStored(id content.ID) {
	s.inventory.recordStored(id)
	delete(s.quarantinedIDs, id)
}

// writer commits objects in bounded batches and enters them in the claims.
type writer struct {
	service   *Service
	pin       *objectstore.Pin // Nil for a repair, whose objects are live already.
	batch     *objectstore.Batch
	ids       []content.ID
	byteCount int64
}

func (s *Service) newWriter(pin *objectstore.Pin) *writer {
	_ = s.store.RefreshSpace() // The write that follows reports a disk error.
	w := &writer{service: s, pin: pin, batch: s.store.NewBatch()}
	if pin != nil {
		w.batch.LastValidEpoch = pin.LastValidEpoch()
	}
	return w
}

func (w *writer) add(object content.Object, data io.Reader) error {
	if w.pin != nil {
		w.service.recordUpload(object.ID)
	}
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
	ids, byteCount, s := w.ids, w.byteCount, w.service
	w.ids, w.byteCount = nil, 0
	defer s.collector.deletePurgedWrites(ids...) // A failed commit may have stored some of them.
	if err := w.batch.Commit(w.pin); err != nil {
		return err
	}
	s.metrics.storedObjects.Add(float64(len(ids)))
	s.metrics.storedBytes.Add(float64(byteCount))
	s.inventory.update(func(*claims) {
		for _, id := range ids {
			s.recordStored(id)
		}
	})
	_ = s.store.RefreshSpace() // The last value stays in effect.
	s.logFailure("evict surplus copies", s.restoreSpareSpace())
	s.inventory.scanTrigger.fire()
	return nil
}
