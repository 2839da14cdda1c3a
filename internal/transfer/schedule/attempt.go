package schedule

import (
	"slices"
	"time"
)

// Outcome classifies the end of a request.
type Outcome int

// The outcomes of a request.
const (
	// Delivered is a complete and verified response.
	Delivered Outcome = iota
	// Absent is a response without a result that says nothing about the server's other responses.
	Absent
	// Busy is a refusal because of load, and Capped one because of the operator's limit.
	Busy
	Capped
	// NotReady is the refusal of a server that is starting.
	NotReady
	// Invalid is a response that failed verification.
	Invalid
	TimedOut
	// Failed is any other failure of the server or the network.
	Failed
)

// Result is the end of a request.
type Result struct {
	Outcome    Outcome
	RetryAfter time.Duration
	// IsDisconnect means that a connection was reset or closed early, which a healthy server's can be too.
	IsDisconnect bool
	// IsUnconfirmed means that the answer to a lookup lacks the freshness certificate that it asked for.
	IsUnconfirmed bool
	// IsBehind means that a running server has refused a lookup as [NotReady], usually because it lacks the reader's epoch.
	IsBehind bool
	// Err is nil only if Outcome is Delivered.
	Err error
}

// Header is what the start of a response says.
type Header struct {
	Load Load
	// IsFetching means that the server has yet to fetch the bytes from a holder.
	IsFetching bool
	// IsRelayed means that the response began before the attempt, as the answer to a lookup.
	IsRelayed bool
	// CopyCount is the number of caches in the reader's region that should share the piece.
	CopyCount int
	// Suspects holds at most MaxSuspectCount servers.
	Suspects []Suspect
}

// Attempt is one request of a job to one server. Its exported fields do not change after the poll
// that returns it. Its methods have no effect on a job once the attempt has ended or been cancelled.
type Attempt struct {
	Mirror *Mirror
	// Offset is the number of leading bytes of the job that the request omits.
	Offset int64
	// MaxWait, if not 0, is the wait at the server from which the reader prefers a refusal.
	MaxWait time.Duration
	// CopyCount, if not 0, asks the server to fetch the piece, as one of that many caches.
	CopyCount int
	// ReadBytes is the size of a read of several pieces, and otherwise 0.
	ReadBytes int64
	// Region is the reader's region.
	Region string
	// PartCount equal parts of the bytes are requested at once, each on its own connection. The caller reports them as one response.
	PartCount int

	job       *Job
	candidate *candidate
	server    *server
	// sentAt is later than startedAt after a new connection. respondedAt is zero until the header.
	startedAt, sentAt, respondedAt, progressAt time.Time
	needsConnection, isRacing, isFetching      bool
	hasEnded, hasNewConnection                 bool
	load                                       Load
	// isProvenSlow means that a [congestionCheck] was on time while this response was late.
	isProvenSlow bool
	// isDoubted means that it asks a suspect, and so counts as on schedule only once its body has begun.
	isDoubted bool
	// transferTime is the predicted time from the header to the last byte, and slowStartTime the least that TCP needs.
	transferTime, slowStartTime time.Duration
	// usefulBytes is the part of receivedBytes that extended the job's verified prefix.
	pendingBytes, receivedBytes, usefulBytes, reservedBytes int64
	// linkCounters and serverBytes are the totals at the header.
	linkCounters linkCounters
	serverBytes  int64
	// windowBytes is the predicted TCP window at the start of the response.
	windowBytes int64
	// bulk is zero unless a backlog has admitted the job.
	bulk bulkAttempt
}

