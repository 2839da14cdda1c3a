package simulation

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/storage/placement"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/testnet"
	scheduling "github.com/auditable-mirror-mesh/mirrormesh/internal/transfer/schedule"
)

const (
	readTimeout        = 30 * time.Second
	serversPerOperator = 4
)

// readWorld runs the readers' scheduler, the servers' pacing and demand estimate, and placement, over
// links with finite rates. It models no CPU, and losses only through [machineStalls].
type readWorld struct {
	eventQueue
	// readerRandom is apart from random, so that a change to the scheduler leaves the load and the faults as they are.
	random, readerRandom *rand.Rand
	table                *placement.Table
	policy               membership.Policy
	mirrors              []*readMirror
	byURL                map[string]*readMirror
	caches               map[string][]scheduling.Mirror
	records              []readRecord
	// sentBytes counts every body byte that a mirror has sent, to readers and to caches.
	sentBytes int64
	// segmentBytes is the size of a TCP segment.
	segmentBytes int
	// hintTableCount is the number of subtrees for which a reader fetches shard hints.
	hintTableCount int
	// onRead, if set, takes each finished read with its requests.
	onRead func(readRecord, content.Object, []scheduling.RequestTrace)
	// holders caches the ranking of each shard.
	holders map[uint32][]scheduling.Mirror
}

// readRecord is one finished read.
type readRecord struct {
	startedAt, latency  time.Duration
	size                int64
	region              int
	isOneShot, isFailed bool
}

// mirrorPlan is the region and link of one mirror.
type mirrorPlan struct{ region, linkMbit int }

// newReadWorld groups each mirrorsPerOperator consecutive plans under one operator.
func newReadWorld(seed uint64, plans []mirrorPlan, mirrorsPerOperator int) *readWorld {
	w := &readWorld{random: rand.New(rand.NewPCG(seed, 1)), policy: membership.DefaultPolicy(), byURL: map[string]*readMirror{}, segmentBytes: 60_000, hintTableCount: 1}
	w.holders = map[uint32][]scheduling.Mirror{}
	w.readerRandom = rand.New(rand.NewPCG(seed, 3))
	members := membershiptest.NewCustom(len(plans)/mirrorsPerOperator, len(plans), w.policy, func(founding *membership.Founding) {
		founding.Regions = testnet.RegionNames[:]
		for index, plan := range plans {
			server := &founding.Operators[index/mirrorsPerOperator].Servers[index%mirrorsPerOperator]
			server.Region, server.LinkMbit = testnet.RegionNames[plan.region], plan.linkMbit
		}
	}).Genesis.Members
	w.table = placement.New(members, w.policy.ShardBits)
	var all []scheduling.Mirror
	for index, server := range members.Servers {
		all = append(all, scheduling.Mirror{
			ID: server.Key, Operator: server.OperatorIndex, URL: fmt.Sprint("http://", index), Verified: true, Region: server.Region, LinkMbit: server.LinkMbit,
		})
		w.mirrors = append(w.mirrors, w.newMirror(all[index], plans[index].region))
		w.byURL[all[index].URL] = w.mirrors[index]
	}
	w.caches = scheduling.SelectCaches(all)
	return w
}

// planReferenceMirrors returns the mirrors of the reference network, for serversPerOperator.
func planReferenceMirrors(seed uint64, operatorCount int) (plans []mirrorPlan) {
	random := rand.New(rand.NewPCG(seed, 2))
	for region, count := range testnet.Apportion(operatorCount, testnet.ServerPercents, nil) {
		var regional []mirrorPlan
		for class, count := range testnet.Apportion(count*serversPerOperator, testnet.LinkPercents, nil) {
			regional = append(regional, slices.Repeat([]mirrorPlan{{region, testnet.LinkClassesMbit[class]}}, count)...)
		}
		random.Shuffle(len(regional), func(a, b int) { regional[a], regional[b] = regional[b], regional[a] })
		plans = append(plans, regional...)
	}
	return plans
}

