package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

// runConcurrentSearches searches for 200 objects at once. Only the server at holderIndex, if any, has them.
func runConcurrentSearches(holderIndex int) (requestCount, foundCount int) {
	f, servers := newFixture(), newMirrors("eu", 256)
	var jobs []*Job
	for id := range byte(200) {
		jobs = append(jobs, f.startSearch(content.ID{1, id}, servers))
	}
	for len(jobs) > 0 {
		jobs = slices.DeleteFunc(jobs, func(job *Job) bool {
			step := job.Poll(f.now)
			for _, started := range step.Start {
				requestCount++
				if started.Mirror.Operator == holderIndex {
					foundCount++
					f.deliver(started)
					return true
				}
				f.refuse(started, Header{}, Absent)
			}
			return step.State == Exhausted
		})
	}
	return requestCount, foundCount
}

func TestLostFilesCostFewSearches(t *testing.T) {
	if actual, _ := runConcurrentSearches(-1); actual > 3*maxSearchRequestCount {
		t.Errorf("requestCount=%d for 200 lost objects, expected at most %d", actual, 3*maxSearchRequestCount)
	}
}

func TestConcurrentSearchesFindEveryFileOfARankedServerAndSomeOfTheLast(t *testing.T) {
	for holderIndex, expected := range map[int]int{19: 200, 255: maxSearchRequestCount / 256} {
		if _, actual := runConcurrentSearches(holderIndex); actual < expected {
			t.Errorf("holderIndex=%d: foundCount=%d, expected at least %d", holderIndex, actual, expected)
		}
	}
}

func TestHedgesAreLimitedToOneInTenRequestsAfterABurst(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 2)
	f.config.HedgeDelay = time.Millisecond
	for range 1000 {
		job, step := f.startJob(newPieceTask(1), mirrors)
		f.advance(time.Millisecond)
		job.Poll(f.now)
		f.deliver(step.Start[0])
	}
	if actual, limit := f.Statistics().HedgeCount, int64(initialBudgetBytes/requestBytes+100); actual < 100 || actual > limit {
		t.Errorf("hedgeCount=%d for 1000 late jobs, expected 100 to %d", actual, limit)
	}
}

func TestCancelledJobDoesNotBlockTheQueue(t *testing.T) {
	f, mirrors := newFixtureWithoutSlowStart(), newMirrors("eu", 1)
	jobs := f.startLargeRead(burstBytes/PieceSize+2, mirrors)
	cancelled, next := jobs[len(jobs)-2], jobs[len(jobs)-1]
	f.advance(burstTime)
	cancelled.Close(f.now)
	isStartedEarly := hasStart(next.Poll(f.now))
	if jobs[0].Close(f.now); isStartedEarly || !hasStart(next.Poll(f.now)) {
		t.Error("the job behind a cancelled one must start when the window has room, and not before")
	}
}

func TestSlowAnswerOfTheOnlyServerIsNoOutage(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 1)
	job, step := f.startJob(Task{Waits: true}, mirrors)
	f.advance(5 * time.Second)
	state := job.Poll(f.now).State
	f.deliver(step.Start[0])
	if state == Exhausted || f.IsDown(mirrors[0].URL) {
		t.Errorf("state=%d isDown=%v, expected a wait and then a server that is up", state, f.IsDown(mirrors[0].URL))
	}
}

func TestOnlyAFrequentlyReadPieceIsSpread(t *testing.T) {
	var demand Demand
	now, popular := time.Unix(100, 0), PieceRead{ByteCount: PieceSize, Region: "eu"}
	for id := range byte(255) {
		demand.RecordRead(now, popular, 1000)
		rare := popular
		rare.Object[16] = id + 1
		if actual := demand.RecordRead(now, rare, 1000); actual != 0 {
			t.Fatalf("copyCount=%d for a piece that was read once, expected 0", actual)
		}
	}
	if demand.RecordRead(now, popular, 1000) == 0 || demand.RecordRead(now.Add(5*readCountLifetime), popular, 1000) != 0 {
		t.Error("a popular piece must have caches until it has been idle")
	}
}
