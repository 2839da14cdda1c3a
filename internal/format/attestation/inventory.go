package attestation

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// MaxMissingCount bounds [Inventory.Missing]. A server that lacks more attests gaps.
const MaxMissingCount = 256

// Inventory claims every live file of Shards that was added at or before Epoch, except Missing,
// and except those that were added in the gap of an incomplete shard and are not Retained. The zero value claims nothing.
type Inventory struct {
	Epoch  uint64   `cbor:"1,keyasint"`
	Shards ShardSet `cbor:"2,keyasint"`
	// Missing is in ascending order, without duplicates. See [SortIDs].
	Missing []content.ID `cbor:"3,keyasint,omitempty"`
	// Incomplete has the shards with a gap. Gaps is in ascending order of shard. See [Inventory.SetGaps].
	Incomplete ShardSet `cbor:"4,keyasint,omitzero"`
	Gaps       []GapRun `cbor:"5,keyasint,omitempty"`
	// Retained holds the IDs to which no gap applies.
	Retained IDRanges `cbor:"6,keyasint,omitempty"`
	// PageRoot is zero unless the exact gaps and ranges are in pages. See [Paginate] and [ResolveCoverage].
	PageRoot signing.Hash `cbor:"7,keyasint,omitzero"`
}

// ShardFlags names the shards for which other servers must rely less on the signer. A false flag
// only causes further copies. A shard in both sets is one that the signer may refuse to send.
type ShardFlags struct {
	// Linked shards have files that are links into an adopted tree, whose owner may delete them.
	Linked ShardSet `cbor:"1,keyasint"`
	// Oversized shards have a file that exceeds the signer's available space.
	Oversized ShardSet `cbor:"2,keyasint"`
	// HasAdoptedTree means that the signer serves a directory that it never modifies, from which no purge deletes a file.
	HasAdoptedTree bool `cbor:"3,keyasint,omitempty"`
}

// ClaimDigest identifies an inventory, whatever its epoch.
type ClaimDigest [16]byte

func compareIDs(a, b content.ID) int { return bytes.Compare(a[:], b[:]) }

// SortIDs sorts ids in place and removes duplicates, as [Inventory.Missing] requires.
func SortIDs(ids []content.ID) []content.ID {
	slices.SortFunc(ids, compareIDs)
	return slices.Compact(ids)
}

// Covers reports whether the inventory claims the live file id that was added in addedEpoch.
// It reads no page, so it is a lower bound if PageRoot is set. An addedEpoch of 0 asks whether the server may have the file.
func (i *Inventory) Covers(id content.ID, addedEpoch uint64, shardBits int) bool {
	shard := content.Shard(id, shardBits)
	return i.Shards.Contains(shard) && i.CoversInShard(id, addedEpoch, shard)
}

// CoversInShard is [Inventory.Covers] for a file of shard, which is in Shards.
func (i *Inventory) CoversInShard(id content.ID, addedEpoch uint64, shard uint32) bool {
	isInGap := addedEpoch != 0 && i.FindGap(shard).Contains(addedEpoch) && !i.Retained.Contains(id)
	return addedEpoch <= i.Epoch && !isInGap && !i.IsMissing(id)
}

// CoversEntry is [Inventory.Covers] for a caller that knows only the epoch of one manifest entry of id. Another
// entry may have added the same bytes in any earlier epoch, so no earlier gap may hide them.
func (i *Inventory) CoversEntry(id content.ID, entryEpoch uint64, shardBits int) bool {
	gap := i.FindGap(content.Shard(id, shardBits))
	return i.Covers(id, entryEpoch, shardBits) && i.Covers(id, min(entryEpoch, gap.First), shardBits)
}

// IsMissing reports whether id is in Missing.
func (i *Inventory) IsMissing(id content.ID) bool {
	if len(i.Missing) == 0 {
		return false
	}
	_, found := slices.BinarySearchFunc(i.Missing, id, compareIDs)
	return found
}

// Intersect returns the inventory that covers the files that both cover, except those between two gaps of one shard.
// It may exceed the limits of an attestation. It has pages only if both have the same.
func (i *Inventory) Intersect(other *Inventory, shardBits int) Inventory {
	missing := i.Missing
	if !slices.Equal(missing, other.Missing) {
		missing = SortIDs(slices.Concat(missing, other.Missing))
	}
	result := Inventory{Epoch: min(i.Epoch, other.Epoch), Shards: i.Shards.Intersect(other.Shards), Missing: missing}
	result.intersectGaps(i, other)
	result.Retained = intersectRetained(i, other, shardBits)
	if i.PageRoot == other.PageRoot && i.hasSameGaps(other) {
		result.PageRoot = i.PageRoot
	}
	return result
}

// HasSameClaim reports whether both inventories are equal apart from their epochs.
func (i *Inventory) HasSameClaim(other *Inventory) bool {
	return i.Shards.Equal(other.Shards) && slices.Equal(i.Missing, other.Missing) && i.hasSameGaps(other) &&
		bytes.Equal(i.Retained, other.Retained) && i.PageRoot == other.PageRoot
}

// Digest returns the value by which a verdict names the claim that it sampled.
func (i *Inventory) Digest() ClaimDigest {
	claim := *i
	claim.Epoch = 0
	hash := signing.HashValue("claim/1", claim)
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
	if (len(i.Gaps) == 0) != i.Incomplete.IsEmpty() {
		return fmt.Errorf("gapRunCount=%d must be 0 exactly if incompleteShardCount=%d is", len(i.Gaps), i.Incomplete.Len())
	}
	return errors.Join(validateGapRuns(i.Gaps), i.Retained.validate())
}
