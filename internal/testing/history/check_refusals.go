package history

import (
	"slices"
	"strings"
)

const (
	// burstRecoveryTime is how long after a burst a read may start and still be refused.
	burstRecoveryTime = 10 * second
	// maxRefusalDuration is the library's default BusyTimeout of 3 s, plus 2 s for the lookup and round trips.
	maxRefusalDuration = 5 * second
	// maxRetryAfter separates a full queue from a monthly cap.
	maxRetryAfter = minute
	// minServedPercent of the links' capacity must complete during a burst.
	minServedPercent = 85
)

// isPermittedRefusal reports whether event is a read that a burst made fail quickly, before any
// byte and with a time to retry.
func (c *checker) isPermittedRefusal(event *Event) bool {
	read := event.Read
	if read.Outcome != OutcomeError || read.ByteCount > 0 || event.End-event.Start > maxRefusalDuration {
		return false
	}
	if read.RetryAfter <= 0 || read.RetryAfter > maxRetryAfter {
		return false
	}
	// A mirror answers 429 at its monthly cap, and 503 if its link is busy.
	if strings.Contains(read.Error, "HTTP 429") && !strings.Contains(read.Error, "HTTP 503") {
		return false
	}
	return slices.ContainsFunc(c.bursts, func(burst *Event) bool {
		return overlapsInterval(burst, event.Start-burstRecoveryTime, event.Start)
	})
}

// checkRefusalShares checks that only the excess of each burst is refused, during it and during its recovery.
func (c *checker) checkRefusalShares() {
	for _, burst := range c.bursts {
		c.checkRefusalShare(burst, burst.Start, burst.End)
		c.checkRefusalShare(burst, burst.End+1, burst.End+burstRecoveryTime)
	}
}

// checkRefusalShare judges the reads that start in the interval.
func (c *checker) checkRefusalShare(burst *Event, from, to Millis) {
	var readCount, refusalCount int
	for _, event := range c.events {
		if event.Read == nil || event.Start < from || event.Start > to {
			continue
		}
		readCount++
		if c.isPermittedRefusal(event) {
			refusalCount++
		}
	}
	demandPercent := burst.Fault.DemandPercent
	if maxCount := readCount - readCount*minServedPercent/demandPercent; refusalCount > maxCount {
		c.reportViolation(ProgressReads, &Event{Start: from}, "%d of %d reads were refused at demand_percent=%d, expected at most %d", refusalCount, readCount, demandPercent, maxCount)
	}
}
