package schedule

import "time"

// minDownWait is how long a job waits in its last stage for a server that was silent before the job began.
const minDownWait = 2 * time.Second

// tier orders candidates before any prediction does.
type tier int

const (
	preferredTier tier = iota
	verifiedTier
	unverifiedTier
	searchedTier
	distrustedTier
	downTier
)

// candidate is a server that a job may ask.
type candidate struct {
	mirror *Mirror
	server *server
	tier   tier
	// isCache means that the server is asked to fetch the piece if it lacks it. One that isListed is a probable holder.
	isCache, isListed bool
	// isBusy means that its last response was a refusal because of its load.
	isExhausted, isBusy bool
	// runningCount is 0 or 1, or 2 with the job's one second connection to the server, which sets hasSecondConnection.
	runningCount        int
	hasSecondConnection bool
	// hasRetriedTimeout means that a timeout on a reused connection has not counted, and hasRetriedDisconnect that a reset has not.
	hasRetriedTimeout, hasRetriedDisconnect bool
	// congestedTimeoutCount timeouts were attributed to the reader's link.
	congestedTimeoutCount int
	retryAt               time.Time
	err                   error
}

type choice struct {
	candidate *candidate
	tier      tier
	// cost adds the delay of other readers to finishTime.
	finishTime, cost time.Duration
	// isLimited means that the request would wait for the congestion limit.
	isLimited     bool
	isUnconfirmed bool
}

func (c choice) precedes(other choice) bool {
	if other.candidate != nil && c.tier == other.tier && c.isLimited != other.isLimited {
		return other.isLimited
	}
	if other.candidate != nil && c.tier == other.tier && c.isUnconfirmed != other.isUnconfirmed {
		return other.isUnconfirmed
	}
	return other.candidate == nil || c.tier < other.tier || (c.tier == other.tier && c.cost < other.cost)
}

func (j *Job) addCandidates(stage Stage, mirrors []Mirror) {
	listed := make(map[*server]bool, len(j.candidates))
	for _, existing := range j.candidates {
		listed[existing.server] = true
	}
	added := make([]candidate, len(mirrors))
	for index := range mirrors {
		next := &added[index]
		next.mirror, next.server = &mirrors[index], j.scheduler.findServer(&mirrors[index])
		switch {
		case listed[next.server] || j.scheduler.isBlocked(next.mirror) || (stage != Listed && j.leavesToProber(next)):
			continue
		case stage == Searched:
			next.tier = searchedTier
		case next.mirror.URL == j.task.PreferredURL:
			next.tier = preferredTier
		case next.mirror.Verified:
			next.tier = verifiedTier
		default:
			next.tier = unverifiedTier
		}
		listed[next.server], next.isListed = true, stage != Searched
		j.candidates = append(j.candidates, next)
	}
}

// countRemainingBytes returns the size of the response to a new attempt.
func (j *Job) countRemainingBytes() int64 {
	if j.isLookup() {
		return requestBytes
	}
	return j.task.ByteCount - j.verifiedBytes
}

// chooseCandidates returns the two candidates of the best tiers with the lowest cost.
// Those of a search keep their order.
func (j *Job) chooseCandidates(now time.Time) (best, second choice) {
	for _, next := range j.candidates {
		isBlocked := (next.runningCount > 0 && !needsSecondConnection(now, j, next)) || next.isExhausted || now.Before(next.retryAt) || (next.server.isDown() && j.task.Waits)
		// All near servers may be on one side of a partition, so the further ones are listed before one that is behind is asked.
		isBehind := j.isLookup() && now.Before(next.server.behindUntil) && next.tier != preferredTier
		if isBlocked || (isBehind && j.stage == Listed && j.task.CanLocate) || j.isPastDeniedLimit(next) || j.findSearchState(next) != unasked {
			continue
		}
		option := choice{candidate: next, tier: next.tier, isLimited: j.scheduler.congestion.blocksRequest(j, next)}
		if next.server.isDown() {
			option.tier = downTier
		} else if isBehind || now.Before(next.server.distrustedUntil) {
			option.tier = distrustedTier
		}
		if option.tier != searchedTier {
			option.isUnconfirmed = j.isLookup() && now.Before(next.server.unconfirmedUntil)
			option.finishTime = j.predictFinishTime(now, next)
			option.cost = option.finishTime + next.server.predictDelayOfOthers(now, j.countRemainingBytes())/otherReadersDivisor
			option.cost += j.scheduler.link.check.computePenalty(now, j, next.server)
		}
		if option.precedes(best) {
			best, second = option, best
		} else if option.precedes(second) {
			second = option
		}
	}
	return best, second
}

// isPastDeniedLimit reports whether maxDeniedCount excludes next. All the refusals may be from one server's URLs.
func (j *Job) isPastDeniedLimit(next *candidate) bool {
	return j.isLookup() && j.deniedCount >= maxDeniedCount && !j.scheduler.isSeed[next.mirror.URL]
}

// isPending reports whether a candidate that cannot be asked now is worth waiting for.
func (j *Job) isPending(now time.Time, next *candidate) bool {
	source := next.server
	switch {
	case next.isExhausted || j.findSearchState(next) == absent || j.isPastDeniedLimit(next):
		return false
	case !source.isDown():
		return true
	case !source.refusedAt.Before(j.startedAt):
		return false
	case !source.notReadyAt.Before(j.startedAt):
		return now.Sub(j.admittedAt) < maxNotReadyWait
	}
	return now.Sub(source.downSince) < j.scheduler.config.StallTimeout || now.Sub(maxTime(j.admittedAt, j.locatingSince)) < minDownWait
}

// reopenCandidates lets the job ask every exhausted candidate again, other than failed.
func (j *Job) reopenCandidates(failed *candidate) {
	for _, next := range j.candidates {
		next.isExhausted = next == failed
	}
}
