package audit

import (
	"math/bits"
	"sync"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

const (
	// blockSize servers share one word for each bucket of shards.
	blockSize = 64
	// maxBucketBits bounds a block's index at 128 KiB.
	maxBucketBits = 14
	// maxUnindexedCount is the number of changed claims of a block from which it gets a new index.
	maxUnindexedCount = 16
)

// claimBlock holds the claimed shards of blockSize consecutive servers. Snapshots share it until
// one of those servers claims other shards.
type claimBlock struct {
	shards [blockSize]attestation.ShardSet
	// index is right for every server except those in unindexed, whose sets are read instead.
	index     *claimIndex
	unindexed uint64
}

// claimIndex maps each bucket of shards to the servers that claim one of them. It is built on first use.
type claimIndex struct {
	shards [blockSize]attestation.ShardSet
	once   sync.Once
	masks  []uint64
}

// newClaimBlock keeps the index of previous, which may be nil, while few claims differ from it.
func newClaimBlock(servers []*ServerStatus, previous *claimBlock) *claimBlock {
	block := new(claimBlock)
	for offset, status := range servers {
		block.shards[offset] = status.Claimed.Shards
		if previous != nil && !status.Claimed.Shards.Equal(previous.index.shards[offset]) {
			block.unindexed |= 1 << offset
		}
	}
	if previous != nil && bits.OnesCount64(block.unindexed) < maxUnindexedCount {
		block.index = previous.index
	} else {
		block.index, block.unindexed = &claimIndex{shards: block.shards}, 0
	}
	return block
}

// findClaimants returns a bit for each server that claims shard. Above maxBucketBits, it may
// include servers that claim another shard of the same bucket.
func (b *claimBlock) findClaimants(shard uint32, shardBits int) uint64 {
	claimants := b.index.findClaimants(shard, shardBits) &^ b.unindexed
	for rest := b.unindexed; rest != 0; rest &= rest - 1 {
		if offset := bits.TrailingZeros64(rest); b.shards[offset].Contains(shard) {
			claimants |= 1 << offset
		}
	}
	return claimants
}

func (i *claimIndex) findClaimants(shard uint32, shardBits int) uint64 {
	shift := max(shardBits-maxBucketBits, 0)
	i.once.Do(func() {
		i.masks = make([]uint64, 1<<(shardBits-shift))
		for offset, shards := range i.shards {
			for claimed := range shards.All() {
				if bucket := int(claimed >> shift); bucket < len(i.masks) {
					i.masks[bucket] |= 1 << offset
				}
			}
		}
	})
	return i.masks[shard>>shift]
}
