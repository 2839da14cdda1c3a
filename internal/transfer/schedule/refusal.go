package schedule

import "time"

const (
	// selectiveAttemptCount requests of a job let a server refuse if another would be faster.
	selectiveAttemptCount = 6
	// MaxNewReadWait is the longest wait at a server that a read accepts before it has begun.
	MaxNewReadWait = time.Second
	// overloadLifetime is how long a job that found all its servers busy affects new reads.
	overloadLifetime = time.Second
	// These bound a job's wait for a server that is starting, for one at its operator's cap, and for
	// busy ones once its read has begun.
	maxNotReadyWait    = 10 * time.Second
	maxCappedWait      = 2 * time.Minute
	minStartedReadWait = 30 * time.Second
)

// refusal is a server's last refusal because of an overload. Until it expires it answers for the
// reader's other jobs too, so that a backlog does not multiply the requests.
type refusal struct {
	result    Result
	expiresAt time.Time
	// byteCount and maxWait are those of the refused request.
	byteCount int64
	maxWait   time.Duration
}

// appliesTo reports whether the server would refuse the next request of job as well.
func (r *refusal) appliesTo(now time.Time, job *Job) bool {
	return now.Before(r.expiresAt) && job.countRemainingBytes() >= r.byteCount && (r.maxWait == 0 || !job.task.Read.hasBegun)
}

// computeMaxWait returns the wait at the chosen server from which the job prefers a refusal, or 0
// for the server's own limit. It is the reported wait with which the alternative would be as fast.
func (j *Job) computeMaxWait(now time.Time, chosen, alternative choice) (limit time.Duration) {
	if !j.task.Read.hasBegun {
		limit = MaxNewReadWait + now.Sub(j.admittedAt)/8
	}
	isSelective := alternative.candidate != nil && alternative.tier == chosen.tier &&
		j.attemptCount <= selectiveAttemptCount && !chosen.candidate.isBusy
	if wait := alternative.finishTime/waitFactor + minPollInterval; isSelective && alternative.finishTime < MaxNewReadWait {
		return wait
	}
	return limit
}

// recordBusy takes a refusal because of load. If only the job's alternative caused it, the server may still be the best one.
func (a *Attempt) recordBusy(now time.Time, result Result) {
	j := a.job
	isSelective := !j.isLookup() && a.MaxWait > 0 && a.MaxWait < MaxNewReadWait
	if isSelective && (a.load.Wait < MaxNewReadWait || j.task.Read.hasBegun) {
		a.candidate.isBusy, a.candidate.isExhausted = true, false
		return
	}
	a.server.refusal = refusal{result, now.Add(min(result.RetryAfter, maxProbeInterval) / 2), j.countRemainingBytes(), a.MaxWait}
	j.scheduleRetry(now, a.candidate, result)
}

// scheduleRetry decides when a candidate that has refused the job is asked again, if at all.
func (j *Job) scheduleRetry(now time.Time, target *candidate, result Result) {
	config, read := &j.scheduler.config, j.task.Read
	deadline := j.admittedAt.Add(config.BusyTimeout)
	switch {
	case result.Outcome == Capped:
		deadline = maxTime(j.admittedAt, read.progressAt).Add(maxCappedWait)
	case result.Outcome == NotReady:
		deadline = j.admittedAt.Add(maxNotReadyWait)
	case read.hasBegun:
		deadline = maxTime(j.admittedAt, read.progressAt).Add(max(config.BusyTimeout, minStartedReadWait))
	}
	delay := max(result.RetryAfter, minProbeInterval)
	target.err, target.isBusy = result.Err, result.Outcome == Busy || (result.Outcome == Capped && delay <= maxCappedWait)
	target.isExhausted = !j.task.Waits || now.Add(delay).After(deadline)
	target.retryAt = now.Add(delay + time.Duration(config.Random.Int64N(int64(min(delay, time.Minute)/4))))
}

// reopenBusyCandidates returns to the busy servers that the job gave up before its read had begun.
func (j *Job) reopenBusyCandidates() {
	if j.hasBegun || !j.task.Read.hasBegun {
		return
	}
	j.hasBegun = true
	for _, next := range j.candidates {
		next.isExhausted = next.isExhausted && !next.isBusy
	}
}

// waitsForFirstPiece reports whether the job must not ask yet. Under overload, the first piece alone
// decides whether a read is served, since the other pieces of a read that fails are sent in vain.
func (j *Job) waitsForFirstPiece(now time.Time) bool {
	return !j.task.Read.hasBegun && !j.isFirstOfRead() && now.Sub(j.scheduler.overloadedAt) < overloadLifetime
}
