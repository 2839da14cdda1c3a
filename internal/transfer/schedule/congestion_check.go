package schedule

import "time"

const (
	// The interval between checks doubles, unless one finds a slow server. They take at most maxCheckShare of a slow link.
	minCheckInterval, maxCheckInterval = time.Second, 16 * time.Second
	maxCheckShare                      = 0.25
	// A response is slow if it is late by slowFactor times what a check needed in all, for as many bytes.
	slowFactor = 2
	// recentDelayLifetime is how long a delay counts against its server.
	recentDelayLifetime = 10 * time.Second
)

// congestionCheck tests the conclusion that the reader's own link makes responses late, since slow holders have the same
// symptoms. A check is a job that passes the window, and avoids the servers and regions with recent delays.
// If its response is on time, the responses that are far later at that moment are their servers' fault.
type congestionCheck struct {
	// nextAt is the earliest time of the next check.
	nextAt   time.Time
	interval time.Duration
	// excusedAt is when a delay was last attributed to the reader.
	excusedAt time.Time
	// The last check that was on time ended at passedAt, with passedBytes in passedTime.
	passedAt    time.Time
	passedTime  time.Duration
	passedBytes int64
}

// recentDelay is the longest delay of a series. Its zero value has expired.
type recentDelay struct {
	value     time.Duration
	expiresAt time.Time
}

func (d *recentDelay) getValue(now time.Time) time.Duration {
	if now.Before(d.expiresAt) {
		return d.value
	}
	return 0
}

func (d *recentDelay) recordValue(now time.Time, delay time.Duration) {
	if delay >= d.getValue(now) {
		*d = recentDelay{delay, now.Add(recentDelayLifetime)}
	}
}

// tryStart reports whether job, which is next in the queue, becomes a check.
func (c *congestionCheck) tryStart(now time.Time, job *Job) bool {
	if now.Sub(c.excusedAt) > 2*maxPollInterval || now.Before(c.nextAt) || job.isLookup() || job.task.PreferredURL != "" {
		return false
	}
	if c.interval = min(max(2*c.interval, minCheckInterval), maxCheckInterval); now.Sub(c.nextAt) > recentDelayLifetime {
		c.interval = minCheckInterval
	}
	c.nextAt = now.Add(c.interval + computeTransferTime(job.task.ByteCount, job.scheduler.link.capacity*maxCheckShare))
	return true
}

// computePenalty returns the time that job adds to its prediction for target.
func (c *congestionCheck) computePenalty(now time.Time, job *Job, target *server) time.Duration {
	if job.isCheck {
		return target.provenDelay.getValue(now) + target.excusedDelay.getValue(now) + target.region.excusedDelay.getValue(now)
	}
	return target.provenDelay.getValue(now)
}

// recordProgress compares a request for a piece with its prediction, at each poll and at its end.
func (c *congestionCheck) recordProgress(now time.Time, a *Attempt) {
	j, own := a.job, &a.job.scheduler.link
	if j.isLookup() || j.task.batch != nil || a.isFetching {
		return
	}
	dueAt := a.sentAt.Add(a.server.predictRoundTrip() + max(a.transferTime, a.slowStartTime) + waitFactor*a.load.Wait)
	switch delay := now.Sub(dueAt); {
	case delay < minCongestedDelay:
		if j.isCheck && a.pendingBytes == 0 {
			c.passedAt, c.passedTime, c.passedBytes = now, max(now.Sub(a.sentAt), time.Millisecond), max(a.receivedBytes, 1)
			own.capacity = max(own.capacity, float64(c.passedBytes)/c.passedTime.Seconds())
		}
	case c.passedAt.After(dueAt) && c.passedAt.Sub(dueAt) > slowFactor*c.passedTime*time.Duration(max(1, j.task.ByteCount/c.passedBytes)):
		if !a.isProvenSlow {
			a.isProvenSlow, c.nextAt, c.interval = true, now, 0
		}
		a.server.provenDelay.recordValue(now, delay)
	case isCongested(own) || (a.hasResponse() && a.isLimitedByLink(now)):
		c.excusedAt = now
		a.server.excusedDelay.recordValue(now, delay)
		a.server.region.excusedDelay.recordValue(now, delay)
	}
}
