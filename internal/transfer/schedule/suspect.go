package schedule

import (
	"hash/crc32"
	"maps"
	"slices"
	"time"
)

const (
	// MaxSuspectCount bounds the suspects in one response.
	MaxSuspectCount = 8
	// suspectLifetime is the age at which a failure expires. Audits have removed most offline servers from the holder map by then.
	suspectLifetime = time.Minute
	// maxReportCount bounds the table of reported failures.
	maxReportCount = 1024
)

// Suspect is a server's report that one of its own requests to another server has failed. It is a hint: a request
// to a suspect is hedged at once, so a false report costs one further request. See journal/suspects.md.
type Suspect struct {
	// URLHash is the CRC-32 of the failed server's URL.
	URLHash uint32
	Age     time.Duration
}

func hashURL(url string) uint32 { return crc32.ChecksumIEEE([]byte(url)) }

// suspectTable holds the failures that this scheduler has seen, and those that servers have reported to it.
type suspectTable struct {
	// failed holds the last servers that have failed a request, oldest first.
	failed []*server
	// reportedAt is the time of the last reported failure, by URL hash.
	reportedAt map[uint32]time.Time
}

func (t *suspectTable) recordFailure(now time.Time, source *server) {
	source.failedAt = now
	t.failed = slices.DeleteFunc(t.failed, func(other *server) bool { return other == source })
	t.failed = append(slices.Delete(t.failed, 0, max(len(t.failed)+1-MaxSuspectCount, 0)), source)
}

func (t *suspectTable) recordReports(now time.Time, suspects []Suspect) {
	for _, suspect := range suspects {
		for maxAge := suspectLifetime; len(t.reportedAt) >= maxReportCount; maxAge /= 4 {
			maps.DeleteFunc(t.reportedAt, func(_ uint32, reportedAt time.Time) bool { return now.Sub(reportedAt) >= maxAge })
		}
		if t.reportedAt == nil {
			t.reportedAt = map[uint32]time.Time{}
		}
		t.reportedAt[suspect.URLHash] = maxTime(t.reportedAt[suspect.URLHash], now.Add(-suspect.Age))
	}
}

// isSuspect reports whether source has failed anyone's request since it last delivered a piece to this scheduler.
func (t *suspectTable) isSuspect(now time.Time, source *server) bool {
	return isFailureCurrent(now, source, maxTime(source.failedAt, t.reportedAt[source.urlHash]))
}

// isReliable reports whether source is healthy and no suspect.
func (t *suspectTable) isReliable(now time.Time, source *server) bool {
	return source.isHealthy(now) && !t.isSuspect(now, source)
}

func isFailureCurrent(now time.Time, source *server, failedAt time.Time) bool {
	return failedAt.After(source.deliveredAt) && now.Sub(failedAt) < suspectLifetime
}

// ListSuspects returns [Header.Suspects] for the responses of the server that owns s. It repeats no other server's report.
func ListSuspects(now time.Time, s *Scheduler) (suspects []Suspect) {
	for _, source := range s.suspects.failed {
		if isFailureCurrent(now, source, source.failedAt) {
			suspects = append(suspects, Suspect{source.urlHash, now.Sub(source.failedAt)})
		}
	}
	return suspects
}

// listConfirmationProbes returns the first probe of each candidate that is down. A stall of a healthy server
// also marks it down, so a silent one becomes a suspect only when that probe fails.
func listConfirmationProbes(now time.Time, job *Job) (probes []Probe) {
	for _, next := range job.candidates {
		if source := next.server; next.isListed && source.isDown() && source.probedAt.Before(source.downSince) {
			probes = job.scheduler.appendProbe(probes, now, source, false)
		}
	}
	return probes
}
