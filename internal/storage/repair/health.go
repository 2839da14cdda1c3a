package repair

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sort"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
)

// Health describes the whole archive as one server sees it.
type Health struct {
	// IsStarting means that the server still waits for verdicts, so that holder counts may be too low.
	IsStarting bool
	// ShardCount is the number of shards with files.
	ShardCount int
	// Target is the number of holders that a file should have. At Threshold or fewer it is at risk.
	Target, Threshold int
	// FileCountByHolders counts distinct files by their audited, ranked holders in distinct
	// operators. Those without an own copy count as one while too few others have one.
	FileCountByHolders []int64
	// The files at risk exclude those whose audits are not due yet. The bytes of single missing
	// files are estimated. AtRiskShards has the fewest holders first.
	AtRiskFileCount, AtRiskByteCount int64
	AtRiskShards                     []ShardHealth
	// Of the files at risk, NoHolderFileCount have no holder, and CopiedFileCount enough claimed copies.
	// NewFileCount files would be at risk if their audits were due.
	NoHolderFileCount, CopiedFileCount, NewFileCount int64
	// UnknownFileCount files at risk have a server with [audit.CoverageUnknown]. They are not among those without a holder.
	// UnknownSafeFileCount safe files below the target have such a server too.
	UnknownFileCount, UnknownSafeFileCount int64
}

// safeShardWaitLimit bounds the wait for the inventory pages of safe shards, for each operator and twice that in all,
// so that withholding them delays no report of a risk. Later scans continue with the cached pages.
const safeShardWaitLimit = time.Second

// ShardHealth describes a shard with FileCount files at risk, the rarest with HolderCount holders.
type ShardHealth struct {
	Shard       uint32
	HolderCount int
	FileCount   int64
}

// CopyTimers returns a planner on which [Planner.MeasureHealth] gives the same result as on p, and may run while p plans.
func CopyTimers(p *Planner) *Planner {
	return &Planner{
		policy: p.policy, self: p.self, startedAt: p.startedAt,
		epochs: slices.Clone(p.epochs), reportedEpochs: slices.Clone(p.reportedEpochs), firstFiles: maps.Clone(p.firstFiles),
	}
}

