package objectstore

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/lowpriority"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

// Commit makes every added object durable under its final name, and empties the batch. After an
// error, each object is either absent or complete, and no temporary file remains.
// pin may be nil; otherwise it is durable before any name is, so a crash leaves no unpinned orphan.
func (b *Batch) Commit(pin *Pin) error {
	defer func() {
		for _, writes := range b.writes {
			writes.Close()
		}
		b.entries, b.writes = nil, map[*disk]*diskWrites{}
	}()
	err := b.syncDisks(func(writes *diskWrites) error { return writes.Sync(nil) })
	if pin != nil {
		err = errors.Join(err, pin.wait())
	}
	var cancelErr error
	var installed []stagedObject
	for _, staged := range b.entries {
		if err == nil {
			lowpriority.Yield()
			err = b.store.install(staged, b.writes[staged.disk])
		}
		if err == nil {
			installed = append(installed, staged)
		} else {
			b.store.discard(staged)
		}
		if errors.Is(err, ErrCancelled) {
			cancelErr, err = err, nil // The other objects are still needed.
		}
	}
	if err == nil {
		err = b.syncDisks(func(writes *diskWrites) error {
			return writes.Sync(slices.Concat(writes.existingPaths, writes.finalPaths), writes.existingPaths...)
		})
	}
	for index := 0; err == nil && index < len(installed); index++ {
		b.store.deleteOtherCopies(installed[index])
	}
	if err == nil && pin != nil && pin.outageCount != b.store.Disks.outageCount.Load() {
		err = fmt.Errorf("%w, and may have had objects of this upload", backend.ErrUnmounted)
	}
	if err := cmp.Or(err, cancelErr); err != nil {
		return fmt.Errorf("commit %d objects: %w", len(b.entries), markFull(err))
	}
	return nil
}

// syncDisks runs sync on all disks of the batch at once.
func (b *Batch) syncDisks(sync func(*diskWrites) error) error {
	var group errgroup.Group
	for _, writes := range b.writes {
		group.Go(func() error { return sync(writes) })
	}
	return group.Wait()
}

// install renames the files of staged. The tree goes first, so that a reader of the object finds it.
func (s *Store) install(staged stagedObject, writes *diskWrites) error {
	id, d := staged.object.ID, staged.disk
	s.prefixLocks[id[0]].Lock()
	defer s.prefixLocks[id[0]].Unlock()
	if err := staged.checkCancelled(); err != nil {
		return err
	}
	if d.drain.Load() != nil {
		return fmt.Errorf("object %s: %w, because disk %s is being drained", id, ErrCancelled, d.directory)
	}
	if staged.source != nil {
		if _, err := staged.source.Lstat(formatPath(objectsName, id)); err != nil { // A copy must not undo a deletion.
			return fmt.Errorf("object %s: %w: %w", id, ErrCancelled, err)
		}
	}
	if staged.treePath != "" {
		writes.finalPaths = append(writes.finalPaths, formatPath(treesName, id))
		if err := d.replace(id, staged.treePath, formatPath(treesName, id), content.TreeSize(staged.object.Size)); err != nil {
			return err
		}
	}
	writes.finalPaths = append(writes.finalPaths, formatPath(objectsName, id))
	if err := d.replace(id, staged.dataPath, formatPath(objectsName, id), staged.object.Size); err != nil {
		return err
	}
	if staged.recordPath != "" {
		_ = d.Remove(staged.recordPath) // The next start deletes what remains.
	}
	s.unmovable.Delete(id)
	s.release(staged)
	return nil
}

// discard deletes the temporary files of staged and releases its reservation.
func (s *Store) discard(staged stagedObject) {
	for _, path := range staged.listPaths() {
		_ = staged.disk.Remove(path) // The next start deletes what remains.
	}
	s.release(staged)
}

func (s *Store) release(staged stagedObject) {
	s.staged.Delete(staged.dataPath)
	s.stagedPaths.CompareAndDelete(staged.object.ID, staged.dataPath)
	staged.disk.partPaths.Delete(staged.dataPath)
	staged.disk.space.reservedBytes.Add(-Footprint(staged.object.Size))
}

// deleteOtherCopies deletes the quarantined copies of a durable object, and its files on other disks.
func (s *Store) deleteOtherCopies(installed stagedObject) {
	id := installed.object.ID
	s.prefixLocks[id[0]].Lock()
	defer s.prefixLocks[id[0]].Unlock()
	for _, d := range s.Disks.rank(id[0]) {
		for _, kind := range fileKinds {
			if d.lacksPrefix[id[0]].Load() || (d == installed.disk && kind != quarantineName) {
				continue
			}
			otherInfo, err := d.Lstat(formatPath(kind, id))
			if err != nil {
				continue
			}
			// Since the commit, a failed read may have quarantined the new copy, or another commit may have deleted it.
			// Since the last probe, a mount may have made both directories the same.
			if info, err := installed.disk.Lstat(formatPath(objectsName, id)); err != nil || os.SameFile(info, otherInfo) {
				return
			}
			s.Disks.moveCounts[id[0]].Add(1)
			_ = d.unlink(kind, id) // A copy that remains only takes space.
		}
	}
}
