package objectstore

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

// Batch writes objects that become durable together, in two sync rounds: one for their
// contents and one for their names. It is not safe for concurrent use.
type Batch struct {
	store   *Store
	writes  backend.Writer
	entries []stagedObject
	// existingPaths are the files that [Batch.AddStored] found.
	existingPaths []string
	// LastValidEpoch is that of the upload that writes the batch, or 0. [Store.CancelWrites] reports it.
	LastValidEpoch uint64
}

// stagedObject is a checked object in temporary files, for which space is reserved.
type stagedObject struct {
	object             content.Object
	dataPath, treePath string
	lastValidEpoch     uint64
	isCancelled        *atomic.Bool
	// recordPath is set for a resumable write. isSuspended means that its file and that of dataPath outlast the write.
	recordPath  string
	isSuspended bool
	// isRestored means that dataPath is the existing file of a [Part].
	isRestored bool
}

// NewBatch returns an empty batch. The caller ends it with [Batch.Commit].
func (s *Store) NewBatch() *Batch { return &Batch{store: s, writes: s.disk.NewWriter()} }

// Add reads exactly object.Size bytes from data, in constant memory, into a temporary file.
// The error wraps [content.ErrMismatch] if either hash differs, [io.ErrUnexpectedEOF] if data is
// short, and [ErrFull] if there is no space. An error leaves the rest of the batch intact.
func (b *Batch) Add(object content.Object, data io.Reader) error { return b.add(object, data, nil, "") }

// add takes a record for a resumable write, and otherwise nil. restoredPath is that of a [Part], or empty.
func (b *Batch) add(object content.Object, data io.Reader, record *partRecord, restoredPath string) error {
	err := object.Validate()
	if err == nil {
		err = b.store.reserveObject(b.writes, object)
	}
	if err != nil {
		b.store.DeletePart(Part{path: restoredPath})
		return fmt.Errorf("store object %s: %w", object.ID, err)
	}
	staged := stagedObject{
		object: object, dataPath: cmp.Or(restoredPath, newTemporaryPath()), isRestored: restoredPath != "",
		lastValidEpoch: b.LastValidEpoch, isCancelled: new(atomic.Bool),
	}
	write := writeSmall
	if object.Size > maxTreelessSize {
		staged.treePath, write = newTemporaryPath(), writeLarge
	}
	if record != nil {
		staged.recordPath = staged.dataPath + partSuffix
		b.store.partPaths.Store(staged.dataPath, true)
		b.store.savePartRecord(staged.dataPath, record)
	}
	b.store.registerStaged(staged)
	if err := cmp.Or(write(b.writes, staged, cancellableReader{data, staged}), staged.checkCancelled()); err != nil {
		staged.isSuspended = record != nil && errors.Is(err, ErrSuspended)
		b.store.discard(staged)
		return fmt.Errorf("store object %s: %w", object.ID, markFull(err))
	}
	b.entries = append(b.entries, staged)
	return nil
}

// AddStored adds the store's existing copy of object, after checking its size and both hashes.
// An adopted file does not qualify, since its owner may delete it. If there is no such copy,
// [IsLost] is true of the error; if object misdescribes an intact copy, it wraps [content.ErrMismatch].
func (b *Batch) AddStored(object content.Object) error {
	path := formatPath(objectsName, object.ID)
	if info, err := b.store.disk.Lstat(path); err != nil {
		return b.store.classifyReadError(err)
	} else if !info.Mode().IsRegular() {
		return ErrNotFound
	}
	sha256Hash := sha256.New()
	size, err := b.store.Check(object.ID, sha256Hash)
	if err != nil {
		return err
	}
	actual := content.Object{ID: object.ID, SHA256: [32]byte(sha256Hash.Sum(nil)), Size: size}
	if err := compareObjects(actual, object); err != nil {
		return fmt.Errorf("store object %s: %w", object.ID, err)
	}
	// A process that crashed, or a commit that failed, may have left these names unsynced, and an
	// operator who copied the file here its bytes too.
	b.existingPaths = append(b.existingPaths, path)
	if size > maxTreelessSize {
		b.existingPaths = append(b.existingPaths, formatPath(treesName, object.ID))
	}
	return nil
}

