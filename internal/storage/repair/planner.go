// Package repair decides which shards one server holds, repairs at once, and may release.
// There is no coordinator: every server runs the same rules on its own audit snapshot.
// docs/design/repair.md describes them.
//
// Invariants: a shard's best-ranked available operators hold it whatever others claim; an
// operator, or a network prefix, counts as one holder; and no copy is released on a claim that
// was not audited. Time is an input, and nothing here performs I/O.
package repair

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

// While no server's state changes, plans are planIntervalPerEmergency apart for each emergency, which is about
// 700 times the cost of its check. At least plansPerReportDelay plans are made in a report delay.
const (
	planIntervalPerEmergency = 2 * time.Millisecond
	plansPerReportDelay      = 4
)

// ShardSummary totals the live files of one shard.
type ShardSummary struct {
	FileCount, ByteCount int64
	LastAddedEpoch       uint64
}

// Input is what one server knows at one moment.
type Input struct {
	// Now is on a monotonic clock. Times in Snapshot are compared only with Snapshot.Time.
	Now      time.Time
	Snapshot *audit.Snapshot
	// Epoch is the newest certified epoch, which Summarize describes.
	Epoch     uint64
	Summarize func(shard uint32) ShardSummary
	// VisitFiles visits the live files of a shard. It may be nil. Only [Planner.MeasureHealth] calls it.
	VisitFiles func(shard uint32, visit func(id content.ID, addedEpoch uint64)) error
	// Optional copies must leave HeadroomBytes of the server's AvailableBytes.
	AvailableBytes, HeadroomBytes int64
}

// Plan is what one server should hold.
type Plan struct {
	// Assigned holds every shard that the server must hold in full, Emergencies included.
	Assigned attestation.ShardSet
	// Emergencies holds each shard that the server must pull at once.
	Emergencies map[uint32]Emergency
	// Required holds the copies without which some shard stays below the threshold. They may use any space, and are not displaced.
	Required attestation.ShardSet
	// AtRisk holds the shards at or below the threshold for which a copy on this server would count.
	AtRisk attestation.ShardSet
	// OwnCopies holds the shards whose adopted links the server must replace with copies.
	OwnCopies attestation.ShardSet
	// UrgentOwnCopies holds those of OwnCopies that have at most one own copy, and none on an adopter. They may use the headroom.
	UrgentOwnCopies attestation.ShardSet
	// Uncopied holds those of OwnCopies that no adopter has copied. Their space is reserved against any copy outside FirstCopies.
	Uncopied attestation.ShardSet
	// FirstCopies lists those of OwnCopies that no adopter has copied and no better-ranked one can, in the order of work.
	FirstCopies []uint32
	// Revision stays the same only while no holder count can have changed.
	Revision uint64
}

// Planner keeps the timers of one server's decisions. It is not safe for concurrent use.
type Planner struct {
	policy    membership.Policy
	self      signing.PublicKey
	startedAt time.Time

	// epochs is the history of this server's epoch, and reportedEpochs that of [findReportedEpoch].
	epochs, reportedEpochs epochHistory
	// firstFiles holds when each shard received its first file, until the audits of that are due.
	firstFiles     map[uint32]epochObservation
	isFilled       []bool
	lastAddedEpoch uint64

	// windows lists the shards whose window includes this server. It is valid for table, usable and oversized.
	windows   []shardWindow
	table     *placement.Table
	usable    []bool
	oversized map[int]attestation.ShardSet
	// scannedAt is when windows was computed.
	scannedAt time.Time

	auditLags   map[uint32]auditLag
	emergencies map[uint32]*emergencyState
	// waitingShards lists the shards of the current plan that are at the threshold during a transient outage.
	waitingShards []uint32
	// surplusEpochs holds the epoch through which each surplus shard must be audited elsewhere.
	surplusEpochs map[uint32]uint64

	// plan stays valid while basis does, unless a timer was running when it was made.
	plan      Plan
	basis     planBasis
	hadTimers bool
	// isVerified is [view.isVerified] at plannedAt.
	isVerified []bool
	plannedAt  time.Time
}

type shardWindow struct {
	shard   uint32
	servers []placement.ServerIndex
}

// NewPlanner returns the planner of the server with key self, which started at startedAt.
func NewPlanner(policy membership.Policy, self signing.PublicKey, startedAt time.Time) *Planner {
	return &Planner{
		policy: policy, self: self, startedAt: startedAt,
		firstFiles: map[uint32]epochObservation{}, auditLags: map[uint32]auditLag{}, emergencies: map[uint32]*emergencyState{},
	}
}

