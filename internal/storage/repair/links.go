package repair

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

// hasOwnCopy reports whether server, a holder of shard, can restore it whatever happens to the others. It cannot
// if it has links into an adopted tree, which one deletion at a common rsync source empties, or if it refuses reads.
func hasOwnCopy(server *audit.ServerStatus, shard uint32) bool {
	return !server.ShardFlags.Linked.Contains(shard)
}

// isRefusing reports whether server has both flags of shard. It then has no own copy, and cannot make one.
func isRefusing(server *audit.ServerStatus, shard uint32) bool {
	return !hasOwnCopy(server, shard) && server.ShardFlags.Oversized.Contains(shard)
}

// getOwnCopyTarget returns the number of own copies from which every holder of a shard counts.
func (v *view) getOwnCopyTarget() int { return max(1, v.threshold) }

// countCopies returns how many of holders count for the files of shard, apart from those for which isAbsent is true.
// Below the target of own copies, the holders without one count as one together.
func (v *view) countCopies(holders []*audit.ServerStatus, shard uint32, isAbsent func(*audit.ServerStatus) bool) int {
	var holderCount, ownCount int
	for _, server := range holders {
		if isAbsent != nil && isAbsent(server) {
			continue
		}
		holderCount++
		if hasOwnCopy(server, shard) {
			ownCount++
		}
	}
	return limitToOwnCopies(holderCount, ownCount, v.getOwnCopyTarget())
}

func limitToOwnCopies(holderCount, ownCount, ownCopyTarget int) int {
	if ownCount < ownCopyTarget {
		return min(holderCount, ownCount+1)
	}
	return holderCount
}

// CountFileHolders returns the audited holders that count for the live file id, by the rule of
// [Planner.MeasureHealth]. safeHolderCount is one more than [Health.Threshold].
// isLowerBound means that a further server may hold it.
func CountFileHolders(resolver *audit.Resolver, id content.ID, addedEpoch uint64, safeHolderCount int) (count int, isLowerBound bool) {
	holders, unknown := resolver.FindHolders(id, addedEpoch)
	holderCount, shard := audit.CountOperators(holders), resolver.Snapshot.GetShard(id)
	owners := slices.DeleteFunc(holders, func(server *audit.ServerStatus) bool { return !hasOwnCopy(server, shard) })
	return limitToOwnCopies(holderCount, audit.CountOperators(owners), safeHolderCount-1), len(unknown) > 0
}

// deleteUncounted reduces holders to the number of countCopies. Of those without an own copy, it
// keeps the one that is least suited to make one.
func (v *view) deleteUncounted(holders []*audit.ServerStatus, shard uint32) []*audit.ServerStatus {
	if v.countCopies(holders, shard, nil) == len(holders) {
		return holders
	}
	var kept *audit.ServerStatus
	for _, server := range holders {
		if !hasOwnCopy(server, shard) && (kept == nil || canReplaceLinks(kept, shard)) {
			kept = server
		}
	}
	return slices.DeleteFunc(holders, func(server *audit.ServerStatus) bool { return server != kept && !hasOwnCopy(server, shard) })
}

func canReplaceLinks(server *audit.ServerStatus, shard uint32) bool {
	return isUsable(server) && !isRefusing(server, shard)
}

// mayProvideOwnCopy reports whether server has an own copy of shard, or attests nothing that keeps it from making one.
func mayProvideOwnCopy(server *audit.ServerStatus, shard uint32) bool {
	return hasOwnCopy(server, shard) || (!server.Full && !isRefusing(server, shard))
}

// copyCounter counts the holders of a shard, and those with copies of their own.
type copyCounter struct {
	shard        uint32
	holders, own holderSet
}

func (v *view) newCopyCounter(shard uint32) copyCounter {
	return copyCounter{shard, holderSet{view: v}, holderSet{view: v}}
}

func (c *copyCounter) add(server *audit.ServerStatus) {
	c.holders.add(server)
	if hasOwnCopy(server, c.shard) {
		c.own.add(server)
	}
}

// isSufficient reports whether there are holderCount holders, with as many own copies as a save needs, up to maxOwnCount.
func (c *copyCounter) isSufficient(holderCount, maxOwnCount int) bool {
	return c.holders.count() >= holderCount && c.own.count() >= min(maxOwnCount, c.own.view.policy.ReceiptCount)
}

// needsOwnCopy reports whether this server, which is assigned the shard, must replace its links with
// copies. The best-ranked adopters do so until the assigned servers meet the target of own copies, or
// have enough for a drain to finish.
func (v *view) needsOwnCopy(window shardWindow) bool {
	shard := window.shard
	if hasOwnCopy(v.self, shard) {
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
		if hasOwnCopy(server, shard) || (isBetterRanked && canReplaceLinks(server, shard)) {
			own.add(server)
		}
	}
	if hasDrain || slices.ContainsFunc(v.Snapshot.ShardClaimants(shard), v.isDraining) {
		return own.count() < max(v.policy.ReceiptCount, v.getOwnCopyTarget())
	}
	return own.count() < v.getOwnCopyTarget()
}

// hasAtMostOneOwnCopy is true of a shard with two counted holders or fewer, if one of them stands for those with links.
func (e *emergencyState) hasAtMostOneOwnCopy() bool { return e != nil && e.holderCount <= 2 }

func (v *view) isDraining(server *audit.ServerStatus) bool {
	return server.Draining && !v.isLost(server)
}
