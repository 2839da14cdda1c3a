// Package aggregate implements BLS signatures, of which any number of one message combine into one.
//
// Invariant: a key counts only after [Registration.Verify], which excludes a key that was derived from
// other keys in order to forge their signatures. docs/design/formats/signing.md specifies the encoding.
package aggregate

import (
	"bytes"
	"fmt"
	"math/big"

	curve "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// ciphersuite is that of draft-irtf-cfrg-bls-signature with keys in G1 and proofs of possession.
	ciphersuite = "BLS_SIG_BLS12381G2_XMD:SHA-256_SSWU_RO_POP_"
	keyDomain   = "mirrormesh/aggregation-private-key/1"
	// flagMask selects the bits that mark a compressed point or the point at infinity.
	flagMask = 0xe0
)

// The sizes of uncompressed points. Decompression would multiply the time of a verification.
const (
	PublicKeyBytes = curve.SizeOfG1AffineUncompressed
	ShareBytes     = curve.SizeOfG2AffineUncompressed
)

// PublicKey is a point of G1. It is empty for a voter without a key.
type PublicKey []byte

// Share is the signature of one key, or a sum of them: a point of G2.
type Share []byte

// PrivateKey signs shares.
type PrivateKey struct{ scalar fr.Element }

// DeriveKey returns the key that belongs to serverKey, so a server stores no second secret.
func DeriveKey(serverKey signing.PrivateKey) PrivateKey {
	scalars, err := fr.Hash(serverKey.Ed25519().Seed(), []byte(keyDomain), 1)
	if err != nil {
		panic(err) // Only the length of keyDomain can cause it.
	}
	return PrivateKey{scalars[0]}
}

// Public returns the public key of k.
func (k PrivateKey) Public() PublicKey {
	return new(curve.G1Affine).ScalarMultiplicationBase(k.scalar.BigInt(new(big.Int))).Marshal()
}

// Sign signs the same bytes as [signing.Sign]. The library's multiplication does not run in constant
// time, so the scalar is split into two random parts, which are new for each call.
func (k PrivateKey) Sign(archiveID signing.Hash, message signing.Message) Share {
	var first, second fr.Element
	second.Sub(&k.scalar, first.MustSetRandom())
	point := hashMessage(archiveID, message)
	multiply := func(scalar fr.Element) *curve.G2Affine {
		return new(curve.G2Affine).ScalarMultiplication(&point, scalar.BigInt(new(big.Int)))
	}
	return new(curve.G2Affine).Add(multiply(first), multiply(second)).Marshal()
}

// possession is the message by which the owner of Key assigns it to Server.
type possession struct {
	Server signing.PublicKey `cbor:"1,keyasint"`
	Key    PublicKey         `cbor:"2,keyasint"`
}

func (possession) MessageType() string { return "aggregation-key/1" }

// Registration is a public key with the proof that one server holds its private key.
type Registration struct {
	Key   PublicKey `cbor:"1,keyasint" json:"key"`
	Proof Share     `cbor:"2,keyasint" json:"proof"`
}

// NewRegistration returns the registration of the key that belongs to serverKey.
func NewRegistration(archiveID signing.Hash, serverKey signing.PrivateKey) Registration {
	key := DeriveKey(serverKey)
	return Registration{key.Public(), key.Sign(archiveID, possession{serverKey.Public(), key.Public()})}
}

// Verify checks that r.Key is a valid key, and that its owner has assigned it to server.
func (r Registration) Verify(archiveID signing.Hash, server signing.PublicKey) error {
	var key curve.G1Affine
	var proof curve.G2Affine
	if !decodePoint(r.Key, PublicKeyBytes, &key) || !decodePoint(r.Proof, ShareBytes, &proof) ||
		!verifyPairing(key, hashMessage(archiveID, possession{server, r.Key}), proof) {
		return fmt.Errorf("verify the aggregation key of server=%s: %w", server, signing.ErrInvalidSignature)
	}
	return nil
}

func hashMessage(archiveID signing.Hash, message signing.Message) curve.G2Affine {
	point, err := curve.HashToG2(signing.BuildSignedBytes(archiveID, message.MessageType(), signing.Encode(message)), []byte(ciphersuite))
	if err != nil {
		panic(err) // Only the length of ciphersuite can cause it.
	}
	return point
}

// decodePoint reports whether encoded is an uncompressed point of the curve. [verifyPairing] checks the
// subgroup, once for a whole sum.
func decodePoint(encoded []byte, expectedBytes int, point interface{ IsOnCurve() bool }) bool {
	return len(encoded) == expectedBytes && encoded[0]&flagMask == 0 &&
		curve.NewDecoder(bytes.NewReader(encoded), curve.NoSubgroupChecks()).Decode(point) == nil && point.IsOnCurve()
}

// verifyPairing reports whether signature is that of key for the hashed message.
func verifyPairing(key curve.G1Affine, message, signature curve.G2Affine) bool {
	if key.IsInfinity() || !key.IsInSubGroup() || !signature.IsInSubGroup() {
		return false
	}
	_, _, generator, _ := curve.Generators()
	isValid, err := curve.PairingCheck([]curve.G1Affine{key, *generator.Neg(&generator)}, []curve.G2Affine{message, signature})
	return isValid && err == nil
}
