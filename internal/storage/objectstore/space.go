package objectstore

import (
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/backend"
)

const (
	// blockSize is the allocation unit that the quota assumes.
	blockSize = 4096
	// The reserve is the part of the volume that objects leave free, so that the ledger and the
	// voting state can still be written: a twentieth of it, up to maxReserveBytes.
	reserveDivisor  = 20
	maxReserveBytes = 2 << 30
	// maxReserveInodeCount bounds the same share of the inodes, which small files use up before the bytes.
	maxReserveInodeCount = 20_000
	// maxPendingInodeCount exceeds the inodes that all concurrent batches create between two measurements of the volume.
	maxPendingInodeCount = 1 << 18
)

func computeReserveBytes(totalBytes int64) int64 {
	return min(totalBytes/reserveDivisor, maxReserveBytes)
}

func isInodeReserveReached(freeCount, totalCount uint64) bool {
	return freeCount < min(totalCount/reserveDivisor, maxReserveInodeCount)
}

// measureVolume finds no bytes available at the reserve of inodes.
func measureVolume(disk backend.Backend) (backend.Space, error) {
	volume, err := disk.MeasureSpace()
	if isInodeReserveReached(volume.FreeInodeCount, volume.TotalInodeCount) {
		volume.AvailableBytes = 0
	}
	return volume, err
}

// space counts bytes without reading the object directories.
type space struct {
	quotaBytes    int64
	evict         func(requiredBytes int64)
	cache         atomic.Pointer[Cache]
	prefixBytes   [PrefixCount]atomic.Int64
	storedBytes   atomic.Int64 // The sum of prefixBytes, and the pins.
	reservedBytes atomic.Int64 // Temporary files, at their final size.
	// isLowOnInodes means that the running batches could reach the reserve of inodes.
	isLowOnInodes atomic.Bool

	mutex sync.Mutex
	// diskLimitBytes is the value of storedBytes at which the volume reaches its reserve.
	diskLimitBytes int64
}

// Usage is the store's space, in bytes, with files rounded up to whole blocks.
type Usage struct {
	// UsedBytes counts objects, trees, pins, quarantined and temporary files, but no adopted file.
	UsedBytes int64 `json:"used_bytes"`
	// QuotaBytes is the configured quota, or 0.
	QuotaBytes int64 `json:"quota_bytes"`
	// AvailableBytes is what the quota and the volume, less its reserve, still allow. It includes the space of the [Cache].
	AvailableBytes int64 `json:"available_bytes"`
}

func roundToBlocks(size int64) int64 { return max(1, (size+blockSize-1)/blockSize) * blockSize }

// Footprint returns the bytes that an object of this size counts against the quota.
func Footprint(size int64) int64 {
	if size > maxTreelessSize {
		return roundToBlocks(size) + roundToBlocks(content.TreeSize(size))
	}
	return roundToBlocks(size)
}

// RefreshSpace measures the volume's free space, which other programs change too.
func (s *Store) RefreshSpace() error {
	storedBytes := s.space.storedBytes.Load()
	cacheBytes, partBytes := s.space.getCacheBytes(), s.measureParts()
	volume, err := measureVolume(s.disk)
	if err != nil {
		return err
	}
	cacheBytes = min(cacheBytes, s.space.getCacheBytes()) // Bytes that it has just freed must not count twice.
	partBytes = min(partBytes, s.measureParts())          // The reservations include these bytes.
	s.space.isLowOnInodes.Store(volume.TotalInodeCount > 0 && volume.FreeInodeCount < maxReserveInodeCount+maxPendingInodeCount)
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	s.space.diskLimitBytes = storedBytes + cacheBytes + partBytes + volume.AvailableBytes - computeReserveBytes(volume.TotalBytes)
	return nil
}

// Usage returns the space as of the last [Store.RefreshSpace]. It does no I/O.
func (s *Store) Usage() Usage {
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	return s.space.computeUsage()
}

func (s *space) computeUsage() Usage {
	limitBytes := s.diskLimitBytes
	if s.quotaBytes > 0 {
		limitBytes = min(limitBytes, s.quotaBytes)
	}
	usedBytes := s.storedBytes.Load() + s.reservedBytes.Load()
	return Usage{UsedBytes: usedBytes, QuotaBytes: s.quotaBytes, AvailableBytes: max(0, limitBytes-usedBytes)}
}

// Cache keeps disposable files on the store's volume, in the space that is available.
type Cache interface {
	// DiskBytes returns the space of those files, without I/O.
	DiskBytes() int64
	// Shrink deletes files until DiskBytes is at most maxBytes.
	Shrink(maxBytes int64)
}

// SetCache makes the space of cache available to objects.
func (s *Store) SetCache(cache Cache) { s.space.cache.Store(&cache) }

func (s *space) getCacheBytes() int64 {
	if cache := s.cache.Load(); cache != nil {
		return (*cache).DiskBytes()
	}
	return 0
}

// ShrinkCache makes the cache fit the available space.
func (s *Store) ShrinkCache() {
	if availableBytes := s.Usage().AvailableBytes; s.space.getCacheBytes() > availableBytes {
		(*s.space.cache.Load()).Shrink(availableBytes)
	}
}

// HasSpareInodes reports whether twice the reserve of inodes is free. Optional files leave that, so that they do not make the server full.
func (s *Store) HasSpareInodes() bool {
	freeCount, totalCount := s.fileSystem.CountInodes(s.home.FormatPath(""))
	return !isInodeReserveReached(freeCount/2, totalCount)
}

