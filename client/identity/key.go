package identity

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"

	"filippo.io/edwards25519"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/hextext"
)

const privateKeyPEMType = "PRIVATE KEY"

// PublicKey is an Ed25519 public key. Its hexadecimal text form is a server's ID.
type PublicKey [32]byte

// ParsePublicKey parses 64 hexadecimal digits in either letter case.
func ParsePublicKey(text string) (PublicKey, error) {
	var key PublicKey
	err := key.UnmarshalText([]byte(text))
	return key, err
}

// String returns 64 hexadecimal digits.
func (k PublicKey) String() string { return hex.EncodeToString(k[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (k *PublicKey) UnmarshalText(text []byte) error { return hextext.Decode(k[:], text, "public key") }

// Validate rejects a key that is not a curve point, or that has small order:
// one fixed signature is valid for any message under such a key.
func (k PublicKey) Validate() error {
	point, err := new(edwards25519.Point).SetBytes(k[:])
	if err != nil {
		return fmt.Errorf("public key %s is not an Ed25519 point", k)
	}
	if point.MultByCofactor(point).Equal(edwards25519.NewIdentityPoint()) == 1 {
		return fmt.Errorf("public key %s has small order", k)
	}
	return nil
}

// PrivateKey is an Ed25519 private key. The zero value is not usable.
type PrivateKey struct{ key ed25519.PrivateKey }

// GenerateKey returns a new random key.
func GenerateKey() PrivateKey {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // crypto/rand.Read never fails.
	return NewKeyFromSeed(seed)
}

// NewKeyFromSeed derives a key from an RFC 8032 seed.
func NewKeyFromSeed(seed [32]byte) PrivateKey { return PrivateKey{ed25519.NewKeyFromSeed(seed[:])} }

// Public returns the public half of k.
func (k PrivateKey) Public() PublicKey { return PublicKey(k.key[ed25519.SeedSize:]) }

// Ed25519 returns k in the form that crypto/tls and crypto/x509 accept.
func (k PrivateKey) Ed25519() ed25519.PrivateKey { return k.key }

// String names the public half only, so that formatting a key does not disclose it.
func (k PrivateKey) String() string { return "private key of " + k.Public().String() }

// EncodePEM returns k as a PKCS #8 PEM block, the format of key files.
func (k PrivateKey) EncodePEM() []byte {
	der, err := x509.MarshalPKCS8PrivateKey(k.key)
	if err != nil {
		panic(err)
	}
	return pem.EncodeToMemory(&pem.Block{Type: privateKeyPEMType, Bytes: der})
}

// ParsePrivateKey parses the contents of a key file.
func ParsePrivateKey(data []byte) (PrivateKey, error) {
	block, _ := pem.Decode(data)
	if block == nil {
		return PrivateKey{}, errors.New("parse private key: no PEM block found; create a key with `mirrormesh keygen`")
	}
	if block.Type != privateKeyPEMType {
		return PrivateKey{}, fmt.Errorf("parse private key: PEM type=%q, expected %q", block.Type, privateKeyPEMType)
	}
	parsed, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		return PrivateKey{}, fmt.Errorf("parse private key: %w", err)
	}
	key, ok := parsed.(ed25519.PrivateKey)
	if !ok {
		return PrivateKey{}, fmt.Errorf("parse private key: type=%T, expected Ed25519", parsed)
	}
	return PrivateKey{key}, nil
}
