package schedule

import "time"

const (
	minProbeInterval = 250 * time.Millisecond
	maxProbeInterval = 3 * time.Second
	// probeSpacing bounds the probes of a reader that finds every server down to 500 a second.
	probeSpacing    = 2 * time.Millisecond
	minProbeTimeout = 2 * time.Second
	// maxUrgentProbeInterval overrides probeSpacing, so that a probe precedes the end of minDownWait.
	maxUrgentProbeInterval = minDownWait * 3 / 4
	// maxFailureBackoff bounds the time before the first probe of a server that keeps failing requests.
	maxFailureBackoff = time.Minute
	// A reader with minFallbackAnswerCount answers probes a fallback that has been idle for fallbackProbeInterval,
	// which is before the connection pool closes its connection.
	minFallbackAnswerCount = 8
	fallbackProbeInterval  = 40 * time.Second
	// fallbackProbeSpacing separates all such probes of one reader, except those of a region whose distance is unknown.
	fallbackProbeSpacing = time.Second
	// distrustDuration is how long a server that failed a verification is asked last.
	distrustDuration = 10 * time.Minute
	// unconfirmedDuration is how long a server without a freshness certificate is the last of its tier for lookups.
	unconfirmedDuration = 10 * time.Second
)

// isHealthy reports whether the server is neither down, overdue nor distrusted.
func (s *server) isHealthy(now time.Time) bool {
	return !s.isDown() && !isOverdue(now, s) && !now.Before(s.distrustedUntil)
}

// isOverdue reports whether source may be found down soon. Other jobs then avoid it, instead of each waiting for its own timeout.
func isOverdue(now time.Time, source *server) bool {
	return source.overdueAt.After(source.respondedAt) && now.Sub(source.overdueAt) < minUnresponsiveTime
}

// markDown stops requests to the server until a response or a probe shows that it is back.
// Requests that fail together count once.
func (s *server) markDown(now time.Time, cause error) {
	if !s.isDown() {
		s.downSince, s.idle = now, nil
		s.nextProbeAt = now.Add(min(minProbeInterval*(1<<min(s.failureCount, 10)-1), maxFailureBackoff))
		s.failureCount++
	}
	s.failure = cause
}

// recordIncomplete takes a response, requested at start, that stalled or was cut short. From the second
// in a row, the server is asked last for a time that doubles. Responses that fail together count once.
func (s *server) recordIncomplete(now, start time.Time) {
	if start.Before(s.incompleteAt) {
		return
	}
	s.incompleteCount++
	s.incompleteAt = now
	if s.incompleteCount > 1 {
		s.distrustedUntil = maxTime(s.distrustedUntil, now.Add(min(2*time.Second<<min(s.incompleteCount, 10), distrustDuration)))
	}
}

// Probe is a cheap request that tests whether a server is up, and leaves an idle connection to it. It outlives the job that caused it.
type Probe struct {
	URL     string
	Timeout time.Duration
	// NeedsConnection means that any idle connection to the server may be dead.
	NeedsConnection bool
	server          *server
	scheduler       *Scheduler
	// windowBytes is the TCP window of a new connection.
	windowBytes int64
}

// appendFallbackProbe adds a probe of the holder that job would ask first outside the reader's region, unless that has responded
// recently. Finding it down, or connecting to it, then costs no later job a long round trip.
func appendFallbackProbe(probes []Probe, now time.Time, job *Job) []Probe {
	s := job.scheduler
	if job.isLookup() || job.task.batch != nil || s.statistics.AnswerCount < minFallbackAnswerCount || isCongested(&s.link) {
		return probes
	}
	var fallback *server
	bestTime, region := never, s.Region()
	for _, next := range job.candidates {
		if holder := next.server; next.isListed && next.runningCount == 0 && holder.region.name != region && s.suspects.isReliable(now, holder) {
			if requestTime := job.predictRequestTime(now, holder, largestWindowBytes); requestTime < bestTime {
				fallback, bestTime = holder, requestTime
			}
		}
	}
	if fallback == nil || fallback.runningCount > 0 || now.Sub(maxTime(fallback.respondedAt, fallback.probedAt)) < fallbackProbeInterval {
		return probes
	}
	if fallback.region.roundTrip > 0 && now.Sub(s.fallbackProbedAt) < fallbackProbeSpacing {
		return probes
	}
	s.fallbackProbedAt = now
	return s.appendProbe(probes, now, fallback, false)
}

// appendProbe adds a probe of target if one is due. isUrgent means that a job has
// no other server.
func (s *Scheduler) appendProbe(probes []Probe, now time.Time, target *server, isUrgent bool) []Probe {
	due := target.nextProbeAt
	if isUrgent {
		due = target.probedAt.Add(min(max(minProbeInterval, time.Duration(len(s.servers))*probeSpacing), maxUrgentProbeInterval))
	}
	if target.isProbing || now.Before(due) {
		return probes
	}
	target.isProbing, target.probedAt = true, now
	timeout := max(minProbeTimeout, unresponsiveFactor*s.computeResponseTimeout(target, true))
	return append(probes, Probe{
		URL: target.url, Timeout: min(timeout, s.config.StallTimeout), NeedsConnection: target.isDown() || len(target.idle) == 0,
		server: target, scheduler: s, windowBytes: s.initialWindowBytes,
	})
}

// Finish takes the probe's result: [Delivered], [NotReady], [TimedOut] or [Failed].
func (p Probe) Finish(now time.Time, result Result) {
	target := p.server
	target.isProbing = false
	if result.Outcome == Delivered && p.NeedsConnection {
		target.reachedAt = target.probedAt
		target.idle.addUsed(p.windowBytes, 0)
		switch roundTrip := max(now.Sub(target.probedAt)/(target.countSetupRoundTrips()+1), time.Microsecond); {
		case len(target.region.samples) == 0:
			target.region.roundTrip = roundTrip
		case roundTrip < target.region.roundTrip/2: // Delayed samples have made the region seem distant, so no request may go there.
			target.roundTrip = roundTrip
			target.region.addSample(target)
		}
	}
	if result.Outcome == Delivered || (!target.isDown() && !target.respondedAt.Before(target.probedAt)) {
		wasDown := target.isDown()
		if target.failure = nil; wasDown {
			p.scheduler.recordReturn(now, target)
		}
		return
	}
	target.recordFailure(now, target.probedAt, result)
	p.scheduler.suspects.recordFailure(now, target)
	target.nextProbeAt = now.Add(min(max(now.Sub(target.downSince)/4, minProbeInterval), maxProbeInterval))
}

// recordFailure takes the result of a request or probe that began at start and found the server down.
func (s *server) recordFailure(now, start time.Time, result Result) {
	s.markDown(now, result.Err)
	switch result.Outcome {
	case NotReady:
		s.notReadyAt, s.refusedAt = now, time.Time{}
	case Failed:
		s.refusedAt = maxTime(s.refusedAt, start)
	default:
	}
}
