package schedule

import (
	"math"
	"time"
)

const (
	// assumedLinkCapacity, in bytes a second, holds until the link has been measured.
	assumedLinkCapacity = 8 << 20
	// A sample of the link's rate ends after linkSampleBytes, or after linkSampleTime of receiving.
	linkSampleBytes = 2 << 20
	linkSampleTime  = 250 * time.Millisecond
	// maxBusyGap is the longest time between the packets of a saturated link.
	maxBusyGap = 50 * time.Millisecond
	// minStreamBytes make a response a stream. One that waits at its server, or trickles, does not load the link.
	minStreamBytes = 1 << 10
	// The admission window is what the link can carry in maxBacklogTime, up to maxWindowBytes. While the reader is congested, it is the
	// bytes received in the last windowTime, and at least baseWindowBytes. So it grows as long as a request takes less than windowTime,
	// whatever delays it, and that time bounds the queue of a full link. See journal/admission-window.md.
	maxBacklogTime  = 2 * time.Second
	windowTime      = 400 * time.Millisecond
	baseWindowBytes = 4 * PieceSize
	maxWindowBytes  = 128 * PieceSize
	// queuedBytesPerStream is what one response is assumed to keep in the buffer before the link.
	queuedBytesPerStream = 32 << 10
	maxQueueDelay        = 2 * time.Second
)

// link measures the reader's own link from the bytes of all responses, complete or not.
type link struct {
	// capacity is the highest recent rate, in bytes a second.
	capacity   float64
	isMeasured bool
	// recentRate is that of the latest sample, complete or not.
	recentRate float64
	// streamCount is the number of responses whose body is being received.
	streamCount int
	counters    linkCounters
	delay       sharedDelay
	loss        sharedLoss
	check       congestionCheck

	// recentBytes is the exponentially decayed sum of the last windowTime, as of updatedAt.
	recentBytes float64
	sample      linkSample
	updatedAt   time.Time
}

// linkCounters only grow. A response compares them with their values at its header.
type linkCounters struct {
	receivedBytes int64
	// fairBytes is what one stream would have received with an equal share at all times.
	fairBytes float64
}

type linkSample struct {
	byteCount int64
	busyTime  time.Duration
	// firstServer and hasSecondServer tell whether several servers sent the bytes.
	firstServer     *server
	hasSecondServer bool
	hasIdleTime     bool
}

// isCongested reports whether the reader's link or machine, and no server, limits the responses.
func isCongested(l *link) bool {
	return l.delay.isCongested() || l.loss.isCongested()
}

func (l *link) advance(now time.Time) {
	if gap := now.Sub(l.updatedAt); l.streamCount > 0 && gap <= maxBusyGap {
		l.sample.busyTime += gap
	} else {
		l.sample.hasIdleTime = l.sample.byteCount > 0
	}
	l.recentBytes *= computeDecay(now.Sub(l.updatedAt))
	l.updatedAt = now
}

func (l *link) addStreams(now time.Time, count int) {
	l.advance(now)
	l.streamCount += count
}

// recordBytes raises the capacity with any sample. It lowers it only if several servers were slow
// together, since one alone may be slow itself, and none announced a serverWait that explains it.
func (l *link) recordBytes(now time.Time, source *server, byteCount int64, serverWait time.Duration) {
	l.advance(now)
	l.recentBytes += float64(byteCount)
	l.counters.receivedBytes += byteCount
	l.counters.fairBytes += float64(byteCount) / float64(max(l.streamCount, 1))
	sample := &l.sample
	sample.byteCount += byteCount
	sample.hasIdleTime = sample.hasIdleTime || serverWait > maxBusyGap
	if sample.firstServer == nil {
		sample.firstServer = source
	}
	sample.hasSecondServer = sample.hasSecondServer || source != sample.firstServer
	rate := float64(sample.byteCount) / max(sample.busyTime, time.Millisecond).Seconds()
	l.recentRate = rate
	if sample.byteCount < linkSampleBytes && sample.busyTime < linkSampleTime {
		return
	}
	isSaturated := sample.busyTime >= linkSampleTime && sample.hasSecondServer && !sample.hasIdleTime
	if rate > l.capacity || (isSaturated && !l.isMeasured) {
		l.capacity, l.isMeasured = rate, true
	} else if isSaturated {
		l.capacity += (rate - l.capacity) / 4
	}
	l.sample = linkSample{}
}

// isBottleneck reports whether the link, and not the server, limits a response that has received
// byteCount in the elapsed time since start: the link was busy, and the response had a fair share.
func (l *link) isBottleneck(start linkCounters, elapsed time.Duration, byteCount int64) bool {
	isBusy := isCongested(l) || float64(l.counters.receivedBytes-start.receivedBytes) >= l.capacity/2*elapsed.Seconds()
	return isBusy && float64(4*byteCount+queuedBytesPerStream) >= l.counters.fairBytes-start.fairBytes
}

// predictQueueDelay returns how long a new response may wait behind the running ones. Until the
// link is measured, it may be as slow as the bytes so far suggest.
func (l *link) predictQueueDelay() time.Duration {
	if l.loss.isCongested() {
		return max(2*l.delay.value, lossRecoveryTime)
	}
	if l.delay.hasBacklog {
		return max(2*l.delay.value, windowTime)
	}
	rate := l.capacity
	if !l.isMeasured && l.recentRate > 0 {
		rate = min(rate, l.recentRate)
	}
	return max(min(computeTransferTime(int64(l.streamCount)*queuedBytesPerStream, rate), maxQueueDelay), 2*l.delay.value)
}

// computeWindow returns the limit of the bytes that admitted jobs still expect.
func (l *link) computeWindow(now time.Time) int64 {
	windowBytes := l.capacity * maxBacklogTime.Seconds()
	if isCongested(l) {
		windowBytes = min(windowBytes, baseWindowBytes)
	} else if !l.isMeasured {
		windowBytes = burstBytes
	}
	return int64(min(max(windowBytes, l.recentBytes*computeDecay(now.Sub(l.updatedAt)), minShareBytes), maxWindowBytes))
}

func computeDecay(age time.Duration) float64 { return math.Exp(-age.Seconds() / windowTime.Seconds()) }
