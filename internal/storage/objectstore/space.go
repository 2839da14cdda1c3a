package objectstore

import (
	"cmp"
	"fmt"
	"math"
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

// space counts the bytes of one disk, without reading the object directories.
type space struct {
	quotaBytes    int64
	cache         atomic.Pointer[Cache]
	prefixBytes   [PrefixCount]atomic.Int64
	storedBytes   atomic.Int64 // The sum of prefixBytes, and the pins.
	reservedBytes atomic.Int64 // Temporary files, at their final size.
	// isLowOnInodes means that the running batches could reach the reserve of inodes.
	isLowOnInodes atomic.Bool

	mutex sync.Mutex
	// diskLimitBytes is the value of storedBytes at which the volume reaches its reserve.
	diskLimitBytes int64
	// capacityBytes is what the quota and the volume, less its reserve, would allow if it were empty.
	capacityBytes int64
}

// Usage is the store's space, in bytes, with files rounded up to whole blocks.
type Usage struct {
	// UsedBytes counts objects, trees, pins, quarantined and temporary files, but no adopted file.
	UsedBytes int64 `json:"used_bytes"`
	// QuotaBytes is the configured quota, or 0.
	QuotaBytes int64 `json:"quota_bytes"`
	// AvailableBytes is what the quota and the volume, less its reserve, still allow. It includes the space of the [Cache].
	AvailableBytes int64 `json:"available_bytes"`
	// FragmentedBytes is the part of AvailableBytes outside the disk with the most, which no single object can use.
	FragmentedBytes int64 `json:"-"`
}

// GetMaxObjectBytes returns the largest footprint that fits on one disk.
func (u Usage) GetMaxObjectBytes() int64 { return u.AvailableBytes - u.FragmentedBytes }

func roundToBlocks(size int64) int64 { return max(1, (size+blockSize-1)/blockSize) * blockSize }

// Footprint returns the bytes that an object of this size counts against the quota.
func Footprint(size int64) int64 {
	if size > maxTreelessSize {
		return roundToBlocks(size) + roundToBlocks(content.TreeSize(size))
	}
	return roundToBlocks(size)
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
func (s *Store) SetCache(cache Cache) { s.home.space.cache.Store(&cache) }

func (s *space) getCacheBytes() int64 {
	if cache := s.cache.Load(); cache != nil {
		return (*cache).DiskBytes()
	}
	return 0
}

// ShrinkCache makes the cache fit the available space.
func (s *Store) ShrinkCache() {
	if availableBytes := s.GetSpareBytes(); s.home.space.getCacheBytes() > availableBytes {
		(*s.home.space.cache.Load()).Shrink(availableBytes)
	}
}

// HasSpareInodes reports whether twice the reserve of inodes is free. Optional files leave that, so that they do not make the server full.
func (s *Store) HasSpareInodes() bool {
	freeCount, totalCount := s.fileSystem.CountInodes(s.directory.FormatPath(""))
	return !isInodeReserveReached(freeCount/2, totalCount)
}

// CheckReserve returns an error that wraps [ErrFull] unless the volume has byteCount and one block beyond its reserve, and spare inodes.
// It precedes the writes that reserveObject does not count.
func (s *Store) CheckReserve(byteCount int64) error {
	if s.home.space.getCacheBytes() > 0 && !s.HasSpareInodes() { // The cache grows to the same limit.
		(*s.home.space.cache.Load()).Shrink(0)
	}
	if err := s.home.refreshSpace(); err != nil {
		return err
	}
	hasSpareInodes := s.HasSpareInodes()
	s.home.space.mutex.Lock()
	defer s.home.space.mutex.Unlock()
	availableBytes := s.home.space.diskLimitBytes - s.home.space.computeUsage().UsedBytes
	if availableBytes < byteCount+blockSize || !hasSpareInodes {
		return fmt.Errorf("%w: the volume is at its reserve, with requiredBytes=%d, availableBytes=%d and hasSpareInodes=%t",
			ErrFull, byteCount+blockSize, max(0, availableBytes), hasSpareInodes)
	}
	return nil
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

// refreshSpace measures the volume's free space, which other programs change too.
func (d *disk) refreshSpace() error {
	storedBytes := d.space.storedBytes.Load()
	cacheBytes, partBytes := d.space.getCacheBytes(), d.measureParts()
	volume, err := measureVolume(d)
	if err != nil {
		return err
	}
	cacheBytes = min(cacheBytes, d.space.getCacheBytes()) // Bytes that it has just freed must not count twice.
	partBytes = min(partBytes, d.measureParts())          // The reservations include these bytes.
	d.space.isLowOnInodes.Store(volume.TotalInodeCount > 0 && volume.FreeInodeCount < maxReserveInodeCount+maxPendingInodeCount)
	d.space.mutex.Lock()
	defer d.space.mutex.Unlock()
	d.space.diskLimitBytes = storedBytes + cacheBytes + partBytes + volume.AvailableBytes - computeReserveBytes(volume.TotalBytes)
	d.space.capacityBytes = min(volume.TotalBytes-computeReserveBytes(volume.TotalBytes), cmp.Or(d.space.quotaBytes, math.MaxInt64))
	return nil
}

func (s *space) getUsage() (usage Usage, capacityBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.computeUsage(), s.capacityBytes
}

// reserveObject reserves the space of object. Near the reserve of inodes it also counts those, after
// it has created the directories that a commit would, so that each writer exceeds the reserve by at most one object.
func (d *disk) reserveObject(object content.Object) error {
	if !d.space.isLowOnInodes.Load() {
		return d.space.tryReserve(Footprint(object.Size))
	}
	if volume, _ := measureVolume(d); volume.AvailableBytes == 0 {
		_ = d.refreshSpace() // It finds no space available. The write reports a disk error.
	} else {
		writes := d.NewWriter()
		writes.MakeDirectory(formatPrefixPath(objectsName, object.ID[0]))
		if HasStoredTree(object.Size) {
			writes.MakeDirectory(formatPrefixPath(treesName, object.ID[0]))
		}
	}
	return d.space.tryReserve(Footprint(object.Size))
}
