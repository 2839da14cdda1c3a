// Package identity defines the hashes, keys and signatures that identify an archive's files and members.
package identity

import (
	"encoding/hex"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/hextext"
)

// Hash is a 256-bit digest. Its text form is hexadecimal.
type Hash [32]byte

// ParseHash parses 64 hexadecimal digits in either letter case.
func ParseHash(text string) (Hash, error) {
	var hash Hash
	err := hash.UnmarshalText([]byte(text))
	return hash, err
}

// String returns 64 hexadecimal digits.
func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (h *Hash) UnmarshalText(text []byte) error { return hextext.Decode(h[:], text, "hash") }
