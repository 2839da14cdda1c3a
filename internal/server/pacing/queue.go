// Package pacing decides which public response may use a server's link, and when.
//
// Invariant: in any interval, the granted bytes exceed the rate by at most one burst, one grant
// and the audit reads. Every admitted flow is eventually served. The package is a pure state
// machine: time is an input, so the server and the simulator run the same code.
package pacing

import (
	"math"
	"slices"
	"sort"
	"time"
)

const (
	// MaxWait is the longest predicted wait with which a response is admitted.
	MaxWait = 3 * time.Second
	// burstDuration is the idle link time that may be used later. It covers a late timer.
	burstDuration = 20 * time.Millisecond
	// quantumDuration bounds the link time of one grant, and so the wait of the next flow.
	quantumDuration = 10 * time.Millisecond
	minQuantumBytes = 4 << 10
	maxQuantumBytes = 1 << 20
	// unpacedQuantumBytes applies without a rate, so that a rate set later takes effect soon.
	unpacedQuantumBytes = 128 << 10
	// A plain response that needs the link for longer than streamDuration is a stream. Its reader
	// has no other source, so streams share the link instead of waiting for each other.
	streamDuration = 100 * time.Millisecond
	// utilizationWindow is the time constant of the moving average of the granted bytes.
	utilizationWindow = time.Second
)

const (
	auditLane = iota
	readLane
	reservedLane
	streamLane
	laneCount
)

// laneWeights are the shares of the lanes that have waiting flows. Repair thus always has a
// sixth of the link, and takes at most a fifth from reads. Audits precede all of them.
var laneWeights = [laneCount]float64{readLane: 4, reservedLane: 1, streamLane: 1}

type lane[T any] struct {
	// waiting is sorted by rank.
	waiting []*Flow[T]
	// virtualTime is the lane's granted bytes over its weight, as in start-time fair queueing.
	virtualTime float64
}

func (l *lane[T]) countFlowsAhead(rank time.Time) int {
	return sort.Search(len(l.waiting), func(index int) bool { return l.waiting[index].rank.After(rank) })
}

// Queue orders and paces the responses of one link. The zero value has no rate, and grants at
// once. For each response the caller calls Admit and NewFlow, and then Request whenever the response can
// send and has used its last grant. After a Request, and at NextGrantTime, it calls Grant until
// that returns nil. now never decreases.
type Queue[T any] struct {
	bytesPerSecond int64
	lanes          [laneCount]lane[T]
	virtualTime    float64
	// busyUntil is when the link has sent all granted bytes. lastGranted is their last flow.
	busyUntil   time.Time
	lastGranted *Flow[T]
	// recentBytes is the exponentially decayed sum of the grants, as of recentAt.
	recentBytes float64
	recentAt    time.Time
}

// SetRate sets the rate of later grants. 0 means unknown.
func (q *Queue[T]) SetRate(bytesPerSecond int64) { q.bytesPerSecond = bytesPerSecond }

// QuantumBytes returns the size of the largest grant.
func (q *Queue[T]) QuantumBytes() int64 {
	if q.bytesPerSecond == 0 {
		return unpacedQuantumBytes
	}
	return min(max(q.bytesPerSecond/int64(time.Second/quantumDuration), minQuantumBytes), maxQuantumBytes)
}

// Admit predicts how long a response of sizeBytes waits behind others. It refuses the response if
// that exceeds MaxWait, or maxWait unless it is 0. Admit does not change q.
func (q *Queue[T]) Admit(now time.Time, class Class, sizeBytes int64, maxWait time.Duration) (wait time.Duration, isAdmitted bool) {
	var noOwner T
	wait = q.predictWait(now, q.NewFlow(now, class, sizeBytes, noOwner))
	return wait, wait <= MaxWait && (maxWait == 0 || wait <= maxWait)
}

