package blockcache

import (
	"encoding/binary"
	"io"
	"math/bits"
	"slices"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// unitBytes is the unit of allocation. It is a page, so that a write never has to read.
	unitBytes     = 4 << 10
	unitsPerBlock = BlockBytes / unitBytes
	// A slot of the index has a tag of its key above a position of positionBits. The value 0 is an empty slot.
	positionBits   = 44
	positionMask   = 1<<positionBits - 1
	slotsPerBucket = 8
	slotsPerUnit   = 2
	// adjacentBlockCount consecutive blocks have adjacent buckets, so that they modify one page of the index.
	adjacentBlockCount = 64

	isReplacedOffset  = unsafe.Offsetof(header{}.isReplaced)
	fixedBytes        = int64(unsafe.Sizeof(header{}))
	unitMetadataBytes = int64(unsafe.Sizeof(descriptor{})) + 8*slotsPerUnit
)

// header is the start of a ring's metadata.
type header struct {
	// unitCount is constant, and inverseUnitCount is its complement.
	unitCount, inverseUnitCount uint64
	// head counts the units that have been allocated. The unit at a position is position modulo unitCount.
	head atomic.Uint64
	// isReplaced is set once another file has this one's name.
	isReplaced atomic.Bool
	epochs     [254]struct{ archiveTag, epoch atomic.Uint64 }
	claims     [1 << 17]atomic.Uint64
}

// descriptor names the object whose bytes are in a unit. checksum is that of the block that starts there.
type descriptor struct {
	id       content.ID
	checksum uint64
}

// ring is a circular log of blocks with a hash index. Processes share its metadata without a lock, so any
// value in it may be torn or outdated. That causes only a miss, since a block is checked after it is copied.
type ring struct {
	*header
	slots       []atomic.Uint64
	descriptors []descriptor
	units       interface {
		io.ReaderAt
		io.WriterAt
	}
}

func computeUnitCount(sizeBytes int64) int64 {
	return (sizeBytes - fixedBytes - unitBytes) / (unitBytes + unitMetadataBytes) &^ (slotsPerBucket - 1)
}

func computeMetadataBytes(unitCount int64) int64 {
	return (fixedBytes + unitCount*unitMetadataBytes + unitBytes - 1) &^ (unitBytes - 1)
}

// newRing returns a ring without units. metadata is a mapping of computeMetadataBytes(unitCount).
func newRing(metadata []byte, unitCount int64) *ring {
	return &ring{
		header:      (*header)(unsafe.Pointer(&metadata[0])),
		slots:       unsafe.Slice((*atomic.Uint64)(unsafe.Pointer(&metadata[fixedBytes])), slotsPerUnit*unitCount),
		descriptors: unsafe.Slice((*descriptor)(unsafe.Pointer(&metadata[fixedBytes+8*slotsPerUnit*unitCount])), unitCount),
	}
}

// hashKey returns the seed of a block's checksum. Its high bits are the block's tag.
func hashKey(key Key) uint64 {
	var encoded [len(key.ID) + 16]byte
	binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(append(encoded[:0], key.ID[:]...), uint64(key.Size)), uint64(key.Index))
	return xxh3.Hash(encoded[:])
}

// locateKey returns an index below count. Consecutive blocks mostly have consecutive results.
func locateKey(key Key, count int) int {
	remainder := uint64(key.Index) % adjacentBlockCount
	first, _ := bits.Mul64(hashKey(key.advance(-int(remainder)))<<20, uint64(count))
	return int((first + remainder) % uint64(count))
}

func (r *ring) findBucket(key Key) []atomic.Uint64 {
	return r.slots[slotsPerBucket*locateKey(key, len(r.slots)/slotsPerBucket):][:slotsPerBucket]
}

// computeAge returns the number of units that have been allocated since the position in slotValue.
func (r *ring) computeAge(slotValue uint64) int {
	return int((r.head.Load() - slotValue) & positionMask)
}

func (r *ring) getUnit(slotValue uint64) int {
	return int(slotValue & positionMask % uint64(len(r.descriptors)))
}

