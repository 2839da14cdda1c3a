// Package objectstore keeps objects as plain files named by their BLAKE3 hash, with their
// outboard trees, the pins that protect them, and a quota. docs/design/storage.md has the layout.
//
// Invariant: a file gets its final name only after its bytes were checked and synced, so a crash
// never leaves a partial object. Bytes may still rot afterwards: [Reader] verifies nothing, and
// [Store.Check] moves a damaged file out of the way.
package objectstore

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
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
)

// temporaryNumber names the newest temporary file of this process. After a reload, a write of the previous store may still create one.
var temporaryNumber atomic.Uint64

// Options configures a [Store]. The zero value uses the whole real disk, less a reserve.
type Options struct {
	// QuotaBytes bounds the objects, trees, pins, quarantined and temporary files of the data directory; 0 is no bound.
	QuotaBytes int64
	// FileSystem replaces the real disk in tests.
	FileSystem backend.FileSystem
	// Evict, if set, is called before a write fails with [ErrFull], and tries to make requiredBytes available.
	Evict func(requiredBytes int64)
	Disks DiskOptions
}

// Store keeps objects in a data directory and on further disks. It is safe for concurrent use by one process.
type Store struct {
	// Disks has home, the data directory, and the further disks.
	Disks *DiskSet
	home  *disk
	// directory is the backend of home, with its links. fileSystem reads the adopted trees.
	directory  *backend.Directory
	fileSystem backend.FileSystem
	evict      func(requiredBytes int64)
	openFiles  *openFileCache

	// prefixLocks order the renames and removals in one prefix with its usage counter.
	prefixLocks [PrefixCount]sync.Mutex
	// staged has each stagedObject that is being written or awaits its commit, by dataPath. stagedPaths has the newest dataPath of each ID.
	staged, stagedPaths sync.Map
	// unmovable has the IDs of damaged files that could not be quarantined.
	unmovable sync.Map
	rebuilds  singleflight.Group
	pins      pinTable
	// parts is the result of [Store.TakeParts].
	parts []Part
	// hasEverAdopted means that this directory, or the one that it was copied from, may have had links.
	hasEverAdopted atomic.Bool
	// freed and withdrawnVersions, the files that have added to it, belong to the running call of [Store.Adopt].
	freed             freedReserve
	withdrawnVersions map[fileVersion]bool
}

// Open opens the store in an existing directory, and deletes the temporary files of an earlier
// process, except those of [Store.TakeParts]. It does not read the object directories and creates no file, so it works on a full disk.
func Open(directory string, options Options) (*Store, error) {
	fileSystem := cmp.Or(options.FileSystem, backend.OS)
	store := &Store{directory: backend.NewDirectory(fileSystem, directory), fileSystem: fileSystem, evict: options.Evict, openFiles: newOpenFileCache()}
	store.home = &disk{Backend: store.directory, directory: filepath.Clean(directory), openFiles: store.openFiles}
	store.home.space.quotaBytes = options.QuotaBytes
	err := store.home.CheckMounted()
	if err != nil {
		return nil, err
	}
	store.parts, err = store.home.loadParts()
	if err == nil {
		err = store.loadPins()
	}
	if err != nil {
		return nil, fmt.Errorf("open object store: %w", err)
	}
	_, err = store.home.Lstat(adoptedRootsName)
	store.hasEverAdopted.Store(!errors.Is(err, fs.ErrNotExist))
	if err := store.home.refreshSpace(); err != nil {
		return nil, err
	}
	store.Disks = newDiskSet(store.home, fileSystem, options.Disks)
	store.parts = append(store.parts, store.Disks.attachAll()...)
	return store, nil
}

// FormatObjectPath returns the file in which the store in directory keeps the object id, unless one of disks has it.
func FormatObjectPath(directory string, id content.ID, disks ...string) string {
	for _, disk := range disks {
		if _, err := os.Stat(FormatObjectPath(disk, id)); err == nil {
			return FormatObjectPath(disk, id)
		}
	}
	return filepath.Join(directory, formatPath(objectsName, id))
}

// formatPath returns the backend's name of the object, the tree or the quarantined file of id.
func formatPath(kind string, id content.ID) string {
	name := id.String()
	return kind + "/" + name[:2] + "/" + name
}

func formatPrefixPath(kind string, prefix byte) string {
	return fmt.Sprintf("%s/%02x", kind, prefix)
}

func newTemporaryPath() string {
	return path.Join(temporaryName, strconv.FormatUint(temporaryNumber.Add(1), 10))
}

// IsLost reports whether err means that the store has no usable copy of an object.
func IsLost(err error) bool { return errors.Is(err, ErrNotFound) || errors.Is(err, ErrDamaged) }

// CheckAccess returns the error of the first directory of the store in which this process may not create a file.
// It checks the hundreds of prefix directories only if includesPrefixes.
func (s *Store) CheckAccess(includesPrefixes bool) error {
	directories := append([]string{temporaryName}, fileKinds[:]...)
	if includesPrefixes {
		directories = listObjectDirectories()
	}
	return s.directory.CheckAccess(append(directories, pinsName))
}

func listObjectDirectories() []string {
	directories := []string{temporaryName}
	for _, kind := range fileKinds {
		directories = append(directories, kind)
		for prefix := range PrefixCount {
			directories = append(directories, formatPrefixPath(kind, byte(prefix)))
		}
	}
	return directories
}

// Has reports whether a file of the object's size has its name. It reads no content. An error
// means that the answer is unknown for now.
func (s *Store) Has(object content.Object) (bool, error) {
	d, info, err := search(s.Disks, objectsName, object.ID, (*disk).Stat)
	if err != nil {
		err = d.classifyReadError(err)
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
	_, _, err := search(s.Disks, objectsName, id, (*disk).Stat)
	return errors.Is(err, fs.ErrNotExist)
}

// IsTreeAbsent reports whether no tree of id is stored, as for every small object.
func (s *Store) IsTreeAbsent(id content.ID) bool {
	_, _, err := search(s.Disks, treesName, id, (*disk).Lstat)
	return errors.Is(err, fs.ErrNotExist)
}

// Fingerprint summarizes the modification times of the object directories, without listing them.
// It changes when any program adds, removes or replaces an object's file.
func (s *Store) Fingerprint() signing.Hash {
	var times []byte
	for _, d := range s.Disks.listOnline() {
		for prefix := range PrefixCount {
			if info, err := d.Stat(formatPrefixPath(objectsName, byte(prefix))); err == nil {
				times = binary.BigEndian.AppendUint64(append(times, byte(prefix)), uint64(info.ModTime().UnixNano()))
			}
		}
	}
	return signing.HashBytes("object-directories/1", times)
}

// List returns the IDs of the stored objects that start with prefix, in ascending order.
func (s *Store) List(prefix byte) ([]content.ID, error) { return s.Disks.listIDs(objectsName, prefix) }
