package schedule

import (
	"slices"
	"testing"
	"time"
)

func TestHedgesStayWithinTheBudget(t *testing.T) {
	for _, byteCount := range []int64{100, PieceSize} {
		const jobCount = 2000
		f, mirrors := newFixture(), newMirrors("eu", 2)
		f.config.HedgeDelay = time.Millisecond
		for range jobCount {
			job, step := f.startJob(newPieceTask(byteCount), mirrors)
			f.advance(time.Millisecond)
			job.Poll(f.now)
			f.deliver(step.Start[0])
		}
		hedgeCount := f.Statistics().HedgeCount
		wastedBytes := hedgeCount * min(byteCount, maxBytesInTransit)
		if hedgeCount == 0 || wastedBytes > initialBudgetBytes+jobCount*byteCount/25 || hedgeCount > jobCount/7 {
			t.Errorf("byteCount=%d: hedgeCount=%d for %d late jobs, expected some, and at most 4%% of the bytes", byteCount, hedgeCount, jobCount)
		}
	}
}

func TestNewReaderHedgesFewOfItsPieces(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 7)
	var jobs []*Job
	for range 10 {
		job, _ := f.startJob(newPieceTask(PieceSize), mirrors)
		jobs = append(jobs, job)
	}
	for range 100 {
		f.advance(20 * time.Millisecond)
		for _, job := range jobs {
			job.Poll(f.now)
		}
	}
	if actual := f.Statistics().HedgeCount; actual != 1 {
		t.Errorf("hedgeCount=%d after 2 s without a response, expected the 1 that the budget covers", actual)
	}
}

func TestExhaustedHedgeBudgetDoesNotAddUpOverSilentMirrors(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 24)
	f.config.HedgeDelay, f.budget.balance, mirrors[23].Verified = 250*time.Millisecond, -1<<40, false
	job, _ := f.startJob(newPieceTask(5000), mirrors)
	elapsed := f.pollUntil(job, func(step Step) bool {
		return slices.ContainsFunc(step.Start, func(started *Attempt) bool { return !started.Mirror.Verified })
	})
	if elapsed > 10*time.Second {
		t.Errorf("the last of 24 mirrors was asked after %v, expected at most 10 s", elapsed)
	}
}

func TestHedgeDelayFollowsASlowLinkButNotAPause(t *testing.T) {
	const latency = 5 * time.Second
	measureHedgeDelay := func(f *fixture, mirrors []Mirror) time.Duration {
		job, _ := f.startJob(newPieceTask(1), mirrors)
		return f.pollUntil(job, hasStart)
	}
	f, mirrors := newFixture(), newMirrors("eu", 2)
	f.measure(testRoundTrip, mirrors...)
	var paused []*Attempt
	for range 32 {
		_, step := f.startJob(newPieceTask(1), mirrors[:1])
		paused = append(paused, step.Start...)
		f.advance(time.Millisecond)
	}
	f.advance(latency)
	for _, attempt := range paused {
		f.deliver(attempt)
	}
	if actual := measureHedgeDelay(f, mirrors); actual > 100*time.Millisecond {
		t.Errorf("the hedge delay after a pause is %v, expected at most 100 ms", actual)
	}
	f.measure(latency, slices.Repeat(mirrors, 16)...)
	if actual := measureHedgeDelay(f, mirrors); actual < 2*time.Second {
		t.Errorf("the hedge delay after 32 requests of latency=%v is %v, expected at least 2 s", latency, actual)
	}
}

func TestMirrorThatAnswersOtherRequestsIsNotDown(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 1)
	for _, expected := range []bool{false, true} {
		job, _ := f.startJob(newPieceTask(1), mirrors)
		if !expected {
			f.measure(time.Second, mirrors...)
		}
		f.advance(time.Minute)
		job.Poll(f.now)
		if actual := f.IsDown(mirrors[0].URL); actual != expected {
			t.Errorf("isDown=%v, expected %v", actual, expected)
		}
	}
}