// Plan advances the timers and returns the current plan. The caller calls it every few
// seconds, and must not modify the result.
func (p *Planner) Plan(input Input) Plan {
	p.observeEpoch(input)
	v := p.newView(input)
	minInterval := min(time.Duration(len(p.emergencies))*planIntervalPerEmergency, v.reportDelay/plansPerReportDelay)
	if v.Now.Sub(p.plannedAt) < minInterval && p.table == v.table && slices.Equal(p.isVerified, v.isVerified) {
		return p.plan
	}
	p.isVerified, p.plannedAt = v.isVerified, v.Now
	if !p.basis.update(v, p.lastAddedEpoch, p.isStarting(v.Now), len(p.firstFiles)) && !p.hadTimers {
		return p.plan
	}
	plan := Plan{Emergencies: map[uint32]Emergency{}, Revision: p.plan.Revision + 1}
	if v.self == nil || !v.self.IsActive() {
		p.plan = plan
		return plan
	}
	isPostponed := p.updateWindows(v)
	p.waitingShards = nil
	var assigned, optional, required, ownCopies, urgentOwnCopies []uint32
	var emergencyBytes int64
	firstCopies := firstCopyPlan{ranks: map[uint32]int{}}
	for _, window := range p.windows {
		isAssigned := v.isAssigned(window)
		emergency, mustRepair := p.checkEmergency(v, window)
		isLinkInsufficient := !hasOwnCopy(v.self, window.shard) && canReplaceLinks(v.self, window.shard) && (mustRepair || p.emergencies[window.shard].requiresEveryCopy(v))
		needsOwnCopy := isLinkInsufficient || (isAssigned && !p.isStarting(v.Now) && v.needsOwnCopy(window))
		// A server that has declined the copy for its headroom attests the shard as refused.
		isUrgent := p.emergencies[window.shard].hasAtMostOneOwnCopy() && (needsOwnCopy || (isUsable(v.self) && isRefusing(v.self, window.shard)))
		if needsOwnCopy || isUrgent {
			ownCopies = append(ownCopies, window.shard)
			if !v.hasAdopterCopy(window) {
				firstCopies.addShard(v, window)
				if isUrgent {
					urgentOwnCopies = append(urgentOwnCopies, window.shard)
				}
			}
		}
		if mustRepair {
			if byteCount := v.Summarize(window.shard).ByteCount; byteCount <= v.AvailableBytes { // An oversized file takes no space.
				emergencyBytes += byteCount
			}
			if !isAssigned && emergency.HolderCount+emergency.Position >= p.policy.RepairThreshold {
				optional = append(optional, window.shard)
			}
			if emergency.HolderCount+emergency.Position < v.getRequiredCount() {
				required = append(required, window.shard)
			}
			plan.Emergencies[window.shard], isAssigned = emergency, true
		}
		if isAssigned {
			assigned = append(assigned, window.shard)
		}
	}
	if len(required) == 0 {
		required = p.listTransfers(v)
		assigned, optional = append(assigned, required...), slices.DeleteFunc(optional, attestation.NewShardSet(required...).Contains)
		for _, shard := range required {
			if !v.self.Claimed.Shards.Contains(shard) {
				plan.Emergencies[shard] = Emergency{HolderCount: p.policy.RepairThreshold}
			}
		}
	}
	plan.Assigned, plan.Required = attestation.NewShardSet(assigned...), attestation.NewShardSet(required...)
	if len(optional) > 0 && v.AvailableBytes-emergencyBytes < v.HeadroomBytes {
		// A copy above the threshold must not take the space of one below it.
		plan.Assigned = plan.Assigned.Without(optional...)
		maps.DeleteFunc(plan.Emergencies, func(shard uint32, _ Emergency) bool { return !plan.Assigned.Contains(shard) })
	}
	plan.AtRisk = attestation.NewShardSet(slices.AppendSeq(p.waitingShards, maps.Keys(p.emergencies))...)
	plan.OwnCopies, plan.UrgentOwnCopies = attestation.NewShardSet(ownCopies...), attestation.NewShardSet(urgentOwnCopies...)
	plan.FirstCopies, plan.Uncopied = firstCopies.listShards()
	p.plan, p.hadTimers = plan, isPostponed || len(p.firstFiles)+len(p.auditLags)+len(p.emergencies) > 0
	return plan
}

func (p *Planner) isStarting(now time.Time) bool {
	return now.Sub(p.startedAt) < p.policy.StartGracePeriod
}

// updateWindows scans all shards, but only when the membership or a server's state changed. Such
// changes become more frequent with the size of the mesh, so scans are half the report delay apart.
// That delays only the servers of extended windows.
func (p *Planner) updateWindows(v *view) (isPostponed bool) {
	// A server that cannot accept a shard, or has just started, has no use for extended windows.
	var usable []bool
	oversized := map[int]attestation.ShardSet{}
	if isUsable(v.self) && !p.isStarting(v.Now) {
		usable = v.listUsable()
		for _, server := range v.oversizedServers {
			oversized[server.Index] = server.ShardFlags.Oversized
		}
	}
	if p.table == v.table && slices.Equal(p.usable, usable) && maps.Equal(p.oversized, oversized) {
		return false
	}
	if p.table == v.table && v.Now.Sub(p.scannedAt) < v.reportDelay/2 {
		return true
	}
	p.table, p.usable, p.oversized, p.windows, p.scannedAt = v.table, usable, oversized, p.windows[:0], v.Now
	for shard := range uint32(p.policy.ShardCount()) {
		if servers := v.findWindow(shard, usable); slices.Contains(servers, placement.ServerIndex(v.self.Index)) {
			p.windows = append(p.windows, shardWindow{shard, servers})
		}
	}
	maps.DeleteFunc(p.emergencies, func(shard uint32, _ *emergencyState) bool { return !p.hasWindow(shard) })
	maps.DeleteFunc(p.auditLags, func(shard uint32, _ auditLag) bool { return !p.hasWindow(shard) })
	return false
}

func (p *Planner) hasWindow(shard uint32) bool {
	_, found := slices.BinarySearchFunc(p.windows, shard, func(window shardWindow, shard uint32) int { return cmp.Compare(window.shard, shard) })
	return found
}
