package repairer

import (
	"cmp"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/protocol"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
)

// maxEstimateSeconds keeps an estimate within the range of a duration.
const maxEstimateSeconds = 10 * 365 * 24 * 3600

// healthIntervalFactor times the duration of a measurement is the least interval between two.
const healthIntervalFactor = 5

// healthCache saves a scan of every shard, which takes 10 ms, for each request of the metrics.
type healthCache struct {
	repair.Health
	measuredAt   time.Time
	duration     time.Duration
	planRevision uint64
	roots        [2]signing.Hash
	incidents    incidentTracker
}

// measureHealth does not delay the planner, since it may visit every file of the archive.
func (s *Service) measureHealth(input repair.Input, maxAge time.Duration) healthCache {
	roots := s.config.Ledger.Current().Header.ListRoots()
	s.healthMutex.Lock()
	defer s.healthMutex.Unlock()
	cache := &s.health
	// The time of a scan grows with the shards that have files and with the files at risk, and so does the interval between scans.
	maxAge = max(maxAge, s.config.Policy.RepairStartTimeout/time.Duration(s.config.Policy.ShardCount())*time.Duration(cache.ShardCount), healthIntervalFactor*cache.duration)
	s.plannerMutex.Lock()
	revision := s.planRevision
	if (revision > 0 && cache.planRevision == revision && cache.roots == roots && cache.UnknownFileCount+cache.UnknownSafeFileCount == 0) || input.Now.Sub(cache.measuredAt) < maxAge {
		s.plannerMutex.Unlock()
		return *cache
	}
	planner, startedAt := repair.CopyTimers(s.planner), time.Now()
	s.plannerMutex.Unlock()
	health := planner.MeasureHealth(input)
	*cache = healthCache{health, input.Now, time.Since(startedAt), revision, roots, cache.incidents}
	if !cache.IsStarting {
		cache.incidents.observeHealth(input.Snapshot, &s.config.Policy, cache.AtRiskFileCount)
	}
	s.lastHealth.Store(new(*cache))
	return *cache
}

// awaitHealth is [Service.measureHealth], but returns the previous result if slow servers delay the measurement.
func awaitHealth(s *Service, input repair.Input) healthCache {
	select {
	case result := <-s.healthRequests.DoChan("", func() (any, error) { return s.measureHealth(input, s.pollInterval), nil }):
		return result.Val.(healthCache)
	case <-time.After(audit.QueryWaitLimit):
		return *cmp.Or(s.lastHealth.Load(), &healthCache{Health: repair.Health{IsStarting: true}})
	}
}

// Status describes the replication of the whole archive, as this server sees it. It is
// at most Policy.RepairStartTimeout old, or five times as old as a measurement takes, and
// leaves the paths of shards empty. The
// estimate assumes that the files at risk need one more copy, at the rate that verified
// servers report. The caller must not modify the result.
func (s *Service) Status() protocol.RepairReport {
	input, ok := s.readInput()
	if !ok {
		return protocol.RepairReport{IsStarting: true}
	}
	health := awaitHealth(s, input)
	report := protocol.RepairReport{
		IsStarting: health.IsStarting, HolderTarget: health.Target, SafeHolderCount: health.Threshold + 1,
		FilesByHolderCount: health.FileCountByHolders, AtRiskFileCount: health.AtRiskFileCount,
		NoHolderFileCount: health.NoHolderFileCount, CopiedFileCount: health.CopiedFileCount, NewFileCount: health.NewFileCount,
		UnknownFileCount: health.UnknownFileCount, UnknownSafeFileCount: health.UnknownSafeFileCount, Incident: health.incidents.incident,
	}
	var verified []*audit.ServerStatus
	repairerCounts, bytesPerSecond := map[uint32]int{}, 0.0
	for _, server := range input.Snapshot.Servers {
		if server.State != audit.Verified {
			continue
		}
		verified = append(verified, server)
		for _, reported := range server.Repairs[:min(len(server.Repairs), s.config.Policy.ConcurrentRepairCount)] {
			shardBytes := s.summarize(reported.Shard).ByteCount
			remainingBytes := int64(min(reported.RemainingBytes, uint64(shardBytes)))
			bytesPerSecond += float64(shardBytes-remainingBytes) / max(1, server.AttestedAt.Sub(time.UnixMilli(reported.StartUnixMilli)).Seconds())
			repairerCounts[reported.Shard]++
			report.RepairCount, report.RemainingBytes = report.RepairCount+1, report.RemainingBytes+remainingBytes
		}
	}
	report.LacksOperators = audit.CountOperators(verified) < report.SafeHolderCount
	for _, shard := range health.AtRiskShards {
		report.Shards = append(report.Shards, protocol.ShardReport{
			Shard: shard.Shard, HolderCount: shard.HolderCount, FileCount: shard.FileCount, RepairerCount: repairerCounts[shard.Shard],
		})
	}
	report.RemainingBytes = max(report.RemainingBytes, health.AtRiskByteCount)
	if bytesPerSecond > 0 {
		seconds := min(float64(report.RemainingBytes)/bytesPerSecond, maxEstimateSeconds)
		report.EstimatedFinish = input.Snapshot.Time.Add(time.Duration(seconds * float64(time.Second)))
	}
	return report
}
