package ledger_test

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/membership/membershiptest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

// openLargeShards returns a ledger of two shards with about fileCount files each.
func openLargeShards(t testing.TB, fileCount int) *ledgertest.Ledger {
	policy := membership.DefaultPolicy()
	policy.ShardBits = 1
	l := ledgertest.Open(t, membershiptest.NewWithPolicy(4, 4, policy))
	for count := 0; count < 2*fileCount; count += 5000 {
		l.Publish(makeFiles(fmt.Sprint("old", count), min(5000, 2*fileCount-count)))
	}
	return l
}

// checkSampleDistribution compares the draws from shard 1 with a scan, by a chi-squared test over its objects.
func checkSampleDistribution(t *testing.T, l *ledgertest.Ledger, filter ledger.SampleFilter) {
	t.Helper()
	weights, total := map[content.ID]float64{}, 0.0
	require.NoError(t, l.ScanShard(1, func(record ledger.ObjectRecord) bool {
		isBelowEnd := filter.EndPrefix == 0 || binary.BigEndian.Uint64(record.Object.ID[:]) < filter.EndPrefix
		if record.IsLive() && record.AddedEpoch > filter.AfterEpoch && record.AddedEpoch <= filter.ThroughEpoch && isBelowEnd {
			weights[record.Object.ID] = 1
			if filter.ByByte {
				weights[record.Object.ID] += float64(record.Object.Size)
			}
			total += weights[record.Object.ID]
		}
		return true
	}))
	drawCount, counts, random := 20*len(weights), map[content.ID]float64{}, rand.New(rand.NewPCG(1, 0))
	for range drawCount {
		record, found, err := l.SampleObject(random, []uint32{1}, filter)
		if err != nil || !found || weights[record.Object.ID] == 0 {
			t.Fatalf("filter=%+v: drew %+v with found=%t err=%v, expected a selected object", filter, record, found, err)
		}
		counts[record.Object.ID]++
	}
	chiSquared := 0.0
	for id, weight := range weights {
		expected := float64(drawCount) * weight / total
		chiSquared += (counts[id] - expected) * (counts[id] - expected) / expected
	}
	if degrees := float64(len(weights) - 1); degrees < 10 || chiSquared > degrees+4*math.Sqrt(2*degrees) {
		t.Errorf("filter=%+v: chiSquared=%.0f with degrees=%.0f", filter, chiSquared, degrees)
	}
}

func TestSamplesOfALargeShardFollowTheWeightsAcrossCommits(t *testing.T) {
	t.Parallel()
	l := openLargeShards(t, 300)
	checkSampleDistribution(t, l, ledger.SampleFilter{ThroughEpoch: 1})
	files, retired := map[string][]byte{}, []string{}
	for index := range 100 {
		files[fmt.Sprint("new/", index)] = make([]byte, 100+3*index)
	}
	for path := range makeFiles("old0", 300) {
		retired = append(retired, path)
	}
	l.Publish(files)
	l.Retire("test", retired...)
	for _, filter := range []ledger.SampleFilter{
		{ThroughEpoch: 3}, {ThroughEpoch: 3, ByByte: true}, {AfterEpoch: 1, ThroughEpoch: 3, ByByte: true}, {ThroughEpoch: 1, ByByte: true}, {ThroughEpoch: 3, EndPrefix: 0xa3 << 56},
	} {
		checkSampleDistribution(t, l, filter)
	}
}

// The importing ledger has sampled the shard before, so it has totals that the import must update or drop.
func TestSamplesOfALargeShardFollowTheWeightsAcrossAnImport(t *testing.T) {
	for name, maxIncrementalEntryCount := range map[string]int{"incremental": math.MaxInt32, "rebuild": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source, l := openLargeShards(t, 200), openLargeShards(t, 0)
			l.SetMaxIncrementalEntryCount(maxIncrementalEntryCount)
			for epoch := uint64(1); epoch <= 2; epoch++ {
				require.NoError(t, importFrom(t.Context(), l.Ledger, source.Ledger, fetchFrom(source.Ledger)))
				checkSampleDistribution(t, l, ledger.SampleFilter{AfterEpoch: epoch - 1, ThroughEpoch: epoch})
				source.Publish(makeFiles(fmt.Sprint("new", epoch), 200))
			}
		})
	}
}

// Each record that a sample reads allocates its path.
func TestSampleReadsFewRecordsOfALargeShard(t *testing.T) {
	l, random := openLargeShards(t, 2500), rand.New(rand.NewPCG(1, 0))
	allocationCount := testing.AllocsPerRun(100, func() {
		_, _, err := l.SampleObject(random, []uint32{1}, ledger.SampleFilter{ThroughEpoch: 1, ByByte: true})
		require.NoError(t, err)
	})
	if allocationCount > 250 {
		t.Errorf("allocationCount=%.0f for a sample among 2,500 files, expected at most 250", allocationCount)
	}
}

func BenchmarkSampleObject(b *testing.B) {
	for _, fileCount := range []int{122, 1220, 12_200} {
		b.Run(fmt.Sprint("shardFileCount=", fileCount), func(b *testing.B) {
			l, random := openLargeShards(b, fileCount), rand.New(rand.NewPCG(1, 0))
			for b.Loop() {
				if _, _, err := l.SampleObject(random, []uint32{0, 1}, ledger.SampleFilter{ThroughEpoch: math.MaxUint64, ByByte: true}); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
