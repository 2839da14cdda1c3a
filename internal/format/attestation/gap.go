package attestation

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"
)

const (
	// MaxGapRunCount bounds the runs in an attestation and in a [Page].
	MaxGapRunCount = 256
	// OpenEnd is the last epoch of a range that has no end.
	OpenEnd = math.MaxUint64
)

// EpochRange holds the epochs from First to Last. The zero value holds none in which a file can be added.
type EpochRange struct{ First, Last uint64 }

// Contains reports whether epoch is in r.
func (r EpochRange) Contains(epoch uint64) bool { return r.First <= epoch && epoch <= r.Last }

// IsZero reports whether r is the zero value.
func (r EpochRange) IsZero() bool { return r == EpochRange{} }

// Extend returns the smallest range that holds both. It ignores one that is zero.
func (r EpochRange) Extend(other EpochRange) EpochRange {
	switch {
	case r.IsZero():
		return other
	case other.IsZero():
		return r
	}
	return EpochRange{min(r.First, other.First), max(r.Last, other.Last)}
}

// GapRun is the gap of each incomplete shard from FirstShard up to that of the next run. It is encoded as an array.
type GapRun struct {
	_                     struct{} `cbor:",toarray"`
	FirstShard            uint32
	FirstEpoch, LastEpoch uint64
}

// FindGap returns the epochs whose files of shard the inventory does not claim, or the zero value.
func (i *Inventory) FindGap(shard uint32) EpochRange {
	if len(i.Gaps) == 0 || !i.Incomplete.Contains(shard) {
		return EpochRange{}
	}
	run := i.Gaps[findGapRun(i.Gaps, shard)]
	return EpochRange{run.FirstEpoch, run.LastEpoch}
}

// findGapRun returns the index of the run that applies to shard. runs is not empty.
func findGapRun(runs []GapRun, shard uint32) int {
	return max(sort.Search(len(runs), func(index int) bool { return runs[index].FirstShard > shard })-1, 0)
}

// GetShardEpoch returns the epoch through which the inventory claims every file of shard, Missing aside, if it has that shard.
func (i *Inventory) GetShardEpoch(shard uint32) uint64 {
	if gap := i.FindGap(shard); !gap.IsZero() {
		return min(i.Epoch, gap.First-1)
	}
	return i.Epoch
}

// SetGaps sets Incomplete and Gaps. No gap starts at epoch 0. The result may need [Paginate].
func (i *Inventory) SetGaps(gaps map[uint32]EpochRange) {
	i.Incomplete, i.Gaps = NewShardSet(slices.Collect(maps.Keys(gaps))...), encodeGaps(gaps, MaxShardCount)
}

// encodeGaps returns at most maxRunCount runs. If gaps needs more, adjacent shards share the range that holds all their gaps.
func encodeGaps(gaps map[uint32]EpochRange, maxRunCount int) (runs []GapRun) {
	shards := slices.Sorted(maps.Keys(gaps))
	for shift := 0; shift == 0 || len(runs) > maxRunCount; shift++ {
		shared := map[uint32]EpochRange{}
		for shard, gap := range gaps {
			shared[shard>>shift] = shared[shard>>shift].Extend(gap)
		}
		runs = nil
		var previous EpochRange
		for _, shard := range shards {
			if gap := shared[shard>>shift]; gap != previous {
				runs, previous = append(runs, GapRun{FirstShard: shard, FirstEpoch: gap.First, LastEpoch: gap.Last}), gap
			}
		}
	}
	return runs
}

// intersectGaps gives i the gaps of both inventories.
func (i *Inventory) intersectGaps(a, b *Inventory) {
	if a.hasSameGaps(b) {
		i.Incomplete, i.Gaps = a.Incomplete, a.Gaps
		return
	}
	gaps := map[uint32]EpochRange{}
	for _, inventory := range []*Inventory{a, b} {
		for shard := range inventory.Incomplete.Intersect(i.Shards).All() {
			gaps[shard] = gaps[shard].Extend(inventory.FindGap(shard))
		}
	}
	// Two inventories within the limit need no more, unless their incomplete shards interleave.
	i.Incomplete, i.Gaps = NewShardSet(slices.Collect(maps.Keys(gaps))...), encodeGaps(gaps, 4*MaxGapRunCount)
}

func (i *Inventory) hasSameGaps(other *Inventory) bool {
	return i.Incomplete.Equal(other.Incomplete) && slices.Equal(i.Gaps, other.Gaps)
}

func validateGapRuns(runs []GapRun) error {
	if len(runs) > MaxGapRunCount {
		return fmt.Errorf("gapRunCount=%d exceeds the limit %d", len(runs), MaxGapRunCount)
	}
	for index, run := range runs {
		if run.FirstEpoch == 0 || run.FirstEpoch > run.LastEpoch || (index > 0 && run.FirstShard <= runs[index-1].FirstShard) {
			return fmt.Errorf("gap run at index=%d must follow the previous shard, and have 0 < firstEpoch=%d <= lastEpoch=%d", index, run.FirstEpoch, run.LastEpoch)
		}
	}
	return nil
}
