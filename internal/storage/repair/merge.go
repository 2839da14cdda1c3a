package repair

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// maxMergeAttemptCount bounds the combinations of chunks that are hashed for one set of copies.
const maxMergeAttemptCount = 1024

// MergeCopies combines the chunks of untrusted copies, at least one and each of the object's size, until
// the result has the object's hash. It tries all copies together and then each pair, since one heavily
// damaged copy can exhaust the attempts. It always succeeds if two copies have one damaged range each, in different chunks.
func MergeCopies(object content.Object, copies [][]byte) (data []byte, isIntact bool) {
	data, isIntact = searchCombinations(object, copies)
	for second := 1; second < len(copies) && len(copies) > 2; second++ {
		for first := 0; first < second && !isIntact; first++ {
			data, isIntact = searchCombinations(object, [][]byte{copies[first], copies[second]})
		}
	}
	for _, head := range copies {
		for index := 0; index < len(copies) && !isIntact; index++ {
			data, isIntact = searchSplitOffsets(object, head, copies[index])
		}
	}
	return data, isIntact
}

// searchSplitOffsets joins a prefix of head to the rest of tail, at each chunk in which they differ.
func searchSplitOffsets(object content.Object, head, tail []byte) (data []byte, isIntact bool) {
	data = bytes.Clone(tail)
	for offset := int64(0); offset < object.Size; offset += content.ChunkSize {
		end := min(offset+content.ChunkSize, object.Size)
		if bytes.Equal(data[offset:end], head[offset:end]) {
			continue
		}
		copy(data[offset:end], head[offset:end])
		if content.VerifyBytes(object.ID, data) == nil {
			return data, true
		}
	}
	return nil, false
}

// searchCombinations starts with the most frequent version of each chunk.
func searchCombinations(object content.Object, copies [][]byte) (data []byte, isIntact bool) {
	var chunkVersions [][]string
	for offset := int64(0); offset < object.Size; offset += content.ChunkSize {
		counts := map[string]int{}
		for _, copied := range copies {
			counts[string(copied[offset:min(offset+content.ChunkSize, object.Size)])]++
		}
		mostFrequentFirst := func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) }
		chunkVersions = append(chunkVersions, slices.SortedFunc(maps.Keys(counts), mostFrequentFirst))
	}
	for attempt := range maxMergeAttemptCount {
		// attempt is a mixed-radix number, with one digit for each chunk.
		digits := attempt
		data = data[:0]
		for _, versions := range chunkVersions {
			data = append(data, versions[digits%len(versions)]...)
			digits /= len(versions)
		}
		if digits > 0 {
			break
		}
		if content.VerifyBytes(object.ID, data) == nil {
			return data, true
		}
	}
	return nil, false
}
