package schedule

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

const testRoundTrip = 20 * time.Millisecond

var errTest = errors.New("test failure")

// fixture is a scheduler with a clock.
type fixture struct {
	*Scheduler
	now time.Time
}

func newFixture() *fixture {
	return &fixture{New(Config{StallTimeout: time.Hour, BusyTimeout: 3 * time.Second, Random: rand.New(rand.NewPCG(1, 1))}), time.Unix(1e9, 0)}
}

// newFixtureWithoutSlowStart starts every connection at the largest TCP window.
func newFixtureWithoutSlowStart() *fixture {
	f := newFixture()
	f.initialWindowBytes = largestWindowBytes
	return f
}

func newMirrors(name string, count int) (mirrors []Mirror) {
	for index := range count {
		mirrors = append(mirrors, Mirror{ID: [32]byte{name[0], byte(index)}, Operator: index, URL: fmt.Sprint("http://", name, index), Verified: true, Region: name, LinkMbit: 1000})
	}
	return mirrors
}

func newPieceTask(byteCount int64) Task {
	return Task{Object: content.ID{1}, ByteCount: byteCount, Waits: true}
}

func (f *fixture) advance(duration time.Duration) { f.now = f.now.Add(duration) }

func (f *fixture) startJob(task Task, mirrors []Mirror) (*Job, Step) {
	task.Wake = func() {}
	job := f.StartJob(f.now, task, mirrors)
	return job, job.Poll(f.now)
}

func (f *fixture) deliver(attempt *Attempt) {
	byteCount := attempt.job.task.ByteCount - attempt.Offset
	attempt.RecordHeader(f.now, Header{})
	attempt.RecordBytes(f.now, byteCount, byteCount)
	attempt.Finish(f.now, Result{})
	attempt.job.Close(f.now)
}

func (f *fixture) refuse(attempt *Attempt, header Header, outcome Outcome) {
	attempt.RecordHeader(f.now, header)
	attempt.Finish(f.now, Result{Outcome: outcome, RetryAfter: time.Second, Err: errTest})
}

// measure reads one byte from each mirror, with the given latency.
func (f *fixture) measure(latency time.Duration, mirrors ...Mirror) {
	for _, mirror := range mirrors {
		_, step := f.startJob(newPieceTask(1), []Mirror{mirror})
		f.advance(latency)
		f.deliver(step.Start[0])
	}
}

// pollUntil polls job at each of its times until isFinal accepts a step, and returns the time that passed, at most an hour.
func (f *fixture) pollUntil(job *Job, isFinal func(Step) bool) time.Duration {
	start := f.now
	for step := job.Poll(f.now); !isFinal(step) && f.now.Sub(start) < time.Hour; step = job.Poll(f.now) {
		f.now = step.WakeAt
	}
	return f.now.Sub(start)
}

func hasStart(step Step) bool { return len(step.Start) > 0 }
