package schedule

import (
	"slices"
	"testing"
	"time"
)

// startLargeRead starts the jobs of a read of pieceCount pieces.
func (f *fixture) startLargeRead(pieceCount int64, mirrors []Mirror) (jobs []*Job) {
	task := newPieceTask(PieceSize)
	task.Read = &Read{ByteCount: pieceCount * PieceSize}
	for task.PieceIndex = range pieceCount {
		job, _ := f.startJob(task, mirrors)
		jobs = append(jobs, job)
	}
	return jobs
}

// pollForAdmissions polls jobs for duration, and returns how many have been admitted.
func (f *fixture) pollForAdmissions(jobs []*Job, duration time.Duration) (admittedCount int) {
	for end := f.now.Add(duration); f.now.Before(end); {
		wakeAt := end
		for _, job := range jobs {
			wakeAt = minTime(wakeAt, job.Poll(f.now).WakeAt)
		}
		f.now = wakeAt
	}
	return len(slices.DeleteFunc(slices.Clone(jobs), (*Job).isQueued))
}

func TestJobsBeyondTheWindowWaitAndAStalledMirrorDoesNotStopTheQueue(t *testing.T) {
	const windowCount = burstBytes / PieceSize
	f, mirrors := newFixtureWithoutSlowStart(), newMirrors("eu", 1)
	jobs := f.startLargeRead(2*windowCount, mirrors)
	if actual := f.pollForAdmissions(jobs, maxIdleAdmission); actual != windowCount {
		t.Fatalf("admittedCount=%d, expected the window's %d", actual, windowCount)
	}
	jobs[0].Poll(f.now)
	if !hasStart(jobs[windowCount].Poll(f.now)) || !jobs[windowCount+1].isQueued() {
		t.Error("the share of one stalled job did not go to the next piece alone")
	}
	for _, job := range jobs {
		job.Close(f.now)
	}
	if f.queue.large.admittedBytes != 0 || len(f.queue.large.waiting) != 0 || f.servers[mirrors[0].URL].pendingBytes != 0 {
		t.Errorf("admittedBytes=%d waitingCount=%d after every job has ended", f.queue.large.admittedBytes, len(f.queue.large.waiting))
	}
}

func TestSmallReadDoesNotWaitBehindAnOldBacklogOfLargeOnes(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 1)
	f.startLargeRead(32, mirrors)
	f.advance(time.Minute)
	for _, task := range []Task{{}, newPieceTask(100), newPieceTask(PieceSize)} {
		if _, step := f.startJob(task, mirrors); !hasStart(step) || len(f.queue.large.waiting) == 0 {
			t.Errorf("byteCount=%d: isStarted=%t beside waitingCount=%d, expected a start beside a backlog", task.ByteCount, hasStart(step), len(f.queue.large.waiting))
		}
	}
}

func TestLargestReadYieldsOnlyOnceAndForALimitedTime(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 1)
	running := f.startLargeRead(burstBytes/PieceSize, mirrors)
	largest := f.startLargeRead(32, mirrors)
	early := f.startLargeRead(2, mirrors)
	f.advance(maxTurnDelay + time.Millisecond)
	last, _ := f.startJob(largest[len(largest)-1].task, mirrors)
	late := f.startLargeRead(2, mirrors)
	jobs := slices.Concat(running, early, largest, []*Job{last}, late)
	for index, expected := range jobs[len(running):] {
		f.advance(burstTime)
		if jobs[index].Close(f.now); expected.isQueued() {
			t.Fatalf("the job at index=%d of the expected order is still queued", index)
		}
	}
}

func TestTimelyHeaderDoesNotAdmitTheBacklogOfACongestedReader(t *testing.T) {
	f, mirrors := newDelayedFixture(sharedDelayServerCount)
	jobs := f.startLargeRead(32, mirrors[:1])
	f.measure(testRoundTrip, mirrors[1])
	if actual, limit := f.pollForAdmissions(jobs, 4*burstTime), baseWindowBytes/PieceSize+1; actual > limit {
		t.Errorf("admittedCount=%d, expected at most %d with a check", actual, limit)
	}
	for _, job := range jobs {
		job.Close(f.now)
	}
	if isCongested(&f.link) {
		t.Error("the reader is still congested after its backlog has ended")
	}
}

// fillWindow starts one job that takes the whole window, for small reads too.
func (f *fixture) fillWindow(mirrors []Mirror) *Job {
	task := newPieceTask(f.link.computeWindow(f.now))
	task.Read = &Read{ByteCount: PieceSize}
	job, _ := f.startJob(task, mirrors)
	return job
}

// countExpiredJobs starts 1,000 jobs a second, each with a 10 s deadline, for 30 s. After stallTime the
// window passes ratePerSecond of them. It returns how many expired while waiting, and while running.
func countExpiredJobs(stallTime time.Duration, ratePerSecond int) (waitingCount, runningCount int) {
	const slotCount = 100
	f, mirrors := newFixture(), newMirrors("eu", 1)
	start, blocker, task := f.now, f.fillWindow(mirrors), newPieceTask(f.link.computeWindow(f.now)/slotCount+1)
	finishTimes := map[*Job]time.Time{blocker: start.Add(stallTime)}
	var waiting []*Job
	for ; f.now.Sub(start) < 45*time.Second; f.advance(10 * time.Millisecond) {
		for index := 0; index < 10 && f.now.Sub(start) < 30*time.Second; index++ {
			task.Deadline, task.Wake = f.now.Add(10*time.Second), func() {}
			waiting = append(waiting, f.StartJob(f.now, task, mirrors))
		}
		for job, finishTime := range finishTimes {
			if !finishTime.After(f.now) {
				delete(finishTimes, job)
				job.Close(f.now)
			}
		}
		waiting = slices.DeleteFunc(waiting, func(job *Job) bool {
			switch {
			case !job.isQueued():
				finishTimes[job] = f.now.Add(slotCount * time.Second / time.Duration(ratePerSecond))
				if finishTimes[job].After(job.task.Deadline) {
					runningCount++
				}
			case job.Poll(f.now).State == Exhausted:
				waitingCount++
				job.Close(f.now)
			default:
				return false
			}
			return true
		})
	}
	return waitingCount, runningCount
}

