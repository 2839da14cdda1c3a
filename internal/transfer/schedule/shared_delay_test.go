package schedule

import (
	"slices"
	"testing"
	"time"
)

const testSharedDelay = 500 * time.Millisecond

// newDelayedFixture returns a reader in eu, of whose four mirrors there lateCount have just answered testSharedDelay late.
func newDelayedFixture(lateCount int) (*fixture, []Mirror) {
	f, near := newFixtureWithoutSlowStart(), newMirrors("eu", 4)
	f.link.capacity, f.link.isMeasured = 500e6, true
	f.AssumeRoundTrip("us", 90*time.Millisecond)
	f.measure(testRoundTrip, near[0])
	f.measure(testRoundTrip+testSharedDelay, near[:lateCount]...)
	return f, slices.Concat(near, newMirrors("us", 1))
}

func TestDelayOfAllServersMovesNoReadToAnotherRegion(t *testing.T) {
	f, mirrors := newDelayedFixture(sharedDelayServerCount)
	f.measure(testRoundTrip+testSharedDelay, newMirrors("eu", 20)[4:]...)
	if actual := f.Region(); actual != "eu" {
		t.Errorf("Region = %q, expected eu", actual)
	}
	job, step := f.startJob(newPieceTask(PieceSize), mirrors[3:])
	if actual := step.Start[0].Mirror.Region; actual != "eu" {
		t.Errorf("the piece went to region=%s, expected eu", actual)
	}
	if elapsed := f.pollUntil(job, hasStart); elapsed < 2*testSharedDelay || elapsed > 4*testSharedDelay {
		t.Errorf("the hedge began after %v, expected two to four times the delay of %v", elapsed, testSharedDelay)
	}
}

func TestOnlyARecentDelayOfAllServersShrinksTheWindow(t *testing.T) {
	for _, test := range []struct {
		lateCount                  int
		idleTime                   time.Duration
		recentBytes, expectedBytes int64
	}{
		{sharedDelayServerCount, 0, 0, baseWindowBytes},
		{sharedDelayServerCount, 0, 2 * baseWindowBytes, 2 * baseWindowBytes},
		{sharedDelayServerCount - 1, 0, 0, maxWindowBytes},
		{sharedDelayServerCount, 3 * testSharedDelay, 0, maxWindowBytes},
	} {
		f, mirrors := newDelayedFixture(test.lateCount)
		f.advance(test.idleTime)
		f.link.recordBytes(f.now, &server{}, test.recentBytes, 0)
		f.startJob(newPieceTask(1), mirrors[:1])
		if actual := f.link.computeWindow(f.now); actual != test.expectedBytes {
			t.Errorf("%+v: windowBytes=%d", test, actual)
		}
	}
}

func TestLastingDelayBecomesTheRoundTrip(t *testing.T) {
	f, mirrors := newDelayedFixture(sharedDelayServerCount)
	for range 100 {
		f.measure(testRoundTrip+testSharedDelay, mirrors[:4]...)
	}
	if f.link.delay.isCongested() {
		t.Errorf("delay=%v after 200 s on a longer path, expected 0", f.link.delay.value)
	}
}

func TestLateBodiesOfSeveralServersCongestTheReader(t *testing.T) {
	for serverCount, expected := range map[int]bool{1: false, 4: true} {
		f, mirrors := newFixtureWithoutSlowStart(), newMirrors("eu", serverCount)
		readPieces := func(bodyTime time.Duration) {
			for index := range lateShareDivisor {
				_, step := f.startJob(newPieceTask(PieceSize), mirrors[index%serverCount:][:1])
				f.advance(testRoundTrip)
				step.Start[0].RecordHeader(f.now, Header{})
				f.advance(bodyTime)
				f.deliver(step.Start[0])
			}
		}
		f.link.capacity, f.link.isMeasured = 500e6, true
		readPieces(testSharedDelay)
		if actual := f.link.computeWindow(f.now) <= baseWindowBytes; actual != expected {
			t.Errorf("serverCount=%d: window=%d, expected isReduced=%t", serverCount, f.link.computeWindow(f.now), expected)
		}
		if readPieces(10 * time.Millisecond); isCongested(&f.link) {
			t.Errorf("serverCount=%d: lateShare=%.2f after timely bodies, expected no congestion", serverCount, f.link.loss.lateShare)
		}
	}
}
