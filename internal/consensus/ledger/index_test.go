//go:build !race

package ledger_test

import (
	"math/rand/v2"
	"testing"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/consensus/ledger/ledgertest"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

func TestIndexMatchesManifestAfterCommitsAndImports(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		source, follower := ledgertest.Open(t, archive), ledgertest.Open(t, archive)
		for range 30 {
			for range 1 + random.IntN(4) {
				applyRandomEpoch(source, random)
				require.NoError(t, verifyIndex(t, source.Ledger))
			}
			follower.SetMaxIncrementalEntryCount([]int{0, 1000, 1000}[random.IntN(3)])
			require.NoError(t, importFrom(t.Context(), follower.Ledger, source.Ledger, fetchFrom(source.Ledger)))
			require.NoError(t, verifyIndex(t, follower.Ledger))
			if actual, expected := follower.CountKeys(t, ledger.AliasPrefix), source.CountKeys(t, ledger.AliasPrefix); actual != expected || follower.Current().Header != source.Current().Header {
				t.Fatalf("seed=%d: aliasCount=%d header=%+v, expected %d and %+v", seed, actual, follower.Current().Header, expected, source.Current().Header)
			}
		}
	}
}

func TestScanAddedVisitsExactlyTheNewLiveObjects(t *testing.T) {
	t.Parallel()
	l, random := ledgertest.Open(t, archive), rand.New(rand.NewPCG(7, 0))
	for range 40 {
		applyRandomEpoch(l, random)
		afterEpoch := random.Uint64N(l.Current().Header.Epoch)
		visited := map[content.ID]bool{}
		require.NoError(t, l.ScanAdded(afterEpoch, func(content.ID) bool { return true }, func(record ledger.ObjectRecord) bool { visited[record.Object.ID] = true; return true }))
		for size := range 12 {
			id := content.DescribeBytes(make([]byte, size)).ID
			record, _, err := l.LookupID(id)
			if expected := record.IsLive() && record.AddedEpoch > afterEpoch; err != nil || visited[id] != expected {
				t.Fatalf("afterEpoch=%d record=%+v: visited=%t err=%v, expected %t", afterEpoch, record, visited[id], err, expected)
			}
		}
	}
}

func TestSampleObjectFollowsWeightsAndEpochs(t *testing.T) {
	t.Parallel()
	l, random, shards := ledgertest.Open(t, archive), rand.New(rand.NewPCG(1, 0)), []uint32{0, 1, 2, 3, 4, 5, 6, 7}
	files := makeFiles("small", 20) // 12 bytes of weight each.
	files["large"], files["retired"] = make([]byte, 239), make([]byte, 100_000)
	l.Publish(files)
	l.Publish(map[string][]byte{"new": nil})
	l.Retire("test", "retired")
	measureShare := func(path string, afterEpoch, throughEpoch uint64, byByte bool) float64 {
		count := 0.0
		for range 2000 {
			record, ok, err := l.SampleObject(random, shards, ledger.SampleFilter{AfterEpoch: afterEpoch, ThroughEpoch: throughEpoch, ByByte: byByte})
			require.NoError(t, err)
			if ok && record.Path == path {
				count++
			}
		}
		return count / 2000
	}
	for name, share := range map[string][3]float64{ // Actual, lowest expected and highest expected.
		"by file":      {measureShare("large", 0, 3, false), 0.03, 0.06},
		"by byte":      {measureShare("large", 0, 3, true), 0.45, 0.55},
		"retired":      {measureShare("retired", 0, 3, true), 0, 0},
		"newly added":  {measureShare("new", 1, 3, true), 1, 1},
		"not yet held": {measureShare("new", 0, 1, false), 0, 0},
	} {
		if share[0] < share[1] || share[0] > share[2] {
			t.Errorf("%s: share=%.3f, expected between %.2f and %.2f", name, share[0], share[1], share[2])
		}
	}
	if record, ok, err := l.SampleObject(random, shards, ledger.SampleFilter{AfterEpoch: 2, ThroughEpoch: 3}); ok || err != nil {
		t.Errorf("SampleObject after the last add = %+v, %t, %v, expected no object", record, ok, err)
	}
}
