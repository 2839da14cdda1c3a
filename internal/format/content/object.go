// Package content identifies objects by their BLAKE3 hash and proves parts of them.
//
// An object's ID is the root of BLAKE3's own Merkle tree over 1 KiB chunks. The upper part of
// that tree, down to 16 KiB groups, is stored as a Bao outboard encoding. Audits use chunk
// proofs and reads use span proofs; docs/design/formats/content.md specifies both.
//
// Invariant: bytes that a verifier of this package accepts are the bytes at that offset of the
// object with that ID. The size is an input that the caller takes from the manifest: only a
// proof of the last chunk authenticates it. Nothing here starts a goroutine.
package content

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"slices"

	"lukechampine.com/blake3"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// ChunkSize is the length in bytes of a leaf of the BLAKE3 tree, the unit of an audit.
	ChunkSize = 1 << 10
	// GroupSize is the length in bytes of a leaf of the stored tree, the unit of a read.
	GroupSize = 16 * ChunkSize
	// MaxObjectSize is the largest supported object, in bytes (16 TiB).
	MaxObjectSize = 1 << 44
)

var (
	// ErrMismatch is wrapped by every error for bytes or a proof that do not hash to the ID.
	ErrMismatch = errors.New("content does not match its hash")
	// ErrOutOfRange is wrapped by every error for an invalid size, index, offset or span.
	ErrOutOfRange = errors.New("out of range")
)

// ID is the BLAKE3 hash of an object's bytes.
type ID = signing.Hash

// Object describes a file's bytes, independently of any path.
type Object struct {
	ID     ID           `cbor:"1,keyasint" json:"blake3"`
	SHA256 signing.Hash `cbor:"2,keyasint" json:"sha256"`
	Size   int64        `cbor:"3,keyasint" json:"size"`
}

// Validate checks that the size is between 0 and [MaxObjectSize].
func (o Object) Validate() error { return validateSize(o.Size) }

func validateSize(size int64) error {
	if size < 0 || size > MaxObjectSize {
		return fmt.Errorf("size=%d must be between 0 and %d: %w", size, int64(MaxObjectSize), ErrOutOfRange)
	}
	return nil
}

// Shard returns the first shardBits bits of id. shardBits is between 0 and 32.
func Shard(id ID, shardBits int) uint32 {
	return uint32(uint64(binary.BigEndian.Uint32(id[:])) >> (32 - shardBits))
}

// ChunkCount returns the number of chunks of an object. An empty object has one, empty, chunk.
func ChunkCount(size int64) int64 { return max(1, (size+ChunkSize-1)/ChunkSize) }

// GroupCount returns the number of groups of an object. An empty object has one, empty, group.
func GroupCount(size int64) int64 { return max(1, (size+GroupSize-1)/GroupSize) }

// Describer is a writer that computes the hashes and the size of its input.
type Describer struct {
	idHash, sha256Hash hash.Hash
	size               int64
}

// NewDescriber returns a describer without input.
func NewDescriber() *Describer {
	return &Describer{idHash: blake3.New(len(ID{}), nil), sha256Hash: sha256.New()}
}

// Write never fails.
func (d *Describer) Write(data []byte) (int, error) {
	// The BLAKE3 hasher starts goroutines for larger writes, at a higher CPU cost per byte.
	for piece := range slices.Chunk(data, 2*GroupSize) {
		_, _ = d.idHash.Write(piece) // Hash writes never fail.
		_, _ = d.sha256Hash.Write(piece)
	}
	d.size += int64(len(data))
	return len(data), nil
}

// Sum describes the input so far.
func (d *Describer) Sum() Object {
	object := Object{Size: d.size}
	d.idHash.Sum(object.ID[:0])
	d.sha256Hash.Sum(object.SHA256[:0])
	return object
}

// Describe reads data to its end, in constant memory, and returns its hashes and size.
func Describe(data io.Reader) (Object, error) {
	buffer, describer := bufferPool.Get().(*[bufferSize]byte), NewDescriber()
	defer bufferPool.Put(buffer)
	if size, err := io.CopyBuffer(describer, struct{ io.Reader }{data}, buffer[:]); err != nil { // The wrapper makes it use buffer.
		return Object{}, fmt.Errorf("hash content: offset=%d: %w", size, err)
	}
	object := describer.Sum()
	return object, object.Validate()
}

// DescribeBytes returns the hashes and size of data.
func DescribeBytes(data []byte) Object {
	return Object{ID: hashSubtree(data, 0, true), SHA256: sha256.Sum256(data), Size: int64(len(data))}
}

// VerifyBytes checks that data is the whole object with this ID. It needs no proof.
func VerifyBytes(id ID, data []byte) error {
	if hashSubtree(data, 0, true) != id {
		return fmt.Errorf("verify object: id=%s length=%d: %w", id, len(data), ErrMismatch)
	}
	return nil
}
