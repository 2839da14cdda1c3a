// Package objectstore keeps objects as plain files named by their BLAKE3 hash, with their
// outboard trees, the pins that protect them, and a quota. docs/design/storage.md has the layout.
//
// Invariant: a file gets its final name only after its bytes were checked and synced, so a crash
// never leaves a partial object. Bytes may still rot afterwards: [Reader] verifies nothing, and
// [Store.Check] moves a damaged file out of the way. The store never creates its own directory,
// because a missing one is an unmounted disk.
package objectstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/durable"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// PrefixCount is the number of object directories: one for each first byte of an ID.
	PrefixCount = 256
	// maxTreelessSize is the largest object whose tree is computed on demand instead of stored.
	maxTreelessSize = 128 << 10

	objectsName    = "objects"
	treesName      = "trees"
	temporaryName  = "temporary"
	quarantineName = "quarantine"
	pinsName       = "pins"
	separator      = string(filepath.Separator)
)

var (
	// ErrNotFound is wrapped by the error for an object that the store does not have.
	ErrNotFound = errors.New("object is not stored here")
	// ErrDamaged is wrapped by the error for a stored file that is unreadable or has other bytes.
	ErrDamaged = errors.New("stored file is damaged")
	// ErrFull is wrapped by the error for a write that exceeds the quota or the disk's reserve.
	ErrFull = errors.New("storage is full")
	// ErrUnmounted is wrapped by the error for an operation while the store's directory is missing.
	ErrUnmounted = errors.New("data directory is missing")
)

// temporaryNumber names the newest temporary file of this process. After a reload, a write of the previous store may still create one.
var temporaryNumber atomic.Uint64

// Options configures a [Store]. The zero value uses the whole real disk, less a reserve.
type Options struct {
	// QuotaBytes bounds objects, trees, pins, quarantined and temporary files; 0 is no bound.
	QuotaBytes int64
	// FileSystem replaces the real disk in tests.
	FileSystem FileSystem
	// Evict, if set, is called before a write fails with [ErrFull], and tries to make requiredBytes available.
	Evict func(requiredBytes int64)
}

// Store is an object directory. It is safe for concurrent use by one process.
type Store struct {
	directory  string
	fileSystem FileSystem
	space      space
	openFiles  *openFileCache

	// prefixLocks order the renames and removals in one prefix with its usage counter.
	prefixLocks [PrefixCount]sync.Mutex
	// syncedDirectories has the directories whose own entries are known to be durable.
	syncedDirectories sync.Map
	// staged has each stagedObject that is being written or awaits its commit, by dataPath.
	staged sync.Map
	// unmovable has the IDs of damaged files that could not be quarantined.
	unmovable sync.Map
	rebuilds  singleflight.Group
	pins      pinTable
	// parts is the result of [Store.TakeParts].
	parts []Part
	// partPaths has the temporary file of each [Part] and resumable write.
	partPaths sync.Map
	// hasEverAdopted means that this directory, or the one that it was copied from, may have had links.
	hasEverAdopted atomic.Bool
	// freed and withdrawnVersions, the files that have added to it, belong to the running call of [Store.Adopt].
	freed             freedReserve
	withdrawnVersions map[fileVersion]bool
}

// Open opens the store in an existing directory, and deletes the temporary files of an earlier
// process, except those of [Store.TakeParts]. It does not read the object directories and creates no file, so it works on a full disk.
func Open(directory string, options Options) (*Store, error) {
	store := &Store{directory: filepath.Clean(directory), fileSystem: options.FileSystem, openFiles: newOpenFileCache()}
	if store.fileSystem == nil {
		store.fileSystem = OS
	}
	store.space.quotaBytes, store.space.evict = options.QuotaBytes, options.Evict
	if err := store.checkMounted(); err != nil {
		return nil, err
	}
	names, err := store.list(store.join(temporaryName))
	if err != nil {
		return nil, fmt.Errorf("open object store: %w", err)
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
			store.loadPart(store.join(temporaryName, name))
		}
		_ = store.fileSystem.Remove(store.join(temporaryName, name)) // A read-only disk still serves.
	}
	if err := store.loadPins(); err != nil {
		return nil, fmt.Errorf("open object store: %w", err)
	}
	_, err = store.fileSystem.Lstat(store.join(adoptedRootsName))
	store.hasEverAdopted.Store(!errors.Is(err, fs.ErrNotExist))
	return store, store.RefreshSpace()
}

func (s *Store) join(names ...string) string {
	return filepath.Join(append([]string{s.directory}, names...)...)
}