// findSlot returns nil if the block is absent.
func (r *ring) findSlot(key Key) (_ *atomic.Uint64, slotValue uint64) {
	bucket, hash := r.findBucket(key), hashKey(key)
	for index := range bucket {
		value := bucket[index].Load()
		if (value^hash)>>positionBits == 0 && r.computeAge(value) <= len(r.descriptors) && r.descriptors[r.getUnit(value)].id == key.ID {
			return &bucket[index], value
		}
	}
	return nil, 0
}

// readRun reads the leading blocks of data that are adjacent in the ring, and returns the length of the intact ones.
// isOld means that they are in the quarter that is overwritten next.
func (r *ring) readRun(first Key, data []byte) (length int, isOld bool) {
	slot, firstValue := r.findSlot(first)
	if slot == nil {
		return 0, false
	}
	unit, blockCount := r.getUnit(firstValue), 1
	for ; blockCount*BlockBytes < min(len(data), maxRunBytes); blockCount++ {
		if slot, value := r.findSlot(first.advance(blockCount)); slot == nil || r.getUnit(value) != unit+blockCount*unitsPerBlock {
			break
		}
	}
	count, _ := r.units.ReadAt(data[:min(len(data), blockCount*BlockBytes)], int64(unit)*unitBytes) // What is missing counts as damaged.
	for index := range blockCount {
		key, block := first.advance(index), data[length:min(len(data), length+BlockBytes)]
		if count < length+len(block) || xxh3.HashSeed(block, hashKey(key)) != r.descriptors[unit+index*unitsPerBlock].checksum {
			if slot, value := r.findSlot(key); slot != nil {
				slot.CompareAndSwap(value, 0)
			}
			break
		}
		length += len(block)
	}
	return length, r.computeAge(firstValue) > len(r.descriptors)*3/4
}

// writeRun appends the blocks of data, which has at most maxRunBytes.
func (r *ring) writeRun(first Key, data []byte) error {
	unitCount := (len(data) + unitBytes - 1) / unitBytes
	position := r.head.Add(uint64(unitCount)) - uint64(unitCount)
	for r.getUnit(position)+unitCount > len(r.descriptors) {
		position = r.head.Add(uint64(unitCount)) - uint64(unitCount)
	}
	unit := r.getUnit(position)
	for index := range unitCount {
		r.descriptors[unit+index].id = first.ID
	}
	if _, err := r.units.WriteAt(append(slices.Clip(data), zeroUnit[:unitCount*unitBytes-len(data)]...), int64(unit)*unitBytes); err != nil {
		return err
	}
	for index := 0; index*BlockBytes < len(data); index++ {
		key := first.advance(index)
		r.descriptors[unit+index*unitsPerBlock].checksum = xxh3.HashSeed(data[index*BlockBytes:min(len(data), (index+1)*BlockBytes)], hashKey(key))
		r.insertSlot(key, position+uint64(index*unitsPerBlock))
	}
	return nil
}

var zeroUnit [unitBytes]byte

// insertSlot replaces the slot of key, an empty one, or else the oldest of its bucket.
func (r *ring) insertSlot(key Key, position uint64) {
	bucket, tag := r.findBucket(key), hashKey(key)&^positionMask
	for {
		victim, victimValue, victimRank := 0, uint64(0), -1
		for index := range bucket {
			value := bucket[index].Load()
			rank := r.computeAge(value)
			if value&^positionMask == tag {
				rank = positionMask + 2
			} else if value == 0 {
				rank = positionMask + 1
			}
			if rank > victimRank {
				victim, victimValue, victimRank = index, value, rank
			}
		}
		if bucket[victim].CompareAndSwap(victimValue, tag|position&positionMask) {
			return
		}
	}
}

func (r *ring) countUsedUnits() int { return int(min(r.head.Load(), uint64(len(r.descriptors)))) }

// eraseObjects overwrites every unit of the objects ids, also those that the index has forgotten.
func (r *ring) eraseObjects(ids map[content.ID]bool) error {
	for unit := range r.countUsedUnits() {
		if ids[r.descriptors[unit].id] {
			if _, err := r.units.WriteAt(zeroUnit[:], int64(unit)*unitBytes); err != nil {
				return err
			}
			r.descriptors[unit] = descriptor{}
		}
	}
	return nil
}
