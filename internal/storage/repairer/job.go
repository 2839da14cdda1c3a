package repairer

import (
	"cmp"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
)

const (
	// maxShardObjectCount bounds the objects of one shard in one job. A later job takes the rest.
	maxShardObjectCount = 1 << 14
	// Progress is committed and reported after this many objects or bytes.
	maxStepObjectCount = 1024
	maxStepBytes       = 256 << 20
)

func (s *Service) runJobs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.queue.ready:
		}
		for ctx.Err() == nil {
			j := s.queue.take()
			if j == nil {
				break
			}
			failed, isInterrupted := s.runJob(ctx, j)
			s.queue.finish(j, failed, isInterrupted)
		}
	}
}

// runJob pulls what the shards of j lack, and returns those with a failed fetch. If it was
// interrupted, the other shards may be incomplete too.
func (s *Service) runJob(ctx context.Context, j *job) (failed map[uint32]bool, isInterrupted bool) {
	// The scans that follow are at this epoch or a later one, so they cover it.
	epoch := s.config.Holdings.Inventory().Epoch
	objects, failed, skipped := s.listMissing(j)
	snapshot := s.config.Snapshot()
	startedAt, startUnixMilli := time.Now(), snapshot.Time.UnixMilli()
	var firstErr error
	for remaining := objects; len(remaining) > 0 && ctx.Err() == nil && !isInterrupted; {
		progress := s.measureProgress(remaining)
		progress.StartUnixMilli = startUnixMilli
		// Auditors challenge the files below the cursor, which these tasks may have skipped.
		hasGaps := slices.ContainsFunc(j.tasks, func(t task) bool { return t.shard == progress.Shard && (t.failureCount > 0 || t.IsPartial) })
		if !hasGaps && !failed[progress.Shard] && !skipped[progress.Shard] {
			progress.Cursor, progress.Epoch = binary.BigEndian.Uint64(remaining[0].ID[:]), epoch
		}
		s.queue.setProgress(j, progress)
		if len(remaining) == len(objects) && j.tasks[0].isEmergency {
			wakeup.Signal(s.changes)
		}
		step := remaining[:countStep(remaining)]
		remaining = remaining[len(step):]
		var err error
		isInterrupted, err = s.pullObjects(ctx, j, step, failed)
		firstErr = cmp.Or(firstErr, err)
	}
	s.finishPartialTasks(j, failed)
	switch {
	case ctx.Err() != nil || len(objects) == 0:
	case firstErr != nil:
		s.metrics.failedShards.Add(float64(len(failed)))
		s.config.Logger.Warn("repair incomplete, will retry", "shard_count", len(failed), "error", firstErr)
	case !isInterrupted:
		s.config.Logger.Debug("repair finished", "object_count", len(objects), "elapsed", time.Since(startedAt))
	}
	return failed, isInterrupted
}

// listMissing returns the objects that the shards of j lack, shard by shard, and logs the start.
// skipped has the shards that lack further objects: without space, or left to a running upload.
func (s *Service) listMissing(j *job) (objects []content.Object, failed, skipped map[uint32]bool) {
	failed, skipped = map[uint32]bool{}, map[uint32]bool{}
	var started []task
	for _, t := range j.tasks {
		missing, err := s.listNeeded(t)
		if err != nil {
			s.config.Logger.Warn("cannot list the missing objects", "shard", t.shard, "error", err)
			failed[t.shard] = true
		}
		skipped[t.shard] = s.config.Holdings.HasSkippedObjects(t.shard)
		neededCount := len(missing)
		if s.config.Holdings.IsFull() || s.config.Holdings.IsDraining() {
			missing = s.selectForFullServer(t, missing)
		}
		if !t.isEmergency && s.config.IsUploading != nil {
			missing = slices.DeleteFunc(missing, func(object content.Object) bool { return s.config.IsUploading(object.ID) })
		}
		skipped[t.shard] = skipped[t.shard] || len(missing) < neededCount
		if len(missing) == 0 || err != nil {
			continue
		}
		start := 0
		if t.failureCount > 0 {
			start = rand.IntN(len(missing)) // Files that nobody has must not hide the others.
		} else {
			started = append(started, t)
			s.metrics.startedShards.WithLabelValues(t.getKind()).Inc()
		}
		objects = append(append(objects, missing[start:]...), missing[:start]...)
	}
	if len(started) > 0 {
		first := started[0]
		attributes := []any{"kind", first.getKind(), "shard", first.shard, "shard_count", len(started), "object_count", len(objects)}
		if first.isEmergency {
			attributes = append(attributes, "holder_count", first.HolderCount, "urgent", first.IsUrgent)
		}
		s.config.Logger.Info("repair started", attributes...)
	}
	j.pendingBytes.Store(sumFootprints(objects))
	return objects, failed, skipped
}

// selectForFullServer returns all of missing for an emergency that fits, since an incomplete
// copy would use the margin for nothing. Otherwise it returns the objects that this server has lost.
func (s *Service) selectForFullServer(t task, missing []content.Object) []content.Object {
	if t.isEmergency && sumFootprints(missing) <= s.config.Holdings.GetRepairBytes() {
		return missing
	}
	isLost := map[content.ID]bool{}
	for _, id := range s.config.Holdings.ListLostObjects() {
		if content.Shard(id, s.config.Policy.ShardBits) == t.shard {
			isLost[id] = true
		}
	}
	return slices.DeleteFunc(missing, func(object content.Object) bool { return !isLost[object.ID] })
}

func sumFootprints(objects []content.Object) (byteCount int64) {
	for _, object := range objects {
		byteCount += objectstore.Footprint(object.Size)
	}
	return byteCount
}

func (t task) getKind() string {
	if t.isEmergency {
		return kindEmergency
	}
	return kindRoutine
}

// measureProgress describes the shard of remaining[0].
func (s *Service) measureProgress(remaining []content.Object) attestation.Repair {
	progress := attestation.Repair{Shard: s.getShard(remaining[0])}
	var missingCount int64
	for _, object := range remaining {
		if s.getShard(object) != progress.Shard {
			break
		}
		missingCount++
		progress.RemainingBytes += uint64(object.Size)
	}
	totalCount := max(missingCount, s.summarize(progress.Shard).FileCount)
	progress.TotalCount, progress.StoredCount = uint32(totalCount), uint32(totalCount-missingCount)
	return progress
}

func (s *Service) getShard(object content.Object) uint32 {
	return content.Shard(object.ID, s.config.Policy.ShardBits)
}

func countStep(objects []content.Object) (count int) {
	for byteCount := int64(0); count < min(len(objects), maxStepObjectCount) && byteCount < maxStepBytes; count++ {
		byteCount += objects[count].Size
	}
	return count
}
