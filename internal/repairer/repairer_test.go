package repairer

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/download"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/repair"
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
	f.waitUntil("the other files are stored", func() bool { return f.countStored(objects) == 60 })
	f.waitUntil("the failure is counted", func() bool { return testutil.ToFloat64(f.metrics.failedShards) > 0 })
	f.edit(func() { f.beforeRead = nil })
	f.waitUntilStored(objects)
}

func TestEmergencyCopyIsReportedAndReleasedOnlyWhenSpaceIsNeeded(t *testing.T) {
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
				}
			}
			return nil
		}
		for _, index := range f.table.RankFirst(shard, 3) {
			f.failed[int(index)] = true
		}
	})
	<-f.Changes()
	f.waitUntil("the status shows files at risk and a repair", func() bool { return f.Status().AtRiskFileCount >= int64(len(surplus)) && len(f.Repairs()) > 0 })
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

	f.holdings.isFull.Store(true)
	time.Sleep(2 * f.config.Policy.SurplusDelay)
	f.holdings.isFull.Store(false)
	f.edit(func() { clear(f.failed) })
	time.Sleep(2 * f.config.Policy.SurplusDelay)
	if f.countStored(surplus) != len(surplus) {
		t.Fatal("a copy was deleted while it was needed, or while space was not")
	}
	f.holdings.isFull.Store(true)
	f.waitUntil("the surplus is deleted", func() bool { return f.countStored(surplus) == 0 })
	if f.countStored(assigned) != len(assigned) {
		t.Error("an assigned file was deleted")
	}
}

func TestShutdownInterruptsAStalledSource(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	var readCount atomic.Int64
	f.edit(func() {
		f.beforeRead = func(ctx context.Context, _ download.Request) error {
			readCount.Add(1)
			<-ctx.Done()
			return ctx.Err()
		}
	})
	f.publish(400, bytes.Repeat([]byte{1}, maxPrefetchedBytes+1))
	f.waitUntil("reads are waiting", func() bool { return readCount.Load() >= prefetchCount })
	if actual, limit := readCount.Load(), int64(f.config.Policy.ConcurrentRepairCount*(prefetchCount+1)); actual > limit {
		t.Errorf("%d concurrent reads, expected at most %d", actual, limit)
	}
}

func TestQueueTakesFewestHoldersFirstAndBacksOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newQueue(time.Second, func(uint32) repair.ShardSummary { return repair.ShardSummary{ByteCount: maxJobBytes} })
		runDue := func() (shards []uint32) {
			q.update([]uint32{1, 2, 3, 4}, map[uint32]int{2: 4, 3: 1, 4: 3})
			for j := q.take(4); j != nil; j = q.take(4) {
				shards = append(shards, j.tasks[0].shard)
				q.finish(j, map[uint32]bool{3: true})
			}
			return shards
		}
		for _, expected := range [][]uint32{{3, 4, 2}, {4, 2, 1}, {3, 4, 2, 1}} {
			if actual := runDue(); !slices.Equal(actual, expected) {
				t.Errorf("order = %v, expected %v", actual, expected)
			}
			time.Sleep(time.Second)
		}
	})
}

func TestShardsWithoutAHolderTakeOnlyHalfOfTheWorkers(t *testing.T) {
	q := newQueue(time.Second, func(uint32) repair.ShardSummary { return repair.ShardSummary{ByteCount: maxJobBytes} })
	q.update([]uint32{1, 2, 3, 4, 5, 6, 7}, map[uint32]int{1: 0, 2: 0, 3: 0, 4: 0, 5: 0, 6: 1, 7: 3})
	var holderCounts []int
	for j := q.take(4); j != nil; j = q.take(4) {
		holderCounts = append(holderCounts, j.tasks[0].priority)
	}
	if expected := []int{0, 0, 1, 3}; !slices.Equal(holderCounts, expected) {
		t.Errorf("the running jobs have holderCounts=%v, expected %v", holderCounts, expected)
	}
}

func TestJobEndsAtTheFirstTimeoutAndMarksOnlyItsShards(t *testing.T) {
	t.Parallel()
	f := newFixture(t, 4)
	var readCount atomic.Int64
	f.edit(func() {
		f.beforeRead = func(ctx context.Context, _ download.Request) error {
			if ctx.Value(&readCount) != nil {
				readCount.Add(1)
			}
			time.Sleep(f.config.Policy.RepairStartTimeout)
			return download.ErrUnavailable
		}
	})
	objects, failed := f.publish(400), map[uint32]bool{}
	slices.SortFunc(objects, func(a, b content.Object) int { return bytes.Compare(a.ID[:], b.ID[:]) })
	err := f.pullObjects(context.WithValue(t.Context(), &readCount, true), objects, failed)
	isLastFailed := failed[f.getShard(objects[len(objects)-1])]
	if !errors.Is(err, errAbandoned) || readCount.Load() > prefetchCount || len(failed) == 0 || isLastFailed {
		t.Errorf("err=%v readCount=%d failed=%v, expected errAbandoned after at most %d reads, and only their shards", err, readCount.Load(), failed, prefetchCount)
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
	if f.waitUntilStored(assigned); searchCount.Load() == 0 {
		t.Errorf("no search for any of %d assigned files", len(assigned))
	}
}
