package schedule

import (
	"math"
	"time"
)

const (
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = 250 * time.Millisecond
	// After serialAttemptCount fruitless requests, a job asks as many servers at once as have failed
	// beyond those. The time to find the one that delivers then grows with the logarithm of their number.
	serialAttemptCount = 2
	maxBatchSize       = 128
	// maxDeniedCount bounds the servers that refuse one lookup or answer it wrongly. Seeds are asked beyond it.
	maxDeniedCount = 32
	// overloadCheckDelay is how long a new read waits for busy servers before it checks that they are all the holders.
	overloadCheckDelay = 3 * time.Second
	// A slow transfer moves if it needs moveFactor times as long as another server would.
	moveFactor = 1.5
	// minLastResortTime is how long a transfer must still need before it moves to an unverified server.
	minLastResortTime = time.Second
	never             = time.Duration(math.MaxInt64)
)

// forecast summarizes the running attempts of a job.
type forecast struct {
	timelyCount, silentCount, respondingCount int
	// remainingTime is the least time that a late attempt still needs.
	remainingTime time.Duration
	// hedgeBytes is what a further attempt may waste.
	hedgeBytes int64
}

// Poll returns what the job does at now. The caller polls again at Step.WakeAt, and after Task.Wake.
func (j *Job) Poll(now time.Time) Step {
	if j.neededCount <= 0 {
		return Step{State: Complete, Probes: listConfirmationProbes(now, j)}
	}
	if j.task.Read.refusal != nil {
		return Step{State: Exhausted}
	}
	if j.staysParked(now) {
		return Step{State: Waiting, WakeAt: j.parkedUntil}
	}
	j.scheduler.link.delay.expire(now)
	j.scheduler.link.loss.expire(now)
	j.scheduler.admitJobs(now, j)
	if j.isQueued() {
		return j.pollQueued(now)
	}
	step := Step{Cancel: j.cancelled, WakeAt: now.Add(maxPollInterval)}
	j.cancelled = nil
	outlook := forecast{remainingTime: never}
	for _, running := range j.running {
		running.assess(now, &outlook, &step.WakeAt)
	}
	isFinishing := j.verifiedBytes > 0 && j.verifiedBytes == j.task.ByteCount
	if outlook.timelyCount < j.neededCount && !isFinishing && !j.waitsForFirstPiece(now) && j.releasedAt.IsZero() {
		j.startAttempts(now, &outlook, &step)
	}
	if !j.releasedAt.IsZero() && j.pollReleased(now) {
		step.State = Complete
	}
	if outlook.timelyCount < j.neededCount {
		step.WakeAt = minTime(step.WakeAt, now.Add(max(now.Sub(j.admittedAt)/8, minPollInterval)))
	}
	j.expireShare(now, &step)
	if j.updateProber(now, step.State); j.isParked {
		step.WakeAt = j.parkedUntil
	}
	return step
}

// startAttempts asks the best candidates, as far as that gains time and the budget allows it.
func (j *Job) startAttempts(now time.Time, outlook *forecast, step *Step) {
	s := j.scheduler
	j.addCaches(now)
	j.reopenBusyCandidates()
	targetCount := j.neededCount
	if outlook.timelyCount == 0 && outlook.respondingCount == 0 {
		targetCount = min(max(targetCount, j.fruitlessCount+outlook.silentCount-serialAttemptCount), maxBatchSize)
	}
	isHedge, hasCandidate := len(j.running) > outlook.timelyCount, true
	for outlook.timelyCount < targetCount {
		best, second := j.chooseCandidates(now)
		hasCandidate = best.candidate != nil
		if !hasCandidate || !isWorthMoving(outlook.remainingTime, best) || best.isLimited {
			break
		}
		if shared := &best.candidate.server.refusal; shared.appliesTo(now, j) {
			j.scheduleRetry(now, best.candidate, shared.result)
			continue
		}
		if outlook.hedgeBytes > 0 && (j.hasWaitingBacklog() || !s.budget.tryReserve(now, outlook.hedgeBytes, computeCredit(now, j))) {
			break
		}
		if j.task.hasParts && (j.attemptCount > 0 || best.tier != preferredTier) {
			j.releaseBatch(now)
			break
		}
		started := j.startAttempt(now, best.candidate, step)
		started.reservedBytes, started.MaxWait = outlook.hedgeBytes, j.computeMaxWait(now, best, second)
		if started.isDoubted {
			continue
		}
		outlook.timelyCount++
		if isHedge {
			s.statistics.HedgeCount++
		}
	}
	if j.isLookup() && !s.distances.hasContact && j.task.PreferredURL == "" && len(step.Start) == j.attemptCount {
		j.startRace(now, step)
	}
	if j.attemptCount == 1 && len(step.Start) == 1 {
		step.Probes = appendFallbackProbe(step.Probes, now, j)
	}
	isStuck := !hasCandidate && outlook.timelyCount < j.neededCount && outlook.remainingTime >= minLastResortTime
	for _, next := range j.candidates {
		if next.server.isDown() && !next.isExhausted {
			step.Probes = s.appendProbe(step.Probes, now, next.server, isStuck && j.task.Waits)
		}
	}
	if isStuck && j.task.hasParts {
		j.releaseBatch(now)
	} else if isStuck && !j.handleOutage(now, step) {
		j.handleNoCandidate(now, outlook, step)
	}
}

