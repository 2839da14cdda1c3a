package repair

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// maxMergeAttemptCount bounds the combinations of blocks that are hashed for one set of copies.
	maxMergeAttemptCount = 1024
	// diskPageSize is the unit in which disks and file systems usually lose data.
	diskPageSize = 4096
)

// MergeCopies combines the chunks of untrusted copies, at least one and each of the object's size, until
// the result has the object's hash. It tries all copies together and then each pair, since one heavily
// damaged copy can exhaust the attempts.
func MergeCopies(object content.Object, copies [][]byte) (data []byte, isIntact bool) {
	if len(copies) != 2 {
		data, isIntact = searchCombinations(object, copies, content.ChunkSize)
	}
	for second := 1; second < len(copies); second++ {
		for first := 0; first < second && !isIntact; first++ {
			data, isIntact = mergePair(object, copies[first], copies[second])
		}
	}
	return data, isIntact
}

// mergePair succeeds if no chunk is damaged in both copies, and each has one damaged range or they differ
// in at most 10 chunks. It also succeeds if they differ in at most 10 pages, none damaged in both.
func mergePair(object content.Object, first, second []byte) (data []byte, isIntact bool) {
	for _, blockSize := range []int64{content.ChunkSize, diskPageSize} {
		if data, isIntact = searchCombinations(object, [][]byte{first, second}, blockSize); isIntact {
			return data, true
		}
	}
	if data, isIntact = searchSplitOffsets(object, first, second); isIntact {
		return data, true
	}
	return searchSplitOffsets(object, second, first)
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

// searchCombinations starts with the most frequent version of each block.
func searchCombinations(object content.Object, copies [][]byte, blockSize int64) (data []byte, isIntact bool) {
	var chunkVersions [][]string
	for offset := int64(0); offset < object.Size; offset += blockSize {
		counts := map[string]int{}
		for _, copied := range copies {
			counts[string(copied[offset:min(offset+blockSize, object.Size)])]++
		}
		mostFrequentFirst := func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) }
		chunkVersions = append(chunkVersions, slices.SortedFunc(maps.Keys(counts), mostFrequentFirst))
	}
	for attempt := range maxMergeAttemptCount {
		// attempt is a mixed-radix number, with one digit for each block.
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
