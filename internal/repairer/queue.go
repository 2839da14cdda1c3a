package repairer

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/repair"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/wakeup"
)

const (
	// A job takes further shards while it is below all of these, so that many tiny shards
	// share one sync of the disk.
	maxJobShardCount  = 256
	maxJobObjectCount = 512
	maxJobBytes       = 16 << 20
	// maxRetryPolls bounds the backoff of a shard whose files cannot be fetched.
	maxRetryPolls = 16
	// routinePriority sorts after every holder count.
	routinePriority = math.MaxInt
)

// task is an incomplete shard.
type task struct {
	shard uint32
	// priority is the holder count in an emergency, and otherwise routinePriority.
	priority int
	// order is random, so that the repairers of a shard do not all read it at the same time.
	order               uint32
	queuedAt, notBefore time.Time
	failureCount        int
	isRunning           bool
}

// isDoubtful reports whether the shard may have no reachable source. Each fetch then waits for timeouts.
func (t *task) isDoubtful() bool { return t.priority == 0 || t.failureCount > 0 }

// job is a group of shards that one worker pulls.
type job struct {
	tasks []task
	// progress describes the shard that is being stored. queue.mutex guards it.
	progress attestation.Repair
}

// queue orders the incomplete shards.
type queue struct {
	pollInterval time.Duration
	summarize    func(uint32) repair.ShardSummary
	// ready has a value when waiting may hold a task.
	ready chan struct{}

	mutex sync.Mutex
	tasks map[uint32]*task
	// waiting and doubtful hold the due tasks that are not running, most urgent first.
	waiting, doubtful []*task
	jobs              []*job
}

func newQueue(pollInterval time.Duration, summarize func(uint32) repair.ShardSummary) *queue {
	return &queue{pollInterval: pollInterval, summarize: summarize, ready: make(chan struct{}, 1)}
}

// update replaces the set of incomplete shards. A routine task waits for one poll, since the
// publisher's upload of a new file may still be arriving.
func (q *queue) update(incomplete []uint32, emergencies map[uint32]int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(incomplete)+len(q.tasks) == 0 {
		return
	}
	now, tasks := time.Now(), make(map[uint32]*task, len(incomplete))
	for _, shard := range incomplete {
		holderCount, isEmergency := emergencies[shard]
		t := q.tasks[shard]
		if t == nil {
			t = &task{shard: shard, order: rand.Uint32(), queuedAt: now}
			if !isEmergency {
				t.notBefore = now.Add(q.pollInterval / 2)
			}
		}
		if t.priority, tasks[shard] = routinePriority, t; isEmergency {
			t.priority = holderCount
		}
	}
	for shard, t := range q.tasks {
		if t.isRunning {
			tasks[shard] = t
		}
	}
	q.tasks, q.waiting, q.doubtful = tasks, nil, nil
	for _, t := range tasks {
		switch {
		case t.isRunning || t.notBefore.After(now):
		case t.isDoubtful():
			q.doubtful = append(q.doubtful, t)
		default:
			q.waiting = append(q.waiting, t)
		}
	}
	compareTasks := func(a, b *task) int {
		return cmp.Or(cmp.Compare(a.failureCount, b.failureCount), cmp.Compare(a.priority, b.priority), cmp.Compare(a.order, b.order))
	}
	slices.SortFunc(q.waiting, compareTasks)
	slices.SortFunc(q.doubtful, compareTasks)
	q.signalLocked()
}

func (q *queue) signalLocked() {
	if len(q.waiting)+len(q.doubtful) > 0 {
		wakeup.Signal(q.ready)
	}
}

// selectList returns the list that the next job comes from, and the number of workers that may share
// it. Doubtful tasks have jobs of their own on at most half of the workers, so they never block the others.
func (q *queue) selectList(workerCount int) (_ *[]*task, freeCount int) {
	freeCount = max(1, workerCount/2)
	for _, j := range q.jobs {
		if j.tasks[0].isDoubtful() {
			freeCount--
		}
	}
	if len(q.doubtful) > 0 && freeCount > 0 && (len(q.waiting) == 0 || workerCount > 1 && q.doubtful[0].priority <= q.waiting[0].priority) {
		return &q.doubtful, freeCount
	}
	return &q.waiting, max(1, workerCount-len(q.jobs))
}

// take returns the next job, or nil. It leaves a share of the waiting tasks for each of the
// other workerCount-1 workers.
func (q *queue) take(workerCount int) *job {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	list, freeCount := q.selectList(workerCount)
	if len(*list) == 0 {
		return nil
	}
	j := &job{}
	shardLimit := min(maxJobShardCount, 1+(len(*list)-1)/freeCount)
	var objectCount, byteCount int64
	for len(j.tasks) < shardLimit && objectCount < maxJobObjectCount && byteCount < maxJobBytes {
		t := (*list)[0]
		summary := q.summarize(t.shard)
		t.isRunning, *list, j.tasks = true, (*list)[1:], append(j.tasks, *t)
		objectCount, byteCount = objectCount+summary.FileCount, byteCount+summary.ByteCount
	}
	q.jobs = append(q.jobs, j)
	q.signalLocked()
	return j
}

// finish ends j. The shards in failed are retried with exponential backoff.
func (q *queue) finish(j *job, failed map[uint32]bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.jobs = slices.DeleteFunc(q.jobs, func(other *job) bool { return other == j })
	for _, finished := range j.tasks {
		t := q.tasks[finished.shard]
		if t.isRunning = false; failed[t.shard] {
			t.failureCount++
		} else {
			t.failureCount, t.queuedAt = 0, time.Now()
		}
		t.notBefore = time.Now().Add(q.pollInterval * min(time.Duration(1)<<min(t.failureCount, 16), maxRetryPolls))
	}
}

func (q *queue) setProgress(j *job, progress attestation.Repair) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	j.progress = progress
}

// Repairs returns the shard that each running job is storing, in ascending order.
func (s *Service) Repairs() []attestation.Repair {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	var repairs []attestation.Repair
	for _, j := range s.queue.jobs {
		if j.progress.TotalCount > 0 {
			repairs = append(repairs, j.progress)
		}
	}
	slices.SortFunc(repairs, func(a, b attestation.Repair) int { return cmp.Compare(a.Shard, b.Shard) })
	return repairs
}