func isWorthMoving(remainingTime time.Duration, alternative choice) bool {
	if alternative.tier > verifiedTier && remainingTime < minLastResortTime {
		return false
	}
	return float64(remainingTime) > moveFactor*float64(alternative.finishTime)
}

// handleNoCandidate asks for the next stage of candidates, waits, or ends the job.
func (j *Job) handleNoCandidate(now time.Time, outlook *forecast, step *Step) {
	step.State = Waiting
	pendingCount, busyCount := 0, 0
	var lastBusy *candidate
	for _, next := range j.candidates {
		if j.isPending(now, next) {
			pendingCount++
		}
		if next.isBusy {
			busyCount++
			lastBusy = next
		}
	}
	if busyCount >= 2 {
		j.scheduler.overloadedAt = now
	}
	// An overload or a slow transfer must not send a request to every server. One busy server may be lying.
	mayLocate := j.task.CanLocate && (busyCount < 2 || j.isLookup())
	// The lists may be outdated, or name one server under several URLs, so a check precedes a failure or a long wait.
	isWaitOver := len(j.running) == 0 && (pendingCount == 0 || (!j.task.Read.hasBegun && now.Sub(j.admittedAt) >= j.scheduler.config.BusyTimeout))
	isCheckDue := !j.hasCheckedOverload && j.stage < Searched && (isWaitOver || now.Sub(j.admittedAt) >= j.task.Read.getOverloadCheckDelay())
	switch {
	case j.task.CanLocate && !mayLocate && isCheckDue:
		j.stage, step.IsOverloadCheck = Listed, true
		j.hasCheckedOverload, j.task.Read.hasCheckedOverload = true, true
		j.advanceStage(now, step)
	case mayLocate && j.stage == Listed:
		j.advanceStage(now, step)
	case mayLocate && j.stage == Located && !j.isLookup():
		isSilent := outlook.silentCount == len(j.running) && now.Sub(j.locatingSince) >= minUnresponsiveTime/2
		if isSilent || len(j.running)+j.locatingCount == 0 {
			j.joinSearch(now, step)
		}
	case len(j.running)+j.locatingCount > 0:
	case j.interrupted != nil:
		j.interrupted.isExhausted = false
		j.setSearchState(j.interrupted, unasked)
		j.interrupted, step.WakeAt = nil, now
	case pendingCount == 0:
		step.State = Exhausted
		if lastBusy != nil && !j.task.Read.hasBegun {
			j.task.Read.refusal = &Failure{*lastBusy.mirror, lastBusy.err}
		}
	}
}

// getOverloadCheckDelay is 0 after the first check of r, whose result the caller shares among the jobs of r.
func (r *Read) getOverloadCheckDelay() time.Duration {
	switch {
	case r.hasCheckedOverload:
		return 0
	case r.hasBegun:
		return minStartedReadWait
	}
	return overloadCheckDelay
}

func (j *Job) advanceStage(now time.Time, step *Step) {
	j.stage++
	j.locatingCount++
	j.locatingSince, step.Locate = now, j.stage
}
