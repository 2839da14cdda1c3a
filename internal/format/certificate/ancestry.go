package certificate

import (
	"errors"
	"fmt"
	"slices"

	"github.com/transparency-dev/merkle/compact"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// ErrConflict is wrapped by the error for a header that provably does not descend from another. It wraps [ErrInvalid].
var ErrConflict = fmt.Errorf("%w: another history", ErrInvalid)

var rangeFactory = compact.RangeFactory{Hash: rfc6962.DefaultHasher.HashChildren}

// HasAncestry reports whether the descendants of header prove that they include it, as from format 4.
func HasAncestry(header Header) bool { return header.AuthorityHash != signing.Hash{} }

// AncestryProof is the RFC 6962 inclusion proof of one header hash among the ancestors of a later header.
type AncestryProof struct {
	HeaderHash signing.Hash   `cbor:"1,keyasint"`
	Path       []signing.Hash `cbor:"2,keyasint"`
}

// CheckAncestry returns nil if later, a certified header, descends from known. ancestry may be nil if known is
// later or its parent, the genesis, or without [HasAncestry]. A missing or invalid proof gives [ErrInvalid], and
// only a proof of another ancestor [ErrConflict].
func CheckAncestry(known, later Header, ancestry *AncestryProof) error {
	if known == later || known.Epoch == 0 || !HasAncestry(known) || later.ParentHash == known.Hash() {
		return nil
	}
	if ancestry == nil {
		return fmt.Errorf("%w: epoch=%d comes without a proof that it descends from epoch=%d", ErrInvalid, later.Epoch, known.Epoch)
	}
	leaf := rfc6962.DefaultHasher.HashLeaf(ancestry.HeaderHash[:])
	err := proof.VerifyInclusion(rfc6962.DefaultHasher, known.AncestorCount, later.AncestorCount, leaf, convertToBytes(ancestry.Path), later.AncestorRoot[:])
	if err != nil {
		return fmt.Errorf("%w: the proof that epoch=%d descends from epoch=%d does not verify", ErrInvalid, later.Epoch, known.Epoch)
	}
	if ancestry.HeaderHash != known.Hash() {
		return fmt.Errorf("%w: epoch=%d descends from headerHash=%s, expected %s of epoch=%d", ErrConflict, later.Epoch, ancestry.HeaderHash, known.Hash(), known.Epoch)
	}
	return nil
}

// AncestorNode names the perfect subtree of 2^Level ancestors that starts at ancestor Index * 2^Level.
// The value of a node of level 0 is the header hash, and that of any other its RFC 6962 hash.
type AncestorNode = compact.NodeID

// AncestorReader returns the value of a stored node.
type AncestorReader func(AncestorNode) (signing.Hash, error)

// Ancestors is the right edge of the Merkle tree of a history's header hashes. It is immutable, and the zero value is empty.
type Ancestors struct {
	count  uint64
	hashes [][]byte
}

// LoadAncestors returns the tree of the first count stored ancestors.
func LoadAncestors(count uint64, read AncestorReader) (Ancestors, error) {
	hashes, err := readNodeHashes(compact.RangeNodes(0, count, nil), read)
	return Ancestors{count, hashes}, err
}

// Append returns a with headerHashes added. It passes each new node to write, which may be nil.
func (a Ancestors) Append(headerHashes []signing.Hash, write func(AncestorNode, signing.Hash)) Ancestors {
	edge := a.newRange()
	for _, headerHash := range headerHashes {
		// Append fails only for a range whose hashes do not match its size.
		_ = edge.Append(rfc6962.DefaultHasher.HashLeaf(headerHash[:]), func(node AncestorNode, hash []byte) {
			if write != nil && node.Level == 0 {
				write(node, headerHash)
			} else if write != nil {
				write(node, signing.Hash(hash))
			}
		})
	}
	return Ancestors{edge.End(), edge.Hashes()}
}

// Root returns the value of [Header.AncestorRoot], which is zero for no ancestors.
func (a Ancestors) Root() (root signing.Hash) {
	hash, _ := a.newRange().GetRootHash(nil) // It fails only for a range that does not start at 0.
	copy(root[:], hash)
	return root
}

// ComputeChildRoot returns the AncestorRoot of a child of header, whose own ancestors are a.
func (a Ancestors) ComputeChildRoot(header Header) signing.Hash {
	return a.Append([]signing.Hash{header.Hash()}, nil).Root()
}

func (a Ancestors) newRange() *compact.Range {
	edge, err := rangeFactory.NewRange(0, a.count, slices.Clone(a.hashes))
	if err != nil {
		panic(err) // Only a failed LoadAncestors returns hashes that do not match the count.
	}
	return edge
}

// ProveAncestor returns the proof of the ancestor with index, among the first count stored ones.
func ProveAncestor(index, count uint64, read AncestorReader) (*AncestryProof, error) {
	nodes, err := proof.Inclusion(index, count)
	if err != nil {
		return nil, err
	}
	headerHash, leafErr := read(compact.NewNodeID(0, index))
	hashes, err := readNodeHashes(nodes.IDs, read)
	if err = errors.Join(leafErr, err); err == nil {
		hashes, err = nodes.Rehash(hashes, rangeFactory.Hash)
	}
	if err != nil {
		return nil, err
	}
	result := &AncestryProof{HeaderHash: headerHash}
	for _, hash := range hashes {
		result.Path = append(result.Path, signing.Hash(hash))
	}
	return result, nil
}

func readNodeHashes(nodes []AncestorNode, read AncestorReader) ([][]byte, error) {
	hashes := make([][]byte, len(nodes))
	for index, node := range nodes {
		value, err := read(node)
		if err != nil {
			return nil, err
		}
		if hashes[index] = value[:]; node.Level == 0 {
			hashes[index] = rfc6962.DefaultHasher.HashLeaf(value[:])
		}
	}
	return hashes, nil
}

func convertToBytes(hashes []signing.Hash) [][]byte {
	converted := make([][]byte, len(hashes))
	for index := range hashes {
		converted[index] = hashes[index][:]
	}
	return converted
}
