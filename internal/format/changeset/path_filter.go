package changeset

import (
	"encoding/binary"
	"iter"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// MaxPathFilterBytes bounds the bits of a [PathFilter]. A million paths then give 2% false positives.
	MaxPathFilterBytes = 1 << 20
	// filterBytesPerPath gives 6 false positives in a million.
	filterBytesPerPath = 4
	minFilterBytes     = 32
)

// PathFilter is a Bloom filter of paths. A false positive only makes a publisher sign again, with another Seed.
type PathFilter struct {
	Seed uint64 `cbor:"1,keyasint,omitempty"`
	Bits []byte `cbor:"2,keyasint"`
}

// NewPathFilter returns a filter that contains paths, with at most maxByteCount bytes of bits.
func NewPathFilter(paths []string, seed uint64, maxByteCount int) *PathFilter {
	filter := &PathFilter{seed, make([]byte, max(minFilterBytes, min(filterBytesPerPath*len(paths), maxByteCount, MaxPathFilterBytes)))}
	for _, path := range paths {
		for index := range filter.listBitIndexes(path) {
			filter.Bits[index/8] |= 1 << (index % 8)
		}
	}
	return filter
}

func (f *PathFilter) containsPath(path string) bool {
	for index := range f.listBitIndexes(path) {
		if f.Bits[index/8]&(1<<(index%8)) == 0 {
			return false
		}
	}
	return true
}

// listBitIndexes yields the 8 bits of path. f.Bits is not empty.
func (f *PathFilter) listBitIndexes(path string) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		hash := signing.HashBytes("path-filter/1", append(binary.BigEndian.AppendUint64(nil, f.Seed), path...))
		for offset := 0; offset < len(hash); offset += 4 {
			if !yield(binary.BigEndian.Uint32(hash[offset:]) % uint32(8*len(f.Bits))) {
				return
			}
		}
	}
}
