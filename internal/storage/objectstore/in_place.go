package objectstore

import (
	"errors"
	"fmt"
	"io"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

// MeasureQuarantined returns the space of the quarantined copy of object, with its tree, if
// [Store.RepairInPlace] can reuse it, and otherwise 0.
func (s *Store) MeasureQuarantined(object content.Object) int64 {
	d, info, err := search(s.Disks, quarantineName, object.ID, (*disk).Lstat)
	if err != nil || !info.Mode().IsRegular() {
		return 0
	}
	treeBytes, _ := d.measureFile(formatPath(treesName, object.ID)) // It is 0 for an absent tree.
	return roundToBlocks(info.Size()) + treeBytes
}

// RepairInPlace overwrites the groups of the quarantined copy of object that fail verification with those of
// data, which is the whole object, and then restores the file. It needs no space for a second copy. A
// group that the stored tree proves is never written, so a failure or a crash destroys nothing that was usable.
func (s *Store) RepairInPlace(object content.Object, data io.Reader) error {
	growthBytes := max(0, Footprint(object.Size)-s.MeasureQuarantined(object))
	d, _, _ := search(s.Disks, quarantineName, object.ID, (*disk).Lstat) // OpenDamaged reports an error.
	if err := s.reserve(growthBytes, func() error { return d.space.tryReserve(growthBytes) }); err != nil {
		return fmt.Errorf("repair object %s: %w", object.ID, err)
	}
	defer d.space.reservedBytes.Add(-growthBytes)
	err := errors.Join(s.overwriteDamage(object, data), s.Recount(object.ID[0]))
	if err != nil {
		return fmt.Errorf("repair object %s: %w", object.ID, markFull(err))
	}
	if isRestored, _ := s.Restore(object.ID, io.Discard); !isRestored { // Only the observer can fail.
		return fmt.Errorf("repair object %s: %w after its damaged groups were written", object.ID, content.ErrMismatch)
	}
	writes := d.NewWriter()
	defer writes.Close()
	if err := writes.Sync([]string{formatPath(objectsName, object.ID)}); err != nil {
		return fmt.Errorf("repair object %s: %w", object.ID, err)
	}
	_, err = s.Check(object.ID, io.Discard) // It rebuilds a damaged tree.
	return err
}

func (s *Store) overwriteDamage(object content.Object, data io.Reader) error {
	damaged, err := s.OpenDamaged(object)
	if err != nil {
		return err
	}
	defer damaged.Close()
	writes := damaged.reader.file.disk.NewWriter()
	defer writes.Close()
	file, err := writes.Overwrite(formatPath(quarantineName, object.ID))
	if err != nil {
		return err
	}
	buffer := make([]byte, content.GroupSize)
	for offset := int64(0); offset < object.Size && err == nil; offset += content.GroupSize {
		group := buffer[:min(content.GroupSize, object.Size-offset)]
		_, err = io.ReadFull(data, group)
		if err == nil && damaged.readGroup(offset) == nil {
			_, err = file.WriteAt(group, offset)
		}
	}
	// The damage may include appended bytes.
	if err == nil {
		err = backend.Truncate(file, object.Size)
	}
	return errors.Join(err, file.Sync(), file.Close())
}
