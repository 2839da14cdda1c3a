package schedule

import (
	"iter"
	"slices"
	"sort"
	"time"
)

const (
	// MaxBatchPartCount bounds the parts of one request, whose URL then fits in 8,000 bytes.
	MaxBatchPartCount = 100
	// A batch has at most batchWindowFactor TCP windows, so that a new reader opens many connections, and
	// at most 1/batchShareDivisor of the waiting bytes, so that the last ones are spread over the holders.
	batchWindowFactor = 8
	batchShareDivisor = 32
	minBatchBytes     = 64 << 10
	// maxBatchTime bounds the time for which a batch occupies its holder's link.
	maxBatchTime = 50 * time.Millisecond
	// Parts that would not fill a batch wait for further ones until maxGatherTime after the last full one.
	maxGatherTime = 10 * time.Millisecond
	// maxUnassignedCount bounds the running parts without a usable holder, whose jobs wait or search.
	maxUnassignedCount = 64
	// Beside other requests, a slow start takes up to finishTimeMargin times its prediction.
	finishTimeMargin = 1.5
)

type partState int

const (
	partNew partState = iota
	partWaiting
	partBatched
	partAlone
	partDone
)

// Part is a span of at most one piece of an object, which a [Backlog] assigns to a holder.
type Part[T any] struct {
	Owner     T
	ByteCount int64

	state partState
	// position is the size of the parts that were added before.
	position int64
	// holders have not failed to deliver the part. batch is set in the state partBatched.
	holders []*holder[T]
	batch   *Batch[T]
}

// partList is a queue from which parts that no longer wait are removed lazily.
type partList[T any] []*Part[T]

// peek returns the first waiting part, or nil.
func (l *partList[T]) peek() *Part[T] {
	for len(*l) > 0 && (*l)[0].state != partWaiting {
		(*l)[0], *l = nil, (*l)[1:]
	}
	if len(*l) == 0 {
		return nil
	}
	return (*l)[0]
}

// listWaitingParts yields the waiting parts of l from position on, and then the earlier ones, the nearest first.
// Only requeued parts are out of order in l, and they are older than most others.
func listWaitingParts[T any](l partList[T], position int64) iter.Seq[*Part[T]] {
	start := sort.Search(len(l), func(index int) bool { return l[index].position >= position })
	return func(yield func(*Part[T]) bool) {
		for index := range l {
			if index += start; index >= len(l) {
				index = start - 1 - (index - len(l))
			}
			if l[index].state == partWaiting && !yield(l[index]) {
				return
			}
		}
	}
}

// holder is a server and the parts that it may be asked for.
type holder[T any] struct {
	mirror Mirror
	server *server
	parts  partList[T]
}

// Backlog holds the parts of a bulk read until a holder and the reader's link have room for them. It
// decides only when a job starts and which server it asks first. The scheduler's caller guards it too.
type Backlog[T any] struct {
	scheduler *Scheduler
	holders   []*holder[T]
	byURL     map[string]*holder[T]
	parts     partList[T]
	// addedBytes is the size of all parts so far, waitingBytes that of the waiting ones, and runningBytes that of the batches.
	addedBytes, waitingBytes, runningBytes int64
	// assignedCount running batches have a holder, and unassignedCount have none.
	waitingCount, assignedCount, unassignedCount int
	gatherUntil                                  time.Time
}

// NewBacklog returns an empty backlog of s.
func NewBacklog[T any](s *Scheduler) *Backlog[T] {
	return &Backlog[T]{scheduler: s, byURL: map[string]*holder[T]{}}
}

// Add appends part, unless it has been removed. Its holders are the verified mirrors, or all if none is verified.
func (b *Backlog[T]) Add(part *Part[T], mirrors []Mirror) {
	if part.state == partDone {
		return
	}
	hasVerified := slices.ContainsFunc(mirrors, func(mirror Mirror) bool { return mirror.Verified })
	part.holders = make([]*holder[T], 0, len(mirrors))
	for index := range mirrors {
		mirror := &mirrors[index]
		if hasVerified && !mirror.Verified {
			continue
		}
		known := b.byURL[mirror.URL]
		if known == nil {
			known = new(holder[T])
			b.byURL[mirror.URL], b.holders = known, append(b.holders, known)
		}
		known.mirror, known.server = *mirror, b.scheduler.findServer(mirror)
		known.parts.peek() // A holder that is never chosen must not retain every part.
		known.parts, part.holders = append(known.parts, part), append(part.holders, known)
	}
	part.state, b.parts = partWaiting, append(b.parts, part)
	part.position, b.addedBytes = b.addedBytes, b.addedBytes+part.ByteCount
	b.countWaiting(part, 1)
}

func (b *Backlog[T]) countWaiting(part *Part[T], change int) {
	b.waitingCount += change
	b.waitingBytes += int64(change) * part.ByteCount
}

// Remove ends part, which a batch of several has delivered or the caller no longer needs. It reports false
// if the part has already ended, or has a job of its own.
func (b *Backlog[T]) Remove(part *Part[T]) bool {
	if part.state == partAlone || part.state == partDone {
		return false
	}
	if part.state == partWaiting {
		b.countWaiting(part, -1)
	}
	part.state, part.batch = partDone, nil
	return true
}

// IsEmpty reports whether no part waits.
func (b *Backlog[T]) IsEmpty() bool { return b.parts.peek() == nil }

