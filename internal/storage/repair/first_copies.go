package repair

import (
	"cmp"
	"maps"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
)

// firstCopyPlan collects the shards that no adopter has copied yet. Those copies precede all others, so that
// adopters with little space copy different shards. A copy on a server without links does not count: after
// the loss of that server, the adopters might have no space left for the shard.
type firstCopyPlan struct {
	// uncopied holds every such shard. ranks holds those that are this server's to copy, with its rank among the adopters.
	uncopied []uint32
	ranks    map[uint32]int
}

// hasAdopterCopy reports whether another server, which has links in other shards, has an own copy of the window's shard.
func (v *view) hasAdopterCopy(window shardWindow) bool {
	for _, index := range window.servers {
		server := v.servers[index]
		if server != v.self && server.State == audit.Verified && !server.Draining && !server.ShardFlags.Linked.IsEmpty() &&
			hasOwnCopy(server, window.shard) && server.Claimed.Shards.Contains(window.shard) {
			return true
		}
	}
	return false
}

// addShard enters a shard that no adopter has copied. The copy falls to the best-ranked adopter that can make it.
func (f *firstCopyPlan) addShard(v *view, window shardWindow) {
	f.uncopied = append(f.uncopied, window.shard)
	assigned, rank := holderSet{view: v}, 0
	for _, index := range window.servers {
		server := v.servers[index]
		if server == v.self {
			break
		}
		if !v.isAvailable(server, window.shard) || assigned.count() == v.target || !assigned.add(server) || hasOwnCopy(server, window.shard) {
			continue
		}
		if canReplaceLinks(server, window.shard) {
			return
		}
		rank++
	}
	f.ranks[window.shard] = rank
}

// listShards returns the values of [Plan.FirstCopies] and [Plan.Uncopied].
func (f *firstCopyPlan) listShards() (first []uint32, uncopied attestation.ShardSet) {
	first = slices.SortedFunc(maps.Keys(f.ranks), func(a, b uint32) int { return cmp.Or(cmp.Compare(f.ranks[a], f.ranks[b]), cmp.Compare(a, b)) })
	return first, attestation.NewShardSet(f.uncopied...)
}
