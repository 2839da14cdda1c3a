package repairer

import (
	"bytes"
	"context"
	"encoding/binary"
	"maps"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/download"
)

func TestServerFetchesEachMissedFileOnce(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	objects := f.publish(100, nil, bytes.Repeat([]byte{1}, maxPrefetchedBytes+1))
	f.waitUntilStored(objects)
	objects = append(objects, f.publish(30)...)
	f.waitUntilStored(objects)
	if actual, expected := testutil.ToFloat64(f.metrics.fetchedObjects), float64(len(objects)-1); actual != expected {
		t.Errorf("fetched %v objects, expected %v: all but the empty one", actual, expected)
	}
}

func TestRoutineRepairLeavesAFileToItsRunningUpload(t *testing.T) {
	t.Parallel()
	f, data := newFixture(t, 7), []byte("still arriving") // With 4 operators the copy is an emergency.
	uploading := []content.Object{content.DescribeBytes(data)}
	endUpload := f.receiver.Offers.AddOffer(uploading)
	objects := f.publish(60, data)
	require.WaitUntil(f.t, time.Minute, "the other files are stored", func() bool { return f.countStored(objects) >= 60 })
	if actual := f.countStored(uploading); actual != 0 {
		t.Errorf("storedCount=%d during the upload, expected 0", actual)
	}
	endUpload()
	f.waitUntilStored(objects)
}

func TestUnavailableFileDoesNotBlockOthersAndIsRetried(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	lostData := []byte("lost for a while")
	f.edit(func() {
		f.beforeRead = func(_ context.Context, request download.Request) error {
			if request.Object.Size == int64(len(lostData)) {
				return download.ErrUnavailable
			}
			return nil
		}
	})
	objects := f.publish(60, lostData)
	require.WaitUntil(f.t, time.Minute, "the other files are stored", func() bool { return f.countStored(objects) == 60 })
	require.WaitUntil(f.t, time.Minute, "the failure is counted", func() bool { return testutil.ToFloat64(f.metrics.failedShards) > 0 })
	f.edit(func() { f.beforeRead = nil })
	f.waitUntilStored(objects)
}

func TestEmergencyCopyIsReportedAndReleasedOnlyAfterTheHoldersReturn(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 10)
	objects := f.publish(100)
	position := slices.IndexFunc(objects, func(object content.Object) bool { return f.getRank(f.getShard(object), 0) == 7 })
	shard := f.getShard(objects[position])
	surplus := slices.DeleteFunc(slices.Clone(objects), func(object content.Object) bool { return f.getShard(object) != shard })
	assigned := slices.DeleteFunc(objects, func(object content.Object) bool { return f.getRank(f.getShard(object), 0) >= 7 })
	f.waitUntilStored(assigned)
	if actual := f.countStored(surplus); actual != 0 {
		t.Fatalf("%d files of an unassigned shard were fetched", actual)
	}

	resume := make(chan struct{})
	f.edit(func() {
		f.beforeRead = func(ctx context.Context, request download.Request) error {
			if f.getShard(request.Object) == shard {
				select {
				case <-resume:
				case <-ctx.Done():
					return ctx.Err()
				}
			}
			return nil
		}
		for _, index := range f.table.RankFirst(shard, 3) {
			f.failed[int(index)] = true
		}
	})
	<-f.Changes()
	require.WaitUntil(f.t, time.Minute, "the status shows files at risk and a repair", func() bool { return f.Status().AtRiskFileCount >= int64(len(surplus)) && len(f.Repairs()) > 0 })
	for _, progress := range f.Repairs() {
		for _, object := range surplus {
			if progress.Shard == shard && binary.BigEndian.Uint64(object.ID[:]) < progress.Cursor {
				t.Errorf("progress=%+v covers object %s, which is not stored", progress, object.ID)
			}
		}
	}
	close(resume)
	f.waitUntilStored(surplus)
	if testutil.ToFloat64(f.metrics.startedShards.WithLabelValues(kindEmergency)) == 0 {
		t.Error("the emergency was not counted")
	}

	time.Sleep(60 * f.config.Policy.SurplusDelay) // Longer than the lifetime of a surplus copy.
	if f.countStored(surplus) != len(surplus) || !f.holdings.Inventory().Shards.Contains(shard) {
		t.Fatal("a copy was retracted or deleted while it was needed")
	}
	f.edit(func() { clear(f.failed) })
	require.WaitUntil(f.t, time.Minute, "the surplus is deleted", func() bool { return f.countStored(surplus) == 0 })
	if f.countStored(assigned) != len(assigned) {
		t.Error("an assigned file was deleted")
	}
}

func TestShutdownInterruptsAStalledSource(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	var readCount atomic.Int64
	f.edit(func() {
		f.stallTimeout = time.Hour
		f.beforeRead = func(ctx context.Context, _ download.Request) error {
			readCount.Add(1)
			<-ctx.Done()
			return ctx.Err()
		}
	})
	// No job ends in this test, so none starts until every shard is due: a later one would find no worker.
	f.queue.mutex.Lock()
	f.queue.maxJobCount = 0
	f.queue.mutex.Unlock()
	f.publish(400, bytes.Repeat([]byte{1}, maxPrefetchedBytes+1))
	const shardCount = 1 << testShardBits
	require.WaitUntil(f.t, time.Minute, "every shard is due", func() bool {
		f.queue.mutex.Lock()
		defer f.queue.mutex.Unlock()
		if len(f.queue.ordinary.waiting) == shardCount {
			f.queue.maxJobCount = f.config.Policy.ConcurrentRepairCount
		}
		return f.queue.maxJobCount > 0
	})
	require.WaitUntil(f.t, time.Minute, "a read of each shard is waiting", func() bool { return readCount.Load() >= shardCount })
	if actual := readCount.Load(); actual > shardCount {
		t.Errorf("%d concurrent reads, expected one for each of %d shards", actual, shardCount)
	}
}

