package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// runOnSharedLink reads jobCount small files at once over a link that the running responses share equally. A response
// times out after 10 s.
func runOnSharedLink(jobCount int, bytesPerSecond int64) (failedCount int, elapsed time.Duration) {
	const fileBytes, tick = 5000, 50 * time.Millisecond
	f, mirrors := newFixture(), newMirrors("eu", 3)
	f.config.StallTimeout = 10 * time.Second
	var jobs []*Job
	for index := range jobCount {
		jobs = append(jobs, f.StartJob(f.now, Task{Object: content.ID{1, byte(index), byte(index >> 8)}, ByteCount: fileBytes, Waits: true, Wake: func() {}}, mirrors))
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
	if failedCount, elapsed := runOnSharedLink(jobCount, bytesPerSecond); failedCount > 0 || elapsed > 2*minTime {
		t.Errorf("failedCount=%d after %v, expected 0 within %v", failedCount, elapsed, 2*minTime)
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