func compareObjects(actual, expected content.Object) error {
	if actual != expected {
		return fmt.Errorf("%w: bytes have blake3=%s sha256=%s size=%d, expected sha256=%s size=%d",
			content.ErrMismatch, actual.ID, actual.SHA256, actual.Size, expected.SHA256, expected.Size)
	}
	return nil
}

func markFull(err error) error {
	if durable.IsDiskFull(err) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// discard deletes the temporary files of staged and releases its reservation.
func (s *Store) discard(staged stagedObject) {
	s.unregisterStaged(staged)
	for _, path := range staged.listPaths() {
		_ = s.disk.Remove(path) // The next start deletes what remains.
	}
	s.space.reservedBytes.Add(-Footprint(staged.object.Size))
}

// listPaths returns the temporary files to delete when the write ends without a commit.
func (o stagedObject) listPaths() []string {
	paths := []string{o.dataPath, o.treePath, o.recordPath}
	if o.isSuspended {
		paths = []string{o.treePath}
	}
	return slices.DeleteFunc(paths, func(path string) bool { return path == "" })
}

// Commit makes every added object durable under its final name, and empties the batch. After an
// error, each object is either absent or complete, and no temporary file remains.
// pin may be nil; otherwise it is durable before any name is, so a crash leaves no unpinned orphan.
func (b *Batch) Commit(pin *Pin) error {
	entries, existingPaths, finalPaths := b.entries, slices.Clone(b.existingPaths), b.existingPaths
	b.entries, b.existingPaths = nil, nil
	defer b.writes.Close()
	err := b.writes.Sync(nil)
	if pin != nil {
		err = errors.Join(err, pin.wait())
	}
	var cancelErr error
	for _, staged := range entries {
		if err == nil {
			finalPaths, err = b.store.install(staged, finalPaths)
		}
		if err != nil {
			b.store.discard(staged)
		}
		if errors.Is(err, ErrCancelled) {
			cancelErr, err = err, nil // The other objects are still needed.
		}
	}
	if err == nil {
		err = cmp.Or(b.writes.Sync(finalPaths, existingPaths...), cancelErr)
	}
	if err != nil {
		return fmt.Errorf("commit %d objects: %w", len(entries), markFull(err))
	}
	for _, staged := range entries {
		b.store.deleteQuarantined(staged.object.ID)
	}
	return nil
}

// install renames the files of staged and appends their new paths. The tree goes first, so that
// a reader of the object finds it.
func (s *Store) install(staged stagedObject, finalPaths []string) ([]string, error) {
	id := staged.object.ID
	s.prefixLocks[id[0]].Lock()
	defer s.prefixLocks[id[0]].Unlock()
	if err := staged.checkCancelled(); err != nil {
		return finalPaths, err
	}
	if staged.treePath != "" {
		finalPaths = append(finalPaths, formatPath(treesName, id))
		if err := s.replace(id, staged.treePath, finalPaths[len(finalPaths)-1], content.TreeSize(staged.object.Size)); err != nil {
			return nil, err
		}
	}
	path := formatPath(objectsName, id)
	if err := s.replace(id, staged.dataPath, path, staged.object.Size); err != nil {
		return nil, err
	}
	if staged.recordPath != "" {
		_ = s.disk.Remove(staged.recordPath) // The next start deletes what remains.
	}
	s.unregisterStaged(staged)
	s.unmovable.Delete(id)
	s.space.reservedBytes.Add(-Footprint(staged.object.Size))
	return append(finalPaths, path), nil
}

// deleteQuarantined deletes the damaged copy of id, once an intact one is durable.
func (s *Store) deleteQuarantined(id content.ID) {
	s.prefixLocks[id[0]].Lock()
	defer s.prefixLocks[id[0]].Unlock()
	// Since the commit, a failed read may have quarantined the intact copy.
	if _, err := s.disk.Lstat(formatPath(quarantineName, id)); err != nil {
		return
	}
	if _, err := s.disk.Lstat(formatPath(objectsName, id)); err == nil {
		_ = s.unlink(quarantineName, id) // A copy that remains only takes space.
	}
}