// pullInRealTime runs one job for objects, which no manifest names, so that the service does not pull them too.
func (f *fixture) pullInRealTime(ctx context.Context, first task, objects []content.Object) (failed map[uint32]bool, err error) {
	failed = map[uint32]bool{}
	slices.SortFunc(objects, func(a, b content.Object) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	_, err = f.pullObjects(ctx, &job{tasks: []task{first}}, objects, failed)
	return failed, err
}

// pullDirectly is pullInRealTime in virtual time, so that only the sources that wait cause a stall.
func (f *fixture) pullDirectly(first task, objects []content.Object) (failed map[uint32]bool, err error) {
	synctest.Test(f.t, func(t *testing.T) { failed, err = f.pullInRealTime(t.Context(), first, objects) })
	return failed, err
}

func TestSilentSourceCostsOneFetchAndFailsOnlyItsShard(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	var stalledCount atomic.Int64
	isSilent := func(object content.Object) bool { return f.getShard(object)%2 == 0 }
	f.edit(func() {
		f.beforeRead = func(ctx context.Context, request download.Request) error {
			if isSilent(request.Object) {
				stalledCount.Add(1)
				<-ctx.Done()
				return ctx.Err()
			}
			return nil
		}
	})
	objects := f.describe(400)
	failed, err := f.pullDirectly(task{}, objects)
	expected := map[uint32]bool{0: true, 2: true, 4: true, 6: true, 8: true, 10: true, 12: true, 14: true}
	if err == nil || !maps.Equal(failed, expected) || stalledCount.Load() != int64(len(expected)) {
		t.Errorf("err=%v failed=%v stalledCount=%d, expected an error, and one fetch for each of %v", err, failed, stalledCount.Load(), expected)
	}
	if others := slices.DeleteFunc(objects, isSilent); f.countStored(others) != len(others) {
		t.Errorf("%d of the other shards' %d objects are stored", f.countStored(others), len(others))
	}
}

func TestRetryStoresLargeObjectsAlthoughASmallOneTimesOut(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	f.edit(func() {
		f.beforeRead = func(ctx context.Context, request download.Request) error {
			if !isLarge(request.Object) {
				<-ctx.Done()
			}
			return ctx.Err()
		}
	})
	objects := f.describe(200, bytes.Repeat([]byte{1}, maxPrefetchedBytes+1))
	large := objects[0]
	if _, err := f.pullDirectly(task{failureCount: 1}, objects); err == nil || f.countStored([]content.Object{large}) != 1 {
		t.Errorf("err=%v, expected an error, and the large object stored", err)
	}
}

func TestSlowSourceIsNoStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isStalled atomic.Bool
		timer := newStallTimer(5*time.Second, func() { isStalled.Store(true) })
		timer.recordActivity(1)
		for range 10 {
			time.Sleep(4 * time.Second)
			timer.recordActivity(0)
		}
		timer.recordActivity(-1)
		time.Sleep(time.Minute)
		if isStalled.Load() {
			t.Fatal("a fetch that received bytes, or had ended, counted as stalled")
		}
		timer.recordActivity(1)
		time.Sleep(6 * time.Second)
		if !isStalled.Load() {
			t.Fatal("a fetch without bytes did not count as stalled")
		}
	})
}

func TestSearchFollowsATimeoutOfTheRankedServers(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 40)
	objects := f.describe(1)
	ranking := slices.DeleteFunc(slices.Clone(f.table.RankAll(f.getShard(objects[0]))), func(index placement.ServerIndex) bool { return index == 0 })
	lowest := f.archive.Genesis.Members.Servers[ranking[len(ranking)-1]].Key
	f.edit(func() {
		f.beforeRead = func(ctx context.Context, request download.Request) error {
			if !slices.ContainsFunc(request.Mirrors, func(mirror download.Mirror) bool { return mirror.ID == lowest }) {
				<-ctx.Done()
			}
			return ctx.Err()
		}
	})
	if failed, err := f.pullDirectly(task{failureCount: maxTimeoutDoublings}, objects); err != nil || len(failed) > 0 || f.countStored(objects) != 1 {
		t.Errorf("err=%v failed=%v, expected the object from the lowest-ranked server", err, failed)
	}
}

func TestFileThatOnlyALowRankedServerStoresIsRepaired(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 20)
	var searchCount atomic.Int64
	f.edit(func() {
		f.beforeRead = func(_ context.Context, request download.Request) error {
			ranking := f.table.RankAll(f.getShard(request.Object))
			lowest := f.archive.Genesis.Members.Servers[ranking[len(ranking)-1]].Key
			if !slices.ContainsFunc(request.Mirrors, func(mirror download.Mirror) bool { return mirror.ID == lowest }) {
				return download.ErrUnavailable
			}
			searchCount.Add(1)
			return nil
		}
	})
	assigned := slices.DeleteFunc(f.publish(40), func(object content.Object) bool { return f.getRank(f.getShard(object), 0) >= 7 })
	f.waitUntilStored(assigned)
	if searchCount.Load() == 0 {
		t.Errorf("no search for any of %d assigned files", len(assigned))
	}
}
