package repair

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// SelectReleasable returns the shards of held, which this server stores but is not assigned, that enough
// better-ranked operators are audited holders of. [Checker.IsReleasable] makes the final check of each file.
//
// Audits always lag behind a continuous publish. So they need only reach the epoch at which the claims
// first sufficed, for as long as those keep up.
func (p *Planner) SelectReleasable(input Input, held attestation.ShardSet) attestation.ShardSet {
	v := p.newView(input)
	epochs := map[uint32]uint64{}
	var releasable []uint32
	for shard := range held.All() {
		if !v.hasBetterRankedHolders(shard, func(server *audit.ServerStatus) bool { return v.holdsAll(&server.Claimed, shard) }) {
			continue
		}
		epoch, isTracked := p.surplusEpochs[shard]
		if !isTracked {
			epoch = input.Summarize(shard).LastAddedEpoch
		}
		epochs[shard] = epoch
		if v.hasBetterRankedHolders(shard, func(server *audit.ServerStatus) bool { return v.holdsThrough(&server.Audited, shard, epoch) }) {
			releasable = append(releasable, shard)
		}
	}
	p.surplusEpochs = epochs
	return attestation.NewShardSet(releasable...)
}

// hasBetterRankedHolders reports whether the target is met by the verified servers that rank above this
// one, are not leaving, and satisfy isHolder.
func (v *view) hasBetterRankedHolders(shard uint32, isHolder func(*audit.ServerStatus) bool) bool {
	copies := v.countBetterRankedHolders(shard, isHolder)
	return copies.isSufficient(v.target, v.target)
}

func (v *view) countBetterRankedHolders(shard uint32, isHolder func(*audit.ServerStatus) bool) copyCounter {
	copies := v.newCopyCounter(shard)
	for _, index := range v.table.RankFirst(shard, v.policy.RankedHolderCount) {
		server := v.servers[index]
		if server == v.self {
			break
		}
		if server.State == audit.Verified && !server.Draining && !v.hasUnknownEpochs(server, shard) && isHolder(server) {
			copies.add(server)
		}
	}
	return copies
}

// hasUnknownEpochs reports whether the inventory of server may seem to cover files of shard only because this server lacks
// its epochs. One of a later generation is above the epochs of all lost files, and a commit moves staged files into a later gap.
func (v *view) hasUnknownEpochs(server *audit.ServerStatus, shard uint32) bool {
	if v.self == nil {
		return false
	}
	return membership.GetGeneration(server.Audited.Epoch) > membership.GetGeneration(v.self.Epoch) ||
		min(server.Claimed.Epoch, server.Audited.FindGap(shard).Last) > v.self.Epoch
}

// Checker decides from one snapshot whether a server's copies of single files are needed.
// It is safe for concurrent use.
type Checker struct {
	view   *view
	usable []bool
	// isCurrent selects the servers whose statements a drain and a displacement rely on.
	isCurrent func(*audit.ServerStatus) bool
	// lacksBudget has the indexes of the servers whose copies [Checker.IsHeldElsewhere] takes for no own copies.
	lacksBudget map[int]bool
}

// NewChecker returns the checker for the server with key self.
func NewChecker(policy membership.Policy, snapshot *audit.Snapshot, self signing.PublicKey) *Checker {
	planner := Planner{policy: policy, self: self}
	v := planner.newView(Input{Snapshot: snapshot, Summarize: func(uint32) ShardSummary { return ShardSummary{} }})
	return &Checker{view: v, usable: v.listUsable(), isCurrent: func(*audit.ServerStatus) bool { return true }}
}

// GetMembersRoot returns the root of the membership by which the checker ranks servers.
func (c *Checker) GetMembersRoot() signing.Hash { return c.view.Snapshot.Members.Root() }

// RequireStatements returns a checker that counts only the copies of the servers for which isCurrent is true.
// The others still raise the number of copies that [Checker.IsHeldElsewhere] requires.
func (c *Checker) RequireStatements(isCurrent func(*audit.ServerStatus) bool) *Checker {
	return &Checker{c.view, c.usable, isCurrent, c.lacksBudget}
}

// RequireBudgets returns a checker whose [Checker.IsHeldElsewhere] relies on no server whose monthly budget is below
// the bytes of all shards that it shares with this one. It also returns their number.
func (c *Checker) RequireBudgets(summarize func(shard uint32) ShardSummary) (_ *Checker, cappedCount int) {
	v, lacksBudget := c.view, map[int]bool{}
	for _, server := range v.servers {
		if v.self == nil || server == v.self || !server.Budget.IsCapped {
			continue
		}
		var sharedBytes uint64
		for shard := range server.Claimed.Shards.Intersect(v.self.Claimed.Shards).All() {
			sharedBytes += uint64(summarize(shard).ByteCount)
		}
		if sharedBytes > server.Budget.RemainingBytes {
			lacksBudget[server.Index] = true
		}
	}
	return &Checker{v, c.usable, c.isCurrent, lacksBudget}, len(lacksBudget)
}

