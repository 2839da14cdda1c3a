package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

// disk is one directory of objects, with its space. One value lasts from the attachment of a disk to its failure.
type disk struct {
	backend.Backend
	directory string
	// removable is nil for the data directory, without which no server runs.
	removable *backend.Removable
	openFiles *openFileCache
	space     space
	// partPaths has the temporary file of each [Part] and resumable write.
	partPaths sync.Map
	// lacksPrefix saves lookups. It is set only while the prefix has no file here, and changes under the prefix lock.
	lacksPrefix [PrefixCount]atomic.Bool
	// writeErr is set while the disk only serves reads, and drain while it is being emptied.
	writeErr atomic.Pointer[error]
	drain    atomic.Pointer[drainProgress]
}

func (d *disk) hasEnded() bool { return d.removable != nil && d.removable.Err() != nil }

func (d *disk) acceptsWrites() bool {
	return d.drain.Load() == nil && d.writeErr.Load() == nil && !d.hasEnded()
}

// classifyReadError tells a fault of the file from a condition that passes by itself. The
// result wraps [ErrNotFound] or [ErrDamaged] only in the first case. A file that the system refuses
// is as unusable as a damaged one, and quarantine keeps it for [Store.Restore].
func (d *disk) classifyReadError(err error) error {
	if durable.ClassifyReadError(err) == durable.ReadPostponed {
		return err
	}
	if d.removable != nil && !errors.Is(err, fs.ErrNotExist) {
		_ = d.removable.Probe() // It ends a failed disk, whose files are then absent instead of damaged.
	}
	if mountErr := d.CheckMounted(); mountErr != nil {
		return mountErr
	}
	if errors.Is(err, fs.ErrNotExist) {
		return ErrNotFound
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

func (d *disk) listIDs(kind string, prefix byte) ([]content.ID, error) {
	names, err := d.List(formatPrefixPath(kind, prefix))
	ids := make([]content.ID, 0, len(names))
	for _, name := range names {
		if id, err := signing.ParseHash(name); err == nil && id[0] == prefix {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// measureFile returns what the file at path counts against the quota. A link counts nothing.
func (d *disk) measureFile(path string) (byteCount int64, err error) {
	info, err := d.Lstat(path)
	if err != nil || !info.Mode().IsRegular() {
		return 0, err
	}
	return roundToBlocks(info.Size()), nil
}

// replace renames a file of this size over newPath. The caller holds the prefix lock of id.
func (d *disk) replace(id content.ID, oldPath, newPath string, size int64) error {
	d.openFiles.remove(id)
	d.lacksPrefix[id[0]].Store(false)
	replacedBytes, _ := d.measureFile(newPath) // Usually absent.
	if err := d.Rename(oldPath, newPath); err != nil {
		return err
	}
	d.space.add(id[0], roundToBlocks(size)-replacedBytes)
	return nil
}

// unlink removes one file of id, if it exists. The caller holds the prefix lock of id.
func (d *disk) unlink(kind string, id content.ID) error {
	d.openFiles.remove(id) // An open descriptor would retain the disk space.
	path := formatPath(kind, id)
	byteCount, err := d.measureFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := d.Remove(path); err != nil {
		return err
	}
	d.space.add(id[0], -byteCount)
	return nil
}

// recount corrects the usage of one prefix from its directories. The caller holds its lock.
func (d *disk) recount(prefix byte) error {
	var totalBytes, fileCount int64
	for _, kind := range fileKinds {
		ids, err := d.listIDs(kind, prefix)
		if err != nil {
			return fmt.Errorf("count stored bytes: %w", err)
		}
		for _, id := range ids {
			byteCount, _ := d.measureFile(formatPath(kind, id)) // An unreadable file counts nothing.
			totalBytes, fileCount = totalBytes+byteCount, fileCount+1
		}
	}
	d.space.add(prefix, totalBytes-d.space.prefixBytes[prefix].Load())
	d.lacksPrefix[prefix].Store(fileCount == 0 && d.removable != nil) // Links appear in the data directory without replace.
	return d.refreshSpace()
}

// loadParts deletes the temporary files of an earlier process, and returns those that can be resumed.
func (d *disk) loadParts() (parts []Part, _ error) {
	names, err := d.List(temporaryName)
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, partSuffix), 10, 64)
		if current := temporaryNumber.Load(); err == nil && number > current {
			temporaryNumber.Add(number - current)
		}
		return err != nil // The name is not from newTemporaryPath.
	})
	slices.Sort(names) // Each temporary file precedes its record.
	for _, name := range names {
		if _, hasRecord := slices.BinarySearch(names, name+partSuffix); hasRecord {
			parts = append(parts, d.loadPart(path.Join(temporaryName, name))...)
		}
		_ = d.Remove(path.Join(temporaryName, name)) // A read-only disk still serves.
	}
	return parts, nil
}
