package schedule

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	// A new TCP connection sends initialSegmentCount segments in its first round trip.
	initialSegmentCount = 10
	defaultSegmentBytes = 1448
	// smallestWindowBytes is assumed until a connection has told its segment size.
	smallestWindowBytes = initialSegmentCount * defaultSegmentBytes
	// largestWindowBytes is the reader's receive buffer.
	largestWindowBytes = 2 * PieceSize
	maxIdleCount       = 64
	// The header and the ends of the server's writes leave a first window about fullSegmentCount segments of bytes.
	fullSegmentCount = 7
	// A further connection and request pay from minSplitRoundTrip and minPartBytes.
	minSplitRoundTrip = 60 * time.Millisecond
	minPartBytes      = 128 << 10
	maxPartCount      = 4
	// Beside maxSplitCount requests, the server's link limits a further one.
	maxSplitCount = 8
)

// connectionSet estimates the TCP window of each idle connection to one server, in ascending order.
type connectionSet []int64

// takeBest removes the connection with the largest window, as the reader's pool does.
func (c *connectionSet) takeBest() { *c = (*c)[:max(len(*c)-1, 0)] }

// addUsed adds a connection that had windowBytes before it carried byteCount. A window grows by the
// acknowledged bytes, as long as they fill half of it.
func (c *connectionSet) addUsed(windowBytes, byteCount int64) {
	windowBytes = max(windowBytes, min(windowBytes+byteCount, 2*byteCount, largestWindowBytes))
	if index, _ := slices.BinarySearch(*c, windowBytes); len(*c) < maxIdleCount {
		*c = slices.Insert(*c, index, windowBytes)
	}
}

// predictWindow returns the TCP window of the next request to target.
func (s *Scheduler) predictWindow(target *server) int64 {
	if len(target.idle) == 0 {
		return s.initialWindowBytes
	}
	return target.idle[len(target.idle)-1]
}

// countParts returns [Attempt.PartCount] for the next request of job to source. Each doubling saves a round trip of slow start.
// On a link that needs a round trip for those bytes anyway, the parts would only compete. See journal/distant-holders.md.
func countParts(job *Job, source *server) int {
	s, byteCount, roundTrip := job.scheduler, job.countRemainingBytes(), cmp.Or(source.roundTrip, source.region.roundTrip)
	isAllowed := job.task.MaySplit && job.task.batch == nil && job.task.PreferredURL != source.url && source.runningCount < maxSplitCount
	isLinkFast := s.link.isMeasured && !isCongested(&s.link) && computeTransferTime(byteCount, s.link.capacity) < roundTrip
	if !isAllowed || !isLinkFast || len(source.idle) > 0 || roundTrip < minSplitRoundTrip {
		return 1
	}
	partBytes := max(s.initialWindowBytes*fullSegmentCount/initialSegmentCount, minPartBytes)
	return int(min((byteCount+partBytes-1)/partBytes, maxPartCount))
}

// countSetupRoundTrips returns the round trips before a new connection can carry a request.
func (s *server) countSetupRoundTrips() time.Duration {
	if strings.HasPrefix(s.url, "https:") {
		return 2
	}
	return 1
}

func (s *server) predictSetupTime() time.Duration {
	return s.countSetupRoundTrips() * s.predictRoundTrip()
}

// predictSlowStart returns the time in which a window that doubles from initialBytes passes byteCount.
func (s *server) predictSlowStart(byteCount, initialBytes int64) time.Duration {
	return time.Duration(float64(s.predictRoundTrip()) * math.Log2(1+float64(byteCount)/float64(initialBytes)))
}
