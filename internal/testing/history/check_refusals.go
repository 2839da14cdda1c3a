package history

import "slices"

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
	return slices.ContainsFunc(c.bursts, func(burst *Event) bool {
		return overlapsInterval(burst, event.Start-burstRecoveryTime, event.Start)
	})
}

// checkRefusalShares checks that only the excess of each burst is refused.
func (c *checker) checkRefusalShares() {
	for _, burst := range c.bursts {
		var readCount, refusalCount int
		for _, event := range c.events {
			if event.Read == nil || !overlapsInterval(burst, event.Start, event.Start) {
				continue
			}
			readCount++
			if c.isPermittedRefusal(event) {
				refusalCount++
			}
		}
		demandPercent := burst.Fault.DemandPercent
		if maxCount := readCount - readCount*minServedPercent/demandPercent; refusalCount > maxCount {
			c.reportViolation(ProgressReads, burst, "%d of %d reads were refused at demand_percent=%d, expected at most %d", refusalCount, readCount, demandPercent, maxCount)
		}
	}
}
