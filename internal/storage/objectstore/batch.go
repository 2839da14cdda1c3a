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
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/lowpriority"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

// Batch writes objects that become durable together, in two sync rounds: one for their
// contents and one for their names. It is not safe for concurrent use.
type Batch struct {
	store   *Store
	writes  map[*disk]*diskWrites
	entries []stagedObject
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
	// disk has the files. source is set for a copy from another disk, whose SHA-256 is unknown.
	disk, source *disk
}

// diskWrites is the part of a batch on one disk.
type diskWrites struct {
	backend.Writer
	// existingPaths are the files that [Batch.AddStored] found, and finalPaths those that the commit has renamed.
	existingPaths, finalPaths []string
}

// NewBatch returns an empty batch. The caller ends it with [Batch.Commit].
func (s *Store) NewBatch() *Batch { return &Batch{store: s, writes: map[*disk]*diskWrites{}} }

func (b *Batch) getWrites(d *disk) *diskWrites {
	if b.writes[d] == nil {
		b.writes[d] = &diskWrites{Writer: d.NewWriter()}
	}
	return b.writes[d]
}

// Add reads exactly object.Size bytes from data, in constant memory, into a temporary file.
// The error wraps [content.ErrMismatch] if either hash differs, [io.ErrUnexpectedEOF] if data is
// short, and [ErrFull] if there is no space. An error leaves the rest of the batch intact.
func (b *Batch) Add(object content.Object, data io.Reader) error {
	return b.add(object, data, nil, Part{})
}

// add takes a record for a resumable write, and otherwise nil. restored may be the zero value.
func (b *Batch) add(object content.Object, data io.Reader, record *partRecord, restored Part) error {
	staged := stagedObject{object: object, dataPath: restored.path, isRestored: restored.path != ""}
	err := object.Validate()
	if err == nil {
		err = b.store.reserve(Footprint(object.Size), func() (err error) {
			candidates := b.store.Disks.rank(object.ID[0])
			if staged.isRestored {
				candidates = []*disk{restored.disk}
			}
			staged.disk, err = reserveOnFirst(candidates, object)
			return err
		})
	}
	if err != nil {
		restored.Delete()
		return fmt.Errorf("store object %s: %w", object.ID, err)
	}
	return b.stage(staged, data, record)
}

// stage writes the temporary files of staged, whose space is reserved.
func (b *Batch) stage(staged stagedObject, data io.Reader, record *partRecord) error {
	staged.dataPath, staged.lastValidEpoch, staged.isCancelled = cmp.Or(staged.dataPath, newTemporaryPath()), b.LastValidEpoch, new(atomic.Bool)
	write := writeSmall
	if staged.object.Size > maxTreelessSize {
		staged.treePath, write = newTemporaryPath(), writeLarge
	}
	if record != nil {
		staged.recordPath = staged.dataPath + partSuffix
		staged.disk.partPaths.Store(staged.dataPath, true)
		staged.disk.savePartRecord(staged.dataPath, record)
	}
	b.store.registerStaged(staged)
	if err := cmp.Or(write(b.getWrites(staged.disk), staged, cancellableReader{data, staged}), staged.checkCancelled()); err != nil {
		staged.isSuspended = record != nil && errors.Is(err, ErrSuspended)
		b.store.discard(staged)
		return fmt.Errorf("store object %s: %w", staged.object.ID, markFull(err))
	}
	b.entries = append(b.entries, staged)
	return nil
}

// AddStored adds the store's existing copy of object, after checking its size and both hashes.
// An adopted file does not qualify, since its owner may delete it. If there is no such copy,
// [IsLost] is true of the error; if object misdescribes an intact copy, it wraps [content.ErrMismatch].
func (b *Batch) AddStored(object content.Object) error {
	if d, info, err := search(b.store.Disks, objectsName, object.ID, (*disk).Lstat); err != nil {
		return d.classifyReadError(err)
	} else if !info.Mode().IsRegular() {
		return ErrNotFound
	}
	sha256Hash := sha256.New()
	d, size, err := b.store.checkCopy(object.ID, lowpriority.NewWriter(sha256Hash), nil)
	if err != nil {
		return err
	}
	actual := content.Object{ID: object.ID, SHA256: [32]byte(sha256Hash.Sum(nil)), Size: size}
	if err := compareObjects(actual, object); err != nil {
		return fmt.Errorf("store object %s: %w", object.ID, err)
	}
	// A process that crashed, or a commit that failed, may have left these names unsynced, and an
	// operator who copied the file here its bytes too.
	writes := b.getWrites(d)
	writes.existingPaths = append(writes.existingPaths, formatPath(objectsName, object.ID))
	if size > maxTreelessSize {
		writes.existingPaths = append(writes.existingPaths, formatPath(treesName, object.ID))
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

// listPaths returns the temporary files to delete when the write ends without a commit.
func (o stagedObject) listPaths() []string {
	paths := []string{o.dataPath, o.treePath, o.recordPath}
	if o.isSuspended {
		paths = []string{o.treePath}
	}
	return slices.DeleteFunc(paths, func(path string) bool { return path == "" })
}
