package schedule

import (
	"testing"
	"time"
)

// startBatches starts the job of every batch for which there is room, and returns their requests by URL.
func (f *fixture) startBatches(backlog *Backlog[int], mirrors []Mirror) (attempts map[string][]*Attempt, batches []*Batch[int]) {
	attempts = map[string][]*Attempt{}
	for batch := backlog.Take(f.now); batch != nil; batch = backlog.Take(f.now) {
		task := newPieceTask(batch.Parts[0].ByteCount)
		task.Read = new(Read)
		batch.AssignTask(f.now, &task)
		_, step := f.startJob(task, mirrors)
		started := step.Start[0]
		attempts[started.Mirror.URL], batches = append(attempts[started.Mirror.URL], started), append(batches, batch)
	}
	return attempts, batches
}

func addPieces(backlog *Backlog[int], count int, mirrors []Mirror) {
	for range count {
		backlog.Add(&Part[int]{ByteCount: PieceSize}, mirrors)
	}
}

// newNearAndFarFixture has a fast link, a slow server of its own region, and a fast one at 200 ms.
func newNearAndFarFixture() (*fixture, []Mirror) {
	f, mirrors := newFixture(), append(newMirrors("near", 1), newMirrors("far", 1)...)
	mirrors[0].LinkMbit = 500
	f.measure(testRoundTrip, mirrors[0])
	f.measure(200*time.Millisecond, mirrors[1])
	f.link.capacity, f.bulk.peakRate, f.bulk.updatedAt = 200<<20, 200<<20, f.now
	return f, mirrors
}

func TestDistantHolderGetsPiecesOnlyIfItEndsBeforeTheBacklog(t *testing.T) {
	for pieceCount, isFarUsed := range map[int]bool{30: false, 1000: true} {
		f, mirrors := newNearAndFarFixture()
		backlog := NewBacklog[int](f.Scheduler)
		addPieces(backlog, pieceCount, mirrors)
		attempts, _ := f.startBatches(backlog, mirrors)
		nearCount, farCount := len(attempts[mirrors[0].URL]), len(attempts[mirrors[1].URL])
		if nearCount < 2 || nearCount > 20 || (farCount > nearCount) != isFarUsed || (farCount > 0) != isFarUsed {
			t.Errorf("pieceCount=%d: nearCount=%d farCount=%d, expected 2 to 20 near ones, and isFarUsed=%v with more", pieceCount, nearCount, farCount, isFarUsed)
		}
	}
}

func TestDistantHolderLeavesTheNextPiecesToTheRegion(t *testing.T) {
	f, mirrors := newNearAndFarFixture()
	backlog := NewBacklog[int](f.Scheduler)
	addPieces(backlog, 1000, mirrors)
	attempts, batches := f.startBatches(backlog, mirrors)
	if len(attempts[mirrors[1].URL]) == 0 {
		t.Fatal("the distant holder has no request")
	}
	for _, batch := range batches {
		isFar, pieceIndex := batch.holder.mirror.URL == mirrors[1].URL, batch.Parts[0].position/PieceSize
		if isFar != (pieceIndex >= 100) {
			t.Errorf("pieceIndex=%d has isFar=%v, expected the distant holder exactly for those that a reader needs after its slow start", pieceIndex, isFar)
		}
	}
}

func TestHolderAtAnUnknownDistanceGetsOneRequestUntilItsHandshake(t *testing.T) {
	f, mirrors := newFixture(), append(newMirrors("near", 1), newMirrors("far", 1)...)
	f.measure(testRoundTrip, mirrors[0])
	f.link.capacity, f.bulk.peakRate, f.bulk.updatedAt = 200<<20, 200<<20, f.now
	backlog := NewBacklog[int](f.Scheduler)
	addPieces(backlog, 1000, mirrors)
	attempts, _ := f.startBatches(backlog, mirrors)
	if actual := len(attempts[mirrors[1].URL]); actual != 1 {
		t.Fatalf("requestCount=%d before the handshake, expected 1", actual)
	}
	f.advance(90 * time.Millisecond)
	attempts[mirrors[1].URL][0].RecordConnection(f.now, 0)
	if attempts, _ = f.startBatches(backlog, mirrors); len(attempts[mirrors[1].URL]) < 10 {
		t.Errorf("requestCount=%d after the handshake, expected at least 10", len(attempts[mirrors[1].URL]))
	}
}

func TestPopularPieceUsesACacheOnlyIfOtherReadersCauseTheWait(t *testing.T) {
	for wait, mayUseCache := range map[time.Duration]bool{minCachedWait: false, 4 * minCachedWait: true} {
		f, mirrors := newNearAndFarFixture()
		backlog := NewBacklog[int](f.Scheduler)
		addPieces(backlog, 30, mirrors[:1])
		_, batches := f.startBatches(backlog, mirrors[:1])
		task := newPieceTask(PieceSize)
		f.SetCopyCount(f.now, task.Object, 4)
		batches[0].holder.server.load.Wait = wait
		if batches[0].AssignTask(f.now, &task); (task.PreferredURL == "") != mayUseCache {
			t.Errorf("wait=%v: preferredURL=%q, expected mayUseCache=%v", wait, task.PreferredURL, mayUseCache)
		}
	}
}

