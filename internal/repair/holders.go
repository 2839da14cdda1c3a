package repair

import (
	"maps"
	"slices"
	"sort"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
)

// inventorySelector chooses which inventory of a verified server is counted.
type inventorySelector func(*audit.ServerStatus) *attestation.Inventory

func selectAudited(server *audit.ServerStatus) *attestation.Inventory { return &server.Audited }
func selectClaimed(server *audit.ServerStatus) *attestation.Inventory { return &server.Claimed }

// listMissing returns the IDs of shard in inventory.Missing.
func (v *view) listMissing(inventory *attestation.Inventory, shard uint32) []content.ID {
	missing := inventory.Missing
	if len(missing) == 0 {
		return nil
	}
	start := sort.Search(len(missing), func(index int) bool { return content.Shard(missing[index], v.policy.ShardBits) >= shard })
	end := start
	for end < len(missing) && content.Shard(missing[end], v.policy.ShardBits) == shard {
		end++
	}
	return missing[start:end]
}

// appendHolders appends the independent verified servers of window that hold its shard
// through epoch, missing files aside. It also returns, for each file that some of them lack,
// how many do.
func (v *view) appendHolders(holders []*audit.ServerStatus, window shardWindow, epoch uint64, selectInventory inventorySelector) (_ []*audit.ServerStatus, missingCounts map[content.ID]int) {
	var groups [32]int
	set := holderSet{v, groups[:0]}
	for _, index := range window.servers {
		server := v.servers[index]
		inventory := selectInventory(server)
		if server.State != audit.Verified || !covers(inventory, window.shard, epoch) || !set.add(server) {
			continue
		}
		holders = append(holders, server)
		for _, id := range v.listMissing(inventory, window.shard) {
			if missingCounts == nil {
				missingCounts = map[content.ID]int{}
			}
			missingCounts[id]++
		}
	}
	return holders, missingCounts
}

// appendFewestHolders appends the holders of the shard's file that has the fewest.
func (v *view) appendFewestHolders(holders []*audit.ServerStatus, window shardWindow, epoch uint64, selectInventory inventorySelector) []*audit.ServerStatus {
	holders, missingCounts := v.appendHolders(holders, window, epoch, selectInventory)
	var rarest content.ID
	highestCount := 0
	for id, count := range missingCounts {
		if count > highestCount || count == highestCount && slices.Compare(id[:], rarest[:]) < 0 {
			rarest, highestCount = id, count
		}
	}
	if highestCount == 0 {
		return holders
	}
	return slices.DeleteFunc(holders, func(server *audit.ServerStatus) bool { return selectInventory(server).IsMissing(rarest) })
}

// Health describes the whole archive as one server sees it.
type Health struct {
	// FileCountByHolders counts distinct files by their audited, ranked holders in distinct
	// operators. A holder that lags behind a shard's files counts for none of them.
	FileCountByHolders []int64
	// AtRiskFileCount and AtRiskByteCount total the files with at most Threshold holders,
	// apart from those whose audits are not due yet. Bytes of single missing files are estimated.
	AtRiskFileCount, AtRiskByteCount int64
	// Target is the number of holders that a file should have.
	Target, Threshold int
}

// MeasureHealth scans every shard. It changes no timer.
func (p *Planner) MeasureHealth(input Input) Health {
	v := p.newView(input)
	health := Health{FileCountByHolders: make([]int64, v.target+1), Target: v.target, Threshold: v.threshold}
	usable := v.listUsable()
	if input.Now.Sub(p.startedAt) < p.policy.StartGracePeriod {
		usable = nil
	}
	var buffer [32]*audit.ServerStatus
	for shard := range uint32(p.policy.ShardCount()) {
		summary := input.Summarize(shard)
		if summary.FileCount == 0 {
			continue
		}
		record := func(holderCount int, fileCount int64) {
			for len(health.FileCountByHolders) <= holderCount {
				health.FileCountByHolders = append(health.FileCountByHolders, 0)
			}
			health.FileCountByHolders[holderCount] += fileCount
			if holderCount <= v.threshold && !p.isInGracePeriod(shard, input.Now) {
				health.AtRiskFileCount += fileCount
				health.AtRiskByteCount += int64(float64(summary.ByteCount) * float64(fileCount) / float64(summary.FileCount))
			}
		}
		holders, missingCounts := v.appendHolders(buffer[:0], shardWindow{shard, v.findWindow(shard, usable)}, v.getRequiredEpoch(shard), selectAudited)
		// A missing list may name files that do not exist, so the rarest are counted first.
		counts := slices.Sorted(maps.Values(missingCounts))
		counts = counts[max(0, int64(len(counts))-summary.FileCount):]
		for _, count := range counts {
			record(len(holders)-count, 1)
		}
		record(len(holders), summary.FileCount-int64(len(counts)))
	}
	return health
}
