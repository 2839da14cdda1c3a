// Package shardhint maps the paths of a part of the manifest to the first bits of their IDs, in 2.5 bytes for each.
// A reader can then send the lookup of a path to a server that holds the file.
//
// Invariant: a [Table] proves nothing. It returns arbitrary bits for a path that it was not built from.
// docs/design/formats/queries.md specifies the encoding.
package shardhint

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/manifest"
)

const (
	// SubtreeLevel is the level of the manifest page whose subtree one table covers: about 50,000 entries.
	SubtreeLevel = 3
	// MaxTableBytes is above the size of a table of maxEntryCount files.
	MaxTableBytes = 1 << 20
	maxEntryCount = 1 << 18

	slotBytes = 2
	// A path has one slot in each of segmentCount segments.
	segmentCount = 3
	// Nine seeds in ten succeed.
	maxSeedCount = 16
)

// Table is a seed byte and then the slots of an XOR retrieval structure (Graf and Lemire, "Xor Filters", 2020).
// The XOR of a path's slots is the start of its ID. Every byte string is a valid table.
type Table []byte

// hashedFile is the hash of a path, and the first bits of the ID.
type hashedFile struct {
	pathHash uint64
	idPrefix uint16
}

func hashPath(path string) uint64 {
	digest := sha256.Sum256([]byte(path))
	return binary.BigEndian.Uint64(digest[:])
}

func findSlots(pathHash uint64, seed byte, segmentLength int) (slots [segmentCount]int) {
	for segment := range slots {
		mixed := pathHash + uint64(segmentCount*int(seed)+segment)*0x9e3779b97f4a7c15 // SplitMix64.
		mixed = (mixed ^ mixed>>30) * 0xbf58476d1ce4e5b9
		mixed = (mixed ^ mixed>>27) * 0x94d049bb133111eb
		slots[segment] = segment*segmentLength + int((mixed^mixed>>31)%uint64(segmentLength))
	}
	return slots
}

func (t Table) getSegmentLength() int { return (len(t) - 1) / (segmentCount * slotBytes) }

func (t Table) getSlot(index int) []byte { return t[1+index*slotBytes:] }

func (t Table) combineSlots(pathHash uint64) (idPrefix uint16) {
	for _, index := range findSlots(pathHash, t[0], t.getSegmentLength()) {
		idPrefix ^= binary.BigEndian.Uint16(t.getSlot(index))
	}
	return idPrefix
}

// FindID returns an ID in the shard of the file at path. ok is false if t has no slots.
func (t Table) FindID(path string) (id content.ID, ok bool) {
	if t.getSegmentLength() == 0 {
		return id, false
	}
	binary.BigEndian.PutUint16(id[:], t.combineSlots(hashPath(path)))
	return id, true
}

// Build returns the table of the live files among the first 262,144 entries of subtree. It is empty if no seed succeeds.
func Build(subtree manifest.Tree) (Table, error) {
	var files []hashedFile
	entryCount := 0
	err := subtree.Scan("", manifest.Key{}, func(entry manifest.Entry) bool {
		if entry.IsLive() {
			files = append(files, hashedFile{hashPath(entry.Path), binary.BigEndian.Uint16(entry.Object.ID[:])})
		}
		entryCount++
		return entryCount < maxEntryCount
	})
	if err != nil {
		return nil, err
	}
	// No seed separates two paths with one hash, which a publisher can construct.
	slices.SortFunc(files, func(a, b hashedFile) int { return cmp.Compare(a.pathHash, b.pathHash) })
	files = slices.CompactFunc(files, func(a, b hashedFile) bool { return a.pathHash == b.pathHash })
	for seed := range byte(maxSeedCount) {
		if table := solveSlots(files, seed); table != nil {
			return table, nil
		}
	}
	return nil, nil
}

// solveSlots repeatedly removes a file that is alone in one of its slots, and then fills those slots in the
// reverse order. It returns nil if files remain.
func solveSlots(files []hashedFile, seed byte) Table {
	segmentLength := (len(files)*123/100 + 32) / segmentCount
	// fileIndex is the XOR of the indexes of the slot's remaining files.
	slots := make([]struct{ fileCount, fileIndex int32 }, segmentCount*segmentLength)
	for fileIndex, file := range files {
		for _, index := range findSlots(file.pathHash, seed, segmentLength) {
			slots[index].fileCount++
			slots[index].fileIndex ^= int32(fileIndex)
		}
	}
	var pending, removed []int
	for start := range slots {
		for pending = append(pending, start); len(pending) > 0; {
			owned := pending[len(pending)-1]
			if pending = pending[:len(pending)-1]; slots[owned].fileCount != 1 {
				continue
			}
			fileIndex := slots[owned].fileIndex
			for _, index := range findSlots(files[fileIndex].pathHash, seed, segmentLength) {
				if slots[index].fileCount--; index != owned {
					slots[index].fileIndex ^= fileIndex
					pending = append(pending, index)
				}
			}
			removed = append(removed, owned)
		}
	}
	if len(removed) < len(files) {
		return nil
	}
	table := make(Table, 1+len(slots)*slotBytes)
	table[0] = seed
	for _, owned := range slices.Backward(removed) {
		file := files[slots[owned].fileIndex]
		binary.BigEndian.PutUint16(table.getSlot(owned), file.idPrefix^table.combineSlots(file.pathHash))
	}
	return table
}
