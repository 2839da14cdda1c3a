package objectstore

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

// Check reads the whole file of id, copies it to observer, and returns its size if it hashes to
// id. It rebuilds a missing or damaged tree. It moves a damaged file to the quarantine directory,
// where it stays until an intact copy arrives, and returns an error that wraps [ErrDamaged].
// An error from observer stops the check and is returned; that is how a caller throttles or cancels.
func (s *Store) Check(id content.ID, observer io.Writer) (size int64, err error) {
	_, size, err = s.checkCopy(id, observer, nil)
	return size, err
}

// checkCopy is [Store.Check], and also returns the disk of the file. If only is set, it ignores the other disks.
func (s *Store) checkCopy(id content.ID, observer io.Writer, only *disk) (d *disk, size int64, err error) {
	s.openFiles.remove(id) // The cached descriptor may be what has failed.
	d, file, info, err := s.openObject(id, only)
	if err != nil {
		if errors.Is(err, ErrDamaged) {
			s.quarantine(d, id, nil)
		}
		return d, 0, err
	}
	defer func() { _ = file.Close() }() // Read-only.
	size = info.Size()
	comparer := treeComparer{}
	if size > maxTreelessSize {
		comparer.stored, err = d.Open(formatPath(treesName, id))
		if err == nil {
			defer func() { _ = comparer.stored.Close() }() // Read-only.
		} else {
			comparer.stored, comparer.isDifferent = nil, true
		}
	}
	observed := &observedReader{source: io.NewSectionReader(file, 0, size), observer: observer}
	actualID, err := content.BuildTree(&comparer, observed, size)
	if observed.observerErr != nil {
		return d, 0, observed.observerErr
	}
	if err == nil && actualID != id {
		err = fmt.Errorf("size=%d blake3=%s", size, actualID)
	}
	if err != nil {
		err = d.classifyReadError(err)
		if errors.Is(err, ErrDamaged) {
			s.quarantine(d, id, info)
		}
		return d, 0, fmt.Errorf("check object %s: %w", id, err)
	}
	s.unmovable.Delete(id)
	if comparer.isDifferent {
		if _, err, _ := s.rebuilds.Do(id.String(), func() (any, error) { return nil, s.rebuildTree(d, id, file, size) }); err != nil {
			return d, 0, fmt.Errorf("rebuild tree of %s: %w", id, markFull(err))
		}
	}
	return d, size, nil
}

// observedReader is [io.TeeReader] that keeps the writer's error apart from the disk's.
type observedReader struct {
	source      io.Reader
	observer    io.Writer
	observerErr error
}

func (r *observedReader) Read(buffer []byte) (int, error) {
	byteCount, err := r.source.Read(buffer)
	_, r.observerErr = r.observer.Write(buffer[:byteCount])
	if r.observerErr != nil {
		return 0, r.observerErr
	}
	return byteCount, err
}

// treeComparer compares what [content.BuildTree] writes with the stored tree, if there is one.
type treeComparer struct {
	stored      backend.File
	buffer      []byte
	isDifferent bool
}

func (c *treeComparer) WriteAt(expected []byte, offset int64) (int, error) {
	if c.stored != nil && !c.isDifferent {
		c.buffer = append(c.buffer[:0], expected...)
		byteCount, _ := c.stored.ReadAt(c.buffer, offset) // An unreadable tree differs.
		c.isDifferent = !bytes.Equal(c.buffer[:byteCount], expected)
	}
	return len(expected), nil
}

// rebuildTree is exempt from the quota: a full server must still answer audits.
func (s *Store) rebuildTree(d *disk, id content.ID, file backend.File, size int64) error {
	temporaryPath, path := newTemporaryPath(), formatPath(treesName, id)
	defer func() { _ = d.Remove(temporaryPath) }() // Absent after the rename.
	writes := d.NewWriter()
	defer writes.Close()
	actualID, err := writeTree(writes, temporaryPath, io.NewSectionReader(file, 0, size), size)
	if err != nil {
		return err
	}
	if actualID != id {
		return fmt.Errorf("file changed while it was read: blake3=%s", actualID)
	}
	if err := writes.Sync(nil); err != nil {
		return err
	}
	s.prefixLocks[id[0]].Lock()
	defer s.prefixLocks[id[0]].Unlock()
	return d.replace(id, temporaryPath, path, content.TreeSize(size)) // If a crash loses the name, it is rebuilt again.
}

// quarantine moves the file of id aside, unless it was replaced since checked was read. The
// file may be most of the last copy, so it is not deleted.
func (s *Store) quarantine(d *disk, id content.ID, checked fs.FileInfo) {
	s.prefixLocks[id[0]].Lock()
	defer s.prefixLocks[id[0]].Unlock()
	path, quarantinePath := formatPath(objectsName, id), formatPath(quarantineName, id)
	current, err := d.Stat(path)
	if err == nil && checked != nil && !isUnchanged(current, checked) {
		return
	}
	s.openFiles.remove(id)
	replacedBytes, _ := d.measureFile(quarantinePath) // Usually absent.
	if err := d.Rename(path, quarantinePath); err == nil {
		d.space.add(id[0], -replacedBytes)
		if d.drain.Load() == nil {
			s.Disks.restartDrains()
		}
	} else if !errors.Is(err, fs.ErrNotExist) && !d.hasEnded() {
		s.unmovable.Store(id, true)
	}
}

// Restore hashes the quarantined file of id and gives it its name back if it is intact, as after a
// transient read error. Only an error from observer, which is as in [Store.Check], is returned.
func (s *Store) Restore(id content.ID, observer io.Writer) (isRestored bool, err error) {
	path, quarantinePath := formatPath(objectsName, id), formatPath(quarantineName, id)
	d, checked, err := search(s.Disks, quarantineName, id, (*disk).Stat)
	if err != nil || !checked.Mode().IsRegular() {
		return false, nil
	}
	file, err := d.Open(quarantinePath)
	if err != nil {
		return false, nil
	}
	defer func() { _ = file.Close() }() // Read-only.
	observed := &observedReader{source: io.NewSectionReader(file, 0, checked.Size()), observer: observer}
	if actualID, err := content.BuildTree(&treeComparer{}, observed, checked.Size()); err != nil || actualID != id {
		return false, observed.observerErr
	}
	s.prefixLocks[id[0]].Lock()
	defer s.prefixLocks[id[0]].Unlock()
	current, err := d.Stat(quarantinePath)
	if _, nameErr := d.Lstat(path); !errors.Is(nameErr, fs.ErrNotExist) || err != nil || !isUnchanged(current, checked) {
		return false, nil
	}
	if d.Rename(quarantinePath, path) != nil { // If a crash undoes the rename, the next scrub repeats it.
		return false, nil
	}
	s.unmovable.Delete(id)
	if d.drain.Load() != nil {
		s.Disks.restartDrains()
	}
	return true, nil
}

func isUnchanged(current, checked fs.FileInfo) bool {
	return current.Size() == checked.Size() && current.ModTime().Equal(checked.ModTime())
}

// ListQuarantined returns the IDs of the damaged files that start with prefix.
func (s *Store) ListQuarantined(prefix byte) ([]content.ID, error) {
	return s.Disks.listIDs(quarantineName, prefix)
}
