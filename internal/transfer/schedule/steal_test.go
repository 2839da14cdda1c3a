package schedule

import (
	"testing"
	"time"
)

// startUnevenRead starts a piece at slow, whose header reports wait, and delivers a second piece of the same read from fast.
func startUnevenRead(f *fixture, wait time.Duration) (job *Job, fast Mirror) {
	mirrors := newMirrors("eu", 2)
	f.measure(testRoundTrip, mirrors...)
	f.budget.balance = maxBudgetBytes
	task := newPieceTask(PieceSize)
	task.Read = &Read{ByteCount: 2 * PieceSize}
	job, step := f.startJob(task, mirrors)
	fast = mirrors[0]
	if step.Start[0].Mirror.URL == fast.URL {
		fast = mirrors[1]
	}
	task.PieceIndex++
	_, second := f.startJob(task, []Mirror{fast})
	f.advance(testRoundTrip)
	step.Start[0].RecordHeader(f.now, Header{Load: Load{Wait: wait}})
	f.deliver(second.Start[0])
	return job, fast
}

func TestIdleServerTakesAPieceThatWaitsOnScheduleAtAnother(t *testing.T) {
	f := newFixtureWithoutSlowStart()
	job, fast := startUnevenRead(f, 300*time.Millisecond)
	var started *Attempt
	elapsed := f.pollUntil(job, func(step Step) bool {
		if hasStart(step) {
			started = step.Start[0]
		}
		return started != nil
	})
	if elapsed > minStealAge || started.Mirror.URL != fast.URL {
		t.Fatalf("asked %s after %v, expected %s within %v", started.Mirror.URL, elapsed, fast.URL, minStealAge)
	}
	// A refusal shows that the server is not idle, so only its next delivery permits another steal.
	f.refuse(started, Header{}, Busy)
	if step := job.Poll(f.now); hasStart(step) {
		t.Errorf("asked %s again after its refusal", step.Start[0].Mirror.URL)
	}
}

func TestPieceIsNotStolen(t *testing.T) {
	for name, test := range map[string]struct {
		wait    time.Duration
		prepare func(*fixture)
	}{
		"small gain":       {150 * time.Millisecond, func(*fixture) {}},
		"empty budget":     {time.Second, func(f *fixture) { f.budget.balance = -maxBudgetBytes }},
		"congested reader": {time.Second, func(f *fixture) { f.link.loss.lateShare, f.link.loss.sampledAt = 1, f.now }},
	} {
		f := newFixtureWithoutSlowStart()
		job, _ := startUnevenRead(f, test.wait)
		test.prepare(f)
		f.advance(minStealAge)
		if step := job.Poll(f.now); hasStart(step) {
			t.Errorf("%s: asked %s, expected no request", name, step.Start[0].Mirror.URL)
		}
	}
}
