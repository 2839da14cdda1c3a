package schedule

import (
	"cmp"
	"container/heap"
	"time"
)

const (
	// Large reads are paced: at most burstBytes are requested within burstTime, or twice the link's recent rate.
	// More at once overflow the buffer before the reader's link. See journal/receive-window.md.
	burstBytes = 8 * PieceSize
	burstTime  = 25 * time.Millisecond
	// minShareBytes is the least part of the window that a job takes.
	minShareBytes = 4 << 10
	// A waiting job is refused once it has less than minRemainingTime, and less than it has waited,
	// until its deadline. It would be cancelled in progress, and the backlog would never end.
	minRemainingTime = 2 * time.Second
	// maxIdleAdmission is how long a job that receives nothing keeps its share of the window.
	maxIdleAdmission = 500 * time.Millisecond
)

// queue admits jobs while the bytes that the admitted ones still expect are below the link's window.
// Only small reads count against a small read.
//
// Reads are admitted in the order in which they would end if the waiting jobs shared the link equally.
// So a backlog of any age consists of the largest reads, and none starves.
type queue struct {
	// admittedBytes is the sum of the jobs' shares, and smallBytes that of the small reads.
	admittedBytes, smallBytes int64
	// servedBytes is what a job would have received from that equal share, had it always been waiting.
	servedBytes int64
	// pacedUntil is when the admitted bytes would all have been requested at the pacing rate.
	pacedUntil time.Time
	waiting    jobHeap
}

// isSmall reports whether job is a lookup, or a read of at most one piece.
func isSmall(job *Job) bool { return job.task.Read.ByteCount <= PieceSize }

func (s *Scheduler) enqueueJob(now time.Time, job *Job) {
	s.link.delay.expire(now)
	s.link.loss.expire(now)
	if job.task.batch != nil { // It takes no share of the window, so no other job waits for it.
		job.queueIndex, job.admittedAt, job.progressAt = -1, now, now
		return
	}
	job.turn = s.queue.servedBytes + min(job.task.Read.ByteCount, BulkReadBytes)
	// Many reads may wait for one answer, and a certificate would expire in a backlog. Relayed bytes are already on their way.
	if job.isLookup() || job.task.PreferredURL != "" {
		job.turn = s.queue.servedBytes - BulkReadBytes
	}
	heap.Push(&s.queue.waiting, job)
	s.admitJobs(now, job)
}

// admitJobs wakes each job that it admits, except for current, whose caller polls it anyway.
func (s *Scheduler) admitJobs(now time.Time, current *Job) {
	for q := &s.queue; len(q.waiting) > 0; {
		next := q.waiting[0]
		share := max(next.task.ByteCount, minShareBytes)
		if next.isCheck = s.link.check.tryStart(now, next); !next.isCheck && !hasRoom(now, q, next, s.link.computeWindow(now)) {
			return
		}
		pacingRate := max(burstBytes/burstTime.Seconds(), 2*s.link.recentBytes/windowTime.Seconds())
		q.pacedUntil = maxTime(q.pacedUntil, now).Add(computeTransferTime(share, pacingRate))
		q.servedBytes += share / int64(len(q.waiting))
		heap.Pop(&q.waiting)
		addShare(next, share)
		next.admittedAt, next.progressAt = now, now
		if next != current {
			next.task.Wake()
		}
	}
}

func hasRoom(now time.Time, q *queue, job *Job, windowBytes int64) bool {
	if isSmall(job) {
		return q.smallBytes < windowBytes
	}
	return q.admittedBytes < windowBytes && (q.admittedBytes < burstBytes || q.pacedUntil.Sub(now) < burstTime)
}

// computePacingWake returns wakeAt, or the earlier time at which the pacing admits half of a burst.
func computePacingWake(now, wakeAt time.Time, q *queue) time.Time {
	if resumeAt := q.pacedUntil.Add(-burstTime / 2); resumeAt.After(now) {
		return minTime(wakeAt, resumeAt)
	}
	return wakeAt
}

func addShare(job *Job, byteCount int64) {
	q := &job.scheduler.queue
	job.windowShare += byteCount
	q.admittedBytes += byteCount
	if isSmall(job) {
		q.smallBytes += byteCount
	}
}

// releaseWindow returns up to byteCount of the share of job.
func (s *Scheduler) releaseWindow(now time.Time, job *Job, byteCount int64) {
	addShare(job, -min(byteCount, job.windowShare))
	s.admitJobs(now, nil)
}

// expireShare takes a job that waits for stalled, slow or overloaded servers out of the window, so that it delays no other.
func (j *Job) expireShare(now time.Time, step *Step) {
	s := j.scheduler
	isStalled := now.Sub(j.progressAt) >= maxIdleAdmission+2*s.link.predictQueueDelay() && !now.Before(s.starvedUntil)
	isRefused := len(j.running) == 0 && now.Sub(s.overloadedAt) < overloadLifetime
	if isStalled || isRefused || (len(j.running) > 0 && j.running[0].isProvenSlow) {
		s.releaseWindow(now, j, j.windowShare)
	}
	step.WakeAt = computePacingWake(now, step.WakeAt, &s.queue)
}

func (j *Job) isQueued() bool { return j.queueIndex >= 0 }

// pollQueued is [Job.Poll] for a job that has not been admitted.
func (j *Job) pollQueued(now time.Time) Step {
	wakeAt := now.Add(time.Hour)
	if deadline := j.task.Deadline; !deadline.IsZero() {
		wakeAt = deadline.Add(-min(minRemainingTime, deadline.Sub(j.startedAt)/2))
	}
	if !now.Before(wakeAt) {
		j.limitError = errBacklog
		return Step{State: Exhausted}
	}
	if j.queueIndex == 0 {
		wakeAt = computePacingWake(now, wakeAt, &j.scheduler.queue)
	}
	return Step{WakeAt: wakeAt}
}

// jobHeap implements [heap.Interface], with the earliest turn first.
type jobHeap []*Job

func (h jobHeap) Len() int { return len(h) }
func (h jobHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].turn, h[j].turn), h[i].startedAt.Compare(h[j].startedAt), cmp.Compare(h[i].task.PieceIndex, h[j].task.PieceIndex)) < 0
}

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