func (j *Job) startAttempt(now time.Time, target *candidate, step *Step) *Attempt {
	s, source := j.scheduler, target.server
	started := &Attempt{
		Mirror: target.mirror, Offset: j.verifiedBytes, Region: s.Region(),
		job: j, candidate: target, server: source, startedAt: now, sentAt: now,
		needsConnection: len(source.idle) == 0, windowBytes: s.predictWindow(source), pendingBytes: j.countRemainingBytes(),
	}
	started.isDoubted = !j.isLookup() && j.task.batch == nil && s.suspects.isSuspect(now, source) && s.budget.balance+computeCredit(now.Add(fullCreditAge), j) >= 0
	// An earlier wait is left out of it, since the header brings this request's own. So is a low measured rate, or a server that trickles would never be late.
	ownTime := computeTransferTime(source.pendingBytes+started.pendingBytes, source.predictBulkRate(now))
	started.transferTime = min(source.predictTransferTime(now, started.pendingBytes), ownTime, maxUncheckedTime)
	started.slowStartTime, started.PartCount = source.predictSlowStart(started.pendingBytes, started.windowBytes), countParts(j, source)
	if j.task.Read.ByteCount > PieceSize {
		started.ReadBytes = j.task.Read.ByteCount
	}
	if target.isCache {
		started.CopyCount = max(j.copyCount, 1)
	}
	if j.task.batch != nil {
		started.reserveRate(now)
	}
	source.idle.takeBest()
	source.pendingBytes += started.pendingBytes
	target.hasSecondConnection = target.hasSecondConnection || target.runningCount > 0
	target.runningCount++
	j.setSearchState(target, asking)
	j.attemptCount++
	s.congestion.runningCount++
	source.runningCount++
	j.running = append(j.running, started)
	step.Start = append(step.Start, started)
	step.WakeAt = minTime(step.WakeAt, started.computeResponseDeadline())
	return started
}

func (a *Attempt) hasResponse() bool { return !a.respondedAt.IsZero() }

// RecordHeader is called with the header of any response.
func (a *Attempt) RecordHeader(now time.Time, header Header) {
	if a.hasEnded || a.hasResponse() {
		return
	}
	j, s, source := a.job, a.job.scheduler, a.server
	if j.task.ServiceTime == 0 && !header.IsRelayed {
		if j.isLookup() && source.roundTrip == 0 && !s.link.delay.hidesDistance(now) {
			s.distances.recordFirstLookup(now, a)
		}
		s.link.delay.recordLatency(now, source, now.Sub(a.sentAt))
		s.distances.recordLatency(source, a.sentAt, now, &s.link.delay)
	}
	if j.task.batch != nil {
		s.bulk.recordLatency(now, source, now.Sub(a.sentAt))
	}
	s.suspects.recordReports(now, source, header.Suspects)
	source.respondedAt, source.failure = now, nil
	source.load, source.loadAt, source.loadBytes = header.Load, now, max(a.pendingBytes, 1)
	a.respondedAt, a.progressAt, a.load, a.isFetching, a.isRacing = now, now, header.Load, header.IsFetching, false
	a.linkCounters, a.serverBytes = s.link.counters, source.receivedBytes
	if !j.isLookup() {
		s.SetCopyCount(now, j.task.Object, header.CopyCount)
	}
}

// RecordBytes is called after the header, or before it for a later part, when byteCount further bytes of the body have arrived.
// verifiedBytes is the length of the body's verified prefix, and 0 for a lookup.
func (a *Attempt) RecordBytes(now time.Time, byteCount, verifiedBytes int64) {
	if a.hasEnded {
		return
	}
	j, s, source := a.job, a.job.scheduler, a.server
	if a.receivedBytes+byteCount >= minStreamBytes {
		if a.receivedBytes < minStreamBytes {
			s.link.addStreams(now, 1)
		}
		s.link.recordBytes(now, source, byteCount, a.load.Wait)
		a.progressAt, j.progressAt = now, now
	}
	if j.task.batch != nil {
		s.bulk.recordBytes(now, byteCount)
	}
	expectedBytes := min(byteCount, a.pendingBytes)
	a.pendingBytes -= expectedBytes
	source.pendingBytes -= expectedBytes
	a.receivedBytes += byteCount
	source.receivedBytes += byteCount
	source.respondedAt = now
	newBytes := a.Offset + verifiedBytes - j.verifiedBytes
	if newBytes <= 0 {
		if verifiedBytes-a.usefulBytes > max(a.reservedBytes, maxBytesInTransit) && len(j.running) > 1 {
			a.cancel(now) // An earlier attempt has stayed ahead.
		}
		return
	}
	a.usefulBytes += newBytes
	j.verifiedBytes += newBytes
	j.task.Read.hasBegun = j.task.Read.hasBegun || j.isFirstOfRead()
	j.task.Read.progressAt = now
	s.statistics.VerifiedBytes += newBytes
	s.releaseWindow(now, j, newBytes)
	j.recordFind(now, a.candidate)
	if len(j.running) > 1 {
		a.cancelRivals(now)
	}
}

