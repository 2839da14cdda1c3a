package repair

import (
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
)

// Surplus is a shard whose files, up to Epoch, enough better-ranked operators have held for
// Policy.SurplusDelay.
type Surplus struct {
	Shard uint32
	Epoch uint64
}

// TrackSurplus advances the timers of the shards in held, which this server stores but is not
// assigned, and returns those that it may release. A shard's timer restarts whenever a call
// finds too few holders. [Checker.IsReleasable] makes the final check of each file.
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
			return v.holdsThrough(audited, shard, timer.epoch)
		})
		if holderCount < v.target {
			continue
		}
		timers[shard] = timer
		if input.Now.Sub(timer.at) >= p.policy.SurplusDelay {
			releasable = append(releasable, Surplus{shard, timer.epoch})
		}
	}
	p.surplus = timers
	return releasable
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

// Checker decides from one snapshot whether a server's copies of single files are needed.
// It is safe for concurrent use.
type Checker struct {
	view   *view
	usable []bool
}

// NewChecker returns the checker for the server with key self.
func NewChecker(policy membership.Policy, snapshot *audit.Snapshot, self signing.PublicKey) *Checker {
	planner := Planner{policy: policy, self: self}
	v := planner.newView(Input{Snapshot: snapshot, Summarize: func(uint32) ShardSummary { return ShardSummary{} }})
	return &Checker{v, v.listUsable()}
}

// IsReleasable reports whether enough operators that rank above the server are audited holders
// of the file. Two servers therefore never rely on each other's copies.
func (c *Checker) IsReleasable(id content.ID, addedEpoch uint64) bool {
	shardBits := c.view.policy.ShardBits
	return c.view.countBetterRanked(content.Shard(id, shardBits), func(audited *attestation.Inventory) bool {
		return audited.Covers(id, addedEpoch, shardBits)
	}) >= c.view.target
}

// IsHeldElsewhere reports whether the server may stop: the file has as many audited holders as
// the other available servers can provide, and at least one.
func (c *Checker) IsHeldElsewhere(id content.ID, addedEpoch uint64) bool {
	v, shard := c.view, content.Shard(id, c.view.policy.ShardBits)
	if v.self == nil {
		return false
	}
	available, holders := holderSet{view: v}, holderSet{view: v}
	for _, index := range v.findWindow(shard, c.usable) {
		server := v.servers[index]
		if server == v.self || server.Draining {
			continue
		}
		if v.isAvailable(server, shard) {
			available.add(server)
		}
		if server.Audited.Covers(id, addedEpoch, v.policy.ShardBits) {
			holders.add(server)
		}
	}
	return holders.count() >= max(1, min(v.target, available.count()))
}
