package repairer

import (
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/attestation"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/repair"
)

var urgentCopy = repair.Emergency{HolderCount: 3, AwaitsFirstCopy: true, IsUrgent: true}

// newTestQueue returns a queue of 4 jobs, each of which takes one shard.
func newTestQueue() *queue {
	return newQueue(4, time.Second, func(uint32) repair.ShardSummary { return repair.ShardSummary{ByteCount: maxJobBytes} }, func() int64 { return 1 << 40 })
}

func takeAll(q *queue) (shards []uint32) {
	for j := q.take(); j != nil; j = q.take() {
		shards = append(shards, j.tasks[0].shard)
		q.setProgress(j, attestation.Repair{Shard: j.tasks[0].shard, TotalCount: 1})
	}
	return shards
}

func setEmergencies(q *queue, emergencies map[uint32]repair.Emergency) {
	q.update(slices.Collect(maps.Keys(emergencies)), emergencies)
}

func TestQueueTakesFewestHoldersFirstAndBacksOff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newTestQueue()
		runDue := func() (shards []uint32) {
			q.update([]uint32{1, 2, 3, 4}, map[uint32]repair.Emergency{2: {HolderCount: 4}, 3: {HolderCount: 1}, 4: {HolderCount: 3}})
			for j := q.take(); j != nil; j = q.take() {
				shards = append(shards, j.tasks[0].shard)
				q.finish(j, map[uint32]bool{3: true}, false)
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
	q := newTestQueue()
	setEmergencies(q, map[uint32]repair.Emergency{1: {}, 2: {}, 3: {}, 4: {}, 5: {}, 6: {HolderCount: 1}, 7: {HolderCount: 3}})
	if actual := takeAll(q); len(actual) != 4 || actual[0] > 5 || actual[1] > 5 || !slices.Equal(actual[2:], []uint32{6, 7}) {
		t.Errorf("running shards = %v, expected two without a holder, 6 and 7", actual)
	}
}

func TestUrgentCopyStartsWhileEveryWorkerIsBusy(t *testing.T) {
	q := newTestQueue()
	emergencies := map[uint32]repair.Emergency{}
	for shard := range uint32(6) {
		emergencies[shard] = repair.Emergency{HolderCount: 1, Position: int(shard)}
	}
	setEmergencies(q, emergencies)
	if actual := takeAll(q); !slices.Equal(actual, []uint32{0, 1, 2, 3}) || q.mustYield(q.jobs[0]) {
		t.Fatalf("running shards = %v, expected the first four, none yielding", actual)
	}
	emergencies[9] = urgentCopy
	setEmergencies(q, emergencies)
	if actual := takeAll(q); !slices.Equal(actual, []uint32{9}) || !q.mustYield(q.jobs[0]) || q.mustYield(q.jobs[4]) {
		t.Fatalf("started shards = %v, expected only the urgent one, with the others yielding", actual)
	}
	if actual := (&Service{queue: q}).Repairs(); len(actual) != 4 || actual[3].Shard != 9 {
		t.Errorf("reported repairs = %v, expected 4, with the urgent one", actual)
	}
	q.finish(q.jobs[0], nil, true)
	setEmergencies(q, emergencies)
	if q.mustYield(q.jobs[0]) || q.take() != nil {
		t.Error("expected 4 jobs that continue, and no further one")
	}
	q.finish(q.jobs[3], nil, false)
	if actual := takeAll(q); !slices.Equal(actual, []uint32{0}) {
		t.Errorf("started shards = %v, expected the interrupted one at once", actual)
	}
}

func TestNewHolderEndsTheBackoffOfAShard(t *testing.T) {
	q := newTestQueue()
	setEmergencies(q, map[uint32]repair.Emergency{1: {}})
	q.finish(q.take(), map[uint32]bool{1: true}, false)
	setEmergencies(q, map[uint32]repair.Emergency{1: urgentCopy})
	if j := q.take(); j == nil || !j.isUrgent() || j.tasks[0].mayLackSource() {
		t.Errorf("job = %+v, expected an urgent one that is not sourceless", j)
	}
}

func TestQueueStartsOnlyShardsThatFitTogether(t *testing.T) {
	for availableBytes, expected := range map[int64]int{maxJobBytes / 2: 1, maxJobBytes * 5 / 2: 2, maxJobBytes * 4: 4} {
		q := newTestQueue()
		q.getAvailableBytes = func() int64 { return availableBytes }
		setEmergencies(q, map[uint32]repair.Emergency{1: urgentCopy, 2: urgentCopy, 3: urgentCopy, 4: urgentCopy})
		if actual := len(takeAll(q)); actual != expected {
			t.Errorf("availableBytes=%d: jobCount=%d, expected %d", availableBytes, actual, expected)
		}
	}
}

func TestQueueCountsWholeBlocksOfSmallFiles(t *testing.T) {
	q := newQueue(4, time.Second, func(uint32) repair.ShardSummary { return repair.ShardSummary{FileCount: 10, ByteCount: 1000} }, func() int64 { return 25 * 4096 })
	setEmergencies(q, map[uint32]repair.Emergency{1: urgentCopy, 2: urgentCopy, 3: urgentCopy, 4: urgentCopy})
	if actual := len(takeAll(q)); actual != 2 {
		t.Errorf("jobCount=%d for shards of 10 blocks in 25 blocks, expected 2", actual)
	}
}

func TestUrgentCopyDoesNotWaitForTheSpaceOfARoutineOne(t *testing.T) {
	q := newTestQueue()
	q.getAvailableBytes = func() int64 { return maxJobBytes * 3 / 2 }
	emergencies := map[uint32]repair.Emergency{1: {HolderCount: 4}}
	setEmergencies(q, emergencies)
	takeAll(q)
	emergencies[2] = urgentCopy
	setEmergencies(q, emergencies)
	if actual := takeAll(q); !slices.Equal(actual, []uint32{2}) {
		t.Errorf("started shards = %v, expected the urgent one", actual)
	}
}