// MeasureHealth scans every shard, and the files of those below the target that a holder has only in part. It changes no timer.
// It may wait for inventory pages, up to [audit.ScanWaitLimit] for each operator.
func (p *Planner) MeasureHealth(input Input) Health {
	v, resolver := p.newView(input), audit.NewResolver(context.Background(), input.Snapshot, audit.ScanWaitLimit)
	ctx, cancel := context.WithTimeout(context.Background(), 2*safeShardWaitLimit)
	defer cancel()
	safeShardResolver := audit.NewResolver(ctx, input.Snapshot, safeShardWaitLimit)
	health := Health{IsStarting: p.isStarting(input.Now), Target: v.target, Threshold: v.threshold, FileCountByHolders: make([]int64, v.target+1)}
	var usable []bool
	if !health.IsStarting {
		usable = v.listUsable()
	}
	var buffer [32]*audit.ServerStatus
	for shard := range uint32(p.policy.ShardCount()) {
		summary := input.Summarize(shard)
		if summary.FileCount == 0 {
			continue
		}
		health.ShardCount++
		window, epoch := shardWindow{shard, v.findWindow(shard, usable)}, min(summary.LastAddedEpoch, v.auditedEpoch)
		holders, missingIDs := v.appendHolders(buffer[:0], window, epoch, selectAudited)
		earlierNoHolderCount := health.FileCountByHolders[0]
		atRisk, completeHolderCount := ShardHealth{Shard: shard, HolderCount: math.MaxInt}, v.countCopies(holders, shard, nil)
		record := func(holderCount int, fileCount int64) {
			for len(health.FileCountByHolders) <= holderCount {
				health.FileCountByHolders = append(health.FileCountByHolders, 0)
			}
			health.FileCountByHolders[holderCount] += fileCount
			if holderCount <= v.threshold && fileCount > 0 {
				atRisk.HolderCount, atRisk.FileCount = min(atRisk.HolderCount, holderCount), atRisk.FileCount+fileCount
			}
		}
		completeCount := summary.FileCount
		// A missing list may name files that do not exist, so the rarest are counted first.
		var counts []int
		for id := range missingIDs {
			counts = append(counts, v.countFileCopies(holders, id, selectAudited))
		}
		var unknown unknownFiles
		if lowestCount := slices.Min(append(counts, completeHolderCount)); lowestCount < v.target {
			selected := resolver
			if lowestCount > v.threshold {
				selected = safeShardResolver
			}
			if fileCounts, fileUnknown := countHoldersByFile(v, selected, window, epoch); int64(len(fileCounts)) == summary.FileCount {
				counts, unknown = fileCounts, fileUnknown
			}
		}
		health.UnknownSafeFileCount += unknown.safeCount
		slices.Sort(counts)
		for _, count := range counts[:min(int64(len(counts)), summary.FileCount)] {
			record(count, 1)
			completeCount--
		}
		record(completeHolderCount, completeCount)
		if p.isNewShard(v, window, v.auditedEpoch) {
			health.NewFileCount += atRisk.FileCount
		} else if atRisk.FileCount > 0 {
			health.NoHolderFileCount += health.FileCountByHolders[0] - earlierNoHolderCount - unknown.noHolderCount
			health.UnknownFileCount += unknown.atRiskCount
			if len(v.appendFewestHolders(buffer[:0], window, epoch, selectClaimed)) > v.threshold {
				health.CopiedFileCount += atRisk.FileCount
			}
			health.AtRiskShards = append(health.AtRiskShards, atRisk)
			health.AtRiskFileCount += atRisk.FileCount
			health.AtRiskByteCount += int64(float64(summary.ByteCount) * float64(atRisk.FileCount) / float64(summary.FileCount))
		}
	}
	slices.SortStableFunc(health.AtRiskShards, func(a, b ShardHealth) int { return cmp.Compare(a.HolderCount, b.HolderCount) })
	return health
}

// unknownFiles counts the files below the target that may have a further holder.
type unknownFiles struct{ safeCount, atRiskCount, noHolderCount int64 }

// countHoldersByFile returns the holder count of each file of the window's shard. It returns nil if every holder has
// the shard through requiredEpoch, listed files aside, or if the files are unknown.
func countHoldersByFile(v *view, resolver *audit.Resolver, window shardWindow, requiredEpoch uint64) (counts []int, unknown unknownFiles) {
	shard := window.shard
	isPartial := func(server *audit.ServerStatus) bool { return !coversShard(&server.Audited, shard, requiredEpoch) }
	candidates := slices.DeleteFunc(v.Snapshot.ShardHolders(shard), func(server *audit.ServerStatus) bool {
		return !slices.ContainsFunc(window.servers, func(index placement.ServerIndex) bool { return v.servers[index].OperatorIndex == server.OperatorIndex })
	})
	if v.VisitFiles == nil || !slices.ContainsFunc(candidates, isPartial) {
		return nil, unknownFiles{}
	}
	// For each file, the first server of an operator that has it counts, so own copies come first.
	sort.SliceStable(candidates, func(a, b int) bool { return hasOwnCopy(candidates[a], shard) && !hasOwnCopy(candidates[b], shard) })
	err := v.VisitFiles(shard, func(id content.ID, addedEpoch uint64) {
		holders, isUnknown := holderSet{view: v}, false
		count := v.countCopies(candidates, shard, func(server *audit.ServerStatus) bool {
			coverage := resolver.CheckAudited(server, id, min(addedEpoch, requiredEpoch)) // The audits of later files are not due.
			isUnknown = isUnknown || coverage == audit.CoverageUnknown
			return coverage != audit.Covered || !holders.add(server)
		})
		switch counts = append(counts, count); {
		case !isUnknown || count >= v.target:
		case count > v.threshold:
			unknown.safeCount++
		case count == 0:
			unknown.noHolderCount++
			fallthrough
		default:
			unknown.atRiskCount++
		}
	})
	if err != nil {
		return nil, unknownFiles{}
	}
	return counts, unknown
}
