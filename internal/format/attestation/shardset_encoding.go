package attestation

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math/bits"
	"runtime"
	"slices"
	"sync"
	"weak"
)

// The first byte of an encoded [ShardSet].
const (
	formGaps   = 0
	formBitmap = 1
)

// shardData is the one copy of a set that is not empty.
type shardData struct {
	// words has shard n at bit n%64 of word n/64. Its last word is not zero.
	words   []uint64
	encoded string
}

// internedSets maps the canonical encoding of each set in use to its data.
var internedSets = struct {
	mutex sync.Mutex
	data  map[string]weak.Pointer[shardData]
}{data: map[string]weak.Pointer[shardData]{}}

// internWords returns the set with the bits of words, which the caller must not modify afterwards.
func internWords(words []uint64) ShardSet {
	for len(words) > 0 && words[len(words)-1] == 0 {
		words = words[:len(words)-1]
	}
	if len(words) == 0 {
		return ShardSet{}
	}
	encoded := encodeWords(words)
	internedSets.mutex.Lock()
	defer internedSets.mutex.Unlock()
	data := internedSets.data[string(encoded)].Value()
	if data == nil {
		data = &shardData{words, string(encoded)}
		internedSets.data[data.encoded] = weak.Make(data)
		runtime.AddCleanup(data, removeUnusedSet, data.encoded)
	}
	return ShardSet{data}
}

func findInternedSet(encoded []byte) *shardData {
	internedSets.mutex.Lock()
	defer internedSets.mutex.Unlock()
	return internedSets.data[string(encoded)].Value()
}

// removeUnusedSet keeps the entry if the set has been interned again since it was collected.
func removeUnusedSet(encoded string) {
	internedSets.mutex.Lock()
	defer internedSets.mutex.Unlock()
	if internedSets.data[encoded].Value() == nil {
		delete(internedSets.data, encoded)
	}
}

// encodeWords returns the shorter of the gap form and the bitmap form, the gap form on a tie.
func encodeWords(words []uint64) []byte {
	bitmapLength := 8*len(words) - bits.LeadingZeros64(words[len(words)-1])/8
	data, next := append(make([]byte, 0, 512), formGaps), uint32(0)
	for shard := range listBits(words) {
		data, next = binary.AppendUvarint(data, uint64(shard-next)), shard+1
		if len(data) > 1+bitmapLength {
			data = append(data[:0], formBitmap)
			for _, word := range words {
				data = binary.LittleEndian.AppendUint64(data, word)
			}
			return data[:1+bitmapLength]
		}
	}
	return data
}

// MarshalBinary returns the canonical encoding of s.
func (s ShardSet) MarshalBinary() ([]byte, error) {
	if s.data == nil {
		return []byte{formGaps}, nil
	}
	return []byte(s.data.encoded), nil
}

// UnmarshalBinary parses either form. [signing.Decode] rejects one that is not canonical.
func (s *ShardSet) UnmarshalBinary(data []byte) error {
	if len(data) == 0 || len(data) > 1+MaxShardCount/8 {
		return fmt.Errorf("shard set: length=%d must be from 1 to %d", len(data), 1+MaxShardCount/8)
	}
	s.data = findInternedSet(data)
	if s.data != nil {
		return nil
	}
	words, err := parseWords(data[0], data[1:])
	*s = internWords(words)
	return err
}

func parseWords(form byte, data []byte) ([]uint64, error) {
	var words [MaxShardCount / 64]uint64
	switch form {
	case formBitmap:
		for index, value := range data {
			words[index/8] |= uint64(value) << (index % 8 * 8)
		}
		return slices.Clone(words[:(len(data)+7)/8]), nil
	case formGaps:
		next := uint64(0)
		for len(data) > 0 {
			gap, length := binary.Uvarint(data)
			if length <= 0 || gap >= MaxShardCount-next {
				return nil, errors.New("shard set: a gap is truncated or leads past the last shard")
			}
			shard := next + gap
			words[shard/64] |= 1 << (shard % 64)
			data, next = data[length:], shard+1
		}
		return slices.Clone(words[:(next+63)/64]), nil
	}
	return nil, fmt.Errorf("shard set: form=%d, expected %d or %d", form, formGaps, formBitmap)
}
