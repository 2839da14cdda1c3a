package schedule

import (
	"slices"
	"testing"
	"time"
)

// newRegionFixture returns a reader in eu that has had minFallbackAnswerCount answers, with one holder there and two in us.
func newRegionFixture() (*fixture, []Mirror) {
	f, mirrors := newFixture(), slices.Concat(newMirrors("eu", 1), newMirrors("us", 2))
	f.AssumeRoundTrip("us", 90*time.Millisecond)
	f.measure(testRoundTrip, slices.Repeat(mirrors[:1], minFallbackAnswerCount)...)
	return f, mirrors
}

// readAndListProbes returns the probes of one read that the first candidate delivers.
func (f *fixture) readAndListProbes(mirrors []Mirror) []Probe {
	_, step := f.startJob(newPieceTask(1), mirrors)
	f.advance(testRoundTrip)
	f.deliver(step.Start[0])
	return step.Probes
}

func TestFallbackIsProbedOnceInEachInterval(t *testing.T) {
	f, mirrors := newRegionFixture()
	for _, expected := range []bool{true, false} {
		probes := f.readAndListProbes(mirrors)
		if len(probes) != 1 || probes[0].URL != mirrors[1].URL || probes[0].NeedsConnection != expected {
			t.Fatalf("probes=%+v, expected one of %s with NeedsConnection=%t", probes, mirrors[1].URL, expected)
		}
		f.advance(180 * time.Millisecond)
		probes[0].Finish(f.now, Result{})
		if probes := f.readAndListProbes(mirrors); len(probes) > 0 {
			t.Errorf("probes=%+v within the interval, expected none", probes)
		}
		f.advance(fallbackProbeInterval)
	}
}

func TestNewReaderProbesNoFallback(t *testing.T) {
	f, mirrors := newFixture(), slices.Concat(newMirrors("eu", 1), newMirrors("us", 2))
	f.measure(testRoundTrip, mirrors[0])
	if probes := f.readAndListProbes(mirrors); len(probes) > 0 {
		t.Errorf("probes=%+v, expected none", probes)
	}
}

func TestHedgeSkipsAFallbackWhoseProbeTimedOut(t *testing.T) {
	f, mirrors := newRegionFixture()
	probe := f.readAndListProbes(mirrors)[0]
	f.advance(probe.Timeout)
	probe.Finish(f.now, Result{Outcome: TimedOut, Err: errTest})
	job, _ := f.startJob(newPieceTask(1), mirrors)
	f.pollUntil(job, func(step Step) bool {
		if hasStart(step) && step.Start[0].Mirror.URL != mirrors[2].URL {
			t.Errorf("the hedge asks %s, expected %s", step.Start[0].Mirror.URL, mirrors[2].URL)
		}
		return hasStart(step)
	})
}

func TestSlowBodyMovesBeforeItsReadIsLate(t *testing.T) {
	for name, bytesPerInterval := range map[string]int64{"slow connection": 16 << 10, "trickle": 1} {
		f, mirrors := newRegionFixture()
		job, step := f.startJob(newPieceTask(PieceSize), mirrors)
		slow, startedAt := step.Start[0], f.now
		slow.RecordConnection(f.now, 60_000)
		f.advance(testRoundTrip)
		slow.RecordHeader(f.now, Header{})
		for receivedBytes := bytesPerInterval; !hasStart(job.Poll(f.now)) && f.now.Sub(startedAt) < time.Second; receivedBytes += bytesPerInterval {
			f.advance(10 * time.Millisecond)
			slow.RecordBytes(f.now, bytesPerInterval, receivedBytes&^(16<<10-1))
		}
		if elapsed := f.now.Sub(startedAt); elapsed > 150*time.Millisecond {
			t.Errorf("%s: the hedge began after %v, expected at most 150 ms", name, elapsed)
		}
	}
}

func TestOverdrawnBudgetPaysForLateJobsOnAFastLink(t *testing.T) {
	for capacity, expected := range map[float64]bool{100 << 20: true, 100 << 10: false} {
		f, mirrors := newFixture(), newMirrors("eu", 2)
		f.measure(testRoundTrip, mirrors...)
		f.link.capacity, f.link.isMeasured, f.budget.balance = capacity, true, -maxBudgetBytes/2
		job, _ := f.startJob(newPieceTask(PieceSize), mirrors)
		elapsed := f.pollUntil(job, hasStart)
		if actual := elapsed < fullCreditAge; actual != expected || elapsed < fullCreditAge/2 {
			t.Errorf("capacity=%.0f: the hedge began after %v, expected half of %v or more, and isEarlier=%t", capacity, elapsed, fullCreditAge, expected)
		}
	}
}

func TestHedgeInSlowStartOutlastsASlowerResponse(t *testing.T) {
	const groupBytes = 16 << 10
	f, mirrors := newRegionFixture()
	job, step := f.startJob(newPieceTask(PieceSize), mirrors)
	slow, receivedBytes := step.Start[0], int64(0)
	receiveGroup := func() {
		f.advance(30 * time.Millisecond)
		receivedBytes += groupBytes
		slow.RecordBytes(f.now, groupBytes, receivedBytes)
		step = job.Poll(f.now)
	}
	slow.candidate.hasSecondConnection = true // The hedge goes to the other region.
	slow.RecordHeader(f.now, Header{})
	for receiveGroup(); !hasStart(step); receiveGroup() {
		continue
	}
	hedge := step.Start[0]
	hedge.RecordHeader(f.now, Header{})
	hedge.RecordBytes(f.now, groupBytes/2, 0)
	for range 3 {
		if receiveGroup(); slices.Contains(step.Cancel, hedge) {
			t.Fatal("the hedge was cancelled in its first round trip, expected it to continue")
		}
	}
}

func TestSlowResponseIsRepeatedOnceAtItsServer(t *testing.T) {
	const groupBytes = 16 << 10
	for wait, expectedIndexes := range map[time.Duration][]int{0: {0, 1}, 200 * time.Millisecond: {1}} {
		f, mirrors := newRegionFixture()
		mirrors = mirrors[:2]
		f.link.capacity, f.link.isMeasured = 1e9, true
		job, step := f.startJob(newPieceTask(PieceSize), mirrors)
		slow := step.Start[0]
		slow.RecordConnection(f.now, 60_000)
		slow.RecordHeader(f.now, Header{Load: Load{Wait: wait}})
		slow.RecordBytes(f.now, groupBytes, groupBytes)
		for _, index := range expectedIndexes {
			f.pollUntil(job, func(next Step) bool { step = next; return hasStart(step) })
			if !hasStart(step) || step.Start[0].Mirror.URL != mirrors[index].URL || step.Start[0].Offset != groupBytes {
				t.Fatalf("wait=%v: started=%+v, expected a request to %s for the rest", wait, step.Start, mirrors[index].URL)
			}
		}
	}
}
