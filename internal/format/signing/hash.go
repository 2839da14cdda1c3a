package signing

import (
	"crypto/rand"
	"encoding/hex"
	"fmt"

	"lukechampine.com/blake3"
)

// Hash is a 256-bit digest. Its text form is hexadecimal.
type Hash [32]byte

// HashBytes returns BLAKE3("mirrormesh/" || domain || 0x00 || data).
// domain names the format and its version, such as "header/1".
func HashBytes(domain string, data []byte) Hash {
	return blake3.Sum256(append(appendDomain(make([]byte, 0, len(data)+len(domain)+16), domain), data...))
}

// HashValue returns [HashBytes] of the canonical encoding of value.
func HashValue(domain string, value any) Hash { return HashBytes(domain, Encode(value)) }

func appendDomain(buffer []byte, domain string) []byte {
	return append(append(append(buffer, "mirrormesh/"...), domain...), 0)
}

// ParseHash parses 64 hexadecimal digits in either letter case.
func ParseHash(text string) (Hash, error) {
	var hash Hash
	err := hash.UnmarshalText([]byte(text))
	return hash, err
}

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (h Hash) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, h[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (h *Hash) UnmarshalText(text []byte) error { return decodeHex(h[:], text, "hash") }

// Incarnation identifies one run of a server. It is random for each start.
type Incarnation [16]byte

// NewIncarnation returns a random incarnation.
func NewIncarnation() (incarnation Incarnation) {
	_, _ = rand.Read(incarnation[:]) // crypto/rand.Read never fails.
	return incarnation
}

func (i Incarnation) String() string { return hex.EncodeToString(i[:]) }

// MarshalText implements [encoding.TextMarshaler].
func (i Incarnation) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, i[:]), nil }

// UnmarshalText implements [encoding.TextUnmarshaler].
func (i *Incarnation) UnmarshalText(text []byte) error { return decodeHex(i[:], text, "incarnation") }

func decodeHex(destination, text []byte, name string) error {
	if len(text) != 2*len(destination) {
		return fmt.Errorf("parse %s %.80q: length=%d, expected %d hexadecimal digits", name, text, len(text), 2*len(destination))
	}
	if _, err := hex.Decode(destination, text); err != nil {
		return fmt.Errorf("parse %s %q: %w", name, text, err)
	}
	return nil
}
