package attestation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

// MaxShardCount bounds every shard number. It corresponds to 16 shard bits.
const MaxShardCount = 1 << 16

// The first byte of an encoded [ShardSet].
const (
	formGaps   = 0
	formBitmap = 1
)

// ShardSet is an immutable set of shard numbers. The zero value is the empty set.
type ShardSet struct {
	words []uint64 // A bitmap whose last word is not zero.
}

// NewShardSet returns the set of shards, each of which must be less than [MaxShardCount].
func NewShardSet(shards ...uint32) ShardSet { return ShardSet{}.With(shards...) }

func trimWords(words []uint64) ShardSet {
	for len(words) > 0 && words[len(words)-1] == 0 {
		words = words[:len(words)-1]
	}
	if len(words) == 0 {
		return ShardSet{}
	}
	return ShardSet{words}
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
	words := make([]uint64, max(len(s.words), int(highest/64)+1))
	copy(words, s.words)
	for _, shard := range shards {
		words[shard/64] |= 1 << (shard % 64)
	}
	return ShardSet{words}
}

// Without returns s with shards removed.
func (s ShardSet) Without(shards ...uint32) ShardSet { return s.Subtract(NewShardSet(shards...)) }

// Subtract returns the shards of s that are not in other.
func (s ShardSet) Subtract(other ShardSet) ShardSet {
	words := slices.Clone(s.words)
	for index := range min(len(words), len(other.words)) {
		words[index] &^= other.words[index]
	}
	return trimWords(words)
}

// Intersect returns the shards that are in both sets.
func (s ShardSet) Intersect(other ShardSet) ShardSet {
	if s.Equal(other) {
		return s
	}
	return s.Subtract(s.Subtract(other))
}

// Contains reports whether shard is in s.
func (s ShardSet) Contains(shard uint32) bool {
	return int(shard/64) < len(s.words) && s.words[shard/64]&(1<<(shard%64)) != 0
}

// Equal reports whether both sets have the same shards.
func (s ShardSet) Equal(other ShardSet) bool { return slices.Equal(s.words, other.words) }

// IsEmpty reports whether s has no shard.
func (s ShardSet) IsEmpty() bool { return len(s.words) == 0 }

// Len returns the number of shards in s.
func (s ShardSet) Len() int {
	count := 0
	for _, word := range s.words {
		count += bits.OnesCount64(word)
	}
	return count
}

// All yields the shards in ascending order.
func (s ShardSet) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index, word := range s.words {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(index*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// MarshalBinary returns the shorter of the gap form and the bitmap form, the gap form on a tie.
func (s ShardSet) MarshalBinary() ([]byte, error) {
	bitmapLength := 0
	if last := len(s.words) - 1; last >= 0 {
		bitmapLength = last*8 + (bits.Len64(s.words[last])+7)/8
	}
	data, next := append(make([]byte, 0, 256), formGaps), uint32(0)
	for shard := range s.All() {
		data, next = binary.AppendUvarint(data, uint64(shard-next)), shard+1
		if len(data) > 1+bitmapLength {
			data = append(data[:0], formBitmap)
			for _, word := range s.words {
				data = binary.LittleEndian.AppendUint64(data, word)
			}
			return data[:1+bitmapLength], nil
		}
	}
	return data, nil
}

// UnmarshalBinary parses either form. [signing.Decode] rejects one that is not canonical.
func (s *ShardSet) UnmarshalBinary(data []byte) error {
	if len(data) == 0 || len(data) > 1+MaxShardCount/8 {
		return fmt.Errorf("shard set: length=%d must be from 1 to %d", len(data), 1+MaxShardCount/8)
	}
	form, data := data[0], data[1:]
	var words [MaxShardCount / 64]uint64
	wordCount := 0
	switch form {
	case formBitmap:
		for index, value := range data {
			words[index/8] |= uint64(value) << (index % 8 * 8)
		}
		wordCount = (len(data) + 7) / 8
	case formGaps:
		for next := uint64(0); len(data) > 0; {
			gap, length := binary.Uvarint(data)
			if length <= 0 || gap >= MaxShardCount-next {
				return errors.New("shard set: a gap is truncated or leads past the last shard")
			}
			shard := next + gap
			words[shard/64] |= 1 << (shard % 64)
			data, next, wordCount = data[length:], shard+1, int(shard/64)+1
		}
	default:
		return fmt.Errorf("shard set: form=%d, expected %d or %d", form, formGaps, formBitmap)
	}
	*s = trimWords(slices.Clone(words[:wordCount]))
	return nil
}
