package repairer

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit"
)

// Status describes the replication of the whole archive, as this server sees it.
type Status struct {
	// FileCountByHolders counts distinct files by their audited holders in distinct operators.
	// The index is the holder count. It is exact per shard, and a lower bound for single files.
	FileCountByHolders []int64 `json:"file_count_by_holders"`
	// AtRiskFileCount and AtRiskByteCount total the files with at most RepairThreshold holders,
	// apart from those too new to have been audited.
	AtRiskFileCount int64 `json:"at_risk_file_count"`
	AtRiskByteCount int64 `json:"at_risk_byte_count"`
	HolderTarget    int   `json:"holder_target"`
	RepairThreshold int   `json:"repair_threshold"`
	// Repairs lists the repairs that verified servers report.
	Repairs []RepairStatus `json:"repairs"`
	// EstimatedFinish is when the files at risk will have been copied once more, at the rate
	// of Repairs. It is zero if none is at risk or no rate is known yet.
	EstimatedFinish time.Time `json:"estimated_finish,omitzero"`
	// QueuedShardCount is the number of shards that this server has yet to complete.
	QueuedShardCount int `json:"queued_shard_count"`
}

// RepairStatus is one server's unaudited report on one shard.
type RepairStatus struct {
	// Server is the server's name in the membership.
	Server         string    `json:"server"`
	Shard          uint32    `json:"shard"`
	StartedAt      time.Time `json:"started_at"`
	StoredCount    uint32    `json:"stored_count"`
	TotalCount     uint32    `json:"total_count"`
	RemainingBytes uint64    `json:"remaining_bytes"`
	// EstimatedFinish is zero until the repair has stored something.
	EstimatedFinish time.Time `json:"estimated_finish,omitzero"`
}

// maxEstimateSeconds keeps an estimate within the range of a duration.
const maxEstimateSeconds = 10 * 365 * 24 * 3600

// Status scans every shard, at most once per polling interval. The caller must not modify the result.
func (s *Service) Status() Status {
	input, ok := s.readInput()
	if !ok {
		return Status{}
	}
	s.plannerMutex.Lock()
	if input.Now.Sub(s.healthTime) >= s.pollInterval {
		s.health, s.healthTime = s.planner.MeasureHealth(input), input.Now
	}
	health := s.health
	s.plannerMutex.Unlock()
	status := Status{
		FileCountByHolders: health.FileCountByHolders, AtRiskFileCount: health.AtRiskFileCount, AtRiskByteCount: health.AtRiskByteCount,
		HolderTarget: health.Target, RepairThreshold: health.Threshold, QueuedShardCount: s.queue.countTasks(),
	}
	var bytesPerSecond float64
	status.Repairs, bytesPerSecond = s.listRepairs(input.Snapshot)
	if status.AtRiskFileCount > 0 {
		status.EstimatedFinish = estimateFinish(input.Snapshot.Time, float64(status.AtRiskByteCount), bytesPerSecond)
	}
	return status
}

// listRepairs also returns the total rate of the repairs.
func (s *Service) listRepairs(snapshot *audit.Snapshot) (repairs []RepairStatus, totalBytesPerSecond float64) {
	repairs = []RepairStatus{}
	for _, server := range snapshot.Servers {
		if server.State != audit.Verified {
			continue
		}
		for _, reported := range server.Repairs[:min(len(server.Repairs), s.config.Policy.ConcurrentRepairCount)] {
			startedAt := time.UnixMilli(max(0, min(reported.StartUnixMilli, server.AttestedAt.UnixMilli())))
			storedBytes := float64(s.summarize(reported.Shard).ByteCount) - float64(reported.RemainingBytes)
			bytesPerSecond := max(0, storedBytes) / max(1, server.AttestedAt.Sub(startedAt).Seconds())
			totalBytesPerSecond += bytesPerSecond
			repairs = append(repairs, RepairStatus{
				Server: snapshot.Members.Servers[server.Index].Name, Shard: reported.Shard, StartedAt: startedAt,
				StoredCount: reported.StoredCount, TotalCount: reported.TotalCount, RemainingBytes: reported.RemainingBytes,
				EstimatedFinish: estimateFinish(server.AttestedAt, float64(reported.RemainingBytes), bytesPerSecond),
			})
		}
	}
	return repairs, totalBytesPerSecond
}

func estimateFinish(from time.Time, byteCount, bytesPerSecond float64) time.Time {
	if bytesPerSecond <= 0 {
		return time.Time{}
	}
	return from.Add(time.Duration(min(byteCount/bytesPerSecond, maxEstimateSeconds) * float64(time.Second)))
}

func (q *queue) countTasks() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return len(q.tasks)
}
