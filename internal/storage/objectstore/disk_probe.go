package objectstore

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

// attachAll attaches the disks at a start, and returns their parts. Only a missing disk counts as a change.
func (set *DiskSet) attachAll() (parts []Part) {
	var group sync.WaitGroup
	for directory, slot := range set.slots {
		group.Go(func() {
			d, found, err := set.openDisk(directory, slot)
			set.mutex.Lock()
			defer set.mutex.Unlock()
			slot.disk, slot.err, parts = d, err, append(parts, found...)
			if err != nil {
				set.markChangedLocked(nil)
				set.options.Logger.Error("disk is offline; its files will be fetched again", "directory", directory, "error", err)
			}
			set.publishLocked()
		})
	}
	group.Wait()
	return parts
}

// openDisk lists no directory of a prefix.
func (set *DiskSet) openDisk(directory string, slot *diskSlot) (*disk, []Part, error) {
	removable := backend.NewRemovable(set.fileSystem, directory, set.options.Marker, set.options.Timeout)
	set.mutex.Lock()
	slot.backend = removable
	set.mutex.Unlock()
	d := &disk{Backend: removable, directory: directory, removable: removable, openFiles: set.home.openFiles}
	if err := set.probeExclusively(directory, removable); err != nil {
		return nil, nil, err
	}
	var names []string
	for _, kind := range fileKinds {
		listed, err := d.List(kind)
		if err != nil {
			return nil, nil, err
		}
		names = append(names, listed...)
	}
	for prefix := range d.lacksPrefix {
		d.lacksPrefix[prefix].Store(!slices.Contains(names, fmt.Sprintf("%02x", prefix)))
	}
	set.probeWrites(d)
	parts, err := d.loadParts()
	if err := errors.Join(err, d.refreshSpace()); err != nil {
		return nil, nil, err
	}
	return d, parts, nil
}

// probeExclusively probes removable, and ends it if another configured directory leads to the same disk.
func (set *DiskSet) probeExclusively(directory string, removable *backend.Removable) error {
	if err := removable.Probe(); err != nil {
		return err
	}
	others := map[string]*backend.Removable{}
	set.mutex.Lock()
	for otherDirectory, slot := range set.slots {
		if otherDirectory != directory && slot.backend != nil {
			others[otherDirectory] = slot.backend
		}
	}
	set.mutex.Unlock()
	for otherDirectory, other := range others {
		isSame, err := other.IsSameDisk(removable)
		if err != nil {
			return fmt.Errorf("compare it with %s: %w", otherDirectory, err)
		}
		set.mutex.Lock() // Of two concurrent probes, only the first ends its backend.
		if isSame && other.Err() == nil {
			removable.End(fmt.Errorf("it is the same directory as %s; check the mounts and links", otherDirectory))
		}
		set.mutex.Unlock()
	}
	return removable.Err()
}

// probeDisks probes each further disk now. One that has failed ends, which changes the ranking.
func (r *ranking) probeDisks() (err error) {
	for _, d := range r.online[1:] {
		err = errors.Join(err, d.removable.Probe())
	}
	return err
}

// probeWrites sets d.writeErr, and reports whether the disk has started or stopped taking writes.
func (set *DiskSet) probeWrites(d *disk) (isChanged bool) {
	err := d.removable.ProbeWrites(listObjectDirectories())
	if err == nil && d.writeErr.Load() != nil { // Two read-only directories cannot be compared.
		err = set.probeExclusively(d.directory, d.removable)
	}
	if err == nil {
		return d.writeErr.Swap(nil) != nil
	}
	return durable.ClassifyReadError(err) != durable.ReadPostponed && d.writeErr.Swap(&err) == nil
}

// Run probes each further disk, independently of the others, until ctx ends.
func (set *DiskSet) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	for wakeup.SleepUntilTick(ctx, set.options.Timeout/probesPerTimeout) == nil {
		set.mutex.Lock()
		for directory, slot := range set.slots {
			if d := slot.disk; !slot.isProbing && time.Now().After(slot.nextProbeAt) {
				slot.isProbing = true
				group.Go(func() { set.probe(directory, slot, d) })
			}
		}
		set.mutex.Unlock()
	}
}

// probe takes the disk of slot, or nil.
func (set *DiskSet) probe(directory string, slot *diskSlot, d *disk) {
	var isChanged bool
	var err error
	switch {
	case d != nil:
		if d.removable.Probe() == nil && (d.removable.TakeFault() || d.writeErr.Load() != nil) {
			isChanged = set.probeWrites(d)
		}
		err = d.removable.Err()
	case slot.backend == nil || !slot.backend.IsBusy(): // A blocked rename or removal could undo a new write.
		var parts []Part
		d, parts, err = set.openDisk(directory, slot)
		for _, part := range parts {
			_ = part.File.Close() // Read-only.
			part.Delete()
		}
	}
	set.mutex.Lock()
	defer set.mutex.Unlock()
	slot.isProbing = false
	switch logger := set.options.Logger.With("directory", directory); {
	case set.slots[directory] != slot:
		return
	case err != nil && slot.disk == nil:
		slot.err = err
		return
	case err != nil:
		logger.Error("disk is offline; its files will be fetched again", "error", err)
		set.detachLocked(slot, err)
	case d != slot.disk:
		logger.Info("disk is online")
		slot.disk, slot.err = d, nil
		set.markChangedLocked(d)
	case isChanged:
		logger.Warn("disk has started or stopped taking writes", "read_only", d.writeErr.Load() != nil)
	default:
		return
	}
	set.publishLocked()
}
