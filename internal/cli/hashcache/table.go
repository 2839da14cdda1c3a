package hashcache

import (
	"bytes"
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
	// writeMutex keeps the goroutines of this process from taking the same free slot.
	writeMutex sync.Mutex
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

func (k key) decodeSlot(slot []byte) (Facts, bool) {
	fields := slot[tagSize:]
	facts := Facts{signing.Hash(fields), signing.Hash(fields[sha256.Size:]), fields[2*sha256.Size]}
	if expected := k.encodeSlot(facts); !bytes.Equal(slot, expected[:]) {
		return Facts{}, false
	}
	return facts, true
}

// findSlot returns the offset of the slot with the tag of k, or else of a free one, or else of a random one.
func (t *table) findSlot(k key) (offset int64, facts Facts, isHit bool) {
	bucket := bucketPool.Get().(*[bucketSize]byte)
	defer bucketPool.Put(bucket)
	for level := range t.levelCount {
		offset = k.getBucketOffset(level)
		byteCount, _ := t.file.ReadAt(bucket[:], offset) // What cannot be read counts as free.
		clear(bucket[byteCount:])
		for index := range slotsPerBucket {
			slot := bucket[index*slotSize:][:slotSize]
			if tag := binary.LittleEndian.Uint64(slot); tag == k.tag || tag == 0 {
				facts, isHit = k.decodeSlot(slot)
				return offset + int64(index*slotSize), facts, isHit
			}
		}
	}
	// Each level has half the slots of the next, and is chosen half as often.
	level := t.levelCount - 1
	for level > 0 && rand.IntN(2) == 0 {
		level--
	}
	return k.getBucketOffset(level) + rand.Int64N(slotsPerBucket)*slotSize, Facts{}, false
}

func (t *table) get(k key) (Facts, bool) {
	_, facts, isHit := t.findSlot(k)
	return facts, isHit
}

// put keeps what an earlier entry for the same bytes knows beyond facts.
func (t *table) put(k key, facts Facts) {
	t.writeMutex.Lock()
	defer t.writeMutex.Unlock()
	offset, previous, isHit := t.findSlot(k)
	if isHit && previous.BLAKE3 == facts.BLAKE3 && (facts == previous || facts == Facts{BLAKE3: facts.BLAKE3}) {
		return
	}
	slot := k.encodeSlot(facts)
	_, _ = t.file.WriteAt(slot[:], offset) // A lost entry is a miss.
}

// remove keeps the tag, since a free slot ends a search.
func (t *table) remove(k key) {
	if offset, _, isHit := t.findSlot(k); isHit {
		_, _ = t.file.WriteAt(make([]byte, slotSize-tagSize), offset+tagSize) // If it fails, the caller finds the contradiction again.
	}
}
