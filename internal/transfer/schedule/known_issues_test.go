package schedule

import (
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/knownissue"
)

func TestKnownIssueSearchLimitHidesADistantHolder(t *testing.T) {
	f, servers := newFixture(), newMirrors("eu", 256)
	isLastServerAsked := func(id byte) (isAsked bool) {
		job := f.startSearch(content.ID{1, id}, servers)
		defer job.Close(f.now)
		for step := job.Poll(f.now); step.State != Exhausted; step = job.Poll(f.now) {
			for _, started := range step.Start {
				isAsked = isAsked || started.Mirror.URL == servers[len(servers)-1].URL
				f.refuse(started, Header{}, Absent)
			}
		}
		return isAsked
	}
	for id := range maxSearchRequestCount / len(servers) {
		if !isLastServerAsked(byte(id)) {
			t.Fatalf("search %d within the limit omits the last server", id)
		}
	}
	isAsked := isLastServerAsked(100)
	knownissue.ExpectFailure(t, isAsked, "isAsked=%t for the holder at rank %d after searches for other files", isAsked, len(servers)-1)
}

func TestKnownIssueThreeSlowOperatorsLimitOtherReads(t *testing.T) {
	const jobCount = 50
	f, mirrors := newFixture(), newMirrors("eu", 4)
	f.occupyRequestLimit(t, mirrors[1:])
	startedCount := f.countStartedJobs(jobCount, mirrors[:1])
	knownissue.ExpectFailure(t, startedCount == jobCount, "startedCount=%d of %d requests to a healthy mirror", startedCount, jobCount)
}
