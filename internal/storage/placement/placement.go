// Package placement ranks the holders of each shard by weighted rendezvous hashing.
// A ranking starts with one fast server of each region, and then a second server of the larger ones.
// docs/design/placement.md has the rules.
//
// Invariants: a ranking depends only on the certified membership, so every node computes the
// same one; it lists an operator at most once, however many servers that operator runs; and
// it hashes certified indexes, not keys, so no member can choose its shards.
package placement

import (
	"reflect"
	"sync/atomic"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// CachedRankCount is the length of the rankings that [Table.Rank] returns.
const CachedRankCount = 14

// ServerIndex is an index into [membership.Membership.Servers].
type ServerIndex = uint16

// Table holds the rankings of one membership. It computes them on first use, and is safe
// for concurrent use.
type Table struct {
	members   *membership.Membership
	shardBits int
	weights
	// short caches the rankings of ordinary windows, and long those of extended ones, which a partition needs for every shard.
	short, long rankingCache
}

// weights is everything of a membership that its rankings depend on.
type weights struct {
	groups []prefixGroup
	// prefixIndexes maps a storing operator's index to that of its group.
	prefixIndexes []int
	// servers holds the active servers by operator index.
	servers []serverGroup
	regions []region
	// secondaries has the indexes of regions. It is empty before secondaryFormat.
	secondaries []secondaryRegion
}

func computeWeights(members *membership.Membership) weights {
	w := weights{
		groups:        groupOperators(members),
		prefixIndexes: make([]int, len(members.Operators)),
		servers:       make([]serverGroup, len(members.Operators)),
	}
	for groupIndex, group := range w.groups {
		for _, operator := range group {
			w.prefixIndexes[operator.index] = groupIndex
			w.servers[operator.index] = weighServers(members, operator)
		}
	}
	w.regions = w.listRegions(members)
	if len(w.regions) == 0 {
		return w
	}
	limits := w.assignShares()
	if members.HasFormat(secondaryFormat) {
		w.secondaries = w.listSecondaryRegions(members, limits)
	}
	return w
}

var latestTable atomic.Pointer[Table]

// New returns the table of members. Consecutive calls with an equal membership share one table.
func New(members *membership.Membership, shardBits int) *Table {
	previous := latestTable.Load()
	if previous != nil && previous.shardBits == shardBits && previous.members.Root() == members.Root() {
		return previous
	}
	table := &Table{
		members: members, shardBits: shardBits, weights: computeWeights(members),
		short: newRankingCache(shardBits, min(CachedRankCount, members.StoringOperatorCount())),
		long:  newRankingCache(shardBits, min(maxWindowFactor*CachedRankCount, members.StoringOperatorCount())),
	}
	if previous != nil && previous.shardBits == shardBits && reflect.DeepEqual(previous.weights, table.weights) {
		table.short, table.long = previous.short, previous.long
	}
	latestTable.Store(table)
	return table
}

// PrefixCount returns the number of distinct network prefixes among the storing operators.
// The first PrefixCount entries of every ranking have distinct prefixes.
func (t *Table) PrefixCount() int { return len(t.groups) }

// FindPrefixIndex returns a number that exactly the storing operators of one prefix share.
func (t *Table) FindPrefixIndex(operatorIndex int) int { return t.prefixIndexes[operatorIndex] }

// Rank returns the best [CachedRankCount] servers for shard, one per operator, best first.
// The caller must not modify them.
func (t *Table) Rank(shard uint32) []ServerIndex { return t.rankCached(&t.short, shard) }

// RankFirst returns the best count entries of [Table.RankAll], or all if there are fewer.
// The caller must not modify them.
func (t *Table) RankFirst(shard uint32, count int) []ServerIndex {
	count = min(count, t.members.StoringOperatorCount())
	switch {
	case count <= t.short.rankCount:
		return t.Rank(shard)[:count:count]
	case count <= t.long.rankCount:
		return t.rankCached(&t.long, shard)[:count:count]
	default:
		return t.appendRanking(make([]ServerIndex, 0, count), shard, count)
	}
}

// RankAll returns one server of every storing operator, best first. The caller must not modify them.
func (t *Table) RankAll(shard uint32) []ServerIndex {
	return t.RankFirst(shard, t.members.StoringOperatorCount())
}

// candidate is an operator with its cost for one shard. A lower cost ranks first.
type candidate struct {
	operatorIndex int
	cost          float64
	// site is set if the operator holds a regional copy.
	site *site
}

// appendRanking appends the best count servers of shard: the regional ones, then the best operator
// of each other prefix, then the remaining operators.
func (t *Table) appendRanking(servers []ServerIndex, shard uint32, count int) []ServerIndex {
	var regionalBuffer [nominalHolderCount]candidate
	var leaderBuffer [maxWindowFactor*CachedRankCount + 1]candidate
	var duplicates []candidate
	regional := t.appendSecondary(t.appendPrimary(regionalBuffer[:0], shard), shard)
	leaders := leaderBuffer[:0]
	leaderCount, duplicateCount := count-len(regional), count-len(t.groups)
	for prefixIndex, group := range t.groups {
		regionalOperator := t.findByPrefix(regional, prefixIndex)
		leader := group[0].score(shard)
		for _, operator := range group[1:] {
			other := operator.score(shard)
			if other.operatorIndex == regionalOperator || (other.cost < leader.cost && leader.operatorIndex != regionalOperator) {
				leader, other = other, leader
			}
			duplicates = insertCandidate(duplicates, other, duplicateCount)
		}
		if regionalOperator < 0 {
			leaders = insertCandidate(leaders, leader, leaderCount)
		}
	}
	for _, chosen := range regional[:min(count, len(regional))] {
		server, _ := chosen.site.servers.chooseServer(shard, nil) // Every site has one.
		servers = append(servers, server)
	}
	for _, chosen := range append(leaders, duplicates...) {
		server, _ := t.ChooseServer(shard, chosen.operatorIndex, nil) // Every grouped operator has one.
		servers = append(servers, server)
	}
	return servers
}

// insertCandidate keeps the limit lowest costs in ascending order.
func insertCandidate(sorted []candidate, added candidate, limit int) []candidate {
	index := len(sorted)
	if limit <= 0 || (index == limit && sorted[index-1].cost <= added.cost) {
		return sorted
	}
	sorted = append(sorted, added)
	for ; index > 0 && sorted[index-1].cost > added.cost; index-- {
		sorted[index] = sorted[index-1]
	}
	sorted[index] = added
	return sorted[:min(len(sorted), limit)]
}

// ChooseServer returns the operator's best-ranked server for shard among those that eligible
// marks, by server index. A nil eligible marks every active server.
func (t *Table) ChooseServer(shard uint32, operatorIndex int, eligible []bool) (best ServerIndex, found bool) {
	return t.servers[operatorIndex].chooseServer(shard, eligible)
}
