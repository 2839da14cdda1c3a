package aggregate

import (
	"fmt"
	"maps"
	"math/bits"
	"slices"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// maxCheckCount bounds the pairings that [Combine] spends on invalid shares, to about 100 ms. That isolates 4 of 334.
const maxCheckCount = 64

// Signature is the sum of several voters' shares of one message. A nil *Signature has no signer.
type Signature struct {
	// Signers has bit index%8 of byte index/8 set for each voter index. Its last byte is not zero.
	Signers []byte `cbor:"1,keyasint"`
	Sum     Share  `cbor:"2,keyasint"`
}

// AddSigner sets the bit of voterIndex.
func (s *Signature) AddSigner(voterIndex uint32) {
	for len(s.Signers) <= int(voterIndex/8) {
		s.Signers = append(s.Signers, 0)
	}
	s.Signers[voterIndex/8] |= 1 << (voterIndex % 8)
}

// HasSigner reports whether s names voterIndex.
func (s *Signature) HasSigner(voterIndex uint32) bool {
	return s != nil && int(voterIndex/8) < len(s.Signers) && s.Signers[voterIndex/8]>>(voterIndex%8)&1 == 1
}

// CountSigners returns the number of voters that s names.
func (s *Signature) CountSigners() (signerCount int) {
	if s != nil {
		for _, signers := range s.Signers {
			signerCount += bits.OnesCount8(signers)
		}
	}
	return signerCount
}

// CheckSigners checks that s and separateIndexes, which ascend, together name at least minimumCount
// of voterCount voters, and none twice. It verifies no signature.
func (s *Signature) CheckSigners(separateIndexes []uint32, voterCount, minimumCount int) error {
	if s != nil {
		lastByteIndex := len(s.Signers) - 1
		if lastByteIndex < 0 || s.Signers[lastByteIndex] == 0 || 8*lastByteIndex+bits.Len8(s.Signers[lastByteIndex]) > voterCount {
			return fmt.Errorf("the signers of an aggregate must end with a voter index that is less than voterCount=%d", voterCount)
		}
	}
	if signerCount := len(separateIndexes) + s.CountSigners(); signerCount < minimumCount {
		return fmt.Errorf("signatureCount=%d, expected at least %d of %d voters", signerCount, minimumCount, voterCount)
	}
	for position, index := range separateIndexes {
		if uint64(index) >= uint64(voterCount) || (position > 0 && index <= separateIndexes[position-1]) || s.HasSigner(index) {
			return fmt.Errorf("voterIndex=%d must be ascending, less than voterCount=%d, and not in the aggregate", index, voterCount)
		}
	}
	return nil
}

// Verify checks that each voter that s names has signed message. keys is by voter index, and each has been registered.
func (s *Signature) Verify(archiveID signing.Hash, keys []PublicKey, message signing.Message) error {
	if s == nil {
		return nil
	}
	var keySum curve.G1Jac
	var key curve.G1Affine
	keyCount := 0
	for index, encoded := range keys {
		if s.HasSigner(uint32(index)) && decodePoint(encoded, PublicKeyBytes, &key) {
			keySum.AddMixed(&key)
			keyCount++
		}
	}
	var sum curve.G2Affine
	if keyCount != s.CountSigners() || !decodePoint(s.Sum, ShareBytes, &sum) || !verifyPairing(*key.FromJacobian(&keySum), hashMessage(archiveID, message), sum) {
		return fmt.Errorf("verify an aggregate of signerCount=%d, of which %d have a key: %w", s.CountSigners(), keyCount, signing.ErrInvalidSignature)
	}
	return nil
}

// decodedShare is a share with the key of its voter.
type decodedShare struct {
	voterIndex uint32
	key        curve.G1Affine
	point      curve.G2Affine
}

// Combine returns a valid signature of message from unverified shares, which are by voter index, or nil.
// It omits each invalid share, and valid ones once the search for those has taken maxCheckCount pairings.
func Combine(archiveID signing.Hash, keys []PublicKey, message signing.Message, shares map[uint32]Share) *Signature {
	var decoded []decodedShare
	for _, index := range slices.Sorted(maps.Keys(shares)) {
		share := decodedShare{voterIndex: index}
		if int(index) < len(keys) && decodePoint(keys[index], PublicKeyBytes, &share.key) && decodePoint(shares[index], ShareBytes, &share.point) {
			decoded = append(decoded, share)
		}
	}
	if len(decoded) == 0 {
		return nil
	}
	hashed := hashMessage(archiveID, message)
	if combined := sumShares(hashed, decoded); combined != nil {
		return combined
	}
	var valid []decodedShare
	groups := splitGroup(decoded)
	for index := 0; index < min(len(groups), maxCheckCount); index++ {
		if sumShares(hashed, groups[index]) != nil {
			valid = append(valid, groups[index]...)
		} else {
			groups = append(groups, splitGroup(groups[index])...)
		}
	}
	return sumShares(hashed, valid)
}

// splitGroup returns the halves of group, or nothing for a single share.
func splitGroup(group []decodedShare) [][]decodedShare {
	if len(group) == 1 {
		return nil
	}
	return [][]decodedShare{group[:len(group)/2], group[len(group)/2:]}
}

// sumShares returns nil unless the sum of shares is a valid signature of the hashed message.
func sumShares(message curve.G2Affine, shares []decodedShare) *Signature {
	var keySum curve.G1Jac
	var pointSum curve.G2Jac
	combined := &Signature{}
	for _, share := range shares {
		keySum.AddMixed(&share.key)
		pointSum.AddMixed(&share.point)
		combined.AddSigner(share.voterIndex)
	}
	sum := new(curve.G2Affine).FromJacobian(&pointSum)
	if !verifyPairing(*new(curve.G1Affine).FromJacobian(&keySum), message, *sum) {
		return nil
	}
	combined.Sum = sum.Marshal()
	return combined
}
