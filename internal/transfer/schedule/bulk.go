package schedule

import (
	"cmp"
	"math"
	"time"
)

// Each request of a [Backlog] reserves a rate: its bytes over the time that it would take alone, after slow start. The
// reservations may exceed a server's rate by serverRateGain, and the measured rate of the link by linkRateGain. So distant
// servers get as many requests as their round trips need. See journal/bulk-downloads.md.
const (
	serverRateGain = 1.5
	linkRateGain   = 3
	// A request on a new connection reserves at least the rate of newConnectionBytes, since its window will grow.
	newConnectionBytes = PieceSize / 2
	// While headers come maxBulkDelay later than their shortest round trip, the link is full. Beyond
	// minConnectionCount requests, only idle connections are then used: more would only lengthen its queue.
	maxBulkDelay       = 10 * time.Millisecond
	minConnectionCount = 32
	// baseRoundTripLifetime is how long the shortest round trip stands, in case the path has changed.
	baseRoundTripLifetime = 10 * time.Second
	// A late response leaves the link's limits if it has less than 1/stalledRateDivisor of its reserved rate.
	stalledRateDivisor = 16
	// initialBulkRate, in bytes a second, is assumed of a link that carries no request of a backlog.
	initialBulkRate = 128 << 20
)

const (
	// BulkReadBytes is the size above which a read uses a backlog, and yields to all others at the servers.
	BulkReadBytes = 64 * PieceSize
	// The link's rate is the peak of an average over bulkRateInterval, which decays over bulkRateLifetime.
	bulkRateInterval = 50 * time.Millisecond
	bulkRateLifetime = 2 * time.Second
	// dispatchDelay is the assumed time between the end of a request and the start of the next.
	dispatchDelay = 5 * time.Millisecond
	// minBulkRequestCount requests may always run, and all together have at most maxBulkBytes.
	minBulkRequestCount = 2
	maxBulkBytes        = 192 * PieceSize
)

// reservation is what one or more requests take of a link.
type reservation struct {
	rate         float64
	byteCount    int64
	requestCount int
}

func (r *reservation) add(other reservation, sign int) {
	r.rate += float64(sign) * other.rate
	r.byteCount += int64(sign) * other.byteCount
	r.requestCount += sign * other.requestCount
}

// bulkAttempt is the reservation of a backlog's request. totals are those of the link that include it.
type bulkAttempt struct {
	reservation
	totals []*reservation
}

// bulkServer is what the backlogs know about a server.
type bulkServer struct {
	reserved reservation
	// baseRoundTrip is the shortest latency since baseRoundTripAt, or 0.
	baseRoundTrip   time.Duration
	baseRoundTripAt time.Time
}

// bulkWindow admits the requests of all backlogs to the reader's link.
type bulkWindow struct {
	// all is the total of the requests that have not stalled, and near that of those inside the reader's region.
	all, near reservation
	// backlogCount backlogs have a running batch.
	backlogCount int

	averageRate, peakRate float64
	updatedAt             time.Time
	// queueDelay is a moving average of the time by which headers exceed their base round trip.
	queueDelay time.Duration
}

// recordLatency takes the time from a request to its header.
func (w *bulkWindow) recordLatency(now time.Time, source *server, latency time.Duration) {
	if latency <= source.baseRoundTrip || now.Sub(source.baseRoundTripAt) > baseRoundTripLifetime {
		source.baseRoundTrip, source.baseRoundTripAt = min(latency, source.predictRoundTrip()), now
	}
	w.queueDelay += (min(latency-source.baseRoundTrip, 4*maxBulkDelay) - w.queueDelay) / 16
}

func (w *bulkWindow) isFull() bool { return w.queueDelay >= maxBulkDelay }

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
	return 2*w.backlogCount*batchCount <= w.all.requestCount && (batchCount == 0 || w.backlogCount > 1)
}