// cancelRivals ends the attempts that a has overtaken, and the later ones that cannot overtake it.
func (a *Attempt) cancelRivals(now time.Time) {
	finishAt, isLater := now.Add(a.predictRemainingTime(now)), false
	for _, rival := range slices.Clone(a.job.running) {
		if rival == a {
			isLater = true
			continue
		}
		rivalFinishAt := maxTime(now, rival.sentAt.Add(rival.server.predictRoundTrip())).Add(rival.transferTime)
		if rival.receivedBytes > 0 {
			rivalFinishAt = now.Add(time.Duration(moveFactor * float64(rival.predictRemainingTime(now))))
		}
		// The first bytes of a response say little about its rate, so one that is on schedule is not judged by them.
		if scheduledAt := rival.respondedAt.Add(max(rival.transferTime, rival.slowStartTime) + rival.load.Wait); rival.hasResponse() && now.Before(scheduledAt) {
			rivalFinishAt = minTime(rivalFinishAt, scheduledAt)
		}
		if !isLater || finishAt.Before(rivalFinishAt) {
			rival.recordOvertaking(now, a)
			rival.cancel(now)
		}
	}
}

// Finish is called once, when the request has ended for any reason but a cancellation.
func (a *Attempt) Finish(now time.Time, result Result) {
	j, source, target := a.job, a.server, a.candidate
	if result.Outcome == Invalid {
		source.distrustedUntil = now.Add(distrustDuration)
	}
	if a.hasEnded {
		return
	}
	a.end(now, 0)
	j.task.Wake()
	if j.verifiedBytes > 0 {
		defer j.leaveResumeQueue(now) // A blocked output may delay Job.Close without limit.
	}
	target.err, target.isExhausted = result.Err, true
	if result.Outcome <= Capped {
		j.scheduler.statistics.AnswerCount++
	}
	if result.Outcome == Delivered {
		source.failure = nil
		if !j.isLookup() {
			j.scheduler.suspects.recordDelivery(now, source)
		}
		if result.IsUnconfirmed {
			source.unconfirmedUntil = now.Add(unconfirmedDuration)
		}
		if !j.task.MayRelay { // The rest of that response may still fail.
			source.failureCount, source.incompleteCount = 0, 0
		}
		for range a.PartCount {
			source.idle.addUsed(a.windowBytes, a.receivedBytes/int64(a.PartCount))
		}
		j.neededCount--
		for _, rival := range j.running {
			rival.recordOvertaking(now, a)
		}
		return
	}
	j.scheduler.statistics.FailureCount++
	if result.Outcome >= Invalid && !a.isFetching {
		j.scheduler.suspects.recordFailure(now, source)
	}
	if j.verifiedBytes > 0 && len(j.running) == 0 {
		j.scheduler.releaseWindow(now, j, j.windowShare) // A blocked output may prevent the next poll.
	}
	if result.Outcome == TimedOut && j.scheduler.congestion.recordTimeout(now, a) && target.congestedTimeoutCount < maxCongestedTimeoutCount {
		target.congestedTimeoutCount++
		target.isExhausted = false
		return
	}
	if result.Outcome == TimedOut && a.isConnectionDead() && !target.hasRetriedTimeout {
		target.hasRetriedTimeout, target.isExhausted = true, false
		source.failure, source.idle = nil, nil
		return
	}
	if a.usefulBytes > 0 && result.Outcome != TimedOut {
		// The server is up, and its copy may be damaged here. Those that failed earlier may have the rest.
		j.interrupted = nil
		if result.Outcome != Invalid {
			j.interrupted = target
		}
		result.Outcome = Absent
		j.reopenCandidates(target)
		source.recordIncomplete(now, a.startedAt)
	}
	if result.Outcome == Failed && result.IsDisconnect && !target.hasRetriedDisconnect {
		target.hasRetriedDisconnect, j.interrupted, result.Outcome = true, target, Absent
		source.recordIncomplete(now, a.startedAt)
	}
	switch result.Outcome {
	case Capped:
		source.load.Wait, source.loadBytes = min(result.RetryAfter, maxFailureBackoff), 1
		source.cappedUntil = now.Add(source.load.Wait)
		j.scheduleRetry(now, target, result)
	case Busy:
		source.idle.addUsed(a.windowBytes, 0)
		a.recordBusy(now, result)
	case NotReady:
		if result.IsBehind {
			source.behindUntil = now.Add(unconfirmedDuration)
			source.idle.addUsed(a.windowBytes, 0)
		} else {
			source.recordFailure(now, a.startedAt, result)
		}
		j.scheduleRetry(now, target, result)
	case Absent, Invalid:
		j.fruitlessCount++
		target.isBusy = false
		j.setSearchState(target, absent)
	default:
		j.fruitlessCount++
		target.isBusy = false
		source.recordFailure(now, a.startedAt, result)
	}
	if target.isExhausted && result.Outcome != TimedOut && result.Outcome != Failed {
		j.deniedCount++
	}
}

