package ledger

import (
	"encoding/binary"
	"math"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// A full filter passes about 1 in 70 absent keys. It takes from 8 to 32 MiB, which suffices for 12 million objects.
	keysPerFilterWord                      = 6
	minFilterWordCount, maxFilterWordCount = 1 << 20, 1 << 22
	// scannedKeysPerChange keys are read in about the time that the lookups of one change take without a filter.
	scannedKeysPerChange = 8
	// filterIdleTimeout is the time after the last large update at which the filter is dropped.
	filterIdleTimeout = 2 * time.Minute
)

// keyFilter is a Bloom filter of the IDs and the SHA-256 hashes in the index. It exists only during a bulk load, whose objects
// are nearly all new, and saves their lookups in every level of the database. Each large update adds a range of the
// existing keys, so no epoch waits for a scan of the whole index. One goroutine writes it, and any may read it.
type keyFilter struct {
	words    []atomic.Uint64
	keyCount int
	// coveredCount is the number of ranges, each 2^-16 of all hashes, whose existing keys are in the filter.
	coveredCount atomic.Uint32
	timer        *time.Timer
}

const filterRangeCount = 1 << 16

// locateBits needs no hash function, since a chosen key can cause only a needless lookup.
func (f *keyFilter) locateBits(hash []byte) (word *atomic.Uint64, mask uint64) {
	for _, digit := range hash[8:13] {
		mask |= 1 << (digit % 64)
	}
	// The words ascend with the keys, which makes the accesses of a sorted batch sequential.
	return &f.words[uint64(binary.BigEndian.Uint32(hash))*uint64(len(f.words))>>32], mask
}

// add must precede the write of a new key. It does nothing to a nil filter.
func (f *keyFilter) add(hash []byte) {
	if f != nil {
		word, mask := f.locateBits(hash)
		word.Store(word.Load() | mask)
		f.keyCount++
	}
}

// mayContain is false only if the index has no key for hash. A nil filter may contain every one.
func (f *keyFilter) mayContain(hash signing.Hash) bool {
	if f == nil || uint32(binary.BigEndian.Uint16(hash[:])) >= f.coveredCount.Load() {
		return true
	}
	word, mask := f.locateBits(hash[:])
	return word.Load()&mask == mask
}

// extendFilter prepares the filter for an update with changeCount changes of an index with about objectCount objects.
// The caller holds the ledger's writeMutex.
func (d *database) extendFilter(objectCount, changeCount int) error {
	filter, keyCount := d.filter.Load(), 2*objectCount
	if filter != nil {
		keyCount = max(keyCount, filter.keyCount)
	}
	if keyCount > keysPerFilterWord*maxFilterWordCount {
		d.dropFilter()
		return nil
	}
	if filter == nil || keyCount > keysPerFilterWord*len(filter.words) {
		filter = &keyFilter{words: make([]atomic.Uint64, min(max(minFilterWordCount, 2*keyCount/keysPerFilterWord), maxFilterWordCount))}
		filter.timer = time.AfterFunc(filterIdleTimeout, func() { d.filter.CompareAndSwap(filter, nil) })
		d.dropFilter()
		d.filter.Store(filter)
	}
	filter.timer.Reset(filterIdleTimeout)
	start := int(filter.coveredCount.Load())
	share := min(1, scannedKeysPerChange*float64(changeCount)/float64(keyCount+1))
	end := min(filterRangeCount, start+int(math.Ceil(share*filterRangeCount)))
	if start == end {
		return nil
	}
	for _, prefix := range []string{sha256Prefix, objectPrefix} {
		endKey := makePrefixEnd(prefix)
		if end < filterRangeCount {
			endKey = binary.BigEndian.AppendUint16([]byte(prefix), uint16(end))
		}
		err := d.scan(binary.BigEndian.AppendUint16([]byte(prefix), uint16(start)), endKey, func(key, _ []byte) (bool, error) {
			if len(key) != len(prefix)+hashBytes {
				return false, errTruncatedRecord
			}
			filter.add(key[len(prefix):])
			return true, nil
		})
		if err != nil {
			return err
		}
	}
	filter.coveredCount.Store(uint32(end))
	return nil
}

func (d *database) dropFilter() {
	if filter := d.filter.Swap(nil); filter != nil {
		filter.timer.Stop()
	}
}
