package schedule

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// A response is slow if it takes slowGroupTime for each group, a tenth of the default stall timeout.
	slowGroupTime = time.Second
	// The request limit starts at minRequestLimit, and ends at maxRequestLimit.
	minRequestLimit, maxRequestLimit = 4, 4096
	// maxCongestedTimeoutCount timeouts of one candidate may be attributed to the reader's own requests.
	maxCongestedTimeoutCount = 2
)

// congestion limits the concurrent requests once they have caused a timeout by sharing a slow link.
// The admission window cannot prevent that: it has a minimum, and a job that receives nothing leaves it.
type congestion struct {
	runningCount int
	// groupTime is a moving average of the time that responses take for each group.
	groupTime time.Duration
	// requestLimit is 0 while there is none. decreasedAt is the time of the last timeout that lowered it.
	requestLimit float64
	decreasedAt  time.Time
}

// blocksRequest reports whether job must wait for other requests to end. A lookup never waits, and a first
// hedge only at twice the limit, so that servers that stall cannot occupy it.
func (c *congestion) blocksRequest(job *Job) bool {
	limit := c.requestLimit
	if len(job.running) == 1 {
		limit *= 2
	}
	return limit > 0 && float64(c.runningCount) >= limit && !job.isLookup()
}

// recordEnd takes an attempt that has ended. The limit rises while responses are fast, and falls while they are slow.
func (c *congestion) recordEnd(now time.Time, a *Attempt) {
	c.runningCount--
	if a.receivedBytes == 0 {
		return
	}
	groupCount := (a.receivedBytes + content.GroupSize - 1) / content.GroupSize
	groupTime := max(now.Sub(a.startedAt)-a.load.Wait-a.job.task.ServiceTime, 0) / time.Duration(groupCount)
	c.groupTime += (groupTime - c.groupTime) / 8
	switch {
	case c.requestLimit == 0 || a.startedAt.Before(c.decreasedAt):
	case groupTime > slowGroupTime:
		c.requestLimit = max(c.requestLimit-1, minRequestLimit)
	case groupTime > slowGroupTime/2:
	case c.requestLimit < maxRequestLimit:
		c.requestLimit += 0.25
	default:
		c.requestLimit = 0
	}
}

// recordTimeout reports whether the reader's other requests explain the timeout of an attempt that began at
// startedAt, and then lowers the limit. Requests that time out together count once.
func (c *congestion) recordTimeout(now, startedAt time.Time) bool {
	if startedAt.Before(c.decreasedAt) {
		return true
	}
	if c.runningCount < minRequestLimit || c.groupTime < slowGroupTime {
		return false
	}
	c.requestLimit, c.decreasedAt = max(c.requestLimit/2, minRequestLimit), now
	return true
}