func TestBacklogThatCanMeetItsDeadlinesLosesNoRead(t *testing.T) {
	t.Parallel()
	if waitingCount, runningCount := countExpiredJobs(6*time.Second, 1500); waitingCount+runningCount != 0 {
		t.Errorf("waitingCount=%d and runningCount=%d jobs expired, expected none", waitingCount, runningCount)
	}
}

func TestOverloadedQueueWastesLittleOnReadsThatExpire(t *testing.T) {
	t.Parallel()
	// Without a refusal, every job from the 20th second on would expire while running.
	if waitingCount, runningCount := countExpiredJobs(0, 500); waitingCount == 0 || runningCount > 200 {
		t.Errorf("waitingCount=%d and runningCount=%d jobs expired, expected at most 200 of the latter", waitingCount, runningCount)
	}
}

func TestLargeReadIsPacedOnAFastLinkAndBoundedOnASlowOne(t *testing.T) {
	const burstCount = burstBytes / PieceSize
	for capacity, expected := range map[float64][3]int{500e6: {burstCount, 2 * burstCount, 64}, PieceSize: {2, 2, 2}} {
		f := newFixtureWithoutSlowStart()
		f.link.capacity, f.link.isMeasured = capacity, true
		jobs := f.startLargeRead(64, newMirrors("eu", 1))
		for index, duration := range []time.Duration{0, burstTime + time.Millisecond, 7 * burstTime} {
			if actual := f.pollForAdmissions(jobs, duration); actual > expected[index]+1 || actual < expected[index]*3/4 {
				t.Errorf("capacity=%g: admittedCount=%d after a further %v without a response, expected about %d", capacity, actual, duration, expected[index])
			}
		}
	}
}

func TestRefusedJobsDoNotDelayTheRefusalOfLaterOnes(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 2)
	f.AssumeRoundTrip("eu", testRoundTrip)
	for index := range 100 {
		job, step := f.startJob(newPieceTask(PieceSize), mirrors)
		if job.isQueued() {
			t.Fatalf("job %d waits behind refused ones", index)
		}
		for ; hasStart(step); step = job.Poll(f.now) {
			f.refuse(step.Start[0], Header{Load: Load{Wait: 2 * time.Second}}, Busy)
		}
	}
}

func TestQueuesAtServersDoNotLowerTheReadersCapacity(t *testing.T) {
	for serverWait, isLowerExpected := range map[time.Duration]bool{0: true, time.Second: false} {
		f, sources := newFixture(), []*server{{}, {}}
		f.link.addStreams(f.now, len(sources))
		for index := range 100 {
			f.advance(10 * time.Millisecond)
			f.link.recordBytes(f.now, sources[index%2], 1000, serverWait)
		}
		if (f.link.capacity < assumedLinkCapacity) != isLowerExpected {
			t.Errorf("serverWait=%v: capacity=%g, expected lower=%t", serverWait, f.link.capacity, isLowerExpected)
		}
	}
}

func TestLookupDoesNotWaitBehindABacklogOfPieces(t *testing.T) {
	f, mirrors := newFixtureWithoutSlowStart(), newMirrors("eu", 1)
	blocker := f.fillWindow(mirrors)
	for range 2 * f.link.computeWindow(f.now) / minShareBytes {
		f.startJob(newPieceTask(100), mirrors)
	}
	f.advance(5 * time.Second)
	lookup, _ := f.startJob(Task{}, mirrors)
	blocker.Close(f.now)
	if lookup.isQueued() || len(f.queue.small.waiting) == 0 {
		t.Errorf("isQueued=%t beside waitingCount=%d jobs, expected the lookup to precede the backlog", lookup.isQueued(), len(f.queue.small.waiting))
	}
}

func TestSmallReadsFromLateServersLeaveNoBacklog(t *testing.T) {
	t.Parallel()
	const readCount, interval, meanLatency = 16_000, time.Second / 800, time.Second
	f, mirrors := newFixture(), newMirrors("eu", 300)
	f.AssumeRoundTrip("eu", testRoundTrip)
	answered := map[int][]*Attempt{}
	for index := range readCount {
		f.advance(interval)
		for _, attempt := range answered[index] {
			f.deliver(attempt)
		}
		_, step := f.startJob(newPieceTask(3000), mirrors[index%len(mirrors):][:1])
		if !hasStart(step) {
			t.Fatalf("read %d waits beside admittedBytes=%d, windowBytes=%d", index, f.queue.small.admittedBytes, f.link.computeWindow(f.now))
		}
		answerIndex := index + 1 + int(f.config.Random.ExpFloat64()*float64(meanLatency/interval))
		answered[answerIndex] = append(answered[answerIndex], step.Start[0])
	}
}