// NewFlow returns the flow of an admitted response.
func (q *Queue[T]) NewFlow(now time.Time, class Class, sizeBytes int64, owner T) *Flow[T] {
	flow := &Flow[T]{Owner: owner, laneIndex: readLane, remainingBytes: sizeBytes, admittedAt: now}
	switch {
	case class == Audit:
		flow.laneIndex = auditLane
	case class == Reserved:
		flow.laneIndex = reservedLane
	case class == Plain && q.computeLinkTime(float64(sizeBytes)) > streamDuration:
		flow.laneIndex = streamLane
	}
	return flow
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
	aheadBytes := q.sumBacklogBytes(now, flow.laneIndex, flow.computeRank(now)) * totalWeight / laneWeights[flow.laneIndex]
	if flow.laneIndex == streamLane {
		// A plain reader is never admitted where a verifying one would be refused.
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
	sending := q.lastGranted
	if sending != nil && q.busyUntil.After(now) && sending.laneIndex == laneIndex && !sending.rank.After(rank) {
		sum += sending.countBacklogBytes()
	}
	return float64(sum)
}

func (q *Queue[T]) computeLinkTime(byteCount float64) time.Duration {
	if q.bytesPerSecond == 0 {
		return 0
	}
	const maxSeconds = 1 << 30 // It keeps the result within a Duration.
	return time.Duration(min(byteCount/float64(q.bytesPerSecond), maxSeconds) * float64(time.Second))
}

// Request queues flow for one grant. flow has remaining bytes and is not queued.
func (q *Queue[T]) Request(now time.Time, flow *Flow[T]) {
	flow.grantBytes = min(flow.computeGrantBytes(now), q.QuantumBytes(), flow.remainingBytes)
	flow.rank = flow.computeRank(now)
	if q.lastGranted == flow {
		q.lastGranted = nil
	}
	lane := &q.lanes[flow.laneIndex]
	// A lane whose only flow was sending keeps its claim, but an idle lane saves up at most a burst.
	burstBytes := float64(q.bytesPerSecond) * burstDuration.Seconds()
	lane.virtualTime = max(lane.virtualTime, q.virtualTime-burstBytes)
	lane.waiting = slices.Insert(lane.waiting, lane.countFlowsAhead(flow.rank), flow)
}

// Cancel withdraws flow's Request, if it is still queued.
func (q *Queue[T]) Cancel(flow *Flow[T]) {
	lane := &q.lanes[flow.laneIndex]
	if index := slices.Index(lane.waiting, flow); index >= 0 {
		lane.waiting = slices.Delete(lane.waiting, index, index+1)
	}
}

// Grant dequeues the flow that may send byteCount bytes now, or returns nil.
func (q *Queue[T]) Grant(now time.Time) (flow *Flow[T], byteCount int64) {
	laneIndex, ok := q.selectLane()
	if !ok || (laneIndex != auditLane && q.busyUntil.After(now)) {
		return nil, 0
	}
	lane := &q.lanes[laneIndex]
	flow = lane.waiting[0]
	lane.waiting = slices.Delete(lane.waiting, 0, 1)
	if laneIndex != auditLane {
		q.virtualTime = max(q.virtualTime, lane.virtualTime)
		lane.virtualTime += float64(flow.grantBytes) / laneWeights[laneIndex]
		q.lastGranted = flow
	}
	if earliest := now.Add(-burstDuration); q.busyUntil.Before(earliest) {
		q.busyUntil = earliest
	}
	q.busyUntil = q.busyUntil.Add(q.computeLinkTime(float64(flow.grantBytes)))
	q.recentBytes = q.decayRecentBytes(now) + float64(flow.grantBytes)
	q.recentAt = now
	flow.remainingBytes -= flow.grantBytes
	flow.grantedAt = now
	return flow, flow.grantBytes
}

func (q *Queue[T]) selectLane() (selected int, ok bool) {
	if len(q.lanes[auditLane].waiting) > 0 {
		return auditLane, true
	}
	for index := range q.lanes {
		if len(q.lanes[index].waiting) > 0 && (!ok || q.lanes[index].virtualTime < q.lanes[selected].virtualTime) {
			selected, ok = index, true
		}
	}
	return selected, ok
}

// NextGrantTime returns when to call Grant again. ok is false if no flow is queued.
func (q *Queue[T]) NextGrantTime() (next time.Time, ok bool) {
	_, ok = q.selectLane()
	return q.busyUntil, ok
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
