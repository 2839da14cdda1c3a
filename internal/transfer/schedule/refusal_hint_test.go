package schedule

import (
	"testing"
	"time"
)

// pollUntilAsked runs a job whose listed mirrors refuse, and reports whether it asks holder, which only holderStage names.
func (f *fixture) pollUntilAsked(refusals []Result, holderStage Stage) (isAsked bool, elapsed time.Duration) {
	task, listed, holder := newPieceTask(100), newMirrors("eu", len(refusals)), newMirrors("us", 1)
	task.CanLocate, task.Wake = true, func() {}
	job := f.StartJob(f.now, task, listed)
	elapsed = f.pollUntil(job, func(step Step) bool {
		for _, started := range step.Start {
			if started.Mirror.URL == holder[0].URL {
				isAsked = true
				break
			}
			started.RecordHeader(f.now, Header{Load: Load{Wait: 5 * time.Second}})
			started.Finish(f.now, refusals[started.Mirror.Operator])
		}
		if step.Locate == holderStage {
			job.AddMirrors(step.Locate, holder)
		} else if step.Locate != Listed {
			job.AddMirrors(step.Locate, nil)
		}
		return isAsked || step.State == Exhausted
	})
	return isAsked, elapsed
}

func TestTwoRefusingMirrorsDoNotHideAHolder(t *testing.T) {
	busy, absent := Result{Outcome: Busy, RetryAfter: time.Second, Err: errTest}, Result{Outcome: Absent, RetryAfter: 0, Err: errTest}
	rateCap, monthlyCap := Result{Outcome: Capped, RetryAfter: time.Minute, Err: errTest}, Result{Outcome: Capped, RetryAfter: 100 * time.Hour, Err: errTest}
	for name, test := range map[string]struct {
		refusals    []Result
		holderStage Stage
	}{
		"outdated list":  {[]Result{busy, busy, absent, absent, absent, absent, absent}, Located},
		"short list":     {[]Result{busy, busy}, Located},
		"rate caps":      {[]Result{rateCap, rateCap}, Located},
		"used-up months": {[]Result{monthlyCap, monthlyCap}, Searched},
	} {
		isAsked, elapsed := newFixture().pollUntilAsked(test.refusals, test.holderStage)
		if !isAsked || elapsed > 5*time.Second {
			t.Errorf("%s: isAsked=%v after %v, expected a request to the holder within 5 s", name, isAsked, elapsed)
		}
	}
}

func TestReportedWaitDoesNotKeepAReadAtATricklingMirror(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 2)
	mirrors[1].Verified = false
	_, step := f.startJob(newPieceTask(1), mirrors)
	step.Start[0].RecordHeader(f.now, Header{Load: Load{Wait: time.Hour}})
	f.deliver(step.Start[0])
	job, step := f.startJob(newPieceTask(PieceSize), mirrors)
	step.Start[0].RecordHeader(f.now, Header{})
	step.Start[0].RecordBytes(f.now, 16<<10, 16<<10)
	if actual := f.pollUntil(job, hasStart); actual > 10*time.Second {
		t.Errorf("the unverified mirror was asked after %v, expected at most 10 s", actual)
	}
}

// The caller does not poll a job while it writes the job's bytes to a blocked output.
func TestUnpolledJobWhoseResponseBrokeOffLeavesTheWindow(t *testing.T) {
	f := newFixture()
	_, step := f.startJob(newPieceTask(PieceSize), newMirrors("eu", 2))
	step.Start[0].RecordHeader(f.now, Header{})
	step.Start[0].RecordBytes(f.now, PieceSize/4, PieceSize/4)
	step.Start[0].Finish(f.now, Result{Outcome: Failed, Err: errTest})
	if actual := f.queue.small.admittedBytes + f.queue.large.admittedBytes; actual != 0 {
		t.Errorf("admittedBytes=%d, expected 0", actual)
	}
}

func TestOverloadIsCheckedOnceBeforeALongWait(t *testing.T) {
	for hasBegun, expected := range map[bool]time.Duration{false: overloadCheckDelay, true: minStartedReadWait} {
		f, task := newFixture(), newPieceTask(100)
		f.config.BusyTimeout, task.CanLocate, task.Read, task.Wake = 2*time.Minute, true, &Read{hasBegun: hasBegun}, func() {}
		job, start := f.StartJob(f.now, task, nil), f.now
		var checkTimes []time.Duration
		f.pollUntil(job, func(step Step) bool {
			for _, started := range step.Start {
				f.refuse(started, Header{Load: Load{Wait: 5 * time.Second}}, Busy)
			}
			if step.IsOverloadCheck {
				checkTimes = append(checkTimes, f.now.Sub(start))
			}
			if step.Locate != Listed {
				job.AddMirrors(step.Locate, newMirrors("eu", 2))
			}
			return step.State == Exhausted
		})
		if len(checkTimes) != 1 || (checkTimes[0]-expected).Abs() > time.Second {
			t.Errorf("hasBegun=%v: checkTimes=%v, expected one check after %v", hasBegun, checkTimes, expected)
		}
	}
}
