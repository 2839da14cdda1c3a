package schedule

import (
	"cmp"
	"time"
)

// A server is silent when it has sent nothing for unresponsiveFactor response timeouts, and at least
// for minUnresponsiveTime. A request beside a silent one wastes no bytes.
const (
	unresponsiveFactor  = 4
	minUnresponsiveTime = time.Second
	// maxUncheckedTime bounds how long a server's own slow prediction keeps its response from being compared with other servers.
	maxUncheckedTime = 8 * time.Second
	// A real TCP window may be windowErrorFactor times smaller than the predicted one.
	windowErrorFactor = 4
	// A body that has not begun by its reported wait is assumed to need missingBodyFactor times its delay so far.
	missingBodyFactor = 4
	// minAnswerTime is the time that the body of a lookup may take.
	minAnswerTime = 250 * time.Millisecond
)

func (a *Attempt) computeResponseDeadline() time.Time {
	return a.sentAt.Add(a.job.task.ServiceTime + a.job.scheduler.computeResponseTimeout(a.server, a.needsConnection))
}

// assess adds the attempt to outlook, and lowers wakeAt to the time at which that may change.
func (a *Attempt) assess(now time.Time, outlook *forecast, wakeAt *time.Time) {
	s := a.job.scheduler
	s.link.check.recordProgress(now, a)
	deadline := a.computeResponseDeadline()
	if a.isDoubted && a.receivedBytes < minStreamBytes && now.Before(deadline) {
		*wakeAt = minTime(*wakeAt, deadline)
		return
	}
	if a.hasResponse() {
		outlook.respondingCount++
		deadline = a.computeTransferDeadline(now)
	}
	if due := maxTime(deadline, minTime(s.starvedUntil, deadline.Add(unresponsiveFactor*maxTimerLag))); !now.Before(due) {
		a.recordLateness(now)
		if !a.hasResponse() && !a.server.respondedAt.After(a.sentAt) {
			a.server.overdueAt = now
		}
	} else if !a.delaysBacklog(now, wakeAt) {
		outlook.timelyCount++
		*wakeAt = minTime(*wakeAt, due)
		return
	}
	if a.hasResponse() {
		outlook.remainingTime = min(outlook.remainingTime, a.predictRemainingTime(now))
	}
	switch {
	case !a.isSilent(now, deadline):
		outlook.hedgeBytes = max(outlook.hedgeBytes, a.computeHedgeCost())
	case !a.hasResponse():
		outlook.silentCount++
		if !a.server.respondedAt.After(a.sentAt) {
			a.server.markDown(now, errNoResponse)
		}
	}
}

// needsSecondConnection reports whether the only response of job, from target, is late although that server has the bytes
// and no queue. After a loss, one connection can be a hundred times slower than another to the same server.
func needsSecondConnection(now time.Time, job *Job, target *candidate) bool {
	if len(job.running) != 1 || target.hasSecondConnection || job.isLookup() || job.task.batch != nil {
		return false
	}
	only := job.running[0]
	return !only.isFetching && only.receivedBytes >= minStreamBytes && 2*waitFactor*only.load.Wait < now.Sub(only.respondedAt)
}

// computeHedgeCost returns the bytes that a request beside this one may waste.
func (a *Attempt) computeHedgeCost() int64 {
	if a.job.isLookup() {
		return requestBytes + min(a.receivedBytes, maxBytesInTransit) // A second answer starts at its first byte.
	}
	return requestBytes + min(a.pendingBytes, maxBytesInTransit)
}

// isSilent reports whether an attempt that missed its deadline will probably send next to nothing.
// Other requests can show that early, unless such conclusions have overdrawn the budget.
func (a *Attempt) isSilent(now, deadline time.Time) bool {
	s := a.job.scheduler
	isDiscredited := a.server.isDown() || a.server.incompleteAt.After(a.startedAt)
	if isDiscredited && a.receivedBytes < minStreamBytes && s.budget.balance+computeCredit(now, a.job) >= 0 {
		return true
	}
	timeout := s.computeResponseTimeout(a.server, a.needsConnection)
	isOverdue := now.Sub(deadline) >= max(minUnresponsiveTime, unresponsiveFactor*timeout)-timeout
	return isOverdue && (!a.hasResponse() || a.measureOwnRate(now)*timeout.Seconds() < requestBytes)
}

