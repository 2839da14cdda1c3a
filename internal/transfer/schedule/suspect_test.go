package schedule

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// newSuspectFixture returns a near and a distant mirror. A third server has just reported the near one.
func newSuspectFixture() (f *fixture, mirrors []Mirror) {
	f, mirrors = newFixture(), slices.Concat(newMirrors("eu", 1), newMirrors("us", 1))
	f.measure(testRoundTrip, mirrors[0])
	f.measure(5*testRoundTrip, mirrors[1])
	f.advance(time.Second)
	reportSuspects(f, Suspect{URLHash: hashURL(mirrors[0].URL)})
	return f, mirrors
}

func reportSuspects(f *fixture, suspects ...Suspect) {
	_, step := f.startJob(newPieceTask(1), newMirrors("eu", 2)[1:])
	f.advance(testRoundTrip)
	step.Start[0].RecordHeader(f.now, Header{Suspects: suspects})
	f.deliver(step.Start[0])
}

func TestFalseReportCostsOneFurtherRequest(t *testing.T) {
	f, mirrors := newSuspectFixture()
	_, step := f.startJob(newPieceTask(100_000), mirrors)
	if len(step.Start) != 2 || step.Start[0].Mirror.URL != mirrors[0].URL {
		t.Fatalf("requestCount=%d, expected the suspect and the distant mirror at once", len(step.Start))
	}
	f.advance(testRoundTrip)
	f.deliver(step.Start[0])
	f.suspects.recordReports(f.now, new(server), []Suspect{{hashURL(mirrors[0].URL), time.Second}})
	if _, step = f.startJob(newPieceTask(100_000), mirrors); len(step.Start) != 1 || step.Start[0].Mirror.URL != mirrors[0].URL {
		t.Errorf("requestCount=%d after a delivery that is later than the reported failure, expected only the near mirror", len(step.Start))
	}
}

func TestRefutedReporterIsIgnored(t *testing.T) {
	f, mirrors := newSuspectFixture()
	reportSuspects(f, Suspect{URLHash: hashURL(mirrors[1].URL)})
	f.measure(testRoundTrip, mirrors[0])
	f.advance(time.Second)
	reportSuspects(f, Suspect{URLHash: hashURL(mirrors[0].URL)})
	for _, mirror := range mirrors {
		if f.suspects.isSuspect(f.now, f.findServer(&mirror)) {
			t.Errorf("url=%s is a suspect, although its reporter has been refuted", mirror.URL)
		}
	}
}

func TestSuspectGetsOneRequestAtATime(t *testing.T) {
	f, mirrors := newSuspectFixture()
	f.startJob(newPieceTask(100_000), mirrors)
	if _, step := f.startJob(newPieceTask(100_000), mirrors); len(step.Start) != 1 || step.Start[0].Mirror.URL != mirrors[1].URL {
		t.Errorf("requestCount=%d, expected only the distant mirror", len(step.Start))
	}
}

func TestReportHasNoEffectAfterItsLifetimeOrWithoutBudget(t *testing.T) {
	for name, change := range map[string]func(*fixture){
		"expired":   func(f *fixture) { f.advance(suspectLifetime) },
		"overdrawn": func(f *fixture) { f.budget.balance = -maxBudgetBytes - PieceSize },
	} {
		f, mirrors := newSuspectFixture()
		change(f)
		if _, step := f.startJob(newPieceTask(100_000), mirrors); len(step.Start) != 1 || step.Start[0].Mirror.URL != mirrors[0].URL {
			t.Errorf("%s: requestCount=%d, expected only the near mirror", name, len(step.Start))
		}
	}
}

func TestServerListsOnlyItsOwnLatestFailures(t *testing.T) {
	f, _ := newSuspectFixture()
	mirrors := newMirrors("asia", MaxSuspectCount+2)
	var expected []Suspect
	for index := range mirrors {
		_, step := f.startJob(newPieceTask(1), mirrors[index:index+1])
		f.refuse(step.Start[0], Header{}, Invalid)
		expected = append(expected, Suspect{hashURL(mirrors[index].URL), testRoundTrip})
	}
	for outcome, header := range map[Outcome]Header{Busy: {}, Absent: {}, Failed: {IsFetching: true}} {
		_, step := f.startJob(newPieceTask(1), newMirrors("oc", 8)[outcome:outcome+1])
		f.refuse(step.Start[0], header, outcome)
	}
	f.measure(testRoundTrip, mirrors[len(mirrors)-1])
	if actual, expected := ListSuspects(f.now, f.Scheduler), expected[2:len(mirrors)-1]; !slices.Equal(actual, expected) {
		t.Errorf("ListSuspects = %v, expected %v", actual, expected)
	}
}

func TestSilentServerIsListedOnlyAfterItsProbeFails(t *testing.T) {
	for outcome, expectedCount := range map[Outcome]int{Delivered: 0, TimedOut: 1} {
		f, mirrors := newFixture(), newMirrors("eu", 2)
		f.measure(testRoundTrip, mirrors...)
		job, _ := f.startJob(newPieceTask(100), mirrors)
		f.pollUntil(job, hasStart)
		f.advance(testRoundTrip)
		f.deliver(job.running[1])
		probes := job.Poll(f.now).Probes
		if suspects := ListSuspects(f.now, f.Scheduler); len(probes) != 1 || len(suspects) != 0 {
			t.Fatalf("probeCount=%d suspects=%v, expected one probe and no suspect", len(probes), suspects)
		}
		probes[0].Finish(f.now, Result{Outcome: outcome, Err: errTest})
		if suspects := ListSuspects(f.now, f.Scheduler); len(suspects) != expectedCount {
			t.Errorf("outcome=%d: suspects=%v, expected %d", outcome, suspects, expectedCount)
		}
	}
}

func TestReportsHaveABound(t *testing.T) {
	f := newFixture()
	for hash := range uint32(10 * maxReportCount) {
		f.suspects.recordReports(f.now, new(server), []Suspect{{URLHash: hash}})
	}
	if len(f.suspects.reports) > maxReportCount {
		t.Errorf("reportCount=%d, expected at most %d", len(f.suspects.reports), maxReportCount)
	}
}

// A relay is the only request of a small read, so no suspect would refute a reporter that has attracted all of them.
func TestCacheThatReportsAllOthersAttractsFewRelays(t *testing.T) {
	const cacheCount, keyCount = 30, 3000
	f, caches := newFixture(), newMirrors("eu", cacheCount)
	for index := range caches {
		caches[index].ID[0], caches[index].Operator, caches[index].LinkMbit = byte(index), index, 500
	}
	f.AssumeRoundTrip("eu", testRoundTrip)
	f.SetCaches(map[string][]Mirror{"eu": caches})
	for _, other := range caches[1:] {
		f.suspects.recordReports(f.now, f.findServer(&caches[0]), []Suspect{{URLHash: hashURL(other.URL)}})
	}
	actual := 0
	for index := range keyCount {
		if relay := f.FindRelay(f.now, content.DescribeBytes(fmt.Append(nil, index)).ID, nil); relay != nil {
			require.Equal(t, "url", relay.URL, caches[0].URL)
			actual++
		}
	}
	if share := keyCount / cacheCount; actual < 2*share || actual > 4*share {
		t.Errorf("relayCount=%d of %d, expected about 3 times its share of %d", actual, keyCount, share)
	}
}
