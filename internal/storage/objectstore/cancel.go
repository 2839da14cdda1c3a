package objectstore

import (
	"errors"
	"fmt"
	"io"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/lowpriority"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// ErrCancelled is wrapped by the error for a write that [Store.CancelWrites] has ended.
var ErrCancelled = errors.New("the write was cancelled")

// CancelWrites deletes the temporary files of each uncommitted object that isSelected accepts, given its
// [Batch.LastValidEpoch]. Its [Batch.Add] or [Batch.Commit] then fails with [ErrCancelled], and stores the other objects.
func (s *Store) CancelWrites(isSelected func(id content.ID, lastValidEpoch uint64) (bool, error)) (err error) {
	for _, value := range s.staged.Range {
		staged := value.(stagedObject)
		if staged.isCancelled.Load() {
			continue
		}
		ok, selectErr := isSelected(staged.object.ID, staged.lastValidEpoch)
		err = errors.Join(err, selectErr)
		if ok {
			s.cancelWrite(staged)
		}
	}
	return err
}

func (s *Store) cancelWrite(staged stagedObject) {
	s.prefixLocks[staged.object.ID[0]].Lock()
	defer s.prefixLocks[staged.object.ID[0]].Unlock()
	staged.isCancelled.Store(true)
	writes := staged.disk.NewWriter()
	defer writes.Close()
	for _, path := range staged.listPaths() {
		// Create truncates the file, whose bytes the batch's descriptor would keep on the disk.
		if file, err := writes.Create(path); err == nil {
			_ = file.Close() // It is empty.
		}
		_ = staged.disk.Remove(path) // The batch tries again.
	}
}

func (o stagedObject) checkCancelled() error {
	if o.isCancelled.Load() {
		return fmt.Errorf("object %s: %w", o.object.ID, ErrCancelled)
	}
	return nil
}

// cancellableReader ends the source of a staged object when that is cancelled. Each block yields to other work before it is hashed.
type cancellableReader struct {
	source io.Reader
	staged stagedObject
}

func (r cancellableReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	lowpriority.Yield()
	if cancelErr := r.staged.checkCancelled(); cancelErr != nil {
		return 0, cancelErr
	}
	return byteCount, err
}
