package schedule

import (
	"slices"
	"testing"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
)

func TestPiecesAreSplitByRate(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 2)
	mirrors[0].LinkMbit, mirrors[1].LinkMbit = 300, 100
	f.link.isMeasured = true
	counts := map[string]int{}
	for range 16 {
		_, step := f.startJob(newPieceTask(PieceSize), mirrors)
		counts[step.Start[0].Mirror.URL]++
	}
	if actual := counts[mirrors[0].URL]; actual < 11 || actual > 13 {
		t.Errorf("the mirror with three quarters of the rate got %d of 16 pieces", actual)
	}
}

func TestSmallReadGoesToTheNearMirrorAndLargeOneToTheFastMirror(t *testing.T) {
	f, near, far := newFixtureWithoutSlowStart(), newMirrors("eu", 1)[0], newMirrors("us", 1)[0]
	near.LinkMbit = 50
	f.measure(testRoundTrip, near)
	f.measure(90*time.Millisecond, far)
	for byteCount, expected := range map[int64]string{10_000: near.URL, PieceSize: far.URL} {
		job, step := f.startJob(newPieceTask(byteCount), []Mirror{near, far})
		if actual := step.Start[0].Mirror.URL; actual != expected {
			t.Errorf("byteCount=%d went to %s, expected %s", byteCount, actual, expected)
		}
		job.Close(f.now)
	}
}

func TestLoadReportCannotRaiseARateAboveTheLink(t *testing.T) {
	now := time.Unix(1, 0)
	boastful := server{linkRate: 1000, load: Load{FreeRate: 1 << 40}, loadAt: now}
	if actual := boastful.predictRate(now); actual != 1000 {
		t.Errorf("rate=%v, expected the link's 1000", actual)
	}
}

func TestSmallReadKeepsToAConnectedMirror(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("eu", 8)
	f.measure(testRoundTrip, mirrors[5])
	if _, step := f.startJob(newPieceTask(100), mirrors); step.Start[0].Mirror.URL != mirrors[5].URL {
		t.Errorf("the read went to %s, expected %s", step.Start[0].Mirror.URL, mirrors[5].URL)
	}
}

func TestFirstLookupIsSentOnlyOverTheFirstConnection(t *testing.T) {
	f := newFixture()
	_, step := f.startJob(Task{}, slices.Concat(newMirrors("eu", 5), newMirrors("us", 5), newMirrors("oc", 1)))
	index := slices.IndexFunc(step.Start, func(started *Attempt) bool { return started.Mirror.Region == "oc" })
	if len(step.Start) != 2*raceWidth+1 || index < 0 {
		t.Fatalf("the race has %d members, expected %d with every region", len(step.Start), 2*raceWidth+1)
	}
	f.advance(testRoundTrip)
	if !step.Start[index].RecordConnection(f.now, 0) || step.Start[(index+1)%len(step.Start)].RecordConnection(f.now, 0) || f.Region() != "oc" {
		t.Errorf("region=%q, expected that only the first connection is used, and sets the region oc", f.Region())
	}
}

func TestReadersOfARegionAgreeOnTheCachesOfEachPiece(t *testing.T) {
	caches, usedURLs := newMirrors("eu", 20), map[string]bool{}
	for pieceIndex := range int64(30) {
		var urls []string
		for range 2 {
			f, task := newFixture(), newPieceTask(PieceSize)
			task.PieceIndex = pieceIndex
			slices.Reverse(caches)
			f.measure(testRoundTrip, caches[0])
			f.SetCaches(SelectCaches(caches))
			f.SetCopyCount(f.now, task.Object, 1)
			_, step := f.startJob(task, newMirrors("us", 3))
			urls = append(urls, step.Start[0].Mirror.URL)
			if step.Start[0].CopyCount != 1 {
				t.Errorf("copyCount=%d, expected 1", step.Start[0].CopyCount)
			}
		}
		usedURLs[urls[0]] = true
		if urls[0] != urls[1] {
			t.Errorf("pieceIndex=%d went to %q, expected one cache", pieceIndex, urls)
		}
	}
	if len(usedURLs) < 10 {
		t.Errorf("30 pieces used %d of 20 caches, expected at least 10", len(usedURLs))
	}
}

func TestCachesExcludeSlowUnverifiedAndSybilServers(t *testing.T) {
	mirrors := newMirrors("eu", 100)
	for index := 10; index < len(mirrors); index++ {
		mirrors[index].Operator = 10
	}
	mirrors[0].LinkMbit, mirrors[1].Verified = 50, false
	if actual, expected := SelectCaches(mirrors)["eu"], mirrors[2:10+maxCachesPerOperator]; !slices.Equal(actual, expected) {
		t.Errorf("SelectCaches = %v, expected %v", actual, expected)
	}
}

func TestCopyCountFollowsDemand(t *testing.T) {
	var demand Demand
	now := time.Unix(1, 0)
	countCopies := func(id byte, interval time.Duration) (copyCount int) {
		for range 1000 {
			now = now.Add(interval)
			copyCount = demand.RecordRead(now, PieceRead{Object: content.ID{16: id}, ByteCount: PieceSize, Region: "eu"}, 1000)
		}
		return copyCount
	}
	actual := [3]int{countCopies(1, time.Minute), countCopies(2, time.Second), countCopies(3, 10*time.Millisecond)}
	if expected := [3]int{0, 1, 14}; actual != expected {
		t.Errorf("copy counts for a read a minute, a second and 10 ms = %v, expected %v", actual, expected)
	}
}

func TestServerThatMarkedAResponseIsTheLastOfItsTier(t *testing.T) {
	f, near, far := newFixture(), newMirrors("eu", 1)[0], newMirrors("us", 1)[0]
	f.measure(testRoundTrip, near)
	f.measure(10*testRoundTrip, far)
	for index, expected := range []Mirror{near, far, near} {
		job, step := f.startJob(Task{}, []Mirror{near, far})
		if actual := step.Start[0].Mirror.URL; actual != expected.URL {
			t.Errorf("lookup %d asks %s, expected %s", index, actual, expected.URL)
		}
		f.advance(testRoundTrip)
		step.Start[0].Finish(f.now, Result{IsUnconfirmed: expected.URL == near.URL})
		job.Close(f.now)
		f.advance(unconfirmedDuration / 2)
	}
}

func TestServerThatIsBehindGetsPiecesAndOnlyTheLookupsThatNoOtherAnswers(t *testing.T) {
	f, near, far := newFixture(), newMirrors("eu", 1), newMirrors("us", 1)
	f.measure(testRoundTrip, near...)
	f.measure(10*testRoundTrip, far...)
	askLookup := func(others []Mirror) *Attempt {
		job, step := f.startJob(Task{CanLocate: true}, near)
		if step.Locate == Located {
			job.AddMirrors(Located, others)
			step = job.Poll(f.now)
		}
		return step.Start[0]
	}
	refused := askLookup(far)
	refused.Finish(f.now, Result{Outcome: NotReady, IsBehind: true, Err: errTest})
	refused.job.Close(f.now)
	if _, step := f.startJob(newPieceTask(1), near); len(step.Start) != 1 {
		t.Errorf("a piece starts requestCount=%d, expected 1", len(step.Start))
	}
	actual := [3]string{askLookup(far).Mirror.URL, askLookup(nil).Mirror.URL}
	f.advance(unconfirmedDuration)
	actual[2] = askLookup(far).Mirror.URL
	if expected := [3]string{far[0].URL, near[0].URL, near[0].URL}; actual != expected {
		t.Errorf("lookups with another server, without one, and later ask %q, expected %q", actual, expected)
	}
}
