package schedule

import (
	"fmt"
	"maps"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const (
	// searchLifetime is how long a server that lacked an object is not asked for it again.
	searchLifetime = 10 * time.Second
	// holderLifetime is how long jobs start at the server that a search has found.
	holderLifetime = 30 * time.Second
	// Every search may ask unreservedServerCount servers, which include the next ranks that an upload falls
	// back to. It then reserves a request to every server, and maxSearchRequestCount bounds the unexpired reservations.
	unreservedServerCount = 32
	maxSearchRequestCount = 4096
	// maxSharedSearchCount bounds the searchTable. A further search belongs to one job, and can reserve nothing.
	maxSharedSearchCount = 4096
)

var errTooManySearches = fmt.Errorf("the other servers were not asked: recent searches have sent requestCount=%d", maxSearchRequestCount)

type searchState int

const (
	unasked searchState = iota
	asking
	absent
)

// search is shared by the jobs that ask all servers for one object, so that each server is asked once.
type search struct {
	states map[*server]searchState
	// holder is nil until a server has sent verified bytes.
	holder    *Mirror
	expiresAt time.Time
	// reservedCount is 0 while the search may ask only unreservedServerCount servers.
	reservedCount int
}

type searchTable map[content.ID]*search

// addFoundHolder makes the server that a recent search has found the job's first candidate.
func (j *Job) addFoundHolder(now time.Time) {
	found := j.scheduler.searches[j.task.Object]
	if found != nil && found.holder != nil && now.Before(found.expiresAt) && !j.scheduler.isBlocked(found.holder) {
		j.candidates = append(j.candidates, &candidate{mirror: found.holder, server: j.scheduler.findServer(found.holder), tier: preferredTier})
	}
}

// joinSearch advances the job to its last stage.
func (j *Job) joinSearch(now time.Time, step *Step) {
	s := j.scheduler
	maps.DeleteFunc(s.searches, func(_ content.ID, other *search) bool { return !now.Before(other.expiresAt) })
	j.search = s.searches[j.task.Object]
	// A holder that has failed this job proves that the servers' earlier answers are out of date.
	if j.search == nil || j.hasRejected(j.search.holder) {
		if s.searches == nil {
			s.searches = searchTable{}
		}
		delete(s.searches, j.task.Object)
		j.search = &search{states: map[*server]searchState{}, expiresAt: now.Add(searchLifetime)}
		if len(s.searches) < maxSharedSearchCount {
			s.searches[j.task.Object] = j.search
		} else {
			j.limitError = errTooManySearches
		}
	}
	s.statistics.SearchCount++
	j.advanceStage(now, step)
}

// StartSearchEarly lets a job that waits for the mirrors of stage [Searched] ask known, which it retains.
// The job still waits for [Job.AddMirrors] before it gives up.
func (j *Job) StartSearchEarly(known []Mirror) {
	if j.exemptServers == nil {
		j.addCandidates(Searched, known)
		j.task.Wake()
	}
}

func (j *Job) exemptFirstServers(mirrors []Mirror) {
	j.exemptServers = map[*server]bool{}
	for index := range min(len(mirrors), unreservedServerCount) {
		j.exemptServers[j.scheduler.findServer(&mirrors[index])] = true
	}
}

// hasRejected reports whether holder, which may be nil, was the job's first candidate or is blocked.
func (j *Job) hasRejected(holder *Mirror) bool {
	return holder != nil && (j.scheduler.isBlocked(holder) || (len(j.candidates) > 0 && j.candidates[0].mirror == holder))
}

func (j *Job) findSearchState(target *candidate) searchState {
	if target.tier != searchedTier || (j.search.holder != nil && j.search.holder.URL == target.mirror.URL) {
		return unasked
	}
	state, isKnown := j.search.states[target.server]
	if !isKnown && len(j.search.states) >= unreservedServerCount && !j.exemptServers[target.server] && !j.tryReserveSearch() {
		return absent
	}
	return state
}

// tryReserveSearch reports whether the job's search may ask every server.
func (j *Job) tryReserveSearch() bool {
	if j.search.reservedCount > 0 || j.limitError != nil {
		return j.search.reservedCount > 0
	}
	reservedCount := 0
	for _, other := range j.scheduler.searches {
		if other.holder == nil {
			reservedCount += other.reservedCount
		}
	}
	if reservedCount >= maxSearchRequestCount {
		j.limitError = errTooManySearches
		return false
	}
	j.search.reservedCount = len(j.candidates)
	return true
}

func (j *Job) setSearchState(target *candidate, state searchState) {
	if target.tier == searchedTier {
		j.search.states[target.server] = state
	}
}

// recordFind is called when target has sent verified bytes.
func (j *Job) recordFind(now time.Time, target *candidate) {
	if target.tier == searchedTier && j.search.holder == nil {
		holder := *target.mirror // A copy, which does not retain the list of all servers.
		j.search.holder, j.search.expiresAt = &holder, now.Add(holderLifetime)
	}
}