func TestMirrorThatIsDownGetsOneProbeAndNoRead(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 2)
	mirrors[1].Verified = false
	_, step := f.startJob(newPieceTask(1), mirrors)
	step.Start[0].Finish(f.now, Result{Outcome: Failed, Err: errTest})
	var probes []Probe
	for range 100 {
		f.advance(time.Second)
		_, step = f.startJob(newPieceTask(1), mirrors)
		probes = append(probes, step.Probes...)
		if step.Start[0].Mirror.Verified {
			t.Fatal("a read went to the mirror that is down")
		}
		f.deliver(step.Start[0])
	}
	if len(probes) != 1 {
		t.Fatalf("probeCount=%d, expected 1", len(probes))
	}
	probes[0].Finish(f.now, Result{})
	_, step = f.startJob(newPieceTask(1), mirrors)
	if !step.Start[0].Mirror.Verified {
		t.Error("the verified mirror got no read after a successful probe")
	}
}

func TestStarvedProcessPostponesHedges(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 2)
	job, step := f.startJob(newPieceTask(1), mirrors)
	f.now = step.WakeAt.Add(time.Second)
	f.RecordTimer(f.now, step.WakeAt)
	if actual := f.pollUntil(job, hasStart); actual != time.Second {
		t.Errorf("the hedge followed a timer lag of 1 s after %v, expected 1 s", actual)
	}
}

func TestOverloadFailsANewReadSoonAndCausesNoSearch(t *testing.T) {
	for hasBegun, expected := range map[bool]time.Duration{false: 3 * time.Second, true: minStartedReadWait} {
		f, task := newFixture(), newPieceTask(PieceSize)
		task.CanLocate, task.Read = true, new(Read)
		if hasBegun {
			task.Read.hasBegun, task.Read.progressAt = true, f.now
		}
		refuseAll := func(step Step) bool {
			for _, started := range step.Start {
				f.refuse(started, Header{Load: Load{Wait: 5 * time.Second}}, Busy)
			}
			return step.State == Exhausted || step.Locate != Listed
		}
		job, step := f.startJob(task, newMirrors("eu", 3))
		refuseAll(step)
		if actual := f.pollUntil(job, refuseAll); (actual - expected).Abs() > 1500*time.Millisecond {
			t.Errorf("hasBegun=%v: the job ended after %v, expected about %v", hasBegun, actual, expected)
		}
	}
}

func TestMirrorThatSendsOnlyHeadersIsAskedLast(t *testing.T) {
	f, mirrors, stallCount := newFixture(), newMirrors("eu", 2), 0
	f.measure(testRoundTrip, mirrors[0])
	f.measure(5*testRoundTrip, mirrors[1])
	for range 20 {
		job, step := f.startJob(newPieceTask(100), mirrors)
		if step.Start[0].Mirror.URL == mirrors[0].URL {
			stallCount++
			step.Start[0].RecordHeader(f.now, Header{})
			f.pollUntil(job, hasStart)
		}
		f.advance(5 * testRoundTrip)
		f.deliver(job.running[len(job.running)-1])
	}
	if stallCount != 2 {
		t.Errorf("stallCount=%d of 20 reads, expected 2", stallCount)
	}
}

func TestUnderOverloadOnlyTheFirstPieceOfANewReadIsRequested(t *testing.T) {
	f, mirrors, task := newFixture(), newMirrors("eu", 2), newPieceTask(PieceSize)
	f.overloadedAt, task.Read = f.now, &Read{ByteCount: 2 * PieceSize}
	_, firstStep := f.startJob(task, mirrors)
	task.PieceIndex = 1
	second, secondStep := f.startJob(task, mirrors)
	if !hasStart(firstStep) || hasStart(secondStep) {
		t.Fatalf("the pieces started %d and %d requests, expected 1 and 0", len(firstStep.Start), len(secondStep.Start))
	}
	f.deliver(firstStep.Start[0])
	if !hasStart(second.Poll(f.now)) {
		t.Error("the second piece was not requested after the first had arrived")
	}
}