// Take returns the next batch, or nil. The caller starts and polls its job before it calls Take again.
func (b *Backlog[T]) Take(now time.Time) *Batch[T] {
	first := b.parts.peek()
	if first == nil {
		return nil
	}
	s := b.scheduler
	// The oldest part goes first, so that one with only distant holders does not wait for all others.
	chosen, _ := b.findBestHolder(now, first)
	if chosen == nil && b.unassignedCount < maxUnassignedCount {
		return b.newBatch(nil, []*Part[T]{first})
	}
	isGathering := first.ByteCount < b.computeShare() && b.waitingBytes < 2*b.computeShare() && b.waitingCount < 2*MaxBatchPartCount
	if isGathering && now.Before(b.gatherUntil) {
		return nil
	}
	var position int64
	if chosen == nil || (!s.bulk.isBelowShare(b.assignedCount) && !s.hasBulkRoom(now, chosen.server)) {
		chosen, position = b.chooseHolder(now)
	}
	if chosen == nil {
		return nil
	}
	if !isGathering {
		b.gatherUntil = now.Add(maxGatherTime)
	}
	return b.newBatch(chosen, b.collectParts(now, chosen, position))
}

// countBatch adds change to the number of running batches of h, which may be nil.
func (b *Backlog[T]) countBatch(h *holder[T], change int) {
	if h == nil {
		b.unassignedCount += change
		return
	}
	window := &b.scheduler.bulk
	window.backlogCount += min(b.assignedCount+change, 1) - min(b.assignedCount, 1)
	b.assignedCount += change
}

// isUsable reports whether a request to h would be sent, and probably not refused.
func (b *Backlog[T]) isUsable(now time.Time, h *holder[T]) bool {
	return h.server.isHealthy(now) && !now.Before(h.server.refusal.expiresAt) && !now.Before(h.server.cappedUntil) && !b.scheduler.isBlocked(&h.mirror)
}

// predictFinishTime returns the time that h needs for a batch that begins with part.
func (b *Backlog[T]) predictFinishTime(now time.Time, h *holder[T], part *Part[T]) time.Duration {
	byteCount := max(part.ByteCount, 2*minBatchBytes)
	queueTime := h.server.predictRoundTrip()/2 + computeTransferTime(h.server.pendingBytes+byteCount, h.server.predictBulkRate(now))
	var windowBytes int64
	if len(h.server.idle) > 0 {
		windowBytes = b.scheduler.predictWindow(h.server)
	}
	return max(b.scheduler.predictBulkTime(now, h.server, byteCount, windowBytes), queueTime)
}

// findBestHolder returns the usable holder that would deliver part first, with or without room, or nil.
func (b *Backlog[T]) findBestHolder(now time.Time, part *Part[T]) (best *holder[T], bestTime time.Duration) {
	for _, next := range part.holders {
		if !b.isUsable(now, next) {
			continue
		}
		if finishTime := b.predictFinishTime(now, next, part); best == nil || finishTime < bestTime {
			best, bestTime = next, finishTime
		}
	}
	return best, bestTime
}

// chooseHolder returns the holder with room that would finish its next batch first, or nil, and the position that the
// faster holders will have reached by then. It must finish before they would have emptied the backlog without it, unless it is
// the fastest one of its part.
func (b *Backlog[T]) chooseHolder(now time.Time) (best *holder[T], position int64) {
	s, bestTime := b.scheduler, never
	for _, next := range b.holders {
		part := next.parts.peek()
		if part == nil || !s.hasBulkRoom(now, next.server) || !b.isUsable(now, next) {
			continue
		}
		if finishTime := b.predictFinishTime(now, next, part); finishTime < bestTime {
			best, bestTime = next, finishTime
		}
	}
	if best == nil {
		return nil, 0
	}
	var fasterRate float64
	part := best.parts.peek()
	for _, other := range b.holders {
		if other.server.runningCount > 0 && b.predictFinishTime(now, other, part) < bestTime {
			fasterRate += other.server.predictBulkRate(now)
		}
	}
	_, fastestTime := b.findBestHolder(now, part)
	if bestTime > max(computeTransferTime(b.waitingBytes, finishTimeMargin*fasterRate), fastestTime) {
		return nil, 0
	}
	return best, part.position + int64(finishTimeMargin*max(fasterRate, s.bulk.predictRate(now))*(bestTime-fastestTime).Seconds())
}

// computeShare returns the size of a batch that leaves enough for the other holders.
func (b *Backlog[T]) computeShare() int64 {
	return min((b.waitingBytes+b.runningBytes)/batchShareDivisor, PieceSize)
}

// collectParts returns the parts of the next batch of h, of which there is at least one. They are those nearest to position.
func (b *Backlog[T]) collectParts(now time.Time, h *holder[T], position int64) (parts []*Part[T]) {
	limit := min(batchWindowFactor*b.scheduler.predictWindow(h.server), int64(h.server.predictBulkRate(now)*maxBatchTime.Seconds()), b.computeShare())
	limit = max(limit, minBatchBytes)
	for part := range listWaitingParts(h.parts, position) {
		if limit -= part.ByteCount; (limit < 0 && len(parts) > 0) || len(parts) == MaxBatchPartCount {
			break
		}
		part.state, parts = partBatched, append(parts, part)
	}
	return parts
}

// requeue puts parts at the front of the backlog, without the holder that has not delivered them.
func (b *Backlog[T]) requeue(parts []*Part[T], failed *holder[T]) {
	byHolder := map[*holder[T]][]*Part[T]{}
	for _, part := range parts {
		part.state, part.batch = partWaiting, nil
		part.holders = slices.DeleteFunc(part.holders, func(other *holder[T]) bool { return other == failed })
		b.countWaiting(part, 1)
		for _, other := range part.holders {
			byHolder[other] = append(byHolder[other], part)
		}
	}
	for other, added := range byHolder {
		other.parts = slices.Insert(other.parts, 0, added...)
	}
	failed.parts = slices.DeleteFunc(failed.parts, func(part *Part[T]) bool { return !slices.Contains(part.holders, failed) })
	b.parts = slices.Insert(b.parts, 0, parts...)
}
