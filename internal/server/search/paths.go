package search

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/klauspost/compress/s2"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/server/gateway/lookup"
)

const (
	// blockBytes is the length of the paths at which a block ends.
	blockBytes      = 48 << 10
	trigramHashBits = 13
)

// PathMatch is a live file, or a directory whose Path ends in a slash and whose contents are then not listed.
type PathMatch struct {
	Path string
	Size int64
}

// block is an immutable run of live paths in byte order.
type block struct {
	firstPath string
	// folded has each folded path and a NUL. originals has each size, path length and path, which is empty if folding keeps it. Both are compressed.
	folded, originals []byte
	// trigrams is a Bloom filter of the byte trigrams in folded.
	trigrams [1 << trigramHashBits / 8]byte
}

func hashTrigram(text []byte) uint32 {
	const multiplier = 2654435761 // 2^32 divided by the golden ratio.
	return (uint32(text[0]) | uint32(text[1])<<8 | uint32(text[2])<<16) * multiplier >> (32 - trigramHashBits)
}

func newBlock(files []PathMatch) *block {
	var folded, originals []byte
	for _, file := range files {
		foldedPath := foldText(file.Path)
		if foldedPath == file.Path {
			file.Path = ""
		}
		folded = append(append(folded, foldedPath...), 0)
		originals = append(binary.AppendUvarint(binary.AppendUvarint(originals, uint64(file.Size)), uint64(len(file.Path))), file.Path...)
	}
	b := &block{firstPath: strings.Clone(files[0].Path), folded: bytes.Clone(s2.Encode(nil, folded)), originals: bytes.Clone(s2.Encode(nil, originals))}
	for text := folded; len(text) >= 3; text = text[1:] {
		bit := hashTrigram(text)
		b.trigrams[bit/8] |= 1 << (bit % 8)
	}
	return b
}

func (b *block) mayContain(literals [][]byte) bool {
	for _, literal := range literals {
		for text := literal; len(text) >= 3; text = text[1:] {
			if bit := hashTrigram(text); b.trigrams[bit/8]&(1<<(bit%8)) == 0 {
				return false
			}
		}
	}
	return true
}

// decompress reuses buffer.
func decompress(buffer, compressed []byte) []byte {
	data, err := s2.Decode(buffer[:cap(buffer)], compressed)
	if err != nil {
		panic(err) // This process has encoded it.
	}
	return data
}

func (b *block) listFiles() (files []PathMatch) {
	originals := decompress(nil, b.originals)
	for foldedPath := range strings.SplitSeq(strings.TrimSuffix(string(decompress(nil, b.folded)), "\x00"), "\x00") {
		size, sizeBytes := binary.Uvarint(originals)
		length, lengthBytes := binary.Uvarint(originals[sizeBytes:])
		originals = originals[sizeBytes+lengthBytes:]
		file := PathMatch{foldedPath, int64(size)}
		if length > 0 {
			file.Path, originals = string(originals[:length]), originals[length:]
		}
		files = append(files, file)
	}
	return files
}

// blockMerger builds the blocks of a later epoch from changes in byte order. It keeps each block that has none.
type blockMerger struct {
	// remaining has the next two earlier blocks, or nil after the last. pull returns the others.
	remaining [2]*block
	pull      func() (*block, bool)
	emit      func(*block)
	// unmerged has the rest of the block that is being changed, and pending the files of the next new one.
	unmerged, pending []PathMatch
	pendingBytes      int
}

// newBlockMerger returns a merger that passes the later blocks to emit. The caller must call finish.
func newBlockMerger(earlier iter.Seq[*block], emit func(*block)) *blockMerger {
	m := &blockMerger{emit: emit}
	m.pull, _ = iter.Pull(earlier) // finish reaches its end.
	takeBlock(m)
	takeBlock(m)
	return m
}

func takeBlock(m *blockMerger) *block {
	taken := m.remaining[0]
	m.remaining[0] = m.remaining[1]
	m.remaining[1], _ = m.pull()
	return taken
}

func (m *blockMerger) applyChange(change lookup.Change) {
	if m.remaining[0] != nil && m.remaining[0].firstPath <= change.Path {
		m.copyFiles(len(m.unmerged))
		for m.remaining[1] != nil && m.remaining[1].firstPath <= change.Path {
			m.endBlock()
			m.emit(takeBlock(m))
		}
		m.unmerged = takeBlock(m).listFiles()
	}
	count, isFound := slices.BinarySearchFunc(m.unmerged, change.Path, func(file PathMatch, path string) int { return strings.Compare(file.Path, path) })
	if m.copyFiles(count); isFound {
		m.unmerged = m.unmerged[1:]
	}
	if change.File != nil {
		m.addFile(PathMatch{change.Path, change.File.Object.Size})
	}
}

func (m *blockMerger) copyFiles(count int) {
	for _, file := range m.unmerged[:count] {
		m.addFile(file)
	}
	m.unmerged = m.unmerged[count:]
}

// addFile splits a run of twice blockBytes in half, so that an insertion leaves no tiny block.
func (m *blockMerger) addFile(file PathMatch) {
	if m.pending, m.pendingBytes = append(m.pending, file), m.pendingBytes+len(file.Path); m.pendingBytes < 2*blockBytes {
		return
	}
	count := 0
	for ; m.pendingBytes > blockBytes; count++ {
		m.pendingBytes -= len(m.pending[count].Path)
	}
	m.emit(newBlock(m.pending[:count]))
	m.pending = slices.Delete(m.pending, 0, count)
}

func (m *blockMerger) endBlock() {
	if len(m.pending) > 0 {
		m.emit(newBlock(m.pending))
		m.pending, m.pendingBytes = nil, 0
	}
}

func (m *blockMerger) finish() {
	m.copyFiles(len(m.unmerged))
	m.endBlock()
	for m.remaining[0] != nil {
		m.emit(takeBlock(m))
	}
}
