package repair

import (
	"cmp"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
)

// MinBytesPerSecond sets the deadline of a repair, whatever progress its server reports.
const MinBytesPerSecond = 256 << 10

// auditLag marks a shard whose claimed holders were not enough audited ones, as of epoch.
type auditLag = epochObservation

// Emergency describes the copy of a shard that one server must make at once.
type Emergency struct {
	HolderCount int
	// Position is the number of better-ranked servers that are expected to make a copy too.
	Position int
	// AwaitsFirstCopy means that the shard is below the threshold, and has gained no copy since its last loss.
	AwaitsFirstCopy bool
	// IsUrgent means that no other server can be relied on for that first copy.
	IsUrgent bool
	// IsPartial means that some file of the shard has no holder. HolderCount is then that of the other files.
	IsPartial bool
}

// Compare orders the copies that one server must make, the most needed first. Every shard below the
// threshold gets one new copy before any gets a second, which is what starts each repair in time.
// After that, a copy counts by the holders that its shard has without it. See journal/repair-order.md.
func (e Emergency) Compare(other Emergency) int {
	switch {
	case e.AwaitsFirstCopy && other.AwaitsFirstCopy:
		return cmp.Or(cmp.Compare(e.Position, other.Position), cmp.Compare(e.HolderCount, other.HolderCount))
	case e.AwaitsFirstCopy:
		return -1
	case other.AwaitsFirstCopy:
		return 1
	}
	return cmp.Compare(e.HolderCount+e.Position, other.HolderCount+other.Position)
}

// emergencyState lasts from when a shard falls to the threshold until it is above it. Further copies
// wait until the absent holders are unavailable, since most return before that.
type emergencyState struct {
	// repairers holds the servers that are expected to repair the shard, by index.
	repairers   map[int]chosenRepairer
	holderCount int
	// isPartial is [Emergency.IsPartial].
	isPartial bool
	// lostAt is when holderCount last fell. hasNewCopy means that a repairer has finished since.
	lostAt     time.Time
	hasNewCopy bool
	// lacksRepairers means that the window has too few servers to lift the shard above the threshold.
	lacksRepairers bool
	// blockedRepairers is set if this server is a holder, and the repairers that have not stalled cannot reach the required count.
	blockedRepairers []*audit.ServerStatus
	// transfer makes space on one of them. It may be nil.
	transfer *transfer
}

type chosenRepairer struct {
	chosenAt time.Time
	// hasClaim is true of a repairer that has finished, and of a holder whose audit is overdue.
	hasClaim bool
}

// checkEmergency reports whether this server is one of those that must repair the shard now.
func (p *Planner) checkEmergency(v *view, window shardWindow) (_ Emergency, mustRepair bool) {
	shard := window.shard
	if !p.isFilled[shard] || p.isStarting(v.Now) || p.isNewShard(v, window, v.requiredEpoch) {
		return Emergency{}, false
	}
	state := p.emergencies[shard]
	if _, isLagging := p.auditLags[shard]; state == nil && !isLagging && v.isAboveThreshold(window) {
		return Emergency{}, false
	}
	summary := v.Summarize(shard)
	var buffer [32]*audit.ServerStatus
	holders := p.appendCountedHolders(buffer[:0], v, window)
	switch {
	case summary.FileCount == 0 || len(holders) > v.threshold:
		delete(p.emergencies, shard)
		return Emergency{}, false
	case state == nil && len(holders) >= p.policy.RepairThreshold && v.hasTransientOutage(window) &&
		v.Now.Sub(p.auditLags[shard].at) < transientPassLifetimes*p.policy.PassLifetime: // Outages may overlap.
		p.waitingShards = append(p.waitingShards, shard)
		return Emergency{}, false // No promise needs this copy yet. See journal/repair-under-churn.md.
	case state == nil:
		state = &emergencyState{repairers: map[int]chosenRepairer{}, holderCount: v.target}
		p.emergencies[shard] = state
	}
	// A file without a holder must not keep the shard's other files from their repair.
	state.isPartial = false
	if len(holders) == 0 {
		if claimants, _ := v.appendHolders(holders, window, 0, selectClaimed); len(claimants) > 0 && len(claimants) < v.threshold {
			holders, state.isPartial = claimants, true
		}
	}
	state.recordHolders(v, shard, len(holders))
	return state.chooseRepairers(v, window, holders, summary)
}

