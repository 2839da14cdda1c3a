// Package lease lets a server answer "not found" without asking the voters each time.
//
// Invariant: until a [Grant] has expired, its voter signs no commit for an epoch after Grant.BaseEpoch
// that changes the voters, or a key that the grant does not list. Only the rates of clocks matter.
// docs/design/misses.md has the argument.
package lease

import (
	"encoding/binary"
	"hash/crc32"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

const (
	// MaxDuration exceeds two round trips to the nearest third of the voters, so that renewals overlap.
	MaxDuration = 400 * time.Millisecond
	// MaxKeyCount bounds the keys of a grant.
	MaxKeyCount = 512
)

// Key is a checksum of a path, a directory or a file's hash. A collision costs a poll.
type Key uint32

// ComputePathKey returns the key of a file or a directory, named without a trailing slash.
func ComputePathKey(path string) Key { return Key(crc32.ChecksumIEEE([]byte(path))) }

// ComputeHashKey returns the key of a BLAKE3 or SHA-256 hash.
func ComputeHashKey(hash signing.Hash) Key { return Key(binary.BigEndian.Uint32(hash[:])) }

// Grant is one voter's promise.
type Grant struct {
	_ struct{} `cbor:",toarray"`
	// Duration starts when the voter answers, so it is safe to count it from the request.
	Duration  time.Duration
	BaseEpoch uint64
	// ChangedKeys covers the voter's epochs after BaseEpoch, and its proposals for the next one.
	ChangedKeys []Key
}
