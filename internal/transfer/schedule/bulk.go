package schedule

import (
	"math"
	"time"
)

// Each request of a [Backlog] reserves a rate: its bytes over the time that it would take alone. The reservations may
// exceed a server's rate by serverRateGain, and the measured rate of the link by linkRateGain. So distant servers and
// new connections get as many requests as their round trips need. See journal/bulk-downloads.md.
const (
	serverRateGain = 2
	linkRateGain   = 3
	// The link's gain falls to minLinkRateGain as responses come up to maxBulkDelay later than their round trip.
	minLinkRateGain = 1.5
	maxBulkDelay    = 30 * time.Millisecond
	// initialBulkRate, in bytes a second, is assumed of a link that carries no request of a backlog.
	initialBulkRate = 24 << 20
)

const (
	// BulkReadBytes is the size above which a read uses a backlog, and yields to all others at the servers.
	BulkReadBytes = 64 * PieceSize
	// The link's rate is the peak of an average over bulkRateInterval, which decays over bulkRateLifetime.
	bulkRateInterval = 50 * time.Millisecond
	bulkRateLifetime = time.Second
	// dispatchDelay is the assumed time between the end of a request and the start of the next.
	dispatchDelay = 5 * time.Millisecond
	// minBulkRequestCount requests may always run, and all together have at most maxBulkBytes.
	minBulkRequestCount = 2
	maxBulkBytes        = 192 * PieceSize
)

// bulkWindow admits the requests of all backlogs to the reader's link.
type bulkWindow struct {
	// These are the totals of the requests that are not late.
	reservedRate float64
	byteCount    int64
	requestCount int
	// backlogCount backlogs have a running batch.
	backlogCount int

	averageRate, peakRate float64
	updatedAt             time.Time
}

func (w *bulkWindow) recordBytes(now time.Time, byteCount int64) {
	w.averageRate = w.averageRate*math.Exp(-float64(now.Sub(w.updatedAt))/float64(bulkRateInterval)) + float64(byteCount)/bulkRateInterval.Seconds()
	w.peakRate, w.updatedAt = max(w.predictRate(now), w.averageRate), now
}

// predictRate returns the rate of the link in bytes a second. It decays only as bytes arrive, so not in a pause.
func (w *bulkWindow) predictRate(now time.Time) float64 {
	if w.updatedAt.IsZero() {
		return initialBulkRate
	}
	return w.peakRate * math.Exp(-float64(min(now.Sub(w.updatedAt), bulkRateInterval))/float64(bulkRateLifetime))
}

// isBelowShare reports whether a backlog with batchCount running batches has less than half of an equal share. It may
// then exceed the limits, since the backlog that has just freed some room would always take it first.
func (w *bulkWindow) isBelowShare(batchCount int) bool {
	return 2*w.backlogCount*batchCount <= w.requestCount && (batchCount == 0 || w.backlogCount > 1)
}

func (w *bulkWindow) hasRoom(now time.Time, l *link, queueDelay time.Duration) bool {
	maxBytes := min(l.capacity*maxBacklogTime.Seconds(), maxBulkBytes)
	gain := minLinkRateGain + (linkRateGain-minLinkRateGain)*computeFreshness(queueDelay, maxBulkDelay)
	return w.requestCount < minBulkRequestCount || (w.reservedRate < gain*w.predictRate(now) && float64(w.byteCount) < maxBytes)
}

// predictBulkRate ignores a measured rate below the stated one, which the reader's own requests may have caused. A slow
// server keeps its reservations for longer, and so gets fewer requests anyway.
func (s *server) predictBulkRate(now time.Time) float64 {
	return max(s.computeStatedRate(now), s.predictRate(now))
}

func (s *server) hasBulkRoom(now time.Time) bool {
	return s.runningCount == 0 || (s.runningCount < maxIdleCount && s.reservedRate < serverRateGain*s.predictBulkRate(now))
}

// predictBulkTime returns the time that a request for byteCount takes if source has no other.
func (s *Scheduler) predictBulkTime(now time.Time, source *server, byteCount int64) time.Duration {
	total := dispatchDelay + source.predictRoundTrip()
	if len(source.idle) == 0 {
		total += source.predictSetupTime()
	}
	return total + max(source.predictSlowStart(byteCount, s.predictWindow(source)), computeTransferTime(byteCount, source.predictBulkRate(now)))
}

// reserveRate is called before the attempt takes its connection.
func (a *Attempt) reserveRate(now time.Time) {
	s := a.job.scheduler
	a.reservedRate, a.bulkBytes = float64(a.pendingBytes)/s.predictBulkTime(now, a.server, a.pendingBytes).Seconds(), a.pendingBytes
	a.server.reservedRate += a.reservedRate
	s.bulk.reservedRate += a.reservedRate
	s.bulk.byteCount += a.bulkBytes
	s.bulk.requestCount++
}

// releaseLink returns the share of the link of an attempt that is late or has ended. A server that stalls
// then delays no other, and gets no further request itself.
func (a *Attempt) releaseLink() {
	if window := &a.job.scheduler.bulk; a.bulkBytes > 0 {
		window.reservedRate -= a.reservedRate
		window.byteCount -= a.bulkBytes
		window.requestCount--
		a.bulkBytes = 0
	}
}

// hasWaitingBacklog reports whether the job is of a backlog that has other uses for the link than a second request.
func (j *Job) hasWaitingBacklog() bool { return j.task.batch != nil && !j.task.batch.isBacklogEmpty() }

// delaysBacklog reports whether a response that is on schedule should be compared with other servers anyway, because
// its backlog has nothing else to wait for. It lowers wakeAt to the next such comparison.
func (a *Attempt) delaysBacklog(now time.Time, wakeAt *time.Time) bool {
	j := a.job
	if j.task.batch == nil || len(j.running) > 1 {
		return false
	}
	*wakeAt = minTime(*wakeAt, now.Add(bulkRateInterval))
	hasSample := a.hasResponse() && now.Sub(a.respondedAt) >= bulkRateInterval && !now.Before(j.scheduler.starvedUntil)
	return hasSample && !j.hasWaitingBacklog() && !a.isLimitedByLink(now)
}
