package schedule

import (
	"maps"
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
	// Timeouts at minCongestedOperatorCount operators within congestedOperatorLifetime extend the limit to all servers.
	minCongestedOperatorCount = 3
	congestedOperatorLifetime = 5 * time.Minute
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
	// operatorTimeouts has the time of each operator's last timeout that was attributed to the link.
	operatorTimeouts map[int]time.Time
}

// blocksRequest reports whether the request of job to target must wait for others to end. A lookup never waits.
// A slow server looks like a slow link, so the limit spares other operators until several have timed out.
// So that servers that stall cannot occupy it, a first hedge waits only at twice the limit, and a request to
// an idle server at three times.
func (c *congestion) blocksRequest(job *Job, target *candidate) bool {
	limit := c.requestLimit
	if limit == 0 || job.isLookup() {
		return false
	}
	if _, hasTimedOut := c.operatorTimeouts[target.mirror.Operator]; !hasTimedOut && len(c.operatorTimeouts) < minCongestedOperatorCount {
		return false
	}
	switch {
	case target.server.runningCount == 0:
		limit *= 3
	case len(job.running) == 1:
		limit *= 2
	}
	return float64(c.runningCount) >= limit
}

// recordEnd takes an attempt that has ended. The limit rises while responses are fast, and falls while they are slow.
func (c *congestion) recordEnd(now time.Time, a *Attempt) {
	c.runningCount--
	a.server.runningCount--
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
		c.requestLimit, c.operatorTimeouts = 0, nil
	}
}

// recordTimeout reports whether the reader's other requests explain the timeout of a,
// and then lowers the limit. Requests that time out together count once.
func (c *congestion) recordTimeout(now time.Time, a *Attempt) bool {
	if !a.startedAt.Before(c.decreasedAt) {
		if c.runningCount < minRequestLimit || c.groupTime < slowGroupTime {
			return false
		}
		c.requestLimit, c.decreasedAt = max(c.requestLimit/2, minRequestLimit), now
		maps.DeleteFunc(c.operatorTimeouts, func(_ int, timedOutAt time.Time) bool { return now.Sub(timedOutAt) > congestedOperatorLifetime })
	}
	if c.operatorTimeouts == nil {
		c.operatorTimeouts = map[int]time.Time{}
	}
	c.operatorTimeouts[a.Mirror.Operator] = now
	return true
}
