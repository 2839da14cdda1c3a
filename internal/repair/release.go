package repair

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/signing"
)

// Surplus is a shard whose files, up to Epoch, enough better-ranked operators have held for
// Policy.SurplusDelay.
type Surplus struct {
	Shard uint32
	Epoch uint64
}

// TrackSurplus advances the timers of the shards in held, which this server stores but is not
// assigned, and returns those that it may release. A shard's timer restarts whenever a call
// finds too few holders. [IsReleasable] makes the final check of each file.
func (p *Planner) TrackSurplus(input Input, held attestation.ShardSet) []Surplus {
	v := p.newView(input)
	timers := map[uint32]epochObservation{}
	var releasable []Surplus
	for shard := range held.All() {
		timer, isRunning := p.surplus[shard]
		if !isRunning {
			timer = epochObservation{input.Now, input.Summarize(shard).LastAddedEpoch}
		}
		holderCount := v.countBetterRanked(shard, func(audited *attestation.Inventory) bool {
			return covers(audited, shard, timer.epoch) && len(v.listMissing(audited, shard)) == 0
		})
		if holderCount < v.target {
			continue
		}
		if timers[shard] = timer; input.Now.Sub(timer.at) >= p.policy.SurplusDelay {
			releasable = append(releasable, Surplus{shard, timer.epoch})
		}
	}
	p.surplus = timers
	return releasable
}

// IsReleasable reports whether enough operators that rank above the server self are audited
// holders of the file id in snapshot. Two servers therefore never rely on each other's copies.
func IsReleasable(policy membership.Policy, snapshot *audit.Snapshot, self signing.PublicKey, id content.ID, addedEpoch uint64) bool {
	v := (&Planner{policy: policy, self: self}).newView(Input{Snapshot: snapshot})
	return v.countBetterRanked(content.Shard(id, policy.ShardBits), func(audited *attestation.Inventory) bool {
		return audited.Covers(id, addedEpoch, policy.ShardBits)
	}) >= v.target
}

// countBetterRanked counts the independent servers that rank above this one, are not leaving,
// and whose audited inventories satisfy isHolder.
func (v *view) countBetterRanked(shard uint32, isHolder func(*attestation.Inventory) bool) int {
	holders := holderSet{view: v}
	for _, index := range v.table.RankFirst(shard, v.policy.RankedHolderCount) {
		server := v.servers[index]
		if server == v.self {
			break
		}
		if !server.Draining && isHolder(&server.Audited) {
			holders.add(server)
		}
	}
	return holders.count()
}

// CountUndrained returns the number of shards in held that would have fewer audited holders
// than the other servers can provide, or none, if this server stopped now.
func (p *Planner) CountUndrained(input Input, held attestation.ShardSet) int {
	v := p.newView(input)
	usable := v.listUsable()
	undrainedCount := 0
	for shard := range held.All() {
		summary := input.Summarize(shard)
		if summary.FileCount == 0 {
			continue
		}
		var others []placement.ServerIndex
		remaining := holderSet{view: v}
		for _, index := range v.findWindow(shard, usable) {
			if server := v.servers[index]; server != v.self && !server.Draining {
				if others = append(others, index); server.State == audit.Verified || server.State == audit.Unverified {
					remaining.add(server)
				}
			}
		}
		holders := v.appendFewestHolders(nil, shardWindow{shard, others}, v.getRequiredEpoch(shard), selectAudited)
		if len(holders) < max(1, min(v.target, remaining.count())) {
			undrainedCount++
		}
	}
	return undrainedCount
}
