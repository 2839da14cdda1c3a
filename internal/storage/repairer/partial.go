package repairer

import (
	"context"
	"slices"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/audit/audit"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// listNeeded returns the objects that t fetches. Those of a partial task are the ones that a verified server
// claims: each of the others would wait for a timeout, and a later, sourceless task asks for them.
func (s *Service) listNeeded(t task) ([]content.Object, error) {
	missing, err := s.config.Holdings.MissingObjects(t.shard, maxShardObjectCount)
	if err != nil || !t.IsPartial {
		return missing, err
	}
	return s.selectClaimed(t.shard, missing), nil
}

// selectClaimed deletes from missing, which are objects of shard, those that no verified server claims.
func (s *Service) selectClaimed(shard uint32, missing []content.Object) []content.Object {
	resolver := audit.NewResolver(context.Background(), s.config.Snapshot(), audit.QueryWaitLimit)
	claimants := resolver.Snapshot.ShardClaimants(shard)
	return slices.DeleteFunc(missing, func(object content.Object) bool {
		record, found, err := s.config.Ledger.LookupID(object.ID)
		return err == nil && found && !slices.ContainsFunc(claimants, func(server *audit.ServerStatus) bool {
			return server.State == audit.Verified && resolver.CheckClaimed(server, object.ID, record.AddedEpoch) == audit.Covered
		})
	})
}

// finishPartialTasks claims the shards of j's partial tasks that have every object of listNeeded, and removes them from failed.
func (s *Service) finishPartialTasks(j *job, failed map[uint32]bool) {
	for _, t := range j.tasks {
		if !t.IsPartial {
			if failed[t.shard] {
				s.claimWithoutLostFiles(j, t.shard)
			}
			continue
		}
		if needed, err := s.listNeeded(t); err != nil || !j.areAllBlocked(needed) {
			continue
		}
		if !s.claimPartially(t.shard) {
			failed[t.shard] = true
			continue
		}
		delete(failed, t.shard)
		s.queue.recordPartialCopy(t.shard)
	}
}

// claimWithoutLostFiles claims a shard whose fetch has failed, if it lacks only objects that no verified server claims or sends.
// Without that, the intact files of a shard that every holder has retracted would never count again.
func (s *Service) claimWithoutLostFiles(j *job, shard uint32) {
	if s.config.Holdings.Inventory().Shards.Contains(shard) {
		return
	}
	missing, err := s.config.Holdings.MissingObjects(shard, maxShardObjectCount)
	if err == nil && j.areAllBlocked(s.selectClaimed(shard, missing)) {
		s.claimPartially(shard)
	}
}

func (j *job) areAllBlocked(objects []content.Object) bool {
	return !slices.ContainsFunc(objects, func(object content.Object) bool {
		_, isBlocked := j.blocked.Load(object.ID)
		return !isBlocked
	})
}

func (s *Service) claimPartially(shard uint32) (isDone bool) {
	err := s.config.Holdings.ClaimPartially(shard)
	if err != nil {
		s.config.Logger.Warn("cannot claim a part of a shard", "shard", shard, "error", err)
	}
	return err == nil
}

func (q *queue) recordPartialCopy(shard uint32) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.tasks[shard].hasPartialCopy = true
}
