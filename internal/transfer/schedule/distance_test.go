package schedule

import (
	"testing"
	"time"
)

// answerHeldLookup completes a new reader's first lookup, whose answer waits for holdTime. With isReused, another request has opened its connection.
func answerHeldLookup(f *fixture, mirror Mirror, holdTime time.Duration, isReused bool) {
	const roundTrip = 20 * time.Millisecond
	task := Task{PreferredURL: mirror.URL}
	if isReused {
		task.ServiceTime = time.Second
	}
	_, step := f.startJob(task, []Mirror{mirror})
	f.advance(roundTrip)
	step.Start[0].RecordConnection(f.now, 0)
	if isReused {
		f.deliver(step.Start[0])
		_, step = f.startJob(Task{PreferredURL: mirror.URL}, []Mirror{mirror})
	}
	f.advance(roundTrip + holdTime)
	f.deliver(step.Start[0])
}

func TestHeldFirstAnswerKeepsTheReaderInItsRegion(t *testing.T) {
	for _, isReused := range []bool{false, true} {
		f := newFixture()
		f.AssumeRoundTrip("us", 90*time.Millisecond)
		answerHeldLookup(f, newMirrors("eu", 1)[0], 400*time.Millisecond, isReused)
		if actual := f.Region(); actual != "eu" {
			t.Errorf("isReused=%t: region=%q, expected eu", isReused, actual)
		}
	}
}

func TestHeldFirstAnswerDelaysHedgesOnlyUntilATimelyResponse(t *testing.T) {
	const holdTime = 400 * time.Millisecond
	f, mirrors := newFixture(), newMirrors("eu", 4)
	answerHeldLookup(f, mirrors[0], holdTime, false)
	job, _ := f.startJob(Task{}, mirrors[2:])
	if actual := f.pollUntil(job, hasStart); actual < holdTime {
		t.Errorf("hedgeDelay=%v after the first answer, expected at least holdTime=%v", actual, holdTime)
	}
	job.Close(f.now)
	f.measure(20*time.Millisecond, mirrors[1])
	job, _ = f.startJob(Task{}, mirrors[:2])
	if actual, limit := f.pollUntil(job, hasStart), 60*time.Millisecond; actual > limit {
		t.Errorf("hedgeDelay=%v after a timely response, expected at most %v", actual, limit)
	}
}

func TestProbesCorrectARegionWhoseOnlySampleWasDelayed(t *testing.T) {
	f, near := newFixture(), newMirrors("eu", 8)
	f.measure(300*time.Millisecond, near[0])
	f.measure(90*time.Millisecond, newMirrors("us", minRegionSampleCount)...)
	probes := f.ListRegionProbes(f.now, map[string][]Mirror{"eu": near[1:]})
	f.advance(2 * 20 * time.Millisecond)
	for _, probe := range probes {
		probe.Finish(f.now, Result{})
	}
	if actual := f.Region(); actual != "eu" {
		t.Errorf("region=%q after probeCount=%d, expected eu", actual, len(probes))
	}
}

func TestDelayedFirstHeadersOfFurtherServersKeepTheReaderInItsRegion(t *testing.T) {
	f, near := newFixture(), newMirrors("eu", 12)
	f.measure(90*time.Millisecond, newMirrors("us", 1)...)
	f.measure(testRoundTrip, near[:minRegionSampleCount]...)
	for _, mirror := range near[minRegionSampleCount:] {
		f.measure(150*time.Millisecond, mirror)
		f.measure(testRoundTrip, near[0]) // The delay is too intermittent to count as congestion.
	}
	if actual := f.Region(); actual != "eu" {
		t.Errorf("region=%q, expected eu", actual)
	}
}
