package attestation

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MaxMissingCount bounds [Inventory.Missing]. A server that lacks more retracts whole shards.
const MaxMissingCount = 256

// Inventory claims every live file of Shards that was added at or before Epoch, except Missing.
// The zero value claims nothing.
type Inventory struct {
	Epoch  uint64   `cbor:"1,keyasint"`
	Shards ShardSet `cbor:"2,keyasint"`
	// Missing is in ascending order, without duplicates. See [SortIDs].
	Missing []content.ID `cbor:"3,keyasint,omitempty"`
}

// ShardFlags names the shards for which other servers must rely less on the signer. A false flag
// only causes further copies. A shard in both sets is one that the signer may refuse to send.
type ShardFlags struct {
	// Linked shards have files that are links into an adopted tree, whose owner may delete them.
	Linked ShardSet `cbor:"1,keyasint"`
	// Oversized shards have a file that exceeds the signer's available space.
	Oversized ShardSet `cbor:"2,keyasint"`
}

// ClaimDigest identifies the Shards and Missing of an inventory, whatever its epoch.
type ClaimDigest [16]byte

func compareIDs(a, b content.ID) int { return bytes.Compare(a[:], b[:]) }

// SortIDs sorts ids in place and removes duplicates, as [Inventory.Missing] requires.
func SortIDs(ids []content.ID) []content.ID {
	slices.SortFunc(ids, compareIDs)
	return slices.Compact(ids)
}

// Covers reports whether the inventory claims the live file id that was added in addedEpoch.
func (i *Inventory) Covers(id content.ID, addedEpoch uint64, shardBits int) bool {
	return addedEpoch <= i.Epoch && i.Shards.Contains(content.Shard(id, shardBits)) && !i.IsMissing(id)
}

// IsMissing reports whether id is in Missing.
func (i *Inventory) IsMissing(id content.ID) bool {
	if len(i.Missing) == 0 {
		return false
	}
	_, found := slices.BinarySearchFunc(i.Missing, id, compareIDs)
	return found
}

// Intersect returns the inventory that covers the files that both cover.
// Its Missing may exceed [MaxMissingCount].
func (i *Inventory) Intersect(other *Inventory) Inventory {
	missing := i.Missing
	if !slices.Equal(missing, other.Missing) {
		missing = SortIDs(slices.Concat(missing, other.Missing))
	}
	return Inventory{Epoch: min(i.Epoch, other.Epoch), Shards: i.Shards.Intersect(other.Shards), Missing: missing}
}

// HasSameClaim reports whether both inventories have the same Shards and Missing.
func (i *Inventory) HasSameClaim(other *Inventory) bool {
	return i.Shards.Equal(other.Shards) && slices.Equal(i.Missing, other.Missing)
}

// Digest returns the value by which a verdict names the claim that it sampled.
func (i *Inventory) Digest() ClaimDigest {
	hash := signing.HashValue("claim/1", Inventory{Shards: i.Shards, Missing: i.Missing})
	return ClaimDigest(hash[:len(ClaimDigest{})])
}

func (i *Inventory) validate() error {
	if len(i.Missing) > MaxMissingCount {
		return fmt.Errorf("inventory has %d missing IDs, limit %d", len(i.Missing), MaxMissingCount)
	}
	for index := 1; index < len(i.Missing); index++ {
		if compareIDs(i.Missing[index-1], i.Missing[index]) >= 0 {
			return fmt.Errorf("missing ID at index=%d is not in ascending order", index)
		}
	}
	return nil
}
