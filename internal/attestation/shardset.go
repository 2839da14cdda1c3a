package attestation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"slices"
	"unique"
)

// MaxShardCount bounds every shard number. It corresponds to 16 shard bits.
const MaxShardCount = 1 << 16

// The first byte of an encoded [ShardSet].
const (
	formGaps   = 0
	formBitmap = 1
)

// ShardSet is an immutable set of shard numbers. The zero value is the empty set.
//
// Sets are interned. A server repeats its set in each attestation, so a node keeps one copy of
// it and compares sets in constant time. Each operation that makes a set copies the bitmap.
type ShardSet struct {
	// bitmap has shard n at bit n%8 of byte n/8. Its last byte is not zero.
	bitmap unique.Handle[string]
}

// NewShardSet returns the set of shards, each of which must be less than [MaxShardCount].
func NewShardSet(shards ...uint32) ShardSet { return ShardSet{}.With(shards...) }

func internBitmap(bitmap []byte) ShardSet {
	if bitmap = bytes.TrimRight(bitmap, "\x00"); len(bitmap) == 0 {
		return ShardSet{}
	}
	return ShardSet{unique.Make(string(bitmap))}
}

func (s ShardSet) readBitmap() string {
	if s.IsEmpty() {
		return ""
	}
	return s.bitmap.Value()
}

// With returns s with shards added.
func (s ShardSet) With(shards ...uint32) ShardSet {
	if len(shards) == 0 {
		return s
	}
	highest := slices.Max(shards)
	if highest >= MaxShardCount {
		panic(fmt.Sprintf("shard=%d must be less than %d", highest, MaxShardCount))
	}
	bitmap := make([]byte, max(len(s.readBitmap()), int(highest/8)+1))
	copy(bitmap, s.readBitmap())
	for _, shard := range shards {
		bitmap[shard/8] |= 1 << (shard % 8)
	}
	return internBitmap(bitmap)
}

// Without returns s with shards removed.
func (s ShardSet) Without(shards ...uint32) ShardSet { return s.Subtract(NewShardSet(shards...)) }

// Subtract returns the shards of s that are not in other.
func (s ShardSet) Subtract(other ShardSet) ShardSet {
	if s == other {
		return ShardSet{}
	}
	bitmap, removed := []byte(s.readBitmap()), other.readBitmap()
	for index := range min(len(bitmap), len(removed)) {
		bitmap[index] &^= removed[index]
	}
	return internBitmap(bitmap)
}

// Intersect returns the shards that are in both sets.
func (s ShardSet) Intersect(other ShardSet) ShardSet {
	// A claim usually grows or shrinks, and then no new set is needed.
	if s.isSubset(other) {
		return s
	} else if other.isSubset(s) {
		return other
	}
	return s.Subtract(s.Subtract(other))
}

func (s ShardSet) isSubset(other ShardSet) bool {
	if s == other {
		return true
	}
	inner, outer := s.readBitmap(), other.readBitmap()
	if len(inner) > len(outer) {
		return false
	}
	for index := range len(inner) {
		if inner[index]&^outer[index] != 0 {
			return false
		}
	}
	return true
}

// Contains reports whether shard is in s.
func (s ShardSet) Contains(shard uint32) bool {
	bitmap := s.readBitmap()
	return int(shard/8) < len(bitmap) && bitmap[shard/8]&(1<<(shard%8)) != 0
}

// Equal reports whether both sets have the same shards, in constant time.
func (s ShardSet) Equal(other ShardSet) bool { return s == other }

// IsEmpty reports whether s has no shard.
func (s ShardSet) IsEmpty() bool { return s == ShardSet{} }

// listWords yields the first shard and the bits of each 64 shards.
func (s ShardSet) listWords(yield func(uint32, uint64) bool) {
	bitmap, offset := s.readBitmap(), 0
	for ; offset+8 <= len(bitmap); offset += 8 {
		if !yield(uint32(offset*8), binary.LittleEndian.Uint64([]byte(bitmap[offset:offset+8]))) {
			return
		}
	}
	var last [8]byte
	copy(last[:], bitmap[offset:])
	yield(uint32(offset*8), binary.LittleEndian.Uint64(last[:]))
}

// Len returns the number of shards in s.
func (s ShardSet) Len() int {
	count := 0
	for _, word := range s.listWords {
		count += bits.OnesCount64(word)
	}
	return count
}

// All yields the shards in ascending order.
func (s ShardSet) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for first, word := range s.listWords {
			for ; word != 0; word &= word - 1 {
				if !yield(first + uint32(bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// MarshalBinary returns the shorter of the gap form and the bitmap form, the gap form on a tie.
func (s ShardSet) MarshalBinary() ([]byte, error) {
	bitmap := s.readBitmap()
	data, next := append(make([]byte, 0, 320), formGaps), uint32(0)
	for shard := range s.All() {
		data, next = binary.AppendUvarint(data, uint64(shard-next)), shard+1
		if len(data) > 1+len(bitmap) {
			return append(append(data[:0], formBitmap), bitmap...), nil
		}
	}
	return data, nil
}

// UnmarshalBinary parses either form. [signing.Decode] rejects one that is not canonical.
func (s *ShardSet) UnmarshalBinary(data []byte) error {
	if len(data) == 0 || len(data) > 1+MaxShardCount/8 {
		return fmt.Errorf("shard set: length=%d must be from 1 to %d", len(data), 1+MaxShardCount/8)
	}
	switch form, data := data[0], data[1:]; form {
	case formBitmap:
		*s = internBitmap(data)
	case formGaps:
		var bitmap [MaxShardCount / 8]byte
		next := uint64(0)
		for len(data) > 0 {
			gap, length := binary.Uvarint(data)
			if length <= 0 || gap >= MaxShardCount-next {
				return errors.New("shard set: a gap is truncated or leads past the last shard")
			}
			shard := next + gap
			bitmap[shard/8] |= 1 << (shard % 8)
			data, next = data[length:], shard+1
		}
		*s = internBitmap(bitmap[:(next+7)/8])
	default:
		return fmt.Errorf("shard set: form=%d, expected %d or %d", form, formGaps, formBitmap)
	}
	return nil
}