func (w *readWorld) getTime() time.Time { return time.Unix(1e9, 0).Add(w.now) }

func newReadObject(index int, size int64) content.Object {
	return content.Object{ID: signing.HashBytes("simulated-object/1", binary.AppendVarint(nil, int64(index))), Size: size}
}

func (w *readWorld) listHolders(object content.Object) []scheduling.Mirror {
	shard := content.Shard(object.ID, w.policy.ShardBits)
	if w.holders[shard] == nil {
		for _, index := range w.table.RankFirst(shard, w.policy.HolderCount) {
			w.holders[shard] = append(w.holders[shard], w.mirrors[index].Mirror)
		}
	}
	return w.holders[shard]
}

// newFileDraw returns a function that draws from the files of the reference network, with one of
// 24 MiB among the 20 most read. The mean read is within 5% of 1.12 MB.
func (w *readWorld) newFileDraw(fileCount int, zipfExponent float64) func() content.Object {
	objects, weights := make([]content.Object, fileCount), make([]float64, fileCount)
	for meanBytes := 0.0; math.Abs(meanBytes/1.12e6-1) > 0.05; {
		totalWeight, totalBytes, largeRank := 0.0, 0.0, w.random.IntN(20)
		for rank := range objects {
			size := min(64<<20, 1+int64(256<<10*math.Exp(math.Sqrt(2*math.Log(4))*w.random.NormFloat64())))
			if rank == largeRank {
				size = 24 << 20
			}
			weight := math.Pow(float64(rank+1), -zipfExponent)
			totalWeight += weight
			totalBytes += weight * float64(size)
			objects[rank], weights[rank] = newReadObject(rank, size), totalWeight
		}
		meanBytes = totalBytes / totalWeight
		if zipfExponent == 0 {
			break
		}
	}
	return func() content.Object {
		rank, _ := slices.BinarySearch(weights, w.random.Float64()*weights[fileCount-1])
		return objects[rank]
	}
}

// runPoisson calls action at random times, perSecond on average, from start to end.
func (w *readWorld) runPoisson(perSecond float64, start, end time.Duration, action func()) {
	next := start + time.Duration(w.random.ExpFloat64()/perSecond*float64(time.Second))
	if next < end {
		w.runAfter(next-w.now, func() {
			action()
			w.runPoisson(perSecond, next, end, action)
		})
	}
}

// readSummary describes a selection of the records. A failed read has the latency readTimeout.
type readSummary struct {
	readCount, failedCount, lateCount int
	deliveredBytes                    int64
	p50, p99, lastFinish              time.Duration
}

func (w *readWorld) summarizeReads(isSelected func(readRecord) bool) (summary readSummary) {
	var latencies []time.Duration
	for _, record := range w.records {
		if !isSelected(record) {
			continue
		}
		summary.lastFinish = max(summary.lastFinish, record.startedAt+record.latency)
		if record.isFailed {
			summary.failedCount++
			record.latency = readTimeout
		} else {
			summary.deliveredBytes += record.size
		}
		if record.latency > 500*time.Millisecond+computeLinkTime(record.size, 5e6) {
			summary.lateCount++
		}
		latencies = append(latencies, record.latency)
	}
	slices.SortFunc(latencies, cmp.Compare)
	summary.readCount = len(latencies)
	if len(latencies) > 0 {
		summary.p50, summary.p99 = latencies[len(latencies)/2], latencies[len(latencies)*99/100]
	}
	return summary
}

func (s readSummary) String() string {
	return fmt.Sprintf("p50=%v p99=%v late=%.3f%% failed=%d/%d", s.p50.Round(time.Millisecond), s.p99.Round(time.Millisecond),
		100*float64(s.lateCount)/float64(s.readCount), s.failedCount, s.readCount)
}

func computeLinkTime(byteCount int64, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second))
}
