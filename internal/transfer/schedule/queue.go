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
	// A read yields to later ones for the time that its size takes at priorityRate, up to maxTurnDelay, so that none starves.
	priorityRate = 2 << 20
	maxTurnDelay = 8 * time.Second
	// lookupPrecedence puts a lookup before the pieces of any backlog whose reads can still succeed.
	lookupPrecedence = time.Minute
	// minShareBytes is the least part of the window that a job takes.
	minShareBytes = 2 << 10
	// A response below minCompetingBytes fits the first TCP window, and takes no share of the link.
	minCompetingBytes  = 16 << 10
	streamsPerLargeJob = 4
	// A waiting job is refused once it has less than minRemainingTime, and less than it has waited,
	// until its deadline. It would be cancelled in progress, and the backlog would never end.
	minRemainingTime = 2 * time.Second
	// maxIdleAdmission is how long a job that receives nothing keeps its share of the window.
	maxIdleAdmission = 500 * time.Millisecond
)

// queue admits jobs. Lookups and reads of up to one piece have their own lane, so they never wait for larger reads.
type queue struct {
	small, large lane
	// pacedUntil is when the admitted bytes would all have been requested at the pacing rate.
	pacedUntil time.Time
}

// lane admits its jobs while the bytes that the admitted ones still expect are below the link's window.
type lane struct {
	admittedBytes int64
	// streamCount is the number of admitted jobs of at least minCompetingBytes that still have a share.
	streamCount int
	waiting     jobHeap
}

// isFull reports whether own has no room for another job. Connections share a link equally,
// so large reads may exceed the window until they have one for every streamsPerLargeJob of the small ones.
func (q *queue) isFull(own *lane, windowBytes int64) bool {
	return own.admittedBytes >= windowBytes && (own == &q.small || own.streamCount >= q.small.streamCount/streamsPerLargeJob)
}

func selectLane(job *Job) *lane {
	if job.task.Read.ByteCount <= PieceSize {
		return &job.scheduler.queue.small
	}
	return &job.scheduler.queue.large
}

func (s *Scheduler) enqueueJob(now time.Time, job *Job) {
	s.link.delay.expire(now)
	s.link.loss.expire(now)
	if job.task.batch != nil { // It takes no share of the window, so no other job waits for it.
		job.queueIndex, job.admittedAt, job.progressAt = -1, now, now
		return
	}
	read := job.task.Read
	if read.turn.IsZero() {
		read.turn = now.Add(min(computeTransferTime(read.ByteCount, priorityRate), maxTurnDelay))
	}
	job.turn = maxTime(read.turn, now)
	// Many reads may wait for one answer, and a certificate would expire in a backlog. Relayed bytes are already on their way.
	if job.isLookup() || job.task.PreferredURL != "" {
		job.turn = now.Add(-lookupPrecedence)
	}
	heap.Push(&selectLane(job).waiting, job)
	s.admitJobs(now, job)
}

// admitJobs wakes each job that it admits, except for current, whose caller polls it anyway.
func (s *Scheduler) admitJobs(now time.Time, current *Job) {
	q, isWindowFull := &s.queue, false
	for _, own := range [...]*lane{&q.small, &q.large} {
		for len(own.waiting) > 0 {
			next, isFull := own.waiting[0], q.isFull(own, s.link.computeWindow(now))
			isPaced := own == &q.large && own.admittedBytes >= burstBytes && q.pacedUntil.Sub(now) >= burstTime
			if next.isCheck = s.link.check.tryStart(now, next); !next.isCheck && (isFull || isPaced) {
				isWindowFull = isWindowFull || isFull
				break
			}
			heap.Pop(&own.waiting)
			next.windowShare, next.admittedAt, next.progressAt = max(next.task.ByteCount, minShareBytes), now, now
			own.admittedBytes += next.windowShare
			if next.task.ByteCount >= minCompetingBytes {
				own.streamCount++
			}
			pacingRate := max(burstBytes/burstTime.Seconds(), 2*s.link.recentBytes/windowTime.Seconds())
			q.pacedUntil = maxTime(q.pacedUntil, now).Add(computeTransferTime(next.windowShare, pacingRate))
			if next != current {
				next.task.Wake()
			}
		}
	}
	if s.link.delay.hasBacklog = isWindowFull && isCongested(&s.link); s.link.delay.hasBacklog && s.link.delay.congestedSince.IsZero() {
		s.link.delay.congestedSince = now
	}
}

// computePacingWake returns wakeAt, or the earlier time at which the pacing admits half of a burst.
func computePacingWake(now, wakeAt time.Time, q *queue) time.Time {
	if resumeAt := q.pacedUntil.Add(-burstTime / 2); resumeAt.After(now) {
		return minTime(wakeAt, resumeAt)
	}
	return wakeAt
}

// releaseWindow returns up to byteCount of the share of job.
func (s *Scheduler) releaseWindow(now time.Time, job *Job, byteCount int64) {
	byteCount = min(byteCount, job.windowShare)
	job.windowShare -= byteCount
	own := selectLane(job)
	own.admittedBytes -= byteCount
	if byteCount > 0 && job.windowShare == 0 && job.task.ByteCount >= minCompetingBytes {
		own.streamCount--
	}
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
	return cmp.Or(h[i].turn.Compare(h[j].turn), cmp.Compare(h[i].task.PieceIndex, h[j].task.PieceIndex)) < 0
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
