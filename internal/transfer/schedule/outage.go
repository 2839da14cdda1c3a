package schedule

import (
	"container/heap"
	"slices"
	"time"
)

const (
	// After minOutageDuration without any answer, jobs keep parking until no server has returned for recoveryGap.
	// Servers restart over seconds, and a search among the first ones would only delay the others.
	minOutageDuration = time.Second
	recoveryGap       = 2 * time.Second
	// A server that has returned runs initialResumeLimit parked jobs at once, and one more for each that has ended.
	initialResumeLimit, maxResumeLimit = 4, 64
)

// outage keeps the work of a reader that reaches no server independent of its number of reads. Of the jobs whose
// listed servers are all down, one searches and probes all servers. The others are parked: they send nothing and are not polled.
//
// Invariant: a job parks only if no server has answered since the current prober began, or during a recovery.
type outage struct {
	// answerCount is the last value of Statistics.AnswerCount that was seen.
	answerCount int64
	// silentSince is when a job first found all its servers down after the last answer, or zero.
	silentSince time.Time
	// recoveryUntil is at most maxNotReadyWait after recoveryStart, since some server of a large mesh always returns.
	recoveryStart, recoveryUntil time.Time
	// Lookups have their own prober, since that of the pieces waits for one.
	lookups, pieces parkedGroup
	queues          map[*server]*resumeQueue
}

// parkedGroup is a prober and the jobs that wait for its result, oldest first. Jobs that have resumed are removed lazily.
type parkedGroup struct {
	prober *Job
	jobs   []*Job
}

// resumeQueue holds the parked jobs that may ask one server, oldest first.
type resumeQueue struct {
	server              *server
	jobs                []*Job
	runningCount, limit int
}

// parking is a job's part in an [outage].
type parking struct {
	isParked bool
	// parkedUntil is maxNotReadyWait after the job has first parked, or earlier once it must not park again.
	parkedUntil time.Time
	// coveredSince is the silentSince of an outage in which a prober has searched in vain on this job's behalf.
	coveredSince time.Time
	// resumedBy is set while the job counts against that queue's limit.
	resumedBy *resumeQueue
}

func (o *outage) selectGroup(job *Job) *parkedGroup {
	if job.isLookup() {
		return &o.lookups
	}
	return &o.pieces
}

// isOngoing requires a call of updateOutage at now.
func (o *outage) isOngoing(now time.Time) bool {
	return now.Before(o.recoveryUntil) || o.lookups.prober != nil || o.pieces.prober != nil
}

// leavesToProber reports whether j, which would ask each server once even if it is down, omits next, since a prober is testing that.
func (j *Job) leavesToProber(next *candidate) bool {
	s := j.scheduler
	return !j.task.Waits && s.outage.lookups.prober != nil && next.server.isDown() && !s.isSeed[next.mirror.URL]
}

// canAskNow reports whether a candidate of j is up and has not failed it.
func (j *Job) canAskNow() bool {
	return slices.ContainsFunc(j.candidates, func(next *candidate) bool { return !next.isExhausted && !next.server.isDown() })
}

// handleOutage takes a job that has no candidate to ask. It reports false if the job must look for further ones by itself.
func (j *Job) handleOutage(now time.Time, step *Step) bool {
	s, o := j.scheduler, &j.scheduler.outage
	isPlain := j.task.Waits && j.task.CanLocate && j.task.AnswerCount <= 1 && j.task.batch == nil
	isUp := func(next *candidate) bool { return !next.server.isDown() }
	if !isPlain || j.stage == Searched || (j.isLookup() && j.stage != Listed) || len(j.candidates) == 0 || j.interrupted != nil {
		return false
	}
	s.updateOutage(now)
	if len(j.running)+j.locatingCount > 0 { // Requests to servers that were not known to be down usually fail too.
		step.State = Waiting
		return o.isOngoing(now) && o.selectGroup(j).prober != j && now.Sub(j.admittedAt) < maxNotReadyWait
	}
	if slices.ContainsFunc(j.candidates, isUp) {
		return false
	}
	if !o.silentSince.IsZero() && j.coveredSince.Equal(o.silentSince) {
		step.State = Exhausted
		if slices.ContainsFunc(j.candidates, func(next *candidate) bool { return j.isPending(now, next) }) {
			step.State = Waiting
		}
		return true
	}
	if j.parkedUntil.IsZero() {
		j.parkedUntil = now.Add(maxNotReadyWait)
	}
	group := o.selectGroup(j)
	if group.prober == j || !now.Before(j.parkedUntil) {
		return false
	}
	if o.silentSince.IsZero() && !now.Before(o.recoveryUntil) {
		o.silentSince = now
	}
	if group.prober == nil {
		group.prober = j
		return false
	}
	j.park(now, group)
	step.State = Waiting
	return true
}

func (j *Job) park(now time.Time, group *parkedGroup) {
	o := &j.scheduler.outage
	j.leaveResumeQueue(now)
	j.isParked, group.jobs = true, append(group.jobs, j)
	j.scheduler.releaseWindow(now, j, j.windowShare)
	if o.queues == nil {
		o.queues = map[*server]*resumeQueue{}
	}
	for _, next := range j.candidates {
		if next.isExhausted {
			continue
		}
		queue := o.queues[next.server]
		if queue == nil {
			queue = &resumeQueue{server: next.server, limit: initialResumeLimit}
			o.queues[next.server] = queue
		}
		queue.jobs = append(trimResumed(queue.jobs), j)
	}
}

// trimResumed removes the leading jobs that are no longer parked.
func trimResumed(jobs []*Job) []*Job {
	for len(jobs) > 0 && !jobs[0].isParked {
		jobs[0], jobs = nil, jobs[1:]
	}
	return jobs
}

