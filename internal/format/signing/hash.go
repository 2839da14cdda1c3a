package signing

import (
	"crypto/rand"
	"encoding/hex"

	"lukechampine.com/blake3"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/hextext"
)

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
func (i *Incarnation) UnmarshalText(text []byte) error {
	return hextext.Decode(i[:], text, "incarnation")
}
