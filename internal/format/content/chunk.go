package content

import (
	"bytes"
	"fmt"
	"io"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MaxPathLength is the number of digests in the longest chunk proof, that of a
// [MaxObjectSize] object.
const MaxPathLength = 34

// ChunkProof shows that a chunk is part of an object.
type ChunkProof struct {
	// Chunk is the chunk's bytes: [ChunkSize] of them, except in the last chunk.
	Chunk []byte `cbor:"1,keyasint"`
	// Path is the chaining value of the sibling at each level, from the root down to the chunk.
	Path []signing.Hash `cbor:"2,keyasint"`
}

// ProveChunk builds the proof of one chunk from an object's bytes and outboard tree, and
// verifies it before returning it. If either is damaged the error wraps [ErrMismatch] or the
// read error. tree is not read for an object of one group.
func ProveChunk(data, tree io.ReaderAt, id ID, size, index int64) (ChunkProof, error) {
	proof, err := readChunkProof(data, tree, size, index)
	if err != nil {
		return ChunkProof{}, fmt.Errorf("prove chunk: id=%s index=%d: %w", id, index, err)
	}
	if err := VerifyChunk(id, size, index, proof); err != nil {
		return ChunkProof{}, err
	}
	return proof, nil
}

func readChunkProof(data, tree io.ReaderAt, size, index int64) (proof ChunkProof, err error) {
	if err := validateChunkIndex(size, index); err != nil {
		return proof, err
	}
	chunkOffset := index * ChunkSize
	span := AlignSpan(size, chunkOffset, ChunkSize)
	nodes, err := AppendProof(nil, tree, size, span)
	if err != nil {
		return proof, err
	}
	buffer := bufferPool.Get().(*[bufferSize]byte)
	defer bufferPool.Put(buffer)
	group := buffer[:span.Length]
	if err := readFullAt(data, group, span.Offset); err != nil {
		return proof, err
	}
	node := rootSubtree(size)
	for node.length > ChunkSize {
		next, sibling := node.split()
		siblingPosition := digestSize
		if chunkOffset >= sibling.offset {
			next, sibling, siblingPosition = sibling, next, 0
		}
		if node.length > GroupSize {
			proof.Path = append(proof.Path, digest(nodes[siblingPosition:]))
			nodes = nodes[nodeSize:]
		} else {
			proof.Path = append(proof.Path, hashSubtree(group[sibling.offset-span.Offset:][:sibling.length], sibling.offset, false))
		}
		node = next
	}
	proof.Chunk = bytes.Clone(group[node.offset-span.Offset:][:node.length])
	return proof, nil
}

// VerifyChunk checks that proof holds chunk number index of the object. The error wraps
// [ErrOutOfRange] if size or index is invalid, and [ErrMismatch] for any fault of the proof.
func VerifyChunk(id ID, size, index int64, proof ChunkProof) error {
	if err := validateChunkIndex(size, index); err != nil {
		return fmt.Errorf("verify chunk: id=%s: %w", id, err)
	}
	if root, isWellFormed := hashChunkPath(rootSubtree(size), index*ChunkSize, proof); !isWellFormed || root != id {
		return fmt.Errorf("verify chunk: id=%s size=%d index=%d chunkLength=%d pathLength=%d: %w",
			id, size, index, len(proof.Chunk), len(proof.Path), ErrMismatch)
	}
	return nil
}

// hashChunkPath returns the digest of node that proof implies, and whether the lengths of its
// chunk and path fit the shape of the tree.
func hashChunkPath(node subtree, chunkOffset int64, proof ChunkProof) (digest, bool) {
	if node.length <= ChunkSize {
		if len(proof.Path) != 0 || int64(len(proof.Chunk)) != node.length {
			return digest{}, false
		}
		return hashSubtree(proof.Chunk, node.offset, node.isRoot()), true
	}
	if len(proof.Path) == 0 {
		return digest{}, false
	}
	sibling := proof.Path[0]
	proof.Path = proof.Path[1:]
	left, right := node.split()
	if chunkOffset < right.offset {
		child, isWellFormed := hashChunkPath(left, chunkOffset, proof)
		return hashParent(child, sibling, node.isRoot()), isWellFormed
	}
	child, isWellFormed := hashChunkPath(right, chunkOffset, proof)
	return hashParent(sibling, child, node.isRoot()), isWellFormed
}

func validateChunkIndex(size, index int64) error {
	if err := validateSize(size); err != nil {
		return err
	}
	if index < 0 || index >= ChunkCount(size) {
		return fmt.Errorf("index=%d must be at least 0 and less than chunkCount=%d: %w", index, ChunkCount(size), ErrOutOfRange)
	}
	return nil
}
