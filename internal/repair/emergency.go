package repair

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit"
)

// minRepairBytesPerSecond sets the deadline of a repair, whatever progress its server reports.
const minRepairBytesPerSecond = 256 << 10

// auditLag marks a shard whose claimed holders were not enough audited ones, as of epoch.
type auditLag = epochObservation

// emergency lasts from when a shard falls to the threshold until it is back at the target.
type emergency struct {
	// chosenAt holds when each server was first expected to repair the shard, by index.
	chosenAt map[int]time.Time
}

// checkEmergency reports whether this server is one of those that must repair the shard now.
func (p *Planner) checkEmergency(v *view, window shardWindow) (holderCount int, mustRepair bool) {
	shard := window.shard
	if !p.isFilled[shard] || p.isInGracePeriod(shard, v.Now) {
		return 0, false
	}
	state := p.emergencies[shard]
	if _, isLagging := p.auditLags[shard]; state == nil && !isLagging && v.isAboveThreshold(window) {
		return 0, false
	}
	summary := v.Summarize(shard)
	var buffer [32]*audit.ServerStatus
	holders := p.appendCountedHolders(buffer[:0], v, window)
	switch {
	case summary.FileCount == 0 || len(holders) >= v.target:
		delete(p.emergencies, shard)
		return 0, false
	case state == nil && len(holders) > v.threshold:
		return 0, false
	case state == nil:
		state = &emergency{chosenAt: map[int]time.Time{}}
		p.emergencies[shard] = state
	}
	return len(holders), state.chooseRepairers(v, window, holders, summary)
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
		return audited
	default:
		p.auditLags[window.shard] = lag
	}
	return v.appendFewestHolders(buffer, window, epoch, selectClaimed)
}

// chooseRepairers walks down the ranking until holders and repairers reach the target, and
// reports whether it passed this server. A stalled repairer keeps trying, but it is not
// counted while the others are too few to lift the shard above the threshold.
func (e *emergency) chooseRepairers(v *view, window shardWindow, holders []*audit.ServerStatus, summary ShardSummary) (includesSelf bool) {
	chosen := holderSet{view: v}
	for _, holder := range holders {
		chosen.add(holder)
	}
	effectiveCount := len(holders)
	for _, index := range window.servers {
		server := v.servers[index]
		isSatisfied := chosen.count() >= v.target && effectiveCount > v.threshold
		if isSatisfied || !isUsable(server) || slices.Contains(holders, server) || !chosen.add(server) {
			delete(e.chosenAt, server.Index)
			continue
		}
		if _, found := e.chosenAt[server.Index]; !found {
			e.chosenAt[server.Index] = v.Now
		}
		if !v.isStalled(server, window.shard, summary, v.Now.Sub(e.chosenAt[server.Index])) {
			effectiveCount++
		}
		includesSelf = includesSelf || server == v.self
	}
	return includesSelf
}

// isStalled reports whether server, chosen elapsed ago, did not start or did not finish in
// time. Work on other shards counts as a start, since a server repairs only a few at a time.
func (v *view) isStalled(server *audit.ServerStatus, shard uint32, summary ShardSummary, elapsed time.Duration) bool {
	if v.Snapshot.IsLargeMesh() {
		elapsed -= v.policy.AttestationInterval // A repair is reported only with the next routine attestation.
	}
	if elapsed < v.policy.RepairStartTimeout {
		return false
	}
	hasStarted := len(server.Repairs) > 0 || v.holdsAll(&server.Claimed, shard)
	transferTime := time.Duration(min(summary.ByteCount/minRepairBytesPerSecond, 1<<30)) * time.Second
	return !hasStarted || elapsed > v.policy.ReceiptGracePeriod+transferTime
}
