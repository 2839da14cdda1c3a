package schedule

import (
	"container/heap"
	"time"
)

const (
	// priorityRate converts the size of a read beyond one piece, and a job's offset in it, into delays of the job's turn,
	// so that small reads go first, pieces stay in order and no read starves.
	priorityRate = 4 << 20
	maxTurnDelay = 5 * time.Second
	// firstPiecePriorityRate orders the reads of one piece, which all stay ahead of larger ones.
	firstPiecePriorityRate = 64 << 20
	// lookupPrecedence puts a lookup before the pieces of any backlog whose reads can still succeed.
	lookupPrecedence = time.Minute
	// A waiting job is refused once it has less than minRemainingTime, and less than it has waited,
	// until its deadline. It would be cancelled in progress, and the backlog would never end.
	minRemainingTime = 2 * time.Second
	// expiredShareDivisor windows of bytes from near servers may be outstanding. More could congest a
	// shared link whose capacity the reader overestimates.
	expiredShareDivisor = 3
	// maxIdleAdmission is how long a job that receives nothing keeps its share of the window.
	maxIdleAdmission = 500 * time.Millisecond
)

// queue admits jobs while the bytes that they still expect fit the link's window.
type queue struct {
	admittedBytes int64
	waiting       jobHeap
}

func (s *Scheduler) enqueueJob(now time.Time, job *Job) {
	s.link.delay.expire(now)
	s.link.loss.expire(now)
	if job.task.batch != nil { // It takes no share of the window, so no other job waits for it.
		job.queueIndex, job.admittedAt, job.progressAt = -1, now, now
		return
	}
	read := job.task.Read
	job.turn = now.Add(computeTransferTime(min(read.ByteCount, PieceSize), firstPiecePriorityRate))
	for _, byteCount := range []int64{max(read.ByteCount-PieceSize, 0), (job.task.PieceIndex - read.FirstPieceIndex) * PieceSize} {
		job.turn = job.turn.Add(min(computeTransferTime(byteCount, priorityRate), maxTurnDelay))
	}
	// Many reads may wait for one answer, and a certificate would expire in a backlog. Relayed bytes are already on their way.
	if job.isLookup() || job.task.PreferredURL != "" {
		job.turn = job.turn.Add(-lookupPrecedence)
	}
	heap.Push(&s.queue.waiting, job)
	s.admitJobs(now, job)
}

// admitJobs wakes each job that it admits, except for current, whose caller polls it anyway.
func (s *Scheduler) admitJobs(now time.Time, current *Job) {
	for q := &s.queue; len(q.waiting) > 0; {
		next := q.waiting[0]
		share := max(next.task.ByteCount, requestBytes)
		if q.admittedBytes+share > s.link.computeWindow() {
			return
		}
		heap.Pop(&q.waiting)
		q.admittedBytes += share
		next.windowShare, next.admittedAt, next.progressAt = share, now, now
		if next != current {
			next.task.Wake()
		}
	}
}

// releaseWindow returns up to byteCount of the share of job.
func (s *Scheduler) releaseWindow(now time.Time, job *Job, byteCount int64) {
	byteCount = min(byteCount, job.windowShare)
	job.windowShare -= byteCount
	s.queue.admittedBytes -= byteCount
	s.admitJobs(now, nil)
}

// reduceShare lowers the job's share of the window to that of the bytes that a still expects.
func (a *Attempt) reduceShare(now time.Time) {
	j, s := a.job, a.job.scheduler
	delay := max(a.server.predictRoundTrip()+a.load.Wait, a.slowStartTime)
	share := s.link.computeShare(max(j.task.ByteCount, requestBytes)-j.verifiedBytes, delay)
	s.releaseWindow(now, j, max(j.windowShare-share, 0))
}

// expireShare leaves the job only a part of its share once its bytes cannot arrive together with
// those of a new job. The window thus paces requests, and one slow response delays no other. A job
// that waits for stalled or overloaded servers keeps no share.
func (j *Job) expireShare(now time.Time, step *Step) {
	s := j.scheduler
	isStalled := now.Sub(j.progressAt) >= maxIdleAdmission+2*s.link.predictQueueDelay() && !now.Before(s.starvedUntil)
	isRefused := len(j.running) == 0 && now.Sub(s.overloadedAt) < overloadLifetime
	excessBytes := j.windowShare - s.link.computeShare(j.countRemainingBytes(), expiredShareDivisor*nearRoundTrip)
	switch expiry := j.admittedAt.Add(nearRoundTrip); {
	case isStalled || isRefused:
		s.releaseWindow(now, j, j.windowShare)
	case excessBytes <= requestBytes || !s.link.isMeasured:
	case now.Before(expiry):
		step.WakeAt = minTime(step.WakeAt, expiry)
	default:
		s.releaseWindow(now, j, excessBytes)
	}
}

func (j *Job) isQueued() bool { return j.queueIndex >= 0 }

// pollQueued is [Job.Poll] for a job that has not been admitted.
func (j *Job) pollQueued(now time.Time) Step {
	deadline := j.task.Deadline
	if deadline.IsZero() {
		return Step{WakeAt: now.Add(time.Hour)}
	}
	expiry := deadline.Add(-min(minRemainingTime, deadline.Sub(j.startedAt)/2))
	if now.Before(expiry) {
		return Step{WakeAt: expiry}
	}
	j.limitError = errBacklog
	return Step{State: Exhausted}
}

// jobHeap implements [heap.Interface], with the earliest turn first.
type jobHeap []*Job

func (h jobHeap) Len() int           { return len(h) }
func (h jobHeap) Less(i, j int) bool { return h[i].turn.Before(h[j].turn) }

func (h jobHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].queueIndex, h[j].queueIndex = i, j
}

func (h *jobHeap) Push(value any) {
	job := value.(*Job)
	job.queueIndex = len(*h)
	*h = append(*h, job)
}

func (h *jobHeap) Pop() any {
	last := len(*h) - 1
	job := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	job.queueIndex = -1
	return job
}
