package repairer

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/backoff"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/base/wakeup"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/objectstore"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
)

const (
	// A job takes further shards while it is below all of these, so that many tiny shards
	// share one sync of the disk.
	maxJobShardCount  = 256
	maxJobObjectCount = 512
	maxJobBytes       = 16 << 20
	// maxRetryPolls bounds the backoff of a shard whose files cannot be fetched.
	maxRetryPolls = 16
)

// task is an incomplete shard.
type task struct {
	shard uint32
	// Emergency is zero unless isEmergency.
	repair.Emergency
	isEmergency bool
	// hasPartialCopy means that only the files without a holder are left of a partial emergency.
	hasPartialCopy bool
	// order is random, so that the repairers of a shard do not all read it at the same time.
	order               uint32
	queuedAt, notBefore time.Time
	failureCount        int
	isRunning           bool
}

// mayLackSource reports whether the shard may have no reachable source. Each fetch then waits for timeouts.
func (t *task) mayLackSource() bool { return t.isEmergency && t.HolderCount == 0 || t.failureCount > 0 }

// compareNeed puts the more needed copy first.
func (t *task) compareNeed(other *task) int {
	switch {
	case t.isEmergency == other.isEmergency:
		return t.Compare(other.Emergency)
	case t.isEmergency:
		return -1
	}
	return 1
}

// job is a group of shards that one worker pulls. Either all of its tasks are urgent or none is, and likewise sourceless.
type job struct {
	tasks []task
	// progress describes the shard that is being stored. queue.mutex guards it.
	progress attestation.Repair
	// pendingBytes is the space that the job has yet to reserve. It is an estimate until the job has listed its objects.
	pendingBytes atomic.Int64
	// blocked has the content.ID of each object that all of its verified claimants have refused to this job.
	blocked sync.Map
}

func (j *job) isUrgent() bool { return j.tasks[0].IsUrgent }

// backlog holds due tasks that are not running, the most needed first.
type backlog struct{ waiting, sourceless []*task }

// queue orders the incomplete shards. It runs maxJobCount jobs, but an urgent job waits only for
// other urgent ones: the others yield to it.
type queue struct {
	maxJobCount  int
	pollInterval time.Duration
	summarize    func(uint32) repair.ShardSummary
	// getAvailableBytes returns the free space of the storage.
	getAvailableBytes func() int64
	// ready has a value when a backlog may hold a task.
	ready chan struct{}

	mutex            sync.Mutex
	tasks            map[uint32]*task
	urgent, ordinary backlog
	jobs             []*job
}

func newQueue(maxJobCount int, pollInterval time.Duration, summarize func(uint32) repair.ShardSummary, getAvailableBytes func() int64) *queue {
	return &queue{maxJobCount: maxJobCount, pollInterval: pollInterval, summarize: summarize, getAvailableBytes: getAvailableBytes, ready: make(chan struct{}, 1)}
}

// update replaces the set of incomplete shards. A routine task waits for one poll, since the
// publisher's upload of a new file may still be arriving.
func (q *queue) update(incomplete []uint32, emergencies map[uint32]repair.Emergency) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if len(incomplete)+len(q.tasks) == 0 {
		return
	}
	now, tasks := time.Now(), make(map[uint32]*task, len(incomplete))
	for _, shard := range incomplete {
		emergency, isEmergency := emergencies[shard]
		t := q.tasks[shard]
		if t == nil {
			t = &task{shard: shard, order: rand.Uint32(), queuedAt: now}
			if !isEmergency {
				t.notBefore = now.Add(q.pollInterval / 2)
			}
		}
		t.hasPartialCopy = t.hasPartialCopy && emergency.IsPartial
		if t.hasPartialCopy {
			emergency = repair.Emergency{}
		}
		if emergency.HolderCount > t.HolderCount {
			t.failureCount, t.notBefore = 0, now // A new emergency or holder ends the backoff.
		}
		t.Emergency, t.isEmergency, tasks[shard] = emergency, isEmergency, t
	}
	for shard, t := range q.tasks {
		if t.isRunning {
			tasks[shard] = t
		}
	}
	q.tasks, q.urgent, q.ordinary = tasks, backlog{}, backlog{}
	due := slices.DeleteFunc(slices.Collect(maps.Values(tasks)), func(t *task) bool { return t.isRunning || t.notBefore.After(now) })
	slices.SortFunc(due, func(a, b *task) int {
		return cmp.Or(cmp.Compare(a.failureCount, b.failureCount), a.compareNeed(b), cmp.Compare(a.order, b.order))
	})
	for _, t := range due {
		b := &q.ordinary
		if t.IsUrgent {
			b = &q.urgent
		}
		if t.mayLackSource() {
			b.sourceless = append(b.sourceless, t)
		} else {
			b.waiting = append(b.waiting, t)
		}
	}
	wakeup.Signal(q.ready)
}