// CheckReserve returns an error that wraps [ErrFull] unless the volume has byteCount and one block beyond its reserve, and spare inodes.
// It precedes the writes that reserveObject does not count.
func (s *Store) CheckReserve(byteCount int64) error {
	if s.space.getCacheBytes() > 0 && !s.HasSpareInodes() { // The cache grows to the same limit.
		(*s.space.cache.Load()).Shrink(0)
	}
	if err := s.RefreshSpace(); err != nil {
		return err
	}
	hasSpareInodes := s.HasSpareInodes()
	s.space.mutex.Lock()
	defer s.space.mutex.Unlock()
	availableBytes := s.space.diskLimitBytes - s.space.computeUsage().UsedBytes
	if availableBytes < byteCount+blockSize || !hasSpareInodes {
		return fmt.Errorf("%w: the volume is at its reserve, with requiredBytes=%d, availableBytes=%d and hasSpareInodes=%t",
			ErrFull, byteCount+blockSize, max(0, availableBytes), hasSpareInodes)
	}
	return nil
}

// reserveObject reserves the space of object. Near the reserve of inodes it also counts those, after
// it has created the directories that a commit would, so that each writer exceeds the reserve by at most one object.
func (s *Store) reserveObject(writes backend.Writer, object content.Object) error {
	if !s.space.isLowOnInodes.Load() {
		return s.reserve(Footprint(object.Size))
	}
	if volume, _ := measureVolume(s.disk); volume.AvailableBytes == 0 {
		_ = s.RefreshSpace() // It finds no space available. The write reports a disk error.
	} else {
		writes.MakeDirectory(formatPrefixPath(objectsName, object.ID[0]))
		if HasStoredTree(object.Size) {
			writes.MakeDirectory(formatPrefixPath(treesName, object.ID[0]))
		}
	}
	return s.reserve(Footprint(object.Size))
}

// reserve takes byteCount from the available space, and from surplus copies if that is too small.
func (s *Store) reserve(byteCount int64) error {
	err := s.space.tryReserve(byteCount)
	if err != nil && s.space.evict != nil {
		s.space.evict(byteCount)
		err = s.space.tryReserve(byteCount)
	}
	s.ShrinkCache()
	return err
}

func (s *space) tryReserve(byteCount int64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if usage := s.computeUsage(); byteCount > usage.AvailableBytes {
		return fmt.Errorf("%w: requiredBytes=%d availableBytes=%d quotaBytes=%d", ErrFull, byteCount, usage.AvailableBytes, usage.QuotaBytes)
	}
	s.reservedBytes.Add(byteCount)
	return nil
}

func (s *space) add(prefix byte, byteCount int64) {
	s.prefixBytes[prefix].Add(byteCount)
	s.storedBytes.Add(byteCount)
}

// measureFile returns what the file at path counts against the quota. A link counts nothing.
func (s *Store) measureFile(path string) (byteCount int64, err error) {
	info, err := s.disk.Lstat(path)
	if err != nil || !info.Mode().IsRegular() {
		return 0, err
	}
	return roundToBlocks(info.Size()), nil
}

// replace renames a file of this size over newPath. The caller holds the prefix lock of id.
func (s *Store) replace(id content.ID, oldPath, newPath string, size int64) error {
	s.openFiles.remove(id)
	replacedBytes, _ := s.measureFile(newPath) // Usually absent.
	if err := s.disk.Rename(oldPath, newPath); err != nil {
		return err
	}
	s.space.add(id[0], roundToBlocks(size)-replacedBytes)
	return nil
}

// unlink removes one file of id, if it exists. The caller holds the prefix lock of id.
func (s *Store) unlink(kind string, id content.ID) error {
	s.openFiles.remove(id) // An open descriptor would retain the disk space.
	path := formatPath(kind, id)
	byteCount, err := s.measureFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err := s.disk.Remove(path); err != nil {
		return err
	}
	s.space.add(id[0], -byteCount)
	return nil
}

// Recount corrects the usage of one prefix from its directories. Counters drift when the process
// crashes before they are saved, and when another program deletes files.
func (s *Store) Recount(prefix byte) error {
	s.prefixLocks[prefix].Lock()
	defer s.prefixLocks[prefix].Unlock()
	var totalBytes int64
	for _, kind := range fileKinds {
		ids, err := s.listIDs(kind, prefix)
		if err != nil {
			return fmt.Errorf("count stored bytes: %w", err)
		}
		for _, id := range ids {
			byteCount, _ := s.measureFile(formatPath(kind, id)) // An unreadable file counts nothing.
			totalBytes += byteCount
		}
	}
	s.space.add(prefix, totalBytes-s.space.prefixBytes[prefix].Load())
	return s.RefreshSpace()
}

// Counters is the stored bytes of each prefix. The store's owner saves it, so that a start needs
// no [Store.Recount].
type Counters [PrefixCount]int64

// Counters returns the current counters.
func (s *Store) Counters() (counters Counters) {
	for prefix := range counters {
		counters[prefix] = s.space.prefixBytes[prefix].Load()
	}
	return counters
}

// RestoreCounters sets the counters of a store that has not been written to yet.
func (s *Store) RestoreCounters(counters Counters) error {
	for prefix, byteCount := range counters {
		s.space.add(byte(prefix), byteCount)
	}
	return s.RefreshSpace()
}
