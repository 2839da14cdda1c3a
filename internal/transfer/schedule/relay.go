package schedule

import (
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// assumedRelayBytes stands for the size of a file, which only its lookup reveals.
	assumedRelayBytes = PieceSize / 2
	// A reader has a backlog once a small read has waited for minBacklogDelay.
	minBacklogDelay = 100 * time.Millisecond
	// A relay ranks behind at most maxSkippedSuspectCount suspects, or one cache could report all others and attract every read.
	maxSkippedSuspectCount = 2
	// At least minHintSourceCount caches share the tables of shard hints, since each builds few at once.
	minHintSourceCount = 4
)

// cacheTimeFactors multiply the predictions of the best-ranked caches. The first may have to fetch the file.
// The second is for a first that is far slower, as one that trickles is: otherwise readers would fill both.
var cacheTimeFactors = [...]time.Duration{2, 16}

// FindRelay returns the server of the reader's region that is predicted to send a small file first, or nil. That is
// one of likelyHolders, or a usable cache that ranks first for key. A distant server would delay a large file's lookup.
//
// A reader with a backlog gets nil, since relayed bytes arrive before their job is admitted.
func (s *Scheduler) FindRelay(now time.Time, key content.ID, likelyHolders []Mirror) *Mirror {
	return s.selectRelay(now, key, s.spreads.caches[s.Region()], likelyHolders)
}

// FindHintSource is [Scheduler.FindRelay] among the fastest quarter of the caches and those that are as fast. All readers
// of a region ask one source for a table of shard hints, which takes a slower link several seconds if they start together.
func (s *Scheduler) FindHintSource(now time.Time, key content.ID) *Mirror {
	caches := s.spreads.caches[s.Region()]
	count := min(max(len(caches)/4, minHintSourceCount), len(caches))
	for count < len(caches) && caches[count].LinkMbit == caches[count-1].LinkMbit {
		count++
	}
	return s.selectRelay(now, key, caches[:count], nil)
}

func (s *Scheduler) selectRelay(now time.Time, key content.ID, caches, likelyHolders []Mirror) (best *Mirror) {
	if waiting := s.queue.small.waiting; len(waiting) > 0 && now.Sub(waiting[0].startedAt) > minBacklogDelay {
		return nil
	}
	isUsable := func(mirror *Mirror) bool {
		return mirror.Verified && !s.isBlocked(mirror) && s.suspects.isReliable(now, s.findServer(mirror))
	}
	bestTime, region := never, s.Region()
	factors, suspectCount := cacheTimeFactors[:], 0
	for cache := range RankCaches(caches, key, 0) {
		if !isUsable(cache) {
			if source := s.findServer(cache); source.isHealthy(now) && s.suspects.isSuspect(now, source) {
				suspectCount++
			}
			if suspectCount > maxSkippedSuspectCount {
				break
			}
			continue
		}
		if relayTime := factors[0] * min(predictRelayTime(now, s, s.findServer(cache)), maxUncheckedTime); relayTime < bestTime {
			best, bestTime = cache, relayTime
		}
		if factors = factors[1:]; len(factors) == 0 {
			break
		}
	}
	for index := range likelyHolders {
		if holder := &likelyHolders[index]; holder.Region == region && isUsable(holder) {
			if relayTime := predictRelayTime(now, s, s.findServer(holder)); relayTime < bestTime {
				best, bestTime = holder, relayTime
			}
		}
	}
	return best
}

func predictRelayTime(now time.Time, s *Scheduler, source *server) time.Duration {
	total := source.predictRoundTrip() + max(source.predictTransferTime(now, assumedRelayBytes), source.predictSlowStart(assumedRelayBytes, s.predictWindow(source)))
	if len(source.idle) == 0 {
		total += source.predictSetupTime()
	}
	return time.Duration(float64(total) * (1 + tieBreakShare*s.config.Random.Float64()))
}