// selectList returns the list that the next job comes from, and the number of workers that may share it,
// given the running jobs. Sourceless tasks have jobs of their own on at most half of the workers.
func (b *backlog) selectList(running []*job, workerCount int) (_ *[]*task, freeCount int) {
	freeCount = workerCount - len(running)
	sourcelessFreeCount := max(1, workerCount/2)
	for _, j := range running {
		if j.tasks[0].mayLackSource() {
			sourcelessFreeCount--
		}
	}
	switch {
	case len(b.sourceless) > 0 && sourcelessFreeCount > 0 && (len(b.waiting) == 0 || workerCount > 1 && b.sourceless[0].compareNeed(b.waiting[0]) <= 0):
		return &b.sourceless, min(freeCount, sourcelessFreeCount)
	case len(b.waiting) > 0:
		return &b.waiting, freeCount
	}
	return nil, 0
}

// take returns the next job, or nil. It leaves a share of the tasks for each other free worker.
func (q *queue) take() *job {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	list, freeCount := q.urgent.selectList(slices.DeleteFunc(slices.Clone(q.jobs), func(j *job) bool { return !j.isUrgent() }), q.maxJobCount)
	if freeCount <= 0 {
		list, freeCount = q.ordinary.selectList(q.jobs, q.maxJobCount)
	}
	if freeCount <= 0 {
		return nil
	}
	j := &job{}
	shardLimit := min(maxJobShardCount, 1+(len(*list)-1)/freeCount)
	var objectCount, byteCount int64
	runningBytes, availableBytes := q.sumRunningBytes((*list)[0].IsUrgent), q.getAvailableBytes()
	for len(j.tasks) < shardLimit && objectCount < maxJobObjectCount && byteCount < maxJobBytes {
		t := (*list)[0]
		summary := q.summarize(t.shard)
		// Shards that may not fit together are copied in turn, since an incomplete copy counts for nothing.
		if startedBytes := runningBytes + byteCount; startedBytes > 0 && startedBytes+estimateFootprint(summary) > availableBytes {
			break
		}
		t.isRunning, *list, j.tasks = true, (*list)[1:], append(j.tasks, *t)
		objectCount, byteCount = objectCount+summary.FileCount, byteCount+estimateFootprint(summary)
	}
	if len(j.tasks) == 0 {
		return nil
	}
	j.pendingBytes.Store(byteCount)
	q.jobs = append(q.jobs, j)
	wakeup.Signal(q.ready)
	return j
}

// estimateFootprint returns the space of a shard whose files all have the mean size.
func estimateFootprint(summary repair.ShardSummary) int64 {
	return max(summary.ByteCount, summary.FileCount*objectstore.Footprint(summary.ByteCount/max(1, summary.FileCount)))
}

// sumRunningBytes totals the pending bytes of the running jobs that have a source. An urgent task
// waits only for other urgent ones. The caller holds q.mutex.
func (q *queue) sumRunningBytes(isUrgent bool) (byteCount int64) {
	for _, j := range q.jobs {
		if !j.tasks[0].mayLackSource() && (j.isUrgent() || !isUrgent) {
			byteCount += j.pendingBytes.Load()
		}
	}
	return byteCount
}

// mustYield reports whether j should start no further fetch, because an urgent job has taken its worker.
func (q *queue) mustYield(j *job) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return !j.isUrgent() && len(q.jobs) > q.maxJobCount
}

// finish ends j. The shards in failed are retried with exponential backoff. If j was interrupted,
// the others keep their age and failure count.
func (q *queue) finish(j *job, failed map[uint32]bool, isInterrupted bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.jobs = slices.DeleteFunc(q.jobs, func(other *job) bool { return other == j })
	for _, finished := range j.tasks {
		t := q.tasks[finished.shard]
		t.isRunning = false
		if failed[t.shard] {
			t.failureCount, t.order = t.failureCount+1, rand.Uint32() // Lost files must not always come first.
		} else if isInterrupted {
			continue
		} else {
			t.failureCount, t.queuedAt = 0, time.Now()
		}
		t.notBefore = time.Now().Add(backoff.ComputeDelay(q.pollInterval, maxRetryPolls*q.pollInterval, t.failureCount))
	}
}

func (q *queue) setProgress(j *job, progress attestation.Repair) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	j.progress = progress
}

// Repairs returns the shard that each running job is storing, in ascending order. It omits the
// oldest jobs while they yield to urgent ones.
func (s *Service) Repairs() []attestation.Repair {
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	var repairs []attestation.Repair
	excessCount := len(s.queue.jobs) - s.queue.maxJobCount
	for _, j := range s.queue.jobs {
		if excessCount > 0 && !j.isUrgent() {
			excessCount--
		} else if j.progress.TotalCount > 0 {
			repairs = append(repairs, j.progress)
		}
	}
	slices.SortFunc(repairs, func(a, b attestation.Repair) int { return cmp.Compare(a.Shard, b.Shard) })
	return repairs
}
