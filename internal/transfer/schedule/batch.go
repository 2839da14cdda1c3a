package schedule

import (
	"slices"
	"time"
)

// minCachedWait is the wait at its holder from which a popular piece of a backlog may use a cache. Without such
// load, a pass through a cache costs time, and evicts the files of other readers.
const minCachedWait = 250 * time.Millisecond

// Batch is the parts that one job obtains. The job of a single part is that of any piece. The job of several
// asks only their holder: where another job would ask a further server, it returns its parts to the backlog.
type Batch[T any] struct {
	// Parts does not change.
	Parts []*Part[T]

	backlog *Backlog[T]
	// holder is nil for a single part that has no usable one.
	holder    *holder[T]
	byteCount int64
}

// batchControl is what a job needs of its [Batch].
type batchControl interface {
	isBacklogEmpty() bool
	releaseParts()
	isDone() bool
}

func (b *Backlog[T]) newBatch(h *holder[T], parts []*Part[T]) *Batch[T] {
	batch := &Batch[T]{Parts: parts, backlog: b, holder: h}
	for _, part := range parts {
		part.state, part.batch = partBatched, batch
		batch.byteCount += part.ByteCount
		b.countWaiting(part, -1)
	}
	if len(parts) == 1 {
		parts[0].state, parts[0].batch = partAlone, nil
	}
	b.runningBytes += batch.byteCount
	b.countBatch(h, 1)
	return batch
}

// AssignTask turns the task and the mirrors of the last part into those of the batch.
func (b *Batch[T]) AssignTask(now time.Time, task *Task) {
	if b.holder == nil {
		return
	}
	task.batch = b
	if len(b.Parts) > 1 {
		task.hasParts, task.ByteCount, task.Waits = true, b.byteCount, false
		task.Read = &Read{ByteCount: task.Read.ByteCount, FirstPieceIndex: task.PieceIndex, hasBegun: task.Read.hasBegun}
	} else if computeForeignWait(now, b.holder.server) >= minCachedWait && b.backlog.scheduler.findCopyCount(now, task.Object) > 0 {
		return // The job chooses between the holders and the caches.
	}
	task.PreferredURL = b.holder.mirror.URL
}

// computeForeignWait returns the part of the wait at source that this reader's own backlogs do not explain. A cache
// would fetch from the same holder, so it cannot relieve the rest.
func computeForeignWait(now time.Time, source *server) time.Duration {
	return source.load.Wait - computeTransferTime(source.reserved.byteCount, source.predictBulkRate(now))
}

// Close is called once, after the job has ended. The parts of a batch of several that are left wait again.
func (b *Batch[T]) Close() {
	b.backlog.runningBytes -= b.byteCount
	b.backlog.countBatch(b.holder, -1)
	if len(b.Parts) == 1 {
		b.Parts[0].state = partDone
	}
	b.releaseParts()
}

func (b *Batch[T]) releaseParts() {
	parts := slices.DeleteFunc(slices.Clone(b.Parts), func(part *Part[T]) bool { return part.batch != b })
	if len(parts) > 0 {
		b.backlog.requeue(parts, b.holder)
	}
}

func (b *Batch[T]) isBacklogEmpty() bool { return b.backlog.IsEmpty() }

func (b *Batch[T]) isDone() bool {
	return !slices.ContainsFunc(b.Parts, func(part *Part[T]) bool { return part.state != partDone })
}

// releaseBatch lets other holders deliver the parts of the job, while its own request goes on.
func (j *Job) releaseBatch(now time.Time) {
	j.releasedAt = now
	j.task.batch.releaseParts()
	if len(j.running) > 0 {
		j.scheduler.statistics.HedgeCount++
	}
}

// pollReleased reports whether a job that has released its parts has ended.
func (j *Job) pollReleased(now time.Time) bool {
	if len(j.running) > 0 && j.task.batch.isDone() {
		j.running[0].recordOvertaking(now, &Attempt{startedAt: j.releasedAt})
		return true
	}
	return len(j.running) == 0
}
