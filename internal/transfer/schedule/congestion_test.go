package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// runOnSharedLink reads jobCount small files at once over a link that the running responses share equally. A response
// times out after 10 s.
func runOnSharedLink(jobCount, mirrorCount int, bytesPerSecond int64) (failedCount int, elapsed time.Duration) {
	const fileBytes, tick = 5000, 50 * time.Millisecond
	f, mirrors := newFixture(), newMirrors("eu", mirrorCount)
	f.config.StallTimeout = 10 * time.Second
	var jobs []*Job
	for index := range jobCount {
		holders := slices.Concat(mirrors, mirrors)[index%mirrorCount:][:min(mirrorCount, 3)]
		jobs = append(jobs, f.StartJob(f.now, Task{Object: content.ID{1, byte(index), byte(index >> 8)}, ByteCount: fileBytes, Waits: true, Wake: func() {}}, holders))
	}
	var attempts []*Attempt
	for ; len(jobs) > 0 && elapsed < time.Hour; elapsed += tick {
		jobs = slices.DeleteFunc(jobs, func(job *Job) bool {
			step := job.Poll(f.now)
			attempts = append(attempts, step.Start...)
			for _, probe := range step.Probes {
				probe.Finish(f.now, Result{})
			}
			if step.State == Exhausted {
				failedCount++
			}
			if step.State >= Complete {
				job.Close(f.now)
			}
			return step.State >= Complete
		})
		f.advance(tick)
		attempts = slices.DeleteFunc(attempts, func(attempt *Attempt) bool { return attempt.hasEnded })
		for _, attempt := range attempts {
			attempt.RecordConnection(attempt.startedAt, 0)
			attempt.RecordHeader(f.now, Header{})
			byteCount := min(bytesPerSecond/int64(time.Second/tick)/int64(len(attempts)), fileBytes-attempt.receivedBytes)
			if attempt.receivedBytes+byteCount == fileBytes {
				attempt.RecordBytes(f.now, byteCount, fileBytes)
				attempt.Finish(f.now, Result{})
			} else if attempt.RecordBytes(f.now, byteCount, 0); f.now.Sub(attempt.startedAt) > f.config.StallTimeout {
				attempt.Finish(f.now, Result{Outcome: TimedOut, Err: errTest})
			}
		}
	}
	return failedCount + len(jobs), elapsed
}

func TestManySmallReadsCompleteOnASlowLink(t *testing.T) {
	const jobCount, bytesPerSecond, minTime = 1000, 100_000, 50 * time.Second
	for _, mirrorCount := range []int{1, 2, 3, 12, 100} {
		if failedCount, elapsed := runOnSharedLink(jobCount, mirrorCount, bytesPerSecond); failedCount > 0 || elapsed > 2*minTime {
			t.Errorf("mirrorCount=%d: failedCount=%d after %v, expected 0 within %v", mirrorCount, failedCount, elapsed, 2*minTime)
		}
	}
}

func TestTimeoutsBesideFastResponsesSetNoRequestLimit(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 2)
	var silent []*Attempt
	for range 100 {
		_, step := f.startJob(newPieceTask(1), mirrors[:1])
		silent = append(silent, step.Start...)
	}
	f.advance(10 * time.Second)
	f.measure(testRoundTrip, mirrors[1])
	for _, attempt := range silent {
		attempt.Finish(f.now, Result{Outcome: TimedOut, Err: errTest})
	}
	if len(silent) != 100 || f.congestion.requestLimit != 0 {
		t.Errorf("timeoutCount=%d requestLimit=%v, expected 100 and no limit", len(silent), f.congestion.requestLimit)
	}
}

func TestRequestLimitEndsOnAFastLink(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 1)
	f.congestion.requestLimit = minRequestLimit
	for range 4 * maxRequestLimit {
		f.measure(time.Millisecond, mirrors...)
	}
	if f.congestion.requestLimit != 0 {
		t.Errorf("requestLimit=%v, expected none", f.congestion.requestLimit)
	}
}

// occupyRequestLimit has 16 jobs time out at slowMirrors, each of which is the only holder for its jobs, and retry.
func (f *fixture) occupyRequestLimit(t *testing.T, slowMirrors []Mirror) {
	var attempts []*Attempt
	for index := range 16 {
		_, step := f.startJob(newPieceTask(20_000), slowMirrors[index%len(slowMirrors):][:1])
		attempts = append(attempts, step.Start...)
	}
	f.advance(12 * time.Second)
	for _, attempt := range attempts {
		attempt.RecordHeader(f.now, Header{})
		attempt.RecordBytes(f.now, 12_000, 0)
		attempt.Finish(f.now, Result{Outcome: TimedOut, Err: errTest})
	}
	for _, attempt := range attempts {
		attempt.job.Poll(f.now)
	}
	if f.congestion.requestLimit != minRequestLimit || f.congestion.runningCount < minRequestLimit {
		t.Fatalf("congestion=%+v, expected a limit that is fully used", f.congestion)
	}
}

// countStartedJobs starts jobCount jobs, and returns how many send a request to mirrors[0] at once.
func (f *fixture) countStartedJobs(jobCount int, mirrors []Mirror) (startedCount int) {
	for range jobCount {
		if _, step := f.startJob(newPieceTask(2000), mirrors); hasStart(step) && step.Start[0].Mirror.URL == mirrors[0].URL {
			startedCount++
		}
	}
	return startedCount
}

func TestSlowMirrorsBlockNoRequestToOtherOperators(t *testing.T) {
	const jobCount = 50
	for slowCount := 1; slowCount <= 2; slowCount++ {
		f, mirrors := newFixture(), newMirrors("eu", 1+slowCount)
		f.occupyRequestLimit(t, mirrors[1:])
		if actual := f.countStartedJobs(jobCount, mirrors); actual != jobCount {
			t.Errorf("slowCount=%d: startedCount=%d, expected %d", slowCount, actual, jobCount)
		}
	}
}

func TestManySlowMirrorsLeaveOneRequestToAnIdleServer(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 5)
	f.occupyRequestLimit(t, mirrors[1:])
	if actual := f.countStartedJobs(1, mirrors); actual != 1 {
		t.Errorf("startedCount=%d, expected 1", actual)
	}
}
