package attestation

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

// MaxShardCount bounds every shard number. It corresponds to 16 shard bits.
const MaxShardCount = 1 << 16

// ShardSet is an immutable set of shard numbers. The zero value is the empty set.
//
// Sets are interned. A server repeats its set in each attestation, so a node keeps one copy of
// it, parses it once, and compares sets in constant time. Each operation that makes a set copies the bitmap.
type ShardSet struct {
	// data is nil for the empty set.
	data *shardData
}

// NewShardSet returns the set of shards, each of which must be less than [MaxShardCount].
func NewShardSet(shards ...uint32) ShardSet { return ShardSet{}.With(shards...) }

func (s ShardSet) getWords() []uint64 {
	if s.data == nil {
		return nil
	}
	return s.data.words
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
	words := make([]uint64, max(len(s.getWords()), int(highest/64)+1))
	copy(words, s.getWords())
	for _, shard := range shards {
		words[shard/64] |= 1 << (shard % 64)
	}
	return internWords(words)
}

// Without returns s with shards removed.
func (s ShardSet) Without(shards ...uint32) ShardSet { return s.Subtract(NewShardSet(shards...)) }

// Subtract returns the shards of s that are not in other.
func (s ShardSet) Subtract(other ShardSet) ShardSet {
	if s.isSubset(other) {
		return ShardSet{}
	}
	words, removed := slices.Clone(s.getWords()), other.getWords()
	for index := range min(len(words), len(removed)) {
		words[index] &^= removed[index]
	}
	return internWords(words)
}

// Intersect returns the shards that are in both sets.
func (s ShardSet) Intersect(other ShardSet) ShardSet {
	// A claim usually grows or shrinks, and then no new set is needed.
	if other.isSubset(s) {
		return other
	}
	return s.Subtract(s.Subtract(other))
}

func (s ShardSet) isSubset(other ShardSet) bool {
	if s == other {
		return true
	}
	inner, outer := s.getWords(), other.getWords()
	if len(inner) > len(outer) {
		return false
	}
	for index, word := range inner {
		if word&^outer[index] != 0 {
			return false
		}
	}
	return true
}

// Contains reports whether shard is in s.
func (s ShardSet) Contains(shard uint32) bool {
	words := s.getWords()
	return int(shard/64) < len(words) && words[shard/64]&(1<<(shard%64)) != 0
}

// Equal reports whether both sets have the same shards, in constant time.
func (s ShardSet) Equal(other ShardSet) bool { return s == other }

// IsEmpty reports whether s has no shard.
func (s ShardSet) IsEmpty() bool { return s.data == nil }

// Len returns the number of shards in s.
func (s ShardSet) Len() int {
	count := 0
	for _, word := range s.getWords() {
		count += bits.OnesCount64(word)
	}
	return count
}

// All yields the shards in ascending order.
func (s ShardSet) All() iter.Seq[uint32] { return listBits(s.getWords()) }

func listBits(words []uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index, word := range words {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(index*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
