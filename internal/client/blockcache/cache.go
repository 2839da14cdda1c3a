// Package blockcache stores blocks of objects in one file of bounded size, which the processes of one user on one machine share.
// docs/design/content-cache.md describes the design.
//
// Invariant: a read returns only bytes that were stored under the same key. A torn write, a power loss, a race with
// eviction, damage and a full disk cause misses. Nothing is synced, and no process waits for a lock after it has opened the file.
package blockcache

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// BlockBytes is the length of a block, unless it is the last of a write.
	BlockBytes = content.GroupSize
	// MinSizeBytes is the least Config.SizeBytes.
	MinSizeBytes = 16 << 20
	// MaxSizeBytes is the largest.
	MaxSizeBytes = 16 << 40
	// A new file has defaultSizeBytes, or the free space divided by freeSpaceDivisor if that is less.
	defaultSizeBytes, freeSpaceDivisor = 10 << 30, 10
	// memorySizeBytes is the size of a cache without a file.
	memorySizeBytes = 128 << 20
	// maxRunBytes bounds one read or write of the file.
	maxRunBytes = 1 << 20
	// reopenInterval is the time for which memory replaces a file that has failed.
	reopenInterval = time.Minute
)

// Key names a block of an object. The caller defines Index, which may be negative.
type Key struct {
	ID          content.ID
	Size, Index int64
}

func (k Key) advance(blockCount int) Key { return Key{k.ID, k.Size, k.Index + int64(blockCount)} }

// Config configures a Cache.
type Config struct {
	// Directory is empty for a cache in the memory of this process.
	Directory string
	// SizeBytes bounds the file. It replaces a file of another size. With 0, an existing file keeps its size.
	SizeBytes int64
	// OnError, if set, is called when memory replaces the file.
	OnError func(error)
}

// Cache is safe for concurrent use. It opens its file at the first use, and the garbage collector closes it.
type Cache struct {
	current atomic.Pointer[backing]
	// mutex guards config and the replacement of current.
	mutex  sync.Mutex
	config Config
}

// backing is the ring in use. reopenAt is set if it stands in for a file that has failed.
type backing struct {
	*ring
	reopenAt time.Time
}

// New returns a Cache. config.SizeBytes is 0, or from MinSizeBytes to MaxSizeBytes.
func New(config Config) *Cache { return &Cache{config: config} }

// useRing calls use, and switches to memory if that fails.
func (c *Cache) useRing(use func(*ring) error) {
	current := c.current.Load()
	if current == nil || (!current.reopenAt.IsZero() && time.Now().After(current.reopenAt)) {
		current = c.replaceBacking(current, nil)
	}
	err := catchFault(func() error {
		if current.isReplaced.Load() {
			current = c.replaceBacking(current, nil)
		}
		return use(current.ring)
	})
	if err != nil {
		c.replaceBacking(current, err)
	}
	runtime.KeepAlive(current) // The mapping ends with the ring.
}

// catchFault returns the error of run, or the memory fault of a mapped file that was truncated or has no space for a page.
func catchFault(run func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		recovered := recover()
		if _, isFault := recovered.(interface{ Addr() uintptr }); isFault {
			err = errFault
		} else if recovered != nil {
			panic(recovered)
		}
	}()
	return run()
}

// replaceBacking returns the successor of previous, which is in memory if cause is set or the file cannot be opened.
func (c *Cache) replaceBacking(previous *backing, cause error) *backing {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if current := c.current.Load(); current != previous {
		return current
	}
	next := new(backing)
	if cause == nil && c.config.Directory != "" {
		if next.ring, cause = openFileRing(c.config.Directory, c.config.SizeBytes); cause == nil {
			c.config.SizeBytes = 0 // Two processes with different sizes would otherwise keep replacing each other's file.
		}
	}
	if cause != nil {
		next.reopenAt = time.Now().Add(reopenInterval)
		if previous != nil && !previous.reopenAt.IsZero() {
			next.ring = previous.ring
		} else if c.config.OnError != nil {
			c.config.OnError(fmt.Errorf("the content cache in directory=%q is disabled: %w", c.config.Directory, cause))
		}
	}
	if next.ring == nil {
		next.ring = newMemoryRing()
	}
	c.current.Store(next)
	return next
}

// GetSpace returns the bytes of blocks that the cache has room for, and the part of that which has been written.
func (c *Cache) GetSpace() (capacityBytes, usedBytes int64) {
	c.useRing(func(r *ring) error {
		capacityBytes = int64(len(r.descriptors)) * unitBytes
		usedBytes = int64(r.countUsedUnits()) * unitBytes
		return nil
	})
	return capacityBytes, usedBytes
}

// ReadBlocks fills data with the blocks from first on, and returns the length of those that it has found. It may
// modify all of data, whose last block must have the length with which it was written.
func (c *Cache) ReadBlocks(first Key, data []byte) (length int) {
	c.useRing(func(r *ring) (err error) {
		for runLength := 1; runLength > 0 && length < len(data) && err == nil; {
			key, rest, isOld := first.advance(length/BlockBytes), data[length:], false
			runLength, isOld = r.readRun(key, rest)
			if length += runLength; isOld && runLength > 0 {
				err = r.writeRun(key, rest[:runLength]) // So the ring evicts about the least recently used blocks.
			}
		}
		return err
	})
	return length
}

// WriteBlocks stores data as the blocks from first on.
func (c *Cache) WriteBlocks(first Key, data []byte) {
	c.useRing(func(r *ring) (err error) {
		for offset := 0; offset < len(data) && err == nil; offset += maxRunBytes {
			err = r.writeRun(first.advance(offset/BlockBytes), data[offset:min(len(data), offset+maxRunBytes)])
		}
		return err
	})
}

// FindMissing returns those of the blocks in mask that the index lacks. Bit i of a mask is the block i after first.
func (c *Cache) FindMissing(first Key, mask uint64) uint64 {
	c.useRing(func(r *ring) error {
		for index := range iterateBits(mask) {
			if slot, _ := r.findSlot(first.advance(index)); slot != nil {
				mask &^= 1 << index
			}
		}
		return nil
	})
	return mask
}

// EraseObjects overwrites the blocks of the objects ids with zeros. It reads 1% of the used space.
func (c *Cache) EraseObjects(ids map[content.ID]bool) {
	c.useRing(func(r *ring) error { return r.eraseObjects(ids) })
}

// Clear frees the blocks of the file.
func (c *Cache) Clear() {
	c.useRing(func(r *ring) error {
		clear(r.descriptors[:r.countUsedUnits()])
		if units, isFile := r.units.(fileUnits); isFile {
			return units.file.Truncate(units.start)
		}
		return nil
	})
}

// RaiseEpoch returns a number that the cache keeps for archiveID, after raising it to epoch. With isInitial, only an absent number is set.
func (c *Cache) RaiseEpoch(archiveID content.ID, epoch uint64, isInitial bool) (stored uint64) {
	c.useRing(func(r *ring) error {
		tag := hashKey(Key{ID: archiveID}) | 1
		for index := range r.epochs {
			if entry := &r.epochs[index]; entry.archiveTag.Load() == tag || entry.archiveTag.CompareAndSwap(0, tag) || entry.archiveTag.Load() == tag {
				if stored = entry.epoch.Load(); stored < epoch && (stored == 0 || !isInitial) && entry.epoch.CompareAndSwap(stored, epoch) {
					stored = epoch
				}
				break
			}
		}
		return nil
	})
	return stored
}