// IsReleasable reports whether enough operators that rank above the server are audited holders
// of the file. Two servers therefore never rely on each other's copies.
func (c *Checker) IsReleasable(id content.ID, addedEpoch uint64) bool {
	shardBits := c.view.policy.ShardBits
	return c.view.hasBetterRankedHolders(content.Shard(id, shardBits), func(server *audit.ServerStatus) bool {
		return server.Audited.Covers(id, addedEpoch, shardBits)
	})
}

// IsDisplaceable reports whether the server may give up its copy of shard to make space for one below the
// threshold: at least the policy's threshold of better-ranked operators have own, audited copies of all files
// through epoch. It is never true for the best-ranked holders, which need [Checker.ListLeaseGrantors].
func (c *Checker) IsDisplaceable(shard uint32, epoch uint64) bool {
	v := c.view
	copies := v.countBetterRankedHolders(shard, func(server *audit.ServerStatus) bool {
		return v.holdsThrough(&server.Audited, shard, epoch) && c.isCurrent(server)
	})
	return copies.own.count() >= v.getDisplacementThreshold()
}

// ListLeaseGrantors returns the best-ranked other servers that satisfy the threshold of [Checker.IsDisplaceable], whatever
// the rank of this one, or nil if there are too few. The server may give up its copy while each has granted it a lease.
func (c *Checker) ListLeaseGrantors(shard uint32, epoch uint64) (grantors []signing.PublicKey) {
	v := c.view
	holders := holderSet{view: v}
	for _, index := range v.table.RankFirst(shard, v.policy.RankedHolderCount) {
		server := v.servers[index]
		isHolder := server != v.self && server.State == audit.Verified && !server.Draining && !v.hasUnknownEpochs(server, shard) && v.holdsThrough(&server.Audited, shard, epoch)
		if isHolder && hasOwnCopy(server, shard) && c.isCurrent(server) && holders.add(server) {
			if grantors = append(grantors, server.Key); len(grantors) == v.getDisplacementThreshold() {
				return grantors
			}
		}
	}
	return nil
}

// getDisplacementThreshold returns the number of own copies that a displacement leaves.
func (v *view) getDisplacementThreshold() int {
	return max(v.policy.RepairThreshold, v.policy.ReceiptCount)
}

// IsRankedAbove reports whether the server precedes other in the ranking of shard.
func (c *Checker) IsRankedAbove(shard uint32, other signing.PublicKey) bool {
	v := c.view
	for _, index := range v.table.RankFirst(shard, v.policy.RankedHolderCount) {
		if server := v.servers[index]; server == v.self || server.Key == other {
			return server == v.self
		}
	}
	return false
}

// IsHeldElsewhere reports whether the server may stop: the file has as many audited holders, and as
// many own copies, as the other available servers can provide, and at least one.
func (c *Checker) IsHeldElsewhere(id content.ID, addedEpoch uint64) bool {
	v, shard := c.view, content.Shard(id, c.view.policy.ShardBits)
	if v.self == nil {
		return false
	}
	available, copies := v.newCopyCounter(shard), v.newCopyCounter(shard)
	for _, index := range v.findWindow(shard, c.usable) {
		server := v.servers[index]
		if server == v.self || server.Draining {
			continue
		}
		isHolder := !v.hasUnknownEpochs(server, shard) && server.Audited.Covers(id, addedEpoch, v.policy.ShardBits)
		cannotFetch := server.Full && c.isCurrent(server) && !server.Claimed.Covers(id, addedEpoch, v.policy.ShardBits)
		if isHolder || (v.isAvailable(server, shard) && !cannotFetch) {
			available.holders.add(server)
			if (mayProvideOwnCopy(server, shard) && !c.lacksBudget[server.Index]) || !c.isCurrent(server) {
				available.own.add(server)
			}
		}
		switch {
		case !isHolder || !c.isCurrent(server):
		case c.lacksBudget[server.Index]:
			copies.holders.add(server)
		default:
			copies.add(server)
		}
	}
	return copies.isSufficient(max(1, min(v.target, available.holders.count())), max(1, min(v.target, available.own.count())))
}