// recordOvertaking is called when winner has delivered bytes that a has not. If winner started later,
// it records that the server has sent nothing, or only a header.
func (a *Attempt) recordOvertaking(now time.Time, winner *Attempt) {
	lastActivity := maxTime(a.sentAt, a.server.respondedAt)
	switch {
	case isBodyMissing(now, a):
		a.server.recordIncomplete(now, a.startedAt)
		a.job.scheduler.suspects.recordFailure(now, a.server)
	case !winner.startedAt.After(a.startedAt):
	case a.hasResponse():
		if a.usefulBytes == 0 && now.Sub(a.respondedAt) > a.load.Wait {
			a.server.recordIncomplete(now, a.startedAt)
		}
	case winner.startedAt.After(lastActivity) && now.Sub(lastActivity) >= a.computeResponseDeadline().Sub(a.sentAt):
		a.server.markDown(now, errNoResponse)
	}
}

// isBodyMissing reports whether a has no bytes of a piece that its server has, long after its header and its reported wait.
func isBodyMissing(now time.Time, a *Attempt) bool {
	hasNoBody := a.hasResponse() && a.usefulBytes == 0 && a.receivedBytes < minStreamBytes && !a.isFetching && !a.job.isLookup()
	return hasNoBody && now.Sub(a.respondedAt) > 2*waitFactor*a.load.Wait+a.job.scheduler.computeResponseTimeout(a.server, false)
}

// computeTransferDeadline returns the time from which a response is slow. One that the reader's
// own link limits never is.
func (a *Attempt) computeTransferDeadline(now time.Time) time.Time {
	timeout := a.job.scheduler.computeResponseTimeout(a.server, false)
	if a.job.isLookup() && !a.job.task.MayRelay {
		timeout = max(timeout, minAnswerTime)
	}
	// Smaller responses that arrive later prolong the announced wait.
	wait := min(a.load.Wait, cmp.Or(a.MaxWait, MaxNewReadWait)) * 3 / 2
	deadline := a.respondedAt.Add(max(a.transferTime, a.server.predictSlowStart(a.receivedBytes, a.job.scheduler.initialWindowBytes)) + wait + timeout)
	if !now.Before(deadline) && a.isLimitedByLink(now) {
		return maxTime(deadline, a.progressAt.Add(timeout))
	}
	return deadline
}

func (a *Attempt) isLimitedByLink(now time.Time) bool {
	return !a.isProvenSlow && a.job.scheduler.link.isBottleneck(a.linkCounters, now.Sub(a.respondedAt), a.receivedBytes)
}

// measureOwnRate returns the bytes a second since the header.
func (a *Attempt) measureOwnRate(now time.Time) float64 {
	return float64(a.receivedBytes) / max(now.Sub(a.respondedAt), time.Microsecond).Seconds()
}

// predictRemainingTime returns how long a response still needs. A pause is assumed to last as long again.
func (a *Attempt) predictRemainingTime(now time.Time) time.Duration {
	elapsed := now.Sub(a.respondedAt)
	if !a.job.isLookup() && !a.isFetching && a.receivedBytes < minStreamBytes {
		return max(elapsed, a.load.Wait-elapsed, missingBodyFactor*(elapsed-a.load.Wait))
	}
	if a.job.isLookup() || a.receivedBytes == 0 {
		return max(elapsed, a.load.Wait-elapsed)
	}
	return max(computeTransferTime(a.pendingBytes, a.measureOwnRate(now)), now.Sub(a.progressAt))
}

// measureRate corrects the server's rate by all that it sent during this response, complete or not.
func (a *Attempt) measureRate(now time.Time) {
	elapsed, byteCount := now.Sub(a.respondedAt), a.server.receivedBytes-a.serverBytes
	isStalled := a.pendingBytes > 0 && elapsed > a.transferTime+a.load.Wait+minPollInterval
	if a.job.isLookup() || a.isFetching || elapsed <= 0 || (a.receivedBytes < minRateSampleBytes && !isStalled) {
		return
	}
	if a.job.task.batch == nil {
		a.job.scheduler.link.loss.recordBody(now, a.server, elapsed-max(a.transferTime, a.slowStartTime)-waitFactor*a.load.Wait)
	}
	isLowerBound := a.isLimitedByLink(now) || elapsed < a.server.predictSlowStart(a.receivedBytes, a.windowBytes/windowErrorFactor)
	a.server.recordRate(now, float64(max(byteCount, requestBytes))/elapsed.Seconds(), isLowerBound)
}
