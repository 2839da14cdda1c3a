package repair

import (
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

// maxTransferTrialCount bounds the shards that one search for a transfer compares.
const maxTransferTrialCount = 64

// transfer is a further copy of some shards at the threshold, after which a full repairer of another shard can displace them.
type transfer struct {
	shards   []uint32
	chosenAt time.Time
}

// listBlockedRepairers returns the full repairers among candidates that have had the time to displace a copy, and have not finished.
func (e *emergencyState) listBlockedRepairers(v *view, candidates []*audit.ServerStatus) (blocked []*audit.ServerStatus) {
	timeout := v.getStartTimeout() + v.policy.AttestationMinInterval + v.policy.AttestationInterval
	for _, server := range candidates {
		if repairer, found := e.repairers[server.Index]; found && server.Full && !repairer.hasClaim && v.Now.Sub(repairer.chosenAt) >= timeout {
			blocked = append(blocked, server)
		}
	}
	return blocked
}

// listTransfers returns the shards that this server copies to make space on blocked repairers: at most one transfer in
// Policy.UnavailableDelay for each shard below the threshold that it holds itself.
func (p *Planner) listTransfers(v *view) (shards []uint32) {
	if len(p.emergencies) == 0 || !v.Snapshot.Members.HasFormat(2) || v.self.State != audit.Verified || v.self.Draining {
		return nil
	}
	transferable := map[*audit.ServerStatus][]uint32{}
	for _, window := range p.windows {
		state := p.emergencies[window.shard]
		if state == nil || state.holderCount >= v.getRequiredCount() {
			continue
		}
		if state.transfer != nil && v.Now.Sub(state.transfer.chosenAt) >= v.policy.UnavailableDelay {
			state.transfer = nil
		}
		for _, server := range state.blockedRepairers {
			if state.transfer != nil {
				break
			}
			if _, found := transferable[server]; !found {
				transferable[server] = p.listTransferable(v, server)
			}
			if selected := v.selectTransfer(window.shard, transferable[server]); selected != nil {
				state.transfer = &transfer{selected, v.Now}
				transferable[server] = slices.DeleteFunc(transferable[server], func(shard uint32) bool { return slices.Contains(selected, shard) })
			}
		}
		if state.transfer != nil {
			shards = append(shards, state.transfer.shards...)
		}
	}
	return shards
}

// listTransferable returns the shards at the threshold of which server has an own copy, and for which one on this server
// would count. It omits those for which server is among the best-ranked, since uploads may have pinned them there.
func (p *Planner) listTransferable(v *view, server *audit.ServerStatus) (shards []uint32) {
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
		if rank >= v.policy.ReceiptCount && slices.Contains(holders, server) && counted.accepts(v.self) {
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
