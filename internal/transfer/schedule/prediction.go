package schedule

import "time"

const (
	// tieBreakShare is the random part of a prediction, so that readers do not all choose one server.
	tieBreakShare = 0.1
	// A reader's own time counts otherReadersDivisor times as much as that of other readers.
	otherReadersDivisor = 2
	// cacheWindowBytes is the least TCP window that is assumed of a reported cache.
	cacheWindowBytes = PieceSize / 2
	// A fetch counts fetchCostFactor times its best case: its bytes load a second link, and the cache may find its holder busy too.
	fetchCostFactor = 2
	// A cache is assumed to have half of the files up to maxRelayedBytes, since a wrong guess wastes few bytes.
	maxRelayedBytes = PieceSize / 2
)

// predictFinishTime returns the time that target needs for the remaining bytes: set-up, round trip, any fetch, and transfer.
func (j *Job) predictFinishTime(now time.Time, target *candidate) time.Duration {
	s, source := j.scheduler, target.server
	var total time.Duration
	windowBytes := s.predictWindow(source)
	if target.isCache && j.copyCount > 0 {
		// A connection to a reported cache serves later pieces too, and its cost would keep the reader at the holder.
		windowBytes = max(windowBytes, cacheWindowBytes)
	} else if len(source.idle) == 0 {
		total = source.predictSetupTime()
	}
	if target.isCache && j.copyCount == 0 && !target.isListed {
		total += j.predictFetchTime(now, source) + source.predictDelayOfOthers(now, j.countRemainingBytes())
	}
	if isOverdue(now, source) || (source.runningCount > 0 && s.suspects.isSuspect(now, source)) {
		total += minUnresponsiveTime
	}
	total += j.predictRequestTime(now, source, windowBytes)
	return time.Duration(float64(total) * (1 + tieBreakShare*s.config.Random.Float64()))
}

// predictRequestTime returns the time that source needs for the remaining bytes over an open connection.
func (j *Job) predictRequestTime(now time.Time, source *server, windowBytes int64) time.Duration {
	byteCount := j.countRemainingBytes()
	return source.predictRoundTrip() + max(source.predictTransferTime(now, byteCount), source.predictSlowStart(byteCount, windowBytes))
}

// predictFetchTime returns the expected time in which cache gets the bytes from the best holder of
// another region, over a connection that other readers' fetches have opened. A detour to a holder of its own region would only load a second link there.
func (j *Job) predictFetchTime(now time.Time, cache *server) time.Duration {
	fetchTime := maxUncheckedTime
	for _, next := range j.candidates {
		if holder := next.server; next.isListed && !next.isExhausted && j.scheduler.suspects.isReliable(now, holder) && holder.region != cache.region {
			fetchTime = min(fetchTime, j.predictRequestTime(now, holder, largestWindowBytes))
		}
	}
	if j.task.Read.ByteCount <= maxRelayedBytes {
		return fetchCostFactor * fetchTime / 2
	}
	return fetchCostFactor * fetchTime
}
