package schedule

import (
	"slices"
	"time"
)

// A reader's first lookup connects to raceWidth servers of each region, or to twice as many if their
// regions are unknown, and is sent over the first connection that opens. That finds a near server
// in one round trip, and costs the others a handshake.
const (
	raceWidth   = 2
	maxRaceSize = 16
)

// startRace turns the attempts of step into a race, and adds its other members.
func (j *Job) startRace(now time.Time, step *Step) {
	counts := map[*region]int{}
	for _, started := range step.Start {
		counts[started.server.region]++
	}
	for _, index := range j.scheduler.config.Random.Perm(len(j.candidates)) {
		next, width := j.candidates[index], raceWidth
		if next.server.region.name == "" {
			width *= 2
		}
		if next.runningCount == 0 && !next.server.isDown() && counts[next.server.region] < width && len(step.Start) < maxRaceSize {
			counts[next.server.region]++
			j.startAttempt(now, next, step)
		}
	}
	for _, started := range step.Start {
		started.isRacing = true
	}
}

// RecordConnection is called when a new connection is ready for the request. It reports whether
// the request is still needed. segmentBytes is the connection's maximum segment size, or 0 if it is unknown.
func (a *Attempt) RecordConnection(now time.Time, segmentBytes int) bool {
	if a.hasEnded || a.hasResponse() {
		return !a.hasEnded
	}
	j, source := a.job, a.server
	roundTrip := max(now.Sub(a.startedAt)/source.countSetupRoundTrips(), time.Microsecond)
	a.sentAt, a.needsConnection, a.isRacing, a.hasNewConnection = now, false, false, true
	if segmentBytes > 0 {
		j.scheduler.initialWindowBytes = initialSegmentCount * int64(segmentBytes)
	}
	source.idle, a.windowBytes = nil, j.scheduler.initialWindowBytes
	j.scheduler.distances.hasContact = true
	if len(source.region.samples) == 0 {
		source.region.roundTrip = roundTrip
		j.task.Wake() // The response is now due earlier.
	}
	losers := slices.DeleteFunc(slices.Clone(j.running), func(other *Attempt) bool { return !other.isRacing })
	if len(j.running)-len(losers) >= j.neededCount {
		for _, loser := range losers {
			loser.server.region.lowerBound = roundTrip
			loser.cancel(now)
			loser.candidate.retryAt = now
		}
	}
	return true
}