// formatPath returns the path of the object, the tree or the quarantined file of id.
func (s *Store) formatPath(kind string, id content.ID) string {
	name := id.String()
	return s.directory + separator + kind + separator + name[:2] + separator + name
}

func (s *Store) formatPrefixPath(kind string, prefix byte) string {
	return s.join(kind, fmt.Sprintf("%02x", prefix))
}

func (s *Store) newTemporaryPath() string {
	return s.join(temporaryName, strconv.FormatUint(temporaryNumber.Add(1), 10))
}

func (s *Store) checkMounted() error {
	if _, err := s.fileSystem.Stat(s.directory); err != nil {
		return fmt.Errorf("%w: %w", ErrUnmounted, err)
	}
	return nil
}

// list treats a missing directory as empty, since directories are created on first use.
func (s *Store) list(directory string) ([]string, error) {
	names, err := s.fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, s.checkMounted()
	}
	return names, err
}

// createIn runs create, which makes an entry at path, and creates path's directories if needed.
func (s *Store) createIn(path string, create func() error) error {
	err := create()
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	directory := filepath.Dir(path)
	if directory == s.directory {
		return fmt.Errorf("%w: %w", ErrUnmounted, err)
	}
	s.syncedDirectories.Delete(directory)
	if err := s.createIn(directory, func() error { return s.fileSystem.Mkdir(directory) }); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return create()
}

func (s *Store) rename(oldPath, newPath string) error {
	return s.createIn(newPath, func() error { return s.fileSystem.Rename(oldPath, newPath) })
}

// classifyReadError tells a fault of the file from a condition that passes by itself. The
// result wraps [ErrNotFound] or [ErrDamaged] only in the first case. A file that the system refuses
// is as unusable as a damaged one, and quarantine keeps it for [Store.Restore].
func (s *Store) classifyReadError(err error) error {
	if durable.ClassifyReadError(err) == durable.ReadPostponed {
		return err
	}
	if mountErr := s.checkMounted(); mountErr != nil {
		return mountErr
	}
	if errors.Is(err, fs.ErrNotExist) {
		return ErrNotFound
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// IsLost reports whether err means that the store has no usable copy of an object.
func IsLost(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrDamaged) }

// Has reports whether a file of the object's size has its name. It reads no content. An error
// means that the answer is unknown for now.
func (s *Store) Has(object content.Object) (bool, error) {
	info, err := s.fileSystem.Stat(s.formatPath(objectsName, object.ID))
	if err != nil {
		err = s.classifyReadError(err)
		if !IsLost(err) {
			return false, err
		}
		return false, nil
	}
	_, isUnmovable := s.unmovable.Load(object.ID)
	return info.Mode().IsRegular() && info.Size() == object.Size && !isUnmovable, nil
}

// IsAbsent reports whether nothing has the name of id, not even a file of the wrong size.
func (s *Store) IsAbsent(id content.ID) bool {
	_, err := s.fileSystem.Stat(s.formatPath(objectsName, id))
	return errors.Is(err, fs.ErrNotExist)
}

// IsTreeAbsent reports whether no tree of id is stored, as for every small object.
func (s *Store) IsTreeAbsent(id content.ID) bool {
	_, err := s.fileSystem.Lstat(s.formatPath(treesName, id))
	return errors.Is(err, fs.ErrNotExist)
}

// Fingerprint summarizes the modification times of the object directories, without listing them.
// It changes when any program adds, removes or replaces an object's file.
func (s *Store) Fingerprint() signing.Hash {
	var times []byte
	for prefix := range PrefixCount {
		if info, err := s.fileSystem.Stat(s.formatPrefixPath(objectsName, byte(prefix))); err == nil {
			times = binary.BigEndian.AppendUint64(append(times, byte(prefix)), uint64(info.ModTime().UnixNano()))
		}
	}
	return signing.HashBytes("object-directories/1", times)
}

// List returns the IDs of the stored objects that start with prefix, in ascending order.
func (s *Store) List(prefix byte) ([]content.ID, error) { return s.listIDs(objectsName, prefix) }

func (s *Store) listIDs(kind string, prefix byte) ([]content.ID, error) {
	names, err := s.list(s.formatPrefixPath(kind, prefix))
	slices.Sort(names)
	ids := make([]content.ID, 0, len(names))
	for _, name := range names {
		if id, err := signing.ParseHash(name); err == nil && id[0] == prefix {
			ids = append(ids, id)
		}
	}
	return ids, err
}
