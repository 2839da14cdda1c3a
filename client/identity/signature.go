package identity

import (
	"encoding/hex"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/hextext"
)

// Signature is an Ed25519 signature. Its text form is hexadecimal.
type Signature [64]byte

// MarshalText implements [encoding.TextMarshaler].
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (s *Signature) UnmarshalText(text []byte) error { return hextext.Decode(s[:], text, "signature") }
