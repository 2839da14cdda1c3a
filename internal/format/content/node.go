package content

import (
	"encoding/binary"
	"math/bits"
	"sync"

	"lukechampine.com/blake3/guts"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	digestSize = 32
	// nodeSize is the length of a parent node: the digests of its two children.
	nodeSize = 2 * digestSize
	// bufferSize is the read size for streamed objects: a power of two that fits in L2 cache.
	bufferSize = 16 * GroupSize
)

var bufferPool = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// digest is a BLAKE3 chaining value in little-endian bytes. That of the root is the ID.
type digest = signing.Hash

// splitLength returns the length in bytes of the left child of a subtree of more than one
// chunk: the largest power of two below length.
func splitLength(length int64) int64 { return 1 << (bits.Len64(uint64(length-1)) - 1) }

// hashSubtree returns the digest of the subtree whose bytes are data and start at offset.
func hashSubtree(data []byte, offset int64, isRoot bool) digest {
	if len(data) <= GroupSize {
		return finishNode(guts.CompressSlice(data, &guts.IV, uint64(offset/ChunkSize), 0), isRoot)
	}
	split := splitLength(int64(len(data)))
	return hashParent(hashSubtree(data[:split], offset, false), hashSubtree(data[split:], offset+split, false), isRoot)
}

func hashParent(left, right digest, isRoot bool) digest {
	node := guts.Node{CV: guts.IV, BlockLen: guts.BlockSize, Flags: guts.FlagParent}
	for index := range 8 {
		node.Block[index] = binary.LittleEndian.Uint32(left[4*index:])
		node.Block[8+index] = binary.LittleEndian.Uint32(right[4*index:])
	}
	return finishNode(node, isRoot)
}

func finishNode(node guts.Node, isRoot bool) (result digest) {
	if isRoot {
		node.Flags |= guts.FlagRoot
	}
	for index, word := range guts.ChainingValue(node) {
		binary.LittleEndian.PutUint32(result[4*index:], word)
	}
	return result
}

// subtree locates a node: its bytes in the object, and its position in the stored tree.
type subtree struct{ offset, length, treeOffset int64 }

func rootSubtree(size int64) subtree { return subtree{length: size, treeOffset: treeHeaderSize} }

func (s subtree) isRoot() bool { return s.treeOffset == treeHeaderSize && s.offset == 0 }

func (s subtree) end() int64 { return s.offset + s.length }

// nodeBytes returns the length of the stored parent nodes of s, which are contiguous.
func (s subtree) nodeBytes() int64 { return (GroupCount(s.length) - 1) * nodeSize }

// split returns the children of s, which has more than one chunk.
func (s subtree) split() (left, right subtree) {
	left = subtree{s.offset, splitLength(s.length), s.treeOffset + nodeSize}
	return left, subtree{left.end(), s.length - left.length, left.treeOffset + left.nodeBytes()}
}
