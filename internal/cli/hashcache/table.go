package hashcache

import (
	"crypto/sha256"
	"encoding/binary"
	"math/rand/v2"
	"os"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// A slot is a tag, the facts and a checksum. The tag of a free slot is 0.
	tagSize, factsSize, checksumSize = 8, 2*sha256.Size + 1, 15
	slotSize                         = tagSize + factsSize + checksumSize
	bucketSize                       = 4096
	slotsPerBucket                   = bucketSize / slotSize
	// inodesPerRun consecutive inodes share their buckets, so that the files of a directory touch few pages.
	inodesPerRun = 16
	// Level n has firstBucketCount << n buckets. All levels take 511 MiB and have 6 million slots.
	firstBucketCount = 256
	maxLevelCount    = 9
)

// key identifies one version of a file. inode selects its buckets, and tag, which is never 0, its slot.
type key struct {
	inode, tag uint64
	version    [sha256.Size]byte
}

// table is a hash table in a file. A key has one bucket in each level, and takes the first free slot, so the file grows
// with the number of keys and nothing is ever moved. A slot's checksum covers the key's version. A torn, lost or
// overwritten slot is therefore a miss, and processes need neither locks nor fsync.
type table struct {
	file       *os.File
	levelCount int
	// writeMutexes keep the goroutines of this process from taking the same free slot. Its bucket selects one.
	writeMutexes [64]sync.Mutex
}

var bucketPool = sync.Pool{New: func() any { return new([bucketSize]byte) }}

// getBucketOffset returns the offset of the bucket of k in level.
func (k key) getBucketOffset(level int) int64 {
	bucketCount := uint64(firstBucketCount) << level
	index := rand.NewPCG(k.inode/inodesPerRun, uint64(level)).Uint64() % bucketCount
	return int64(bucketCount-firstBucketCount+index) * bucketSize
}

func (k key) encodeSlot(facts Facts) (slot [slotSize]byte) {
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, slotSize+sha256.Size), k.tag)
	data = append(append(append(data, facts.BLAKE3[:]...), facts.SHA256[:]...), facts.KeyScanVersion)
	checksum := sha256.Sum256(append(data, k.version[:]...))
	copy(slot[copy(slot[:], data):], checksum[:])
	return slot
}

func (k key) decodeSlot(slot [slotSize]byte) (Facts, bool) {
	fields := slot[tagSize:]
	facts := Facts{signing.Hash(fields), signing.Hash(fields[sha256.Size:]), fields[2*sha256.Size]}
	if slot != k.encodeSlot(facts) {
		return Facts{}, false
	}
	return facts, true
}

// findSlot returns the offset and the contents of the slot with the tag of k, or else of a free one, or else of a random one.
func (t *table) findSlot(k key) (offset int64, slot [slotSize]byte) {
	bucket := bucketPool.Get().(*[bucketSize]byte)
	defer bucketPool.Put(bucket)
	for level := range t.levelCount {
		offset = k.getBucketOffset(level)
		t.readAt(bucket[:], offset)
		for start := 0; start < slotsPerBucket*slotSize; start += slotSize {
			if tag := binary.LittleEndian.Uint64(bucket[start:]); tag == k.tag || tag == 0 {
				return offset + int64(start), [slotSize]byte(bucket[start:])
			}
		}
	}
	// Each level has half the slots of the next, and is chosen half as often.
	level := t.levelCount - 1
	for level > 0 && rand.IntN(2) == 0 {
		level--
	}
	offset = k.getBucketOffset(level) + rand.Int64N(slotsPerBucket)*slotSize
	t.readAt(slot[:], offset)
	return offset, slot
}

// readAt gives zeros, which are free slots, for what it cannot read.
func (t *table) readAt(data []byte, offset int64) {
	byteCount, _ := t.file.ReadAt(data, offset)
	clear(data[byteCount:])
}

func (t *table) get(k key) (Facts, bool) {
	_, slot := t.findSlot(k)
	return k.decodeSlot(slot)
}

// put keeps what an earlier entry for the same bytes knows beyond facts.
func (t *table) put(k key, facts Facts) {
	for range slotsPerBucket {
		offset, slot := t.findSlot(k)
		previous, isHit := k.decodeSlot(slot)
		if isKnown := isHit && (facts == previous || facts == Facts{BLAKE3: previous.BLAKE3}); isKnown || t.swapSlot(offset, slot, k.encodeSlot(facts)) {
			return
		}
	}
}

// swapSlot writes next, unless the slot has changed since it was previous.
func (t *table) swapSlot(offset int64, previous, next [slotSize]byte) bool {
	mutex := &t.writeMutexes[offset/bucketSize%int64(len(t.writeMutexes))]
	mutex.Lock()
	defer mutex.Unlock()
	var current [slotSize]byte
	if t.readAt(current[:], offset); current != previous {
		return false
	}
	_, _ = t.file.WriteAt(next[:], offset) // A lost entry is a miss.
	return true
}

// remove keeps the tag, since a free slot ends a search.
func (t *table) remove(k key) {
	offset, slot := t.findSlot(k)
	if _, isHit := k.decodeSlot(slot); isHit {
		_, _ = t.file.WriteAt(make([]byte, slotSize-tagSize), offset+tagSize) // If it fails, the caller finds the contradiction again.
	}
}