// hasLinkRoom reports whether the link has room for a further request to source. One to the reader's region
// ignores the others, which may need seconds to begin and would leave the link idle meanwhile.
func (s *Scheduler) hasLinkRoom(now time.Time, source *server) bool {
	w := &s.bulk
	reserved, maxBytes := w.all, min(s.link.capacity*maxBacklogTime.Seconds(), maxBulkBytes)
	if s.isNear(source) {
		reserved = w.near
	}
	return reserved.requestCount < minBulkRequestCount || (reserved.rate < linkRateGain*w.predictRate(now) && float64(reserved.byteCount) < maxBytes)
}

func (s *Scheduler) isNear(source *server) bool { return source.region.name == s.Region() }

// predictBulkRate ignores a measured rate below the stated one, which the reader's own requests may have caused. A slow
// server keeps its reservations for longer, and so gets fewer requests anyway.
func (s *server) predictBulkRate(now time.Time) float64 {
	return max(s.computeStatedRate(now), s.predictRate(now))
}

// hasBulkRoom reports whether source and the link have room for a further request. A server at an unknown distance
// gets one, whose handshake measures that: it may be too far to deliver more before the backlog ends.
func (s *Scheduler) hasBulkRoom(now time.Time, source *server) bool {
	hasConnection := len(source.idle) > 0 || !s.bulk.isFull() || s.bulk.all.requestCount < minConnectionCount
	hasRate := source.runningCount < maxIdleCount && source.reserved.rate < serverRateGain*source.predictBulkRate(now)
	return (source.runningCount == 0 || (hasConnection && hasRate && source.region.roundTrip > 0)) && s.hasLinkRoom(now, source)
}

// predictBulkTime returns the time that a request for byteCount takes if source has no other. It uses an open
// connection with windowBytes or, if that is 0, a new one.
func (s *Scheduler) predictBulkTime(now time.Time, source *server, byteCount, windowBytes int64) time.Duration {
	// The measured round trip includes the queue that these requests cause, and would admit more of them.
	unloaded := server{url: source.url, region: source.region, roundTrip: cmp.Or(source.baseRoundTrip, source.roundTrip)}
	total := dispatchDelay + unloaded.predictRoundTrip()
	if windowBytes == 0 {
		total, windowBytes = total+unloaded.predictSetupTime(), s.initialWindowBytes
	}
	return total + max(unloaded.predictSlowStart(byteCount, windowBytes), computeTransferTime(byteCount, source.predictBulkRate(now)))
}

// reserveRate ignores the set-up and the slow start. With their low rate, so many connections would open that their
// windows later overflow the link's buffer.
func (a *Attempt) reserveRate(now time.Time) {
	s, byteCount := a.job.scheduler, a.pendingBytes
	if a.needsConnection {
		byteCount = max(byteCount, newConnectionBytes)
	}
	rate := float64(byteCount) / s.predictBulkTime(now, a.server, byteCount, max(a.windowBytes, byteCount)).Seconds()
	a.bulk = bulkAttempt{reservation{rate, a.pendingBytes, 1}, []*reservation{&s.bulk.all}}
	if s.isNear(a.server) {
		a.bulk.totals = append(a.bulk.totals, &s.bulk.near)
	}
	a.server.reserved.add(a.bulk.reservation, 1)
	for _, total := range a.bulk.totals {
		total.add(a.bulk.reservation, 1)
	}
}

// recordLateness is called at each poll after the attempt's deadline. A server that stalls
// then delays no other, and gets no further request itself.
func (a *Attempt) recordLateness(now time.Time) {
	if !a.hasResponse() || a.measureOwnRate(now)*stalledRateDivisor < a.bulk.rate {
		a.releaseLink()
	}
}

func (a *Attempt) releaseLink() {
	for _, total := range a.bulk.totals {
		total.add(a.bulk.reservation, -1)
	}
	a.bulk.totals = nil
}

// releaseRate is called when the attempt ends.
func (a *Attempt) releaseRate() {
	a.releaseLink()
	a.server.reserved.add(a.bulk.reservation, -1)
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
	isLimited := j.scheduler.isNear(a.server) && a.isLimitedByLink(now) // A distant response is slow on an idle link too.
	return hasSample && !isLimited && !j.hasWaitingBacklog()
}
