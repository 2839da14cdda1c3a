package schedule

import (
	"slices"
	"testing"
	"time"
)

func TestJobsBeyondTheWindowWaitAndAStalledMirrorDoesNotStopTheQueue(t *testing.T) {
	f, mirrors := newFixtureWithoutSlowStart(), newMirrors("eu", 1)
	f.AssumeRoundTrip("eu", testRoundTrip) // Bytes from a near server count in full.
	var jobs []*Job
	for range f.link.computeWindow() / PieceSize {
		job, _ := f.startJob(newPieceTask(PieceSize), mirrors)
		jobs = append(jobs, job)
	}
	large, largeStep := f.startJob(newPieceTask(PieceSize), mirrors)
	small, smallStep := f.startJob(newPieceTask(100), mirrors)
	if hasStart(largeStep) || hasStart(smallStep) {
		t.Fatal("a job started beyond the window")
	}
	f.advance(maxIdleAdmission)
	jobs[0].Poll(f.now)
	if hasStart(large.Poll(f.now)) || !hasStart(small.Poll(f.now)) {
		t.Error("the share of one stalled job did not go to the small job alone")
	}
	for _, job := range append(jobs, large, small) {
		job.Close(f.now)
	}
	if f.queue.admittedBytes != 0 || len(f.queue.waiting) != 0 || f.servers[mirrors[0].URL].pendingBytes != 0 {
		t.Errorf("admittedBytes=%d waitingCount=%d after every job has ended", f.queue.admittedBytes, len(f.queue.waiting))
	}
}

// countExpiredJobs starts 1,000 jobs a second, each with a 10 s deadline, for 30 s. After stallTime the
// window passes ratePerSecond of them. It returns how many expired while waiting, and while running.
func countExpiredJobs(stallTime time.Duration, ratePerSecond int) (waitingCount, runningCount int) {
	const slotCount = 100
	f, mirrors := newFixture(), newMirrors("eu", 1)
	f.AssumeRoundTrip("eu", testRoundTrip) // Bytes from a near server count in full.
	start, task := f.now, newPieceTask(f.link.computeWindow())
	blocker, _ := f.startJob(task, mirrors)
	task.ByteCount /= slotCount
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

func TestWindowAdmitsMorePiecesFromADistantServer(t *testing.T) {
	for roundTrip, expected := range map[time.Duration]int{testRoundTrip: 4, 2 * nearRoundTrip: 7} {
		f, actual := newFixtureWithoutSlowStart(), 0
		f.AssumeRoundTrip("eu", roundTrip)
		for range 32 {
			_, step := f.startJob(newPieceTask(PieceSize), newMirrors("eu", 1))
			actual += len(step.Start)
		}
		if actual != expected {
			t.Errorf("roundTrip=%v: %d pieces started, expected %d", roundTrip, actual, expected)
		}
	}
}

func TestSlowResponsesDoNotDelayLaterPiecesOnAFastLink(t *testing.T) {
	for capacity, isStartExpected := range map[float64]bool{500e6: true, 1e6: false} {
		f, mirrors := newFixtureWithoutSlowStart(), newMirrors("eu", 1)
		f.AssumeRoundTrip("eu", testRoundTrip)
		f.link.capacity, f.link.isMeasured = capacity, true
		var jobs []*Job
		for range f.link.computeWindow() / PieceSize {
			job, _ := f.startJob(newPieceTask(PieceSize), mirrors)
			jobs = append(jobs, job)
		}
		next, step := f.startJob(newPieceTask(PieceSize), mirrors)
		f.advance(nearRoundTrip)
		for _, job := range jobs {
			job.Poll(f.now)
		}
		if actual := hasStart(next.Poll(f.now)); hasStart(step) || actual != isStartExpected {
			t.Errorf("capacity=%g: started at once=%t and after a round trip=%t, expected false and %t", capacity, hasStart(step), actual, isStartExpected)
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
	f.AssumeRoundTrip("eu", testRoundTrip) // Bytes from a near server count in full.
	blocker, _ := f.startJob(newPieceTask(f.link.computeWindow()), mirrors)
	for range 2 * f.link.computeWindow() / requestBytes {
		f.startJob(newPieceTask(100), mirrors)
	}
	f.advance(5 * time.Second)
	lookup, _ := f.startJob(Task{}, mirrors)
	blocker.Close(f.now)
	if lookup.isQueued() || len(f.queue.waiting) == 0 {
		t.Errorf("isQueued=%t beside waitingCount=%d jobs, expected the lookup to precede the backlog", lookup.isQueued(), len(f.queue.waiting))
	}
}
