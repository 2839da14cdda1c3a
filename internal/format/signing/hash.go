package signing

import (
	"crypto/rand"
	"encoding/hex"
	"sync"

	"lukechampine.com/blake3"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/hextext"
)

// HashBytes returns BLAKE3("mirrormesh/" || domain || 0x00 || data).
// domain names the format and its version, such as "header/1".
func HashBytes(domain string, data []byte) Hash {
	state := hashStates.Get().(*hashState)
	defer hashStates.Put(state)
	state.buffer = appendDomain(state.buffer[:0], domain)
	if len(data) <= maxBufferedHashBytes {
		state.buffer = append(state.buffer, data...)
		return blake3.Sum256(state.buffer)
	}
	state.hasher.Reset()
	_, _ = state.hasher.Write(state.buffer)                // A hasher returns no error.
	for ; len(data) > 0; data = data[len(state.buffer):] { // The copy keeps data from escaping to the heap.
		state.buffer = append(state.buffer[:0], data[:min(len(data), maxBufferedHashBytes)]...)
		_, _ = state.hasher.Write(state.buffer)
	}
	return Hash(state.hasher.Sum(state.buffer[:0]))
}

const maxBufferedHashBytes = 32 << 10

// hashState lets [HashBytes] allocate nothing.
type hashState struct {
	hasher *blake3.Hasher
	buffer []byte
}

var hashStates = sync.Pool{New: func() any { return &hashState{hasher: blake3.New(len(Hash{}), nil)} }}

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
