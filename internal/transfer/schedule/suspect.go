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
	// reports holds the last reported failure, by URL hash.
	reports map[uint32]failureReport
}

type failureReport struct {
	reporter *server
	failedAt time.Time
}

// isRefuted reports whether a report of reporter has recently proved false. All its reports are then ignored.
func isRefuted(now time.Time, reporter *server) bool {
	return now.Sub(reporter.refutedAt) < suspectLifetime
}

func (t *suspectTable) recordFailure(now time.Time, source *server) {
	source.failedAt = now
	t.failed = slices.DeleteFunc(t.failed, func(other *server) bool { return other == source })
	t.failed = append(slices.Delete(t.failed, 0, max(len(t.failed)+1-MaxSuspectCount, 0)), source)
}

func (t *suspectTable) recordReports(now time.Time, reporter *server, suspects []Suspect) {
	if isRefuted(now, reporter) {
		return
	}
	for _, suspect := range suspects {
		for maxAge := suspectLifetime; len(t.reports) >= maxReportCount; maxAge /= 4 {
			maps.DeleteFunc(t.reports, func(_ uint32, report failureReport) bool { return now.Sub(report.failedAt) >= maxAge })
		}
		if t.reports == nil {
			t.reports = map[uint32]failureReport{}
		}
		if failedAt := now.Add(-suspect.Age); failedAt.After(t.findReportedTime(now, suspect.URLHash)) {
			t.reports[suspect.URLHash] = failureReport{reporter, failedAt}
		}
	}
}

// findReportedTime returns the time of the reported failure, or the zero time.
func (t *suspectTable) findReportedTime(now time.Time, urlHash uint32) time.Time {
	if report, ok := t.reports[urlHash]; ok && !isRefuted(now, report.reporter) {
		return report.failedAt
	}
	return time.Time{}
}

// recordDelivery takes a complete piece from source.
func (t *suspectTable) recordDelivery(now time.Time, source *server) {
	if isFailureCurrent(now, source, t.findReportedTime(now, source.urlHash)) {
		t.reports[source.urlHash].reporter.refutedAt = now
	}
	source.deliveredAt = now
}

// isSuspect reports whether source has failed anyone's request since it last delivered a piece to this scheduler.
func (t *suspectTable) isSuspect(now time.Time, source *server) bool {
	return isFailureCurrent(now, source, maxTime(source.failedAt, t.findReportedTime(now, source.urlHash)))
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
