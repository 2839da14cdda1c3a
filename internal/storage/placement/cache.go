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

// inheritRankings copies the rankings of a table with the same weights. Adding or excluding a
// server leaves the order of operators as it is, and computing that is most of the work.
func (t *Table) inheritRankings(previous *Table) {
	isStale := make([]bool, len(previous.members.Servers))
	for _, group := range t.groups {
		for _, operator := range group {
			if servers := previous.members.ActiveServers(operator.index); !slices.Equal(servers, t.members.ActiveServers(operator.index)) {
				for _, index := range servers {
					isStale[index] = true
				}
			}
		}
	}
	copyBlocks := func(target, source *rankingCache) {
		for blockIndex := range target.blocks {
			inherited := source.blocks[blockIndex].Load()
			if inherited == nil {
				continue
			}
			servers := slices.Clone(*inherited)
			for position, index := range servers {
				if isStale[index] {
					shard := uint32(blockIndex*blockShardCount + position/target.rankCount)
					servers[position], _ = t.ChooseServer(shard, previous.members.Servers[index].OperatorIndex, nil) // The operator still stores.
				}
			}
			target.blocks[blockIndex].Store(&servers)
		}
	}
	copyBlocks(&t.short, &previous.short)
	copyBlocks(&t.long, &previous.long)
}
