package freshness

import (
	"bytes"
	"crypto/rand"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// MaxNonceTreeDepth bounds one tree. A server, a voter and a collector each build one.
	MaxNonceTreeDepth = 16
	// MaxNonceCount bounds the nonces of one tree.
	MaxNonceCount = 1 << MaxNonceTreeDepth
	// MaxNoncePathLength is the depth of three such trees.
	MaxNoncePathLength = 3 * MaxNonceTreeDepth
)

// NewNonce returns a random nonce.
func NewNonce() (nonce signing.Hash) {
	_, _ = rand.Read(nonce[:]) // crypto/rand.Read never fails.
	return nonce
}

// NoncePath lists the siblings from a leaf of a Merkle tree to its root. A root may be the leaf of
// another tree, and the two paths are then concatenated.
type NoncePath []signing.Hash

// ComputeRoot returns the root that p reaches from nonce. Nobody can know that root before the nonce.
func (p NoncePath) ComputeRoot(nonce signing.Hash) signing.Hash {
	for _, sibling := range p {
		nonce = hashPair(nonce, sibling)
	}
	return nonce
}

// hashPair sorts its arguments, so that a path needs no directions.
func hashPair(a, b signing.Hash) signing.Hash {
	if bytes.Compare(a[:], b[:]) > 0 {
		a, b = b, a
	}
	return signing.HashBytes("freshness-nonce/1", append(a[:], b[:]...))
}

// BuildNonceTree returns the root of nonces, and the path of each. nonces must not be empty.
func BuildNonceTree(nonces []signing.Hash) (root signing.Hash, paths []NoncePath) {
	if len(nonces) == 1 {
		return nonces[0], make([]NoncePath, 1)
	}
	leftRoot, leftPaths := BuildNonceTree(nonces[:len(nonces)/2])
	rightRoot, rightPaths := BuildNonceTree(nonces[len(nonces)/2:])
	for _, path := range leftPaths {
		paths = append(paths, append(path, rightRoot))
	}
	for _, path := range rightPaths {
		paths = append(paths, append(path, leftRoot))
	}
	return hashPair(leftRoot, rightRoot), paths
}
