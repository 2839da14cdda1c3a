package schedule

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyASlowStartToAnotherRegionSendsAPieceThroughACache(t *testing.T) {
	local, remote := newMirrors("eu", 2), newMirrors("us", 1)
	for _, test := range []struct {
		// idle holds the TCP windows of the connections to the remote holder.
		idle         connectionSet
		segmentBytes int64
		holders      []Mirror
		expectedURL  string
	}{
		{nil, defaultSegmentBytes, remote, local[0].URL},
		{nil, 60_000, remote, remote[0].URL},
		{connectionSet{initialSegmentCount * 60_000}, 60_000, remote, remote[0].URL},
		{connectionSet{largestWindowBytes}, defaultSegmentBytes, remote, remote[0].URL},
		{nil, defaultSegmentBytes, slices.Concat(remote, local[1:]), local[1].URL},
		{nil, 60_000, slices.Concat(remote, local[1:]), local[1].URL},
	} {
		f := newFixture()
		f.initialWindowBytes, f.findServer(&remote[0]).idle = initialSegmentCount*test.segmentBytes, test.idle
		f.AssumeRoundTrip("eu", testRoundTrip)
		f.AssumeRoundTrip("us", 120*time.Millisecond)
		f.SetCaches(SelectCaches(local[:1]))
		_, step := f.startJob(newPieceTask(PieceSize), test.holders)
		if actual := step.Start[0].Mirror.URL; actual != test.expectedURL {
			t.Errorf("idle=%v holderCount=%d: the piece went to %s, expected %s", test.idle, len(test.holders), actual, test.expectedURL)
		}
	}
}

func TestPieceKeepsToTheConnectionWhoseWindowHasGrown(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 8)
	f.initialWindowBytes = smallestWindowBytes
	f.measure(testRoundTrip, mirrors...)
	urls := map[string]bool{}
	for range 10 {
		_, step := f.startJob(newPieceTask(PieceSize), mirrors)
		urls[step.Start[0].Mirror.URL] = true
		f.advance(testRoundTrip)
		f.deliver(step.Start[0])
	}
	if len(urls) != 1 {
		t.Errorf("consecutive pieces went to %v, expected one mirror", urls)
	}
}

func TestPieceAvoidsABusyLinkThatIsOnlySlightlyFaster(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 2)
	mirrors[0].LinkMbit, mirrors[1].LinkMbit = 2000, 500
	for index, freeRate := range []int64{70e6, 50e6} {
		_, step := f.startJob(newPieceTask(1), mirrors[index:index+1])
		f.advance(testRoundTrip)
		step.Start[0].RecordHeader(f.now, Header{Load: Load{FreeRate: freeRate}})
		f.deliver(step.Start[0])
	}
	_, step := f.startJob(newPieceTask(PieceSize), mirrors)
	if actual := step.Start[0].Mirror.LinkMbit; actual != 500 {
		t.Errorf("the piece went to linkMbit=%d, expected the idle 500", actual)
	}
}

func TestJobsAvoidAServerWhoseHeaderIsOverdueUntilItResponds(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 2)
	f.measure(testRoundTrip, mirrors[0])
	f.measure(5*testRoundTrip, mirrors[1])
	job, first := f.startJob(newPieceTask(100), mirrors)
	f.pollUntil(job, hasStart)
	for _, expected := range []Mirror{mirrors[1], mirrors[0]} {
		if _, step := f.startJob(newPieceTask(100), mirrors); step.Start[0].Mirror.URL != expected.URL {
			t.Errorf("the job asked %s, expected %s", step.Start[0].Mirror.URL, expected.URL)
		}
		f.deliver(first.Start[0])
	}
}

func TestFirstAnswerThatWaitsForACertificateDoesNotMakeItsRegionDistant(t *testing.T) {
	f := newFixture()
	_, step := f.startJob(Task{Waits: true}, newMirrors("eu", 1))
	f.advance(testRoundTrip)
	step.Start[0].RecordConnection(f.now, 0)
	f.advance(200 * time.Millisecond)
	f.deliver(step.Start[0])
	if actual := f.Distances()[0].RoundTrip; actual > 2*testRoundTrip {
		t.Errorf("roundTrip=%v, expected about that of the handshake, %v", actual, testRoundTrip)
	}
}
