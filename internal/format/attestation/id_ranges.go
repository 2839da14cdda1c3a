package attestation

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"sort"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// MaxIDRangeCount bounds the ranges in an attestation and in a [Page].
	MaxIDRangeCount = 512
	prefixBytes     = 8
	prefixBits      = 8 * prefixBytes
	idRangeBytes    = 2 * prefixBytes
)

// IDRange holds the IDs whose result of [GetIDPrefix] is from First to Last.
type IDRange struct{ First, Last uint64 }

// GetIDPrefix returns the first 64 bits of id.
func GetIDPrefix(id content.ID) uint64 { return binary.BigEndian.Uint64(id[:]) }

// IDRanges is the encoding of disjoint ranges in ascending order. It is searched in place, so it takes no more memory than bandwidth.
type IDRanges []byte

// EncodeIDRanges takes disjoint ranges in ascending order.
func EncodeIDRanges(ranges []IDRange) (encoded IDRanges) {
	for _, r := range ranges {
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(encoded, r.First), r.Last)
	}
	return encoded
}

func (r IDRanges) count() int { return len(r) / idRangeBytes }

func (r IDRanges) get(index int) IDRange {
	return IDRange{binary.BigEndian.Uint64(r[index*idRangeBytes:]), binary.BigEndian.Uint64(r[index*idRangeBytes+prefixBytes:])}
}

// Select returns the ranges of r that have an ID of other.
func (r IDRanges) Select(other IDRange) IDRanges {
	start := sort.Search(r.count(), func(index int) bool { return r.get(index).Last >= other.First })
	end := sort.Search(r.count(), func(index int) bool { return r.get(index).First > other.Last })
	return r[start*idRangeBytes : end*idRangeBytes]
}

// Contains reports whether id is in r.
func (r IDRanges) Contains(id content.ID) bool {
	return len(r) > 0 && len(r.Select(IDRange{GetIDPrefix(id), GetIDPrefix(id)})) > 0
}

// GetShardRange returns the IDs of shard.
func GetShardRange(shard uint32, shardBits int) IDRange {
	shift := prefixBits - shardBits
	return IDRange{uint64(shard) << shift, (uint64(shard)+1)<<shift - 1}
}

// unite returns the ranges of r and of shards, disjoint and in ascending order.
func (r IDRanges) unite(shards ShardSet, shardBits int) (united []IDRange) {
	var ranges []IDRange
	for index := range r.count() {
		ranges = append(ranges, r.get(index))
	}
	for shard := range shards.All() {
		ranges = append(ranges, GetShardRange(shard, shardBits))
	}
	slices.SortFunc(ranges, func(a, b IDRange) int { return cmp.Compare(a.First, b.First) })
	for _, next := range ranges {
		if last := len(united) - 1; last >= 0 && next.First <= united[last].Last {
			united[last].Last = max(united[last].Last, next.Last)
		} else {
			united = append(united, next)
		}
	}
	return united
}

// intersectRetained returns the IDs from which neither inventory's gaps take a file, in the shards where one has a gap.
func intersectRetained(a, b *Inventory, shardBits int) IDRanges {
	if len(a.Retained)+len(b.Retained) == 0 || (a.Incomplete.Equal(b.Incomplete) && slices.Equal(a.Retained, b.Retained)) {
		return a.Retained
	}
	left, right := a.Retained.unite(b.Incomplete.Subtract(a.Incomplete), shardBits), b.Retained.unite(a.Incomplete.Subtract(b.Incomplete), shardBits)
	var shared []IDRange
	for len(left) > 0 && len(right) > 0 {
		if both := (IDRange{max(left[0].First, right[0].First), min(left[0].Last, right[0].Last)}); both.First <= both.Last {
			shared = append(shared, both)
		}
		if left[0].Last < right[0].Last {
			left = left[1:]
		} else {
			right = right[1:]
		}
	}
	return EncodeIDRanges(shared)
}

func (r IDRanges) validate() error {
	if len(r)%idRangeBytes != 0 || r.count() > MaxIDRangeCount {
		return fmt.Errorf("retained ranges have length=%d, expected at most %d ranges of %d bytes", len(r), MaxIDRangeCount, idRangeBytes)
	}
	for index := range r.count() {
		if current := r.get(index); current.First > current.Last || (index > 0 && current.First <= r.get(index-1).Last) {
			return fmt.Errorf("retained range at index=%d is empty, or does not follow the previous one", index)
		}
	}
	return nil
}
