package pacing

import (
	"math"
	"time"
)

// Admit predicts how long response waits behind others. It refuses the response if
// that exceeds MaxWait, or maxWait unless it is 0. Admit does not change q.
func (q *Queue[T]) Admit(now time.Time, response Response, maxWait time.Duration) (wait time.Duration, isAdmitted bool) {
	flow := q.describeFlow(now, response)
	wait = q.predictWait(now, &flow)
	return wait, wait <= MaxWait && (maxWait == 0 || wait <= maxWait)
}

func (q *Queue[T]) predictWait(now time.Time, flow *Flow[T]) time.Duration {
	if flow.laneIndex == auditLane {
		return 0
	}
	totalWeight := 0.0
	for index := range q.lanes {
		if index == flow.laneIndex || len(q.lanes[index].waiting) > 0 {
			totalWeight += laneWeights[index]
		}
	}
	aheadBytes := q.sumBacklogBytes(now, flow.laneIndex, flow.rank) * totalWeight / laneWeights[flow.laneIndex]
	if flow.laneIndex == streamLane || flow.laneIndex == bulkLane {
		// A plain or bulk reader is never admitted where any other would be refused.
		readBytes := q.sumBacklogBytes(now, readLane, now.Add(math.MaxInt64))
		aheadBytes = max(aheadBytes, readBytes*max(totalWeight/laneWeights[readLane], 1))
	}
	return max(q.busyUntil.Sub(now), 0) + q.computeLinkTime(aheadBytes)
}

// sumBacklogBytes returns the bytes that a lane sends before a flow of the given rank.
func (q *Queue[T]) sumBacklogBytes(now time.Time, laneIndex int, rank time.Time) float64 {
	lane := &q.lanes[laneIndex]
	var sum int64
	for _, flow := range lane.waiting[:lane.countFlowsAhead(rank)] {
		sum += flow.countBacklogBytes()
	}
	for _, flow := range q.starting {
		if flow.laneIndex == laneIndex && !flow.rank.After(rank) && now.Sub(flow.grantedAt) <= startTimeout {
			sum += flow.countBacklogBytes()
		}
	}
	sending := q.lastGranted
	if sending != nil && q.busyUntil.After(now) && sending.laneIndex == laneIndex && !sending.rank.After(rank) {
		sum += sending.countBacklogBytes()
	}
	return float64(sum)
}

// FreeRate returns the bytes per second that were recently unused: at least 1, or 0 without a rate.
func (q *Queue[T]) FreeRate(now time.Time) int64 {
	if q.bytesPerSecond == 0 {
		return 0
	}
	return max(q.bytesPerSecond-int64(q.decayRecentBytes(now)/utilizationWindow.Seconds()), 1)
}

func (q *Queue[T]) decayRecentBytes(now time.Time) float64 {
	return q.recentBytes * math.Exp(-float64(now.Sub(q.recentAt))/float64(utilizationWindow))
}
