package repair

import (
	"maps"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
)

// auditReportCount is the number of report delays between a claim and the news of its audit: the audit waits one, and its verdict another.
const auditReportCount = 2

// ComputeAuditDelay returns how much later than the claims of a new file its audits are due.
func ComputeAuditDelay(members *membership.Membership, policy *membership.Policy) time.Duration {
	return auditReportCount * attestation.ComputeReportDelay(members, policy)
}

type epochObservation struct {
	at    time.Time
	epoch uint64
}

// epochHistory holds the recent values of an epoch number, oldest first.
type epochHistory []epochObservation

// addEpoch keeps what findEpoch needs for times after cutoff.
func (h *epochHistory) addEpoch(now time.Time, epoch uint64, cutoff time.Time) (isChanged bool) {
	if isChanged = len(*h) == 0 || (*h)[len(*h)-1].epoch != epoch; isChanged {
		*h = append(*h, epochObservation{now, epoch})
	}
	for len(*h) > 1 && !(*h)[1].at.After(cutoff) {
		*h = (*h)[1:]
	}
	return isChanged
}

// findEpoch returns the value at a time, or 0 before the first.
func (h epochHistory) findEpoch(at time.Time) (epoch uint64) {
	for index := 0; index < len(h) && !h[index].at.After(at); index++ {
		epoch = h[index].epoch
	}
	return epoch
}

// findReportedEpoch returns the newest epoch, up to limit, that half of the operators have reached with the inventories of all
// their verified servers. A minority that lags, or lies, cannot hold it back.
func findReportedEpoch(snapshot *audit.Snapshot, limit uint64) uint64 {
	byOperator := map[int]uint64{}
	for _, server := range snapshot.Servers {
		if epoch, isSeen := byOperator[server.OperatorIndex]; server.State == audit.Verified && (!isSeen || server.Claimed.Epoch < epoch) {
			byOperator[server.OperatorIndex] = server.Claimed.Epoch
		}
	}
	if len(byOperator) == 0 {
		return limit
	}
	return min(limit, slices.Sorted(maps.Values(byOperator))[len(byOperator)/2])
}

// findDueEpoch returns the newest epoch whose files should have been claimed by at. This server has then known it for the
// receipt grace period, and the mesh has reported it for an attestation interval. So the deadline moves when all servers are slow.
func (p *Planner) findDueEpoch(at time.Time) uint64 {
	return min(p.epochs.findEpoch(at.Add(-p.policy.ReceiptGracePeriod)), p.reportedEpochs.findEpoch(at.Add(-p.policy.AttestationInterval)))
}

// observeEpoch records when each epoch, and each shard's first file, became known.
func (p *Planner) observeEpoch(input Input) {
	auditedAt := input.Now.Add(-ComputeAuditDelay(input.Snapshot.Members, &p.policy))
	p.reportedEpochs.addEpoch(input.Now, findReportedEpoch(input.Snapshot, input.Epoch), auditedAt.Add(-p.policy.AttestationInterval))
	if p.epochs.addEpoch(input.Now, input.Epoch, auditedAt.Add(-p.policy.ReceiptGracePeriod)) {
		isFirst := p.isFilled == nil
		if isFirst {
			p.isFilled = make([]bool, p.policy.ShardCount())
		}
		for shard, wasFilled := range p.isFilled {
			summary := input.Summarize(uint32(shard))
			p.lastAddedEpoch = max(p.lastAddedEpoch, summary.LastAddedEpoch)
			if !wasFilled && summary.FileCount > 0 {
				p.isFilled[shard] = true
				if !isFirst {
					p.firstFiles[uint32(shard)] = epochObservation{input.Now, input.Epoch}
				}
			}
		}
	}
	auditedEpoch := p.findDueEpoch(auditedAt)
	maps.DeleteFunc(p.firstFiles, func(_ uint32, first epochObservation) bool { return first.epoch <= auditedEpoch })
}

// isNewShard reports whether the first file of the window's shard is later than dueEpoch, so that no holder need have reported it.
// The loss of its holders is judged after the receipt grace period, however late the reports are.
func (p *Planner) isNewShard(v *view, window shardWindow, dueEpoch uint64) bool {
	first, isRecent := p.firstFiles[window.shard]
	if !isRecent || first.epoch <= dueEpoch {
		return false
	}
	assigned, verifiedCount := holderSet{view: v}, 0
	for _, index := range window.servers {
		if server := v.servers[index]; assigned.count() < v.target && server.IsActive() && !v.isLost(server) && assigned.add(server) && v.isVerified[index] {
			verifiedCount++
		}
	}
	return verifiedCount > v.threshold || v.Now.Sub(first.at) < p.policy.ReceiptGracePeriod
}