// isConnectionDead reports whether a reused connection stayed silent while a probe reached the server on a new one.
// A change of the reader's address, or a NAT that drops idle connections, has that effect on every server at once.
func (a *Attempt) isConnectionDead() bool {
	return !a.hasNewConnection && !a.hasResponse() && a.server.reachedAt.After(a.sentAt)
}

// cancel ends the attempt, and has the next poll report that.
func (a *Attempt) cancel(now time.Time) {
	a.abandon(now)
	a.candidate.retryAt = now.Add(minLastResortTime)
	a.job.cancelled = append(a.job.cancelled, a)
	a.job.task.Wake()
}

// abandon ends the attempt, and charges the bytes that the server has probably sent already.
func (a *Attempt) abandon(now time.Time) {
	lostBytes := min(max(a.reservedBytes-requestBytes, 0), a.pendingBytes)
	if a.hasResponse() && (a.reservedBytes == 0 || a.receivedBytes == 0) {
		// The share of its time so far that one round trip makes up is the chance that the rest is on its way.
		roundTrip := a.server.predictRoundTrip()
		lostBytes = a.pendingBytes * int64(roundTrip) / int64(roundTrip+now.Sub(a.respondedAt)+a.load.Wait)
	}
	a.end(now, min(lostBytes, maxBytesInTransit))
}

// end removes the attempt from its job, learns its server's rate and settles its reservation.
func (a *Attempt) end(now time.Time, lostBytes int64) {
	j, s, source := a.job, a.job.scheduler, a.server
	a.hasEnded = true
	a.candidate.runningCount--
	traceAttempt(now, a)
	s.link.check.recordProgress(now, a)
	j.running = slices.DeleteFunc(j.running, func(other *Attempt) bool { return other == a })
	j.setSearchState(a.candidate, unasked)
	source.pendingBytes -= a.pendingBytes
	a.releaseRate()
	s.congestion.recordEnd(now, a)
	if a.receivedBytes >= minStreamBytes {
		s.link.addStreams(now, -1)
	}
	if a.hasResponse() {
		a.measureRate(now)
	}
	if !j.isLookup() {
		s.statistics.WastedBytes += a.receivedBytes - a.usefulBytes
		lostBytes += a.receivedBytes - a.usefulBytes
	}
	if a.reservedBytes > 0 {
		lostBytes += requestBytes
	}
	s.budget.add(a.reservedBytes - lostBytes)
}
