// Package pacing decides which public response may use a server's link, and when.
//
// Invariant: in any interval, the granted bytes exceed the rate by at most one burst, one grant
// and the audit reads. Every admitted flow is eventually served. The package is a pure state
// machine: time is an input, so the server and the simulator run the same code.
package pacing

import (
	"slices"
	"sort"
	"time"
)

const (
	// MaxWait is the longest predicted wait with which a response is admitted.
	MaxWait = 3 * time.Second
	// startTimeout is how long an admitted response counts as backlog while its source has no bytes.
	startTimeout = time.Second
	// burstDuration is the idle link time that may be used later. It covers a late timer.
	burstDuration = 10 * time.Millisecond
	// quantumDuration bounds the link time of one grant, and so the wait of the next flow.
	quantumDuration = 10 * time.Millisecond
	minQuantumBytes = 4 << 10
	maxQuantumBytes = 1 << 20
	// unpacedQuantumBytes applies without a rate, so that a rate set later takes effect soon.
	unpacedQuantumBytes = 128 << 10
	// A plain response that needs the link for longer than streamDuration is a stream. Its reader
	// has no other source, so streams share the link instead of waiting for each other.
	streamDuration = 100 * time.Millisecond
	// The pieces of a read above bulkReadBytes have a lane of their own. Their grants are bulkQuantumDivisor
	// times shorter and do not count as use of the link, since any other response passes them.
	bulkReadBytes      = 64 << 20
	bulkQuantumDivisor = 4
	// utilizationWindow is the time constant of the moving average of the granted bytes.
	utilizationWindow = time.Second
)

const (
	auditLane = iota
	readLane
	reservedLane
	streamLane
	bulkLane
	laneCount
)

// laneWeights are the shares of the lanes that have waiting flows. Repair thus always has about a
// sixth of the link, and takes at most a fifth from reads. Audits precede all of them.
var laneWeights = [laneCount]float64{readLane: 4, reservedLane: 1, streamLane: 1, bulkLane: 0.25}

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
	// starting has the flows before their first Request, oldest first.
	starting []*Flow[T]
	// busyUntil is when the link has sent all granted bytes. lastGranted is their last flow.
	busyUntil   time.Time
	lastGranted *Flow[T]
	// smallReadRate is the part of grantRate that is not for large reads.
	grantRate, smallReadRate movingRate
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

// NewFlow returns the flow of a response that has just been admitted. Later admissions count it,
// so that simultaneous requests cannot all see an empty queue.
func (q *Queue[T]) NewFlow(now time.Time, response Response, owner T) *Flow[T] {
	flow := q.describeFlow(now, response)
	flow.Owner = owner
	for len(q.starting) > 0 && now.Sub(q.starting[0].grantedAt) > startTimeout {
		q.removeStarting(q.starting[0])
	}
	if q.computeLinkTime(float64(response.SizeBytes)) > 0 {
		flow.isStarting = true
		q.starting = append(q.starting, &flow)
	}
	return &flow
}

func (q *Queue[T]) describeFlow(now time.Time, response Response) Flow[T] {
	flow := Flow[T]{class: response.Class, sizeBytes: response.SizeBytes, remainingBytes: response.SizeBytes, grantedAt: now}
	flow.yield = time.Duration(min(float64(max(response.ReadBytes, 0))/yieldBytesPerSecond, maxYield.Seconds()) * float64(time.Second))
	flow.isBulk = response.ReadBytes > bulkReadBytes
	q.prepareRequest(now, &flow)
	return flow
}

// prepareRequest sets the lane, the rank and the size of flow's next grant, for the present rate.
func (q *Queue[T]) prepareRequest(now time.Time, flow *Flow[T]) {
	quantumBytes := q.QuantumBytes()
	switch {
	case flow.class == Audit:
		flow.laneIndex = auditLane
	case flow.class == Reserved:
		flow.laneIndex = reservedLane
	case flow.class == Plain && q.computeLinkTime(float64(flow.sizeBytes)) > streamDuration:
		flow.laneIndex = streamLane
	case flow.isBulk:
		flow.laneIndex, quantumBytes = bulkLane, max(quantumBytes/bulkQuantumDivisor, min(quantumBytes, minGrantBytes))
	default:
		flow.laneIndex = readLane
	}
	flow.grantBytes = min(flow.computeGrantBytes(now), quantumBytes, flow.remainingBytes)
	flow.rank = flow.computeRank(now)
	flow.requestedAt = now
}

func (q *Queue[T]) removeStarting(flow *Flow[T]) {
	if flow.isStarting {
		flow.isStarting = false
		q.starting = removeFlow(q.starting, flow)
	}
}

func removeFlow[T any](flows []*Flow[T], flow *Flow[T]) []*Flow[T] {
	if index := slices.Index(flows, flow); index >= 0 {
		return slices.Delete(flows, index, index+1)
	}
	return flows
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
	q.removeStarting(flow)
	q.prepareRequest(now, flow)
	if q.lastGranted == flow {
		q.lastGranted = nil
	}
	lane := &q.lanes[flow.laneIndex]
	// A lane whose only flow was sending keeps its claim, but an idle lane saves up at most a burst.
	burstBytes := float64(q.bytesPerSecond) * burstDuration.Seconds()
	lane.virtualTime = max(lane.virtualTime, q.virtualTime-burstBytes)
	lane.waiting = slices.Insert(lane.waiting, lane.countFlowsAhead(flow.rank), flow)
}

// Cancel withdraws a flow that has not started, or whose Request is still queued.
func (q *Queue[T]) Cancel(flow *Flow[T]) {
	lane := &q.lanes[flow.laneIndex]
	lane.waiting = removeFlow(lane.waiting, flow)
	q.removeStarting(flow)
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
	linkTime := q.computeLinkTime(float64(flow.grantBytes))
	q.busyUntil = q.busyUntil.Add(linkTime)
	if laneIndex != bulkLane {
		q.grantRate.addBytes(now, flow.grantBytes)
	}
	if !flow.isLargeRead() {
		q.smallReadRate.addBytes(now, flow.grantBytes)
	}
	flow.remainingBytes -= flow.grantBytes
	flow.age += max(now.Sub(flow.requestedAt)-linkTime, 0)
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