func TestSlowLinkBoundsTheRequestsOfABacklog(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("near", 7)
	f.link.capacity = 100_000
	backlog := NewBacklog[int](f.Scheduler)
	addPieces(backlog, 100, mirrors)
	if _, batches := f.startBatches(backlog, mirrors); len(batches) != minBulkRequestCount {
		t.Errorf("requestCount=%d on a link of 100 kB/s, expected %d", len(batches), minBulkRequestCount)
	}
}

func TestUnusedHolderRetainsNoFinishedPart(t *testing.T) {
	f, mirrors := newNearAndFarFixture()
	backlog := NewBacklog[int](f.Scheduler)
	for range 100 {
		addPieces(backlog, 1, mirrors)
		attempts, batches := f.startBatches(backlog, mirrors)
		f.deliver(attempts[mirrors[0].URL][0])
		batches[0].Close()
	}
	if actual := len(backlog.byURL[mirrors[1].URL].parts); actual > 1 {
		t.Errorf("the distant holder lists partCount=%d, expected at most the last one", actual)
	}
}

func TestSlowResponseIsHedgedOnlyOnceNoPartWaits(t *testing.T) {
	f, mirrors := newFixtureWithoutSlowStart(), newMirrors("near", 2)
	f.measure(testRoundTrip, mirrors...)
	backlog := NewBacklog[int](f.Scheduler)
	addPieces(backlog, 1, mirrors)
	attempts, _ := f.startBatches(backlog, mirrors)
	slow, waiting := append(attempts[mirrors[0].URL], attempts[mirrors[1].URL]...)[0], &Part[int]{ByteCount: PieceSize}
	backlog.Add(waiting, mirrors)
	slow.RecordHeader(f.now, Header{})
	f.advance(300 * time.Millisecond)
	slow.RecordBytes(f.now, PieceSize/4, PieceSize/4)
	if hasStart(slow.job.Poll(f.now)) {
		t.Error("a hedge has started before a waiting part")
	}
	if backlog.Remove(waiting); !hasStart(slow.job.Poll(f.now)) {
		t.Error("no hedge has started for the last part")
	}
}

func TestDistantRequestsLeaveRoomForTheRegion(t *testing.T) {
	f, mirrors := newNearAndFarFixture()
	mirrors = append(mirrors, newMirrors("far", 4)[1:]...)
	backlog := NewBacklog[int](f.Scheduler)
	addPieces(backlog, 10_000, mirrors)
	attempts, _ := f.startBatches(backlog, mirrors)
	for _, near := range attempts[mirrors[0].URL] {
		f.deliver(near)
	}
	f.bulk.peakRate = 25 << 20
	if attempts, batches := f.startBatches(backlog, mirrors); len(batches) < 2 || len(attempts) != 1 || attempts[mirrors[0].URL] == nil {
		t.Errorf("requestCount=%d to serverCount=%d, expected several, all inside the region", len(batches), len(attempts))
	}
}

func TestFullLinkGetsNoFurtherConnection(t *testing.T) {
	f, mirrors := newFixture(), newMirrors("near", 14)
	f.measure(testRoundTrip, mirrors...)
	backlog := NewBacklog[int](f.Scheduler)
	addPieces(backlog, 10_000, mirrors)
	f.link.capacity, f.bulk.peakRate, f.bulk.updatedAt = 260<<20, 260<<20, f.now
	attempts, _ := f.startBatches(backlog, mirrors)
	f.advance(3 * testRoundTrip)
	for _, mirror := range mirrors {
		for _, delayed := range attempts[mirror.URL] {
			delayed.RecordHeader(f.now, Header{})
		}
	}
	f.bulk.peakRate *= 4
	if _, batches := f.startBatches(backlog, mirrors); len(batches) != 0 {
		t.Errorf("requestCount=%d while headers are late, expected 0", len(batches))
	}
	f.bulk.queueDelay = 0
	if _, batches := f.startBatches(backlog, mirrors); len(batches) == 0 {
		t.Error("no request has started without that delay")
	}
}

func TestLastSmallPartDoesNotWaitForRunningRequests(t *testing.T) {
	f, mirrors := newNearAndFarFixture()
	backlog := NewBacklog[int](f.Scheduler)
	addPieces(backlog, 2, mirrors)
	f.startBatches(backlog, mirrors)
	backlog.Add(&Part[int]{ByteCount: 100}, mirrors)
	for _, expected := range []int{0, 1} {
		if _, batches := f.startBatches(backlog, mirrors); len(batches) != expected {
			t.Errorf("batchCount=%d, expected %d", len(batches), expected)
		}
		f.advance(maxGatherTime)
	}
}
