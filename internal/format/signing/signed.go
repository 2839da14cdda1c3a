package signing

import (
	"crypto/ed25519"
	"errors"
	"fmt"

	"github.com/hdevalence/ed25519consensus"
)

// ErrInvalidSignature is wrapped by every error for a signature that does not verify.
var ErrInvalidSignature = errors.New("invalid signature")

// Message is a value that can be signed. MessageType has a value receiver and returns a
// constant that names the format and its version, such as "attestation/1".
type Message interface{ MessageType() string }

// Signed is the envelope of a message. Payload is the message's canonical encoding.
type Signed[T Message] struct {
	Signer    PublicKey `cbor:"1,keyasint"`
	Payload   []byte    `cbor:"2,keyasint"`
	Signature Signature `cbor:"3,keyasint"`
}

// Sign signs "mirrormesh/" || message type || 0x00 || archiveID || payload.
func Sign[T Message](key PrivateKey, archiveID Hash, message T) Signed[T] {
	signed := Assemble(key.Public(), message, Signature{})
	signed.Signature = Signature(ed25519.Sign(key.Ed25519(), signed.signedBytes(archiveID)))
	return signed
}

// Assemble rebuilds an envelope from a detached signature. It verifies nothing.
func Assemble[T Message](signer PublicKey, message T, signature Signature) Signed[T] {
	return Signed[T]{Signer: signer, Payload: Encode(message), Signature: signature}
}

// Verify checks the signature and returns the message. It does not check that Signer
// is a member of the archive.
func (s Signed[T]) Verify(archiveID Hash) (T, error) {
	var zero T
	if err := s.Signer.Validate(); err != nil {
		return zero, fmt.Errorf("verify %s: %w: %w", zero.MessageType(), ErrInvalidSignature, err)
	}
	if !ed25519consensus.Verify(s.Signer[:], s.signedBytes(archiveID), s.Signature[:]) {
		return zero, fmt.Errorf("verify %s: signer=%s archive=%s: %w", zero.MessageType(), s.Signer, archiveID, ErrInvalidSignature)
	}
	return s.DecodeUnverified()
}

// DecodeUnverified returns the message without checking the signature.
func (s Signed[T]) DecodeUnverified() (T, error) { return Decode[T](s.Payload) }

func (s Signed[T]) signedBytes(archiveID Hash) []byte {
	var zero T
	return BuildSignedBytes(archiveID, zero.MessageType(), s.Payload)
}

// BuildSignedBytes returns the bytes that a signature of payload covers.
func BuildSignedBytes(archiveID Hash, messageType string, payload []byte) []byte {
	buffer := appendDomain(make([]byte, 0, len(payload)+96), messageType)
	return append(append(buffer, archiveID[:]...), payload...)
}

// Batch verifies many signatures at about half the cost of verifying each.
// Every signer must have passed [PublicKey.Validate], as every key in a membership has;
// for those keys the result equals that of [Signed.Verify]. The zero value is an empty batch.
type Batch struct {
	verifier ed25519consensus.BatchVerifier
	size     int
}

// AddTo queues the signature of s in batch.
func (s Signed[T]) AddTo(batch *Batch, archiveID Hash) {
	batch.verifier.Add(s.Signer[:], s.signedBytes(archiveID), s.Signature[:])
	batch.size++
}

// Verify returns nil if every queued signature is valid. It does not identify an invalid one.
func (b *Batch) Verify() error {
	if b.size > 0 && !b.verifier.Verify() {
		return fmt.Errorf("verify batch of %d signatures: %w", b.size, ErrInvalidSignature)
	}
	return nil
}
