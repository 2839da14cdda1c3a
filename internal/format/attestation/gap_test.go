package attestation

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/content"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/format/signing"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/golden"
	"github.com/auditable-mirror-mesh/mirrormesh/internal/testing/require"
)

const gapShardBits, gapEpochCount = 10, 8

// drawGaps returns an inventory of every shard, and the gaps that it was given.
func drawGaps(t *rapid.T) (Inventory, map[uint32]EpochRange) {
	inventory, gaps := Inventory{Epoch: gapEpochCount}, map[uint32]EpochRange{}
	period, seed := rapid.SampledFrom([]uint32{1, 2, 100, 2000}).Draw(t, "period"), rapid.Uint64().Draw(t, "seed")
	var shards []uint32
	for shard := range uint32(1 << gapShardBits) {
		shards = append(shards, shard)
		if value := seed * uint64(shard+1) >> 32; (shard+1)%period == 0 {
			gaps[shard] = EpochRange{1 + value%gapEpochCount, 1 + value%gapEpochCount + value>>8%3}
		}
	}
	inventory.Shards = NewShardSet(shards...)
	inventory.SetGaps(gaps)
	return inventory, gaps
}

func TestGapsCoverNoLessAndLeaveCompleteShardsAlone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		a, gaps := drawGaps(t)
		b, _ := drawGaps(t)
		a, _ = Paginate(a, gapShardBits)
		b, _ = Paginate(b, gapShardBits)
		decoded, err := signing.Decode[Inventory](signing.Encode(a))
		if err != nil || decoded.validate() != nil || !decoded.HasSameClaim(&a) || (a.Digest() == b.Digest()) != a.HasSameClaim(&b) {
			t.Fatalf("err=%v validation=%v for %+v", err, decoded.validate(), a)
		}
		both := a.Intersect(&b, gapShardBits)
		for shard := range uint32(1 << gapShardBits) {
			actual, expected := a.FindGap(shard), gaps[shard]
			if actual.Extend(expected) != actual || (actual != expected && (expected.IsZero() || len(gaps) <= MaxGapRunCount)) {
				t.Fatalf("shard=%d has gap=%v, expected %v", shard, actual, expected)
			}
			id := content.ID{byte(shard >> 2), byte(shard << 6)}
			for epoch := uint64(1); epoch <= gapEpochCount; epoch++ {
				if isCovered := both.Covers(id, epoch, gapShardBits); isCovered == actual.Extend(b.FindGap(shard)).Contains(epoch) {
					t.Fatalf("shard=%d addedEpoch=%d: the intersection has isCovered=%t", shard, epoch, isCovered)
				}
			}
		}
	})
}

func TestInvalidGapsAreRefused(t *testing.T) {
	first := GapRun{FirstShard: 1, FirstEpoch: 1, LastEpoch: 1}
	for name, inventory := range map[string]Inventory{
		"partial range":      {Retained: make(IDRanges, 9)},
		"overlapping ranges": {Retained: EncodeIDRanges([]IDRange{{1, 5}, {5, 6}})},
		"no run":             {Incomplete: NewShardSet(1)},
		"no shard":           {Gaps: []GapRun{first}},
		"same shard":         {Incomplete: NewShardSet(1), Gaps: []GapRun{first, first}},
		"epoch 0":            {Incomplete: NewShardSet(1), Gaps: []GapRun{{LastEpoch: 1}}},
		"reversed":           {Incomplete: NewShardSet(1), Gaps: []GapRun{{FirstEpoch: 2, LastEpoch: 1}}},
	} {
		if inventory.validate() == nil {
			t.Errorf("%s: the inventory is valid", name)
		}
	}
}

func TestEncodingOfGapsAndBudgetIsStable(t *testing.T) {
	statement := newFullStatement()
	statement.Inventory.SetGaps(map[uint32]EpochRange{3: {5, 6}, 4: {5, 6}, 300: {7, OpenEnd}})
	statement.LedgerStalled, statement.Budget = true, Budget{IsCapped: true}
	golden.Check(t, "testdata/attestation-gaps.cbor", signing.Encode(signing.Sign(testKey, testArchive, statement)))
}

func TestIntersectionRetainsWhatBothInventoriesCover(t *testing.T) {
	const shardBits = 2
	drawInventory := func(t *rapid.T) Inventory {
		inventory, gaps := Inventory{Epoch: 1, Shards: NewShardSet(0, 1, 2, 3)}, map[uint32]EpochRange{}
		for _, shard := range rapid.SliceOfN(rapid.Uint32Range(0, 3), 0, 4).Draw(t, "incomplete") {
			gaps[shard] = EpochRange{1, 1}
		}
		inventory.SetGaps(gaps)
		var ranges []IDRange
		bounds := slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.Uint64Range(0, 255), 0, 20, rapid.ID).Draw(t, "bounds")))
		for ; len(bounds) >= 2; bounds = bounds[2:] {
			ranges = append(ranges, IDRange{bounds[0] << 56, bounds[1] << 56})
		}
		inventory.Retained = EncodeIDRanges(ranges)
		return inventory
	}
	rapid.Check(t, func(t *rapid.T) {
		a, b := drawInventory(t), drawInventory(t)
		both := a.Intersect(&b, shardBits)
		require.NoError(t, both.validate())
		for firstByte := range 256 {
			id := content.ID{byte(firstByte)}
			if actual := both.Covers(id, 1, shardBits); actual != (a.Covers(id, 1, shardBits) && b.Covers(id, 1, shardBits)) {
				t.Fatalf("firstByte=%d: the intersection has isCovered=%t", firstByte, actual)
			}
		}
	})
}
