package changeset

import (
	"encoding/binary"
	"iter"
	"math/bits"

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

// NewPathFilter returns an empty filter for up to pathCount paths.
func NewPathFilter(pathCount int, seed uint64) *PathFilter {
	return &PathFilter{seed, make([]byte, ComputeFilterBytes(pathCount))}
}

// ComputeFilterBytes returns the length of the bits of a filter for pathCount paths, which is a power of two.
func ComputeFilterBytes(pathCount int) int {
	return min(1<<bits.Len(uint(max(minFilterBytes, filterBytesPerPath*pathCount)-1)), MaxPathFilterBytes)
}

// AddPath makes f contain path.
func (f *PathFilter) AddPath(path string) {
	for index := range f.listBitIndexes(path) {
		f.Bits[index/8] |= 1 << (index % 8)
	}
}

// Shrink returns a copy of f, a result of [NewPathFilter] that holds pathCount paths, with at most maxByteCount bytes of bits.
func (f *PathFilter) Shrink(pathCount, maxByteCount int) *PathFilter {
	byteCount := min(len(f.Bits), ComputeFilterBytes(pathCount), 1<<(bits.Len(uint(maxByteCount))-1))
	shrunk := &PathFilter{f.Seed, make([]byte, byteCount)}
	for index, value := range f.Bits {
		shrunk.Bits[index%byteCount] |= value // byteCount divides the length, so each bit keeps its remainder.
	}
	return shrunk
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