// hasClaim reports whether server claims all of shard that a repair can copy.
func (e *emergencyState) hasClaim(v *view, server *audit.ServerStatus, shard uint32) bool {
	return v.holdsAll(&server.Claimed, shard) || e.isPartial && server.Claimed.Shards.Contains(shard)
}

// recordHolders notes a further loss, and the repairers that have finished.
func (e *emergencyState) recordHolders(v *view, shard uint32, holderCount int) {
	if holderCount < e.holderCount {
		e.lostAt, e.hasNewCopy = v.Now, false
	}
	if holderCount < v.threshold && e.holderCount >= v.threshold {
		// Until now the copy was optional, so a server that has not started it has not stalled.
		for index, repairer := range e.repairers {
			e.repairers[index] = chosenRepairer{v.Now, repairer.hasClaim}
		}
	}
	e.holderCount = holderCount
	for index, repairer := range e.repairers {
		if !repairer.hasClaim && e.hasClaim(v, v.servers[index], shard) {
			e.repairers[index], e.hasNewCopy = chosenRepairer{repairer.chosenAt, true}, true
		}
	}
}

// appendCountedHolders counts a verified server's claim while its audit is on the way, since
// otherwise every new file and every finished repair would look like a loss. If enough
// audits do not follow within the grace period, only audited copies count.
func (p *Planner) appendCountedHolders(buffer []*audit.ServerStatus, v *view, window shardWindow) []*audit.ServerStatus {
	epoch := v.getRequiredEpoch(window.shard)
	lag, isLagging := p.auditLags[window.shard]
	if !isLagging {
		lag = auditLag{v.Now, epoch}
	}
	audited := v.appendFewestHolders(buffer, window, lag.epoch, selectAudited)
	switch {
	case len(audited) > v.threshold:
		delete(p.auditLags, window.shard)
	case v.Now.Sub(lag.at) >= p.policy.ReceiptGracePeriod:
		// The lag's epoch is fixed, so files that became due later are judged by the claims.
		if claimed := v.appendFewestHolders(audited[len(audited):], window, epoch, selectClaimed); len(claimed) < len(audited) {
			return claimed
		}
		return audited
	default:
		p.auditLags[window.shard] = lag
	}
	return v.appendFewestHolders(buffer, window, epoch, selectClaimed)
}

