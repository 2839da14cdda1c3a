package repair

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

// copyCounter counts the holders of a shard, and those with copies of their own. The others have links
// into adopted trees, which one deletion at a common rsync source can empty together.
type copyCounter struct {
	shard        uint32
	holders, own holderSet
}

func (v *view) newCopyCounter(shard uint32) copyCounter {
	return copyCounter{shard, holderSet{view: v}, holderSet{view: v}}
}

func (c *copyCounter) add(server *audit.ServerStatus) {
	c.holders.add(server)
	if !server.ShardFlags.Linked.Contains(c.shard) {
		c.own.add(server)
	}
}

// isSufficient reports whether there are holderCount holders, with as many own copies as a save needs.
func (c *copyCounter) isSufficient(holderCount int) bool {
	return c.holders.count() >= holderCount && c.own.count() >= min(holderCount, c.own.view.policy.ReceiptCount)
}

// needsOwnCopy reports whether this server, which is assigned the shard, must replace its links with
// copies. The best-ranked adopters do so until one own copy exists, or enough for a drain to finish.
func (v *view) needsOwnCopy(window shardWindow) bool {
	shard := window.shard
	if !v.self.ShardFlags.Linked.Contains(shard) {
		return false
	}
	hasDrain := slices.ContainsFunc(window.servers, func(index placement.ServerIndex) bool { return v.isDraining(v.servers[index]) })
	own, assigned := holderSet{view: v}, holderSet{view: v}
	isBetterRanked := true
	for _, index := range window.servers {
		server := v.servers[index]
		isBetterRanked = isBetterRanked && server != v.self
		if !v.isAvailable(server, shard) || assigned.count() == v.target || !assigned.add(server) {
			continue
		}
		if !server.ShardFlags.Linked.Contains(shard) || (isBetterRanked && isUsable(server)) {
			own.add(server)
		}
	}
	claimants := v.Snapshot.ShardClaimants(shard)
	if hasDrain || slices.ContainsFunc(claimants, v.isDraining) {
		return own.count() < v.policy.ReceiptCount
	}
	return own.count() == 0 && !slices.ContainsFunc(claimants, func(server *audit.ServerStatus) bool {
		return !server.ShardFlags.Linked.Contains(shard) && v.isAvailable(server, shard)
	})
}

func (v *view) isDraining(server *audit.ServerStatus) bool {
	return server.Draining && !v.isLost(server)
}