// staysParked is the first part of [Job.Poll].
func (j *Job) staysParked(now time.Time) bool {
	if j.isParked && !now.Before(j.parkedUntil) {
		j.isParked = false
		if silentSince := j.scheduler.outage.silentSince; !silentSince.After(j.parkedUntil.Add(-maxNotReadyWait)) && j.scheduler.areMostServersDown() {
			j.coveredSince = silentSince
		}
	}
	return j.isParked
}

// unpark lets j look for further candidates by itself.
func (j *Job) unpark(now time.Time) {
	j.isParked, j.parkedUntil = false, now
	j.task.Wake()
}

// resumeJobs returns parked jobs to the admission queue, as far as the limit of a server that is up allows.
// The queue of an outage that has ended is drained even if its server is down again, since no prober serves its jobs.
func (s *Scheduler) resumeJobs(now time.Time, queue *resumeQueue) {
	for queue != nil && (!queue.server.isDown() || s.outage.queues[queue.server] != queue) && queue.runningCount < queue.limit {
		if queue.jobs = trimResumed(queue.jobs); len(queue.jobs) == 0 {
			break
		}
		job := queue.jobs[0]
		job.isParked, job.resumedBy = false, queue
		queue.runningCount++
		heap.Push(&selectLane(job).waiting, job)
		if s.admitJobs(now, nil); job.isQueued() {
			job.task.Wake() // Its deadline in that queue differs.
		}
	}
}

func (j *Job) leaveResumeQueue(now time.Time) {
	if queue := j.resumedBy; queue != nil {
		j.resumedBy = nil
		queue.runningCount--
		queue.limit = min(queue.limit+1, maxResumeLimit)
		j.scheduler.resumeJobs(now, queue)
	}
}

// recordReturn takes a server that was down and has responded.
func (s *Scheduler) recordReturn(now time.Time, returned *server) {
	o := &s.outage
	if o.recordAnswer(now); now.Before(o.recoveryUntil) {
		o.recoveryUntil = minTime(now.Add(recoveryGap), o.recoveryStart.Add(maxNotReadyWait))
	}
	s.resumeJobs(now, o.queues[returned])
	s.updateOutage(now)
}

func (o *outage) recordAnswer(now time.Time) {
	if !o.silentSince.IsZero() && now.Sub(o.silentSince) >= minOutageDuration {
		o.recoveryStart, o.recoveryUntil = now, now.Add(recoveryGap)
	}
	o.silentSince = time.Time{}
}

// updateOutage ends the outage once servers answer, or else replaces a prober that has ended or found a server.
func (s *Scheduler) updateOutage(now time.Time) {
	o := &s.outage
	if o.answerCount != s.statistics.AnswerCount {
		o.answerCount = s.statistics.AnswerCount
		o.recordAnswer(now)
	}
	isOver := o.silentSince.IsZero() && !now.Before(o.recoveryUntil)
	if isOver && len(o.queues) > 0 {
		for _, queue := range o.queues {
			s.resumeJobs(now, queue)
		}
		clear(o.queues) // Each queue with jobs left is drained by those that it has resumed.
	}
	for _, group := range [...]*parkedGroup{&o.lookups, &o.pieces} {
		if isOver {
			for _, job := range group.jobs {
				if job.isParked && !job.canAskNow() {
					job.unpark(now)
				}
			}
			*group = parkedGroup{}
		} else if group.prober == nil || group.prober.verifiedBytes > 0 {
			group.replaceProber()
		}
	}
}

// replaceProber chooses the newest job, whose search then counts for all others.
func (g *parkedGroup) replaceProber() {
	for g.prober = nil; g.prober == nil && len(g.jobs) > 0; {
		last := len(g.jobs) - 1
		if job := g.jobs[last]; job.isParked && !job.canAskNow() {
			g.prober, job.isParked = job, false
			job.task.Wake()
		}
		g.jobs[last], g.jobs = nil, g.jobs[:last]
	}
	g.jobs = trimResumed(g.jobs)
}

// updateProber is the last part of [Job.Poll]. If j is a prober that no server has answered, its failure ends the search of each earlier job.
func (j *Job) updateProber(now time.Time, state State) {
	s, group := j.scheduler, j.scheduler.outage.selectGroup(j)
	if group.prober != j {
		return
	}
	s.updateOutage(now)
	silentSince := s.outage.silentSince
	if state != Exhausted || silentSince.IsZero() {
		return
	}
	isConclusive := j.limitError == nil && s.areMostServersDown()
	for _, job := range group.jobs {
		switch {
		case !job.isParked:
		case !isConclusive:
			job.unpark(now)
		case !job.startedAt.After(j.startedAt):
			job.isParked, job.coveredSince = false, silentSince
			job.task.Wake()
		}
	}
}

// areMostServersDown tells an outage from a search that had no answer because it asked few servers.
func (s *Scheduler) areMostServersDown() bool {
	downCount := 0
	for _, known := range s.servers {
		if known.isDown() {
			downCount++
		}
	}
	return 2*downCount > len(s.servers)
}

// leaveOutage is a part of [Job.Close].
func (j *Job) leaveOutage(now time.Time) {
	s := j.scheduler
	j.isParked = false
	j.leaveResumeQueue(now)
	if group := s.outage.selectGroup(j); group.prober == j {
		group.prober = nil
	}
	if len(s.outage.queues) > 0 {
		for _, next := range j.candidates { // A request, unlike a probe, does not report that its server is back.
			s.resumeJobs(now, s.outage.queues[next.server])
		}
	}
	s.updateOutage(now)
}
