package pacing

import (
	"math"
	"time"
)

// minLargeReadShare is the part of the link that aging is assumed to leave to large reads.
const minLargeReadShare = 0.25

// Admit predicts how long response waits behind others. It refuses the response if
// that exceeds MaxWait, or maxWait unless it is 0. Admit does not change q.
func (q *Queue[T]) Admit(now time.Time, response Response, maxWait time.Duration) (wait time.Duration, isAdmitted bool) {
	flow := q.describeFlow(now, response)
	if flow.laneIndex == auditLane {
		return 0, true
	}
	wait = response.DiskWait + q.predictWait(now, &flow)
	return wait, wait <= MaxWait && (maxWait == 0 || wait <= maxWait)
}

func (q *Queue[T]) predictWait(now time.Time, flow *Flow[T]) time.Duration {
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
	if flow.laneIndex == readLane && flow.isLargeRead() && q.bytesPerSecond > 0 {
		// The small reads that arrive meanwhile go first.
		aheadBytes /= max(1-q.smallReadRate.compute(now)/float64(q.bytesPerSecond), minLargeReadShare)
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
	return max(q.bytesPerSecond-int64(q.grantRate.compute(now)), 1)
}

// movingRate is an exponential moving average, in bytes a second.
type movingRate struct {
	rate      float64
	updatedAt time.Time
}

func (m *movingRate) compute(now time.Time) float64 {
	return m.rate * math.Exp(-float64(now.Sub(m.updatedAt))/float64(utilizationWindow))
}

func (m *movingRate) addBytes(now time.Time, byteCount int64) {
	m.rate, m.updatedAt = m.compute(now)+float64(byteCount)/utilizationWindow.Seconds(), now
}
