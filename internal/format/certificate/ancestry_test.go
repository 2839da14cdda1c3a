package certificate_test

import (
	"crypto/sha256"
	"errors"
	"math/bits"
	"slices"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/certificate"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// computeTreeHash is the definition of RFC 6962, section 2.1.
func computeTreeHash(entries []signing.Hash) signing.Hash {
	if len(entries) == 1 {
		return sha256.Sum256(append([]byte{0}, entries[0][:]...))
	}
	split := 1 << (bits.Len(uint(len(entries)-1)) - 1)
	left, right := computeTreeHash(entries[:split]), computeTreeHash(entries[split:])
	return sha256.Sum256(slices.Concat([]byte{1}, left[:], right[:]))
}

func TestEveryAncestorHasAProofAndEveryOtherHeaderAConflict(t *testing.T) {
	nodes := map[certificate.AncestorNode]signing.Hash{}
	read := func(node certificate.AncestorNode) (signing.Hash, error) { return nodes[node], nil }
	var ancestors certificate.Ancestors
	var headers []certificate.Header
	var hashes []signing.Hash
	for count := range uint64(35) {
		later := certificate.Header{Epoch: count + 1, AncestorCount: count, AncestorRoot: ancestors.Root(), AuthorityHash: signing.Hash{1}}
		if loaded, err := certificate.LoadAncestors(count, read); count > 0 && (err != nil || loaded.Root() != later.AncestorRoot || later.AncestorRoot != computeTreeHash(hashes)) {
			t.Fatalf("count=%d: root=%s err=%v, expected %s", count, later.AncestorRoot, err, computeTreeHash(hashes))
		}
		for index, known := range headers {
			proof, err := certificate.ProveAncestor(uint64(index), count, read)
			if err := errors.Join(err, certificate.CheckAncestry(known, later, proof)); err != nil {
				t.Fatalf("index=%d count=%d: %v", index, count, err)
			}
			known.FileCount++
			if err := certificate.CheckAncestry(known, later, proof); !errors.Is(err, certificate.ErrConflict) {
				t.Errorf("index=%d count=%d: CheckAncestry of another header = %v, expected ErrConflict", index, count, err)
			}
			proof.HeaderHash = known.Hash()
			if err := certificate.CheckAncestry(known, later, proof); !errors.Is(err, certificate.ErrInvalid) || errors.Is(err, certificate.ErrConflict) {
				t.Errorf("index=%d count=%d: CheckAncestry of a forged proof = %v, expected only ErrInvalid", index, count, err)
			}
		}
		headers, hashes = append(headers, later), append(hashes, later.Hash())
		ancestors = ancestors.Append(hashes[count:], func(node certificate.AncestorNode, value signing.Hash) { nodes[node] = value })
	}
}
