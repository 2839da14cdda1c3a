package schedule

import (
	"math"
	"time"
)

const (
	bytesPerMegabit = 125_000
	// defaultServerRate is assumed of a server that has stated neither a link nor a load.
	defaultServerRate = 100 * bytesPerMegabit
	// minFreeShare is the part of its link that a server gives a request even when it is saturated.
	minFreeShare = 1.0 / 16
	// loadLifetime is the time over which a reported load gives way to the prior, half of the link.
	loadLifetime = 4 * time.Second
	// correctionLifetime is the time over which a measured rate gives way to the stated one.
	correctionLifetime = time.Minute
	correctionWeight   = 0.25
	// maxDelayOfOthers lets the reported waits decide between saturated servers.
	maxDelayOfOthers = 500 * time.Millisecond
	// Smaller responses that arrive later go first, so a response takes about waitFactor times its reported wait.
	waitFactor = 2
	// minRateSampleBytes is the smallest response that measures a rate.
	minRateSampleBytes = 128 << 10
)

// server is one entry of the health table.
type server struct {
	url     string
	urlHash uint32
	region  *region
	// linkRate is the stated link in bytes a second, or 0.
	linkRate float64
	// roundTrip follows the shortest recent times from a request to its header. It is 0 until measured.
	roundTrip time.Duration
	// lateAt is the time of the last header that took much longer.
	lateAt time.Time
	// excusedDelay was attributed to the reader, and provenDelay by a [congestionCheck] to the server.
	excusedDelay, provenDelay recentDelay
	idle                      connectionSet
	// runningCount is the number of requests that have not ended.
	runningCount int
	// pendingBytes have been requested and not received. receivedBytes only grows.
	pendingBytes, receivedBytes int64
	respondedAt                 time.Time
	// overdueAt is when a header was last found missing, with no response since its request.
	overdueAt time.Time
	bulkServer
	// No backlog uses the server before cappedUntil.
	cappedUntil time.Time

	// load is the last report, made at loadAt about a response of loadBytes.
	load      Load
	loadAt    time.Time
	loadBytes int64
	refusal   refusal
	// correction is the logarithm of the measured rate over the stated one, as of correctedAt.
	correction  float64
	correctedAt time.Time

	// failure is not nil while the server is down.
	failure error
	// failureCount counts the times that it went down since its last complete response.
	failureCount int
	downSince    time.Time
	// refusedAt is the start of the last request or probe that failed without a timeout or a 503.
	refusedAt time.Time
	// notReadyAt is when it last said that it is starting.
	notReadyAt            time.Time
	isProbing             bool
	probedAt, nextProbeAt time.Time
	// reachedAt is the start of the last probe that succeeded.
	reachedAt time.Time
	// incompleteCount counts the responses in a row that began and did not end, the last at incompleteAt.
	incompleteCount int
	incompleteAt    time.Time
	distrustedUntil time.Time
	// failedAt is the end of its last failed request or probe, and deliveredAt that of its last complete piece.
	failedAt, deliveredAt time.Time
	// refutedAt is when a server that it had reported last delivered a piece.
	refutedAt time.Time
	// unconfirmedUntil is unconfirmedDuration after its last result with [Result.IsUnconfirmed], and behindUntil after that with [Result.IsBehind].
	unconfirmedUntil, behindUntil time.Time
}

// Load is a server's report of its own link.
type Load struct {
	// Wait is the predicted time that the response spends behind others.
	Wait time.Duration
	// FreeRate is the unused part of the link in bytes a second, or 0 if it is unknown.
	FreeRate int64
}

func (s *server) isDown() bool { return s.failure != nil }

// computeFreshness falls from 1 to 0 over lifetime.
func computeFreshness(age, lifetime time.Duration) float64 {
	return max(0, 1-float64(age)/float64(lifetime))
}

// computeStatedRate returns the rate that the server's link and load promise to a new request.
// A report cannot raise it above the link.
func (s *server) computeStatedRate(now time.Time) float64 {
	reported, prior := float64(s.load.FreeRate), s.linkRate/2
	if s.linkRate == 0 {
		prior = defaultServerRate
	} else {
		reported = min(reported, s.linkRate)
	}
	if reported == 0 {
		return prior
	}
	reported = max(reported, 2*prior*minFreeShare)
	return prior + (reported-prior)*computeFreshness(now.Sub(s.loadAt), loadLifetime)
}

func (s *server) computeCorrection(now time.Time) float64 {
	return s.correction * computeFreshness(now.Sub(s.correctedAt), correctionLifetime)
}

func (s *server) predictRate(now time.Time) float64 {
	if s.correction == 0 {
		return s.computeStatedRate(now)
	}
	return s.computeStatedRate(now) * math.Exp(s.computeCorrection(now))
}

// recordRate corrects the stated rate. A sample that the reader's own link or the TCP window limited can only raise it.
func (s *server) recordRate(now time.Time, rate float64, isLowerBound bool) {
	current := s.computeCorrection(now)
	sample := math.Log(max(rate, 1) / s.computeStatedRate(now))
	if isLowerBound && sample < current {
		return
	}
	s.correction, s.correctedAt = current+(sample-current)*correctionWeight, now
	if s.linkRate > 0 {
		s.correction = min(s.correction, math.Ln2)
	}
}

// predictTransferTime returns the time from the header of a new response to its last byte. Servers
// send small responses first, so a reported wait applies in proportion to the size.
func (s *server) predictTransferTime(now time.Time, byteCount int64) time.Duration {
	rate := s.predictRate(now)
	wait := computeTransferTime(s.pendingBytes, rate)
	wait = time.Duration(float64(wait) * min(1, float64(byteCount)/PieceSize))
	if reported := waitFactor*s.load.Wait - now.Sub(s.loadAt); s.load.Wait > 0 && reported > 0 {
		wait = max(wait, time.Duration(float64(reported)*min(1, float64(byteCount)/float64(s.loadBytes))))
	}
	return wait + computeTransferTime(byteCount, rate)
}

// predictDelayOfOthers returns the total time by which byteCount delays the server's other responses.
// On a shared link with utilization u, that is u/(1-u) times their own transfer time.
func (s *server) predictDelayOfOthers(now time.Time, byteCount int64) time.Duration {
	freeRate := s.computeStatedRate(now)
	return min(time.Duration(max(s.linkRate/freeRate-1, 0)*float64(computeTransferTime(byteCount, freeRate))), maxDelayOfOthers)
}