// chooseRepairers walks down the ranking until holders and repairers exceed the threshold, and
// reports whether it passed this server. A repairer that has stalled, or lacks the space for one of
// the files, copies what it can and is not counted. Full servers come last, and only until the shard has the required count.
func (e *emergencyState) chooseRepairers(v *view, window shardWindow, holders []*audit.ServerStatus, summary ShardSummary) (own Emergency, includesSelf bool) {
	chosen := holderSet{view: v}
	for _, holder := range holders {
		chosen.add(holder)
	}
	// isCovered means that a better-ranked repairer reports this shard, or still has time to.
	effectiveCount, isCovered := len(holders), false
	var buffer [32]*audit.ServerStatus
	candidates, regularCount := e.appendCandidates(buffer[:0], v, window)
	for position, server := range candidates {
		repairer, found := e.repairers[server.Index]
		isNeeded := effectiveCount <= v.threshold && (position < regularCount || effectiveCount < v.getRequiredCount())
		if isNeeded && isRefusing(server, window.shard) {
			// Its copy would not count, so it is only a last resort.
			claimants, _ := v.appendHolders(nil, window, 0, selectClaimed)
			isNeeded = len(claimants) <= v.threshold
		}
		if !isNeeded || slices.Contains(holders, server) || !chosen.accepts(server) {
			delete(e.repairers, server.Index)
			continue
		}
		if !found {
			repairer = chosenRepairer{v.Now, e.hasClaim(v, server, window.shard)}
			e.repairers[server.Index] = repairer
		}
		if server == v.self {
			awaitsFirstCopy := len(holders) < v.threshold && !e.hasNewCopy
			own, includesSelf = Emergency{
				HolderCount: len(holders), Position: effectiveCount - len(holders), IsPartial: e.isPartial,
				AwaitsFirstCopy: awaitsFirstCopy, IsUrgent: awaitsFirstCopy && !isCovered && len(holders) > 0,
			}, true
		}
		if server.ShardFlags.Oversized.Contains(window.shard) {
			continue // Another server of its operator may have the space.
		}
		chosen.add(server)
		elapsed := v.Now.Sub(repairer.chosenAt)
		hasPostponed := !isCovered && e.isFirstCopyOverdue(v) && elapsed >= v.getStartTimeout() && !server.IsRepairing(window.shard)
		if !hasPostponed && !v.isStalled(server, window.shard, summary, elapsed) {
			effectiveCount++
			isCovered = isCovered || v.Now.Sub(e.lostAt) < v.getStartTimeout() || server.IsRepairing(window.shard)
		}
	}
	e.lacksRepairers, e.blockedRepairers = effectiveCount <= v.threshold, nil
	if effectiveCount < v.getRequiredCount() && slices.Contains(holders, v.self) {
		e.blockedRepairers = e.listBlockedRepairers(v, candidates)
	}
	return own, includesSelf
}

// isFirstCopyOverdue reports whether the shard has been below the threshold, without a new copy, for the grace period.
// Work on other shards then no longer counts as a start, however large this one is.
func (e *emergencyState) isFirstCopyOverdue(v *view) bool {
	return e.holderCount < v.threshold && !e.hasNewCopy && v.Now.Sub(e.lostAt) > v.reportDelay+v.policy.ReceiptGracePeriod
}

// appendCandidates appends the verified servers of window that are not draining: first regularCount
// that have space, and then the full ones. It forgets the other repairers.
func (e *emergencyState) appendCandidates(candidates []*audit.ServerStatus, v *view, window shardWindow) (_ []*audit.ServerStatus, regularCount int) {
	var full []*audit.ServerStatus
	for _, index := range window.servers {
		server := v.servers[index]
		_, isChosen := e.repairers[server.Index]
		switch {
		case server.State != audit.Verified || server.Draining:
			delete(e.repairers, server.Index)
		case !server.Full || (isChosen && len(server.Repairs) > 0): // A server that becomes full completes the copies that it has begun.
			candidates = append(candidates, server)
		default:
			full = append(full, server)
		}
	}
	return append(candidates, full...), len(candidates)
}

// requiresEveryCopy reports whether the shard is below the threshold of the policy, and no further server can
// copy it. The holder that counts for those with links must then replace its own too.
func (e *emergencyState) requiresEveryCopy(v *view) bool {
	return e != nil && e.lacksRepairers && e.holderCount < v.policy.RepairThreshold
}

// getStartTimeout returns the time in which a repairer must report that it has started.
func (v *view) getStartTimeout() time.Duration {
	return v.policy.RepairStartTimeout + v.reportDelay
}

// isStalled reports whether server, chosen elapsed ago, did not start or did not finish in
// time. Work on other shards counts as a start, since a server repairs only a few at a time.
func (v *view) isStalled(server *audit.ServerStatus, shard uint32, summary ShardSummary, elapsed time.Duration) bool {
	if elapsed < v.getStartTimeout() {
		return false
	}
	hasStarted := len(server.Repairs) > 0 || v.holdsAll(&server.Claimed, shard)
	transferTime := time.Duration(min(summary.ByteCount/MinBytesPerSecond, 1<<30)) * time.Second
	return !hasStarted || elapsed > v.reportDelay+v.policy.ReceiptGracePeriod+transferTime
}
