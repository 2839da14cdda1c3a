package repairer

import (
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// maxPartialClaimRetryCount spans two minutes of backoff, in which a server that is still fetching new files catches up.
const maxPartialClaimRetryCount = 6

// listNeeded returns the objects that t fetches. Those of a partial task are the ones that a verified server
// claims: each of the others would wait for a timeout, and a later, sourceless task asks for them.
func (s *Service) listNeeded(t task) ([]content.Object, error) {
	missing, err := s.config.Holdings.MissingObjects(t.shard, maxShardObjectCount)
	if err != nil || !t.IsPartial {
		return missing, err
	}
	claimants := s.config.Snapshot().ShardClaimants(t.shard)
	return slices.DeleteFunc(missing, func(object content.Object) bool {
		record, found, err := s.config.Ledger.LookupID(object.ID)
		return err == nil && found && !slices.ContainsFunc(claimants, func(server *audit.ServerStatus) bool {
			return server.State == audit.Verified && server.Claimed.Covers(object.ID, record.AddedEpoch, s.config.Policy.ShardBits)
		})
	}), nil
}

// finishPartialTasks claims the shards of j's partial tasks that have every object of listNeeded, and removes them from failed.
func (s *Service) finishPartialTasks(j *job, failed map[uint32]bool) {
	for _, t := range j.tasks {
		if t.hasPartialCopy {
			s.claimPartially(t) // The earlier claims may have been refused.
		}
		if !t.IsPartial {
			continue
		}
		if needed, err := s.listNeeded(t); err != nil || len(needed) > 0 {
			continue
		}
		if !s.claimPartially(t) && t.failureCount < maxPartialClaimRetryCount {
			failed[t.shard] = true
			continue
		}
		delete(failed, t.shard)
		s.queue.recordPartialCopy(t.shard)
	}
}

func (s *Service) claimPartially(t task) bool {
	hasClaim, err := s.config.Holdings.ClaimPartially(t.shard, t.IsUrgent)
	if err != nil {
		s.config.Logger.Warn("cannot claim a part of a shard", "shard", t.shard, "error", err)
	}
	return hasClaim
}

func (q *queue) recordPartialCopy(shard uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tasks[shard].hasPartialCopy = true
}
