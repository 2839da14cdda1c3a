package schedule

import "time"

const (
	// A steal may waste half a piece, so it must be predicted to save minStealGain.
	minStealGain = 100 * time.Millisecond
	// From minStealAge on, a job looks for an idle server at minStealInterval, or at an eighth of its age.
	minStealAge      = 60 * time.Millisecond
	minStealInterval = 20 * time.Millisecond
	// maxStealRivalCount is the number of running requests of a job up to which it steals.
	maxStealRivalCount = 2
)

// stealPiece asks a server that has finished its share of a read for the rest of a piece that other servers still need long for, even
// if they are on schedule. The pieces were assigned by predictions, and the read ends with the one that was most wrong. See journal/work-stealing.md.
func (j *Job) stealPiece(now time.Time, step *Step) {
	s := j.scheduler
	if j.task.Read.ByteCount <= PieceSize || j.task.batch != nil || len(j.running) == 0 || len(j.running) > maxStealRivalCount || isCongested(&s.link) {
		return
	}
	age, minAge := now.Sub(j.admittedAt), max(minStealAge, s.config.HedgeDelay)
	step.WakeAt = minTime(step.WakeAt, maxTime(j.admittedAt.Add(minAge), now.Add(max(minStealInterval, age/8))))
	if age < minAge || now.Before(s.starvedUntil) || len(step.Start) > 0 {
		return
	}
	remainingTime, hedgeBytes := never, int64(0)
	for _, rival := range j.running {
		if rival.hasResponse() && rival.isLimitedByLink(now) {
			return
		}
		remainingTime, hedgeBytes = min(remainingTime, rival.predictTimeToEnd(now)), max(hedgeBytes, rival.computeHedgeCost())
	}
	idle := j.chooseIdleCandidate(now)
	isFaster := idle.candidate != nil && remainingTime-idle.finishTime >= minStealGain && isWorthMoving(remainingTime, idle)
	if !isFaster || !s.budget.tryReserve(now, hedgeBytes, computeCredit(now, j)) {
		return
	}
	started := j.startAttempt(now, idle.candidate, step)
	started.reservedBytes, started.MaxWait = hedgeBytes, min(remainingTime/waitFactor, MaxNewReadWait-minPollInterval)
	s.statistics.HedgeCount++
}

// chooseIdleCandidate returns the fastest verified candidate that has delivered a piece since the job began, and owes at most one more.
// One that the job already asks qualifies if it has delivered another piece meanwhile, since only that connection is then slow.
func (j *Job) chooseIdleCandidate(now time.Time) (best choice) {
	for _, next := range j.candidates {
		source := next.server
		mayLackPiece := next.isCache && !next.isListed && j.copyCount == 0
		isUsable := next.tier == verifiedTier && !next.isExhausted && !now.Before(next.retryAt) && !mayLackPiece && source.isHealthy(now)
		if !isUsable || !source.deliveredAt.After(maxTime(j.startedAt, next.askedAt)) || source.pendingBytes > PieceSize || j.scheduler.congestion.blocksRequest(j, next) {
			continue
		}
		if next.runningCount > 0 && (next.hasSecondConnection || source.runningCount > 1) {
			continue
		}
		option := choice{candidate: next, tier: next.tier}
		// Its last reported wait was behind the pieces that it has now delivered.
		option.finishTime = source.predictRoundTrip() + computeTransferTime(source.pendingBytes+j.countRemainingBytes(), source.predictRate(now))
		if option.cost = option.finishTime; option.precedes(best) {
			best = option
		}
	}
	return best
}

// predictTimeToEnd is predictRemainingTime for any attempt. A header that is late is assumed to need as long again.
// The first bytes of a body say little about its rate, so one that is on schedule is not judged by them.
func (a *Attempt) predictTimeToEnd(now time.Time) time.Duration {
	bodyTime := max(a.transferTime, a.slowStartTime/time.Duration(a.PartCount))
	if !a.hasResponse() {
		headerAt := a.sentAt.Add(a.server.predictRoundTrip())
		if a.needsConnection {
			headerAt = headerAt.Add(a.server.predictSetupTime())
		}
		return headerAt.Sub(now).Abs() + bodyTime
	}
	if scheduledTime := a.respondedAt.Add(max(bodyTime, a.load.Wait)).Sub(now); scheduledTime > 0 {
		return scheduledTime
	}
	return a.predictRemainingTime(now)
}
