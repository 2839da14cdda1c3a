package placement

import (
	"slices"
	"sync/atomic"
)

// blockShardCount is the number of consecutive shards that a table computes together.
const blockShardCount = 16

// rankingCache holds the best rankCount servers of each shard that has been asked for.
type rankingCache struct {
	rankCount int
	// blocks holds the rankings of each blockShardCount shards, or nil.
	blocks []atomic.Pointer[[]ServerIndex]
}

func newRankingCache(shardBits, rankCount int) rankingCache {
	return rankingCache{rankCount, make([]atomic.Pointer[[]ServerIndex], 1<<shardBits/blockShardCount+1)}
}

// rankCached may compute one block in several goroutines at once, with equal results.
func (t *Table) rankCached(cache *rankingCache, shard uint32) []ServerIndex {
	blockIndex := shard / blockShardCount
	block := cache.blocks[blockIndex].Load()
	if block == nil {
		servers := make([]ServerIndex, 0, blockShardCount*cache.rankCount)
		for offset := range uint32(blockShardCount) {
			servers = t.appendRanking(servers, blockIndex*blockShardCount+offset, cache.rankCount)
		}
		block = &servers
		cache.blocks[blockIndex].Store(block)
	}
	start := int(shard%blockShardCount) * cache.rankCount
	return slices.Clip((*block)[start : start+cache.rankCount])
}
