package repair

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

const (
	// maxTransferTrialCount bounds the shards that one search for a transfer compares.
	maxTransferTrialCount = 64
	// maxTransferCount bounds one server's transfers for one shard in Policy.UnavailableDelay.
	maxTransferCount = 4
)

// transfer is a further copy of some shards at the threshold, after which a full repairer of another shard can displace them.
type transfer struct {
	shards []uint32
	// chosenAt is that of the first of count consecutive transfers.
	chosenAt time.Time
	count    int
}

// isConsumed reports whether this server holds every shard of t, and another holder has displaced it.
func (p *Planner) isConsumed(v *view, t *transfer) bool {
	return !slices.ContainsFunc(t.shards, func(shard uint32) bool {
		return !v.self.Claimed.Shards.Contains(shard) || !v.self.Audited.Shards.Contains(shard) || p.emergencies[shard] == nil
	})
}

// listBlockedRepairers returns the full repairers among candidates that have had the time to displace a copy, and have not finished.
func (e *emergencyState) listBlockedRepairers(v *view, candidates []*audit.ServerStatus) (blocked []*audit.ServerStatus) {
	timeout := v.getStartTimeout() + v.policy.AttestationMinInterval + 2*v.policy.AttestationInterval
	for _, server := range candidates {
		if repairer, found := e.repairers[server.Index]; found && server.Full && !repairer.hasClaim && v.Now.Sub(repairer.chosenAt) >= timeout {
			blocked = append(blocked, server)
		}
	}
	return blocked
}

// listTransfers returns the shards that this server copies to make space on the blocked repairers of shards that it
// holds itself. Within Policy.UnavailableDelay, a shard gets a further transfer only after its last one was consumed.
func (p *Planner) listTransfers(v *view) (shards []uint32) {
	if len(p.emergencies) == 0 || v.self.State != audit.Verified || v.self.Draining {
		return nil
	}
	transferable := map[transferSource][]uint32{}
	for _, window := range p.windows {
		state := p.emergencies[window.shard]
		if state == nil || state.holderCount >= v.getRequiredCount() {
			continue
		}
		if state.transfer != nil && v.Now.Sub(state.transfer.chosenAt) >= v.policy.UnavailableDelay {
			state.transfer = nil
		}
		if state.transfer == nil {
			state.transfer = p.chooseTransfer(v, window.shard, state.blockedRepairers, transferable)
		} else if last := state.transfer; last.count < maxTransferCount && p.isConsumed(v, last) {
			// The space may have gone to another shard.
			if next := p.chooseTransfer(v, window.shard, state.blockedRepairers, transferable); next != nil {
				last.shards, last.count = next.shards, last.count+1
			}
		}
		if state.transfer != nil {
			shards = append(shards, state.transfer.shards...)
		}
	}
	return shards
}

// transferSource names the shards of server for which it ranks within the target, or the others.
type transferSource struct {
	server       *audit.ServerStatus
	isBestRanked bool
	// needsLeases selects the shards for which it ranks above another holder, or above this server.
	needsLeases bool
}

// chooseTransfer returns a transfer for shard, or nil. It prefers copies outside the best ranks, which get no uploads and
// so are not pinned. transferable caches the results of listTransferable, without the shards that were chosen.
func (p *Planner) chooseTransfer(v *view, shard uint32, blocked []*audit.ServerStatus, transferable map[transferSource][]uint32) *transfer {
	for _, source := range []transferSource{{}, {needsLeases: true}, {isBestRanked: true}, {isBestRanked: true, needsLeases: true}} {
		for _, server := range blocked {
			source.server = server
			if _, found := transferable[source]; !found {
				transferable[source] = p.listTransferable(v, source)
			}
			if selected := v.selectTransfer(shard, transferable[source]); selected != nil {
				transferable[source] = slices.DeleteFunc(transferable[source], func(other uint32) bool { return slices.Contains(selected, other) })
				return &transfer{selected, v.Now, 1}
			}
		}
	}
	return nil
}

// listTransferable returns the shards of source that are at the threshold, and that a copy on this server would make displaceable.
func (p *Planner) listTransferable(v *view, source transferSource) (shards []uint32) {
	server := source.server
	var buffer [32]*audit.ServerStatus
	for _, window := range p.windows {
		state := p.emergencies[window.shard]
		if state == nil || state.holderCount != v.policy.RepairThreshold || !hasOwnCopy(server, window.shard) || !hasOwnCopy(v.self, window.shard) {
			continue
		}
		rank := slices.Index(window.servers, placement.ServerIndex(server.Index))
		holders, _ := v.appendHolders(buffer[:0], window, v.getRequiredEpoch(window.shard), selectClaimed)
		counted := holderSet{view: v}
		for _, holder := range holders {
			counted.add(holder)
		}
		hasWorseRankedHolder := slices.ContainsFunc(window.servers[rank+1:], func(index placement.ServerIndex) bool {
			return v.servers[index] == v.self || slices.Contains(holders, v.servers[index])
		})
		if (rank < v.target) == source.isBestRanked && slices.Contains(holders, server) && hasWorseRankedHolder == source.needsLeases && counted.accepts(v.self) {
			shards = append(shards, window.shard)
		}
	}
	return shards
}

// selectTransfer returns candidates that total one to two times the size of shard, or nil.
// Each server starts at another index, so that the holders of shard make different copies.
func (v *view) selectTransfer(shard uint32, candidates []uint32) (selected []uint32) {
	requiredBytes, selectedBytes := v.Summarize(shard).ByteCount, int64(0)
	for trial := range min(len(candidates), maxTransferTrialCount) {
		candidate := candidates[(int(shard)+v.self.Index*len(candidates)/len(v.servers)+trial)%len(candidates)]
		totalBytes := selectedBytes + v.Summarize(candidate).ByteCount
		if totalBytes/2 > requiredBytes {
			continue
		}
		selected, selectedBytes = append(selected, candidate), totalBytes
		if selectedBytes >= requiredBytes {
			return selected
		}
	}
	return nil
}
