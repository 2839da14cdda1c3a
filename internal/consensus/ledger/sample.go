package ledger

import (
	"encoding/binary"
	"math/rand/v2"
)

// maxSampledShardCount bounds the shards that one call of SampleObject reads.
const maxSampledShardCount = 64

// SampleFilter selects the live objects with AfterEpoch < AddedEpoch <= ThroughEpoch, and weighs them.
type SampleFilter struct {
	AfterEpoch, ThroughEpoch uint64
	// EndPrefix, unless it is 0, is above the first 8 bytes (big-endian) of each selected ID.
	EndPrefix uint64
	// ByByte weighs an object by its size plus one. Otherwise all have equal weight.
	ByByte bool
}

// Matches reports whether f selects record.
func (f SampleFilter) Matches(record ObjectRecord) bool {
	return record.IsLive() && f.AfterEpoch < record.AddedEpoch && record.AddedEpoch <= f.ThroughEpoch && f.allowsPrefix(binary.BigEndian.Uint64(record.Object.ID[:]))
}

func (f SampleFilter) allowsPrefix(prefix uint64) bool {
	return f.EndPrefix == 0 || prefix < f.EndPrefix
}

// weigh returns an upper bound on the weight of the selected objects among those of totals.
func (f SampleFilter) weigh(totals objectTotals) float64 {
	switch {
	case totals.lastAddedEpoch <= f.AfterEpoch:
		return 0
	case f.ByByte:
		return float64(totals.fileCount + totals.byteCount)
	}
	return float64(totals.fileCount)
}

// SampleObject draws an object of shards that filter selects, and reports whether it found one. It picks a shard by its totals, so the
// draw among shards follows the weights exactly only if filter excludes nothing. It gives up after 64 shards without a match.
// After the first draw from a shard, it reads about 50 records for each, whatever the size of the shard.
func (l *Ledger) SampleObject(random *rand.Rand, shards []uint32, filter SampleFilter) (ObjectRecord, bool, error) {
	weights := l.shards.weighShards(shards, filter)
	for range maxSampledShardCount {
		index, ok := drawIndex(random, weights)
		if !ok {
			break
		}
		if sample, found, err := sampleShard(l, random, shards[index], filter); err != nil || found {
			return sample, found, err
		}
		weights[index] = 0
	}
	return ObjectRecord{}, false, nil
}

// sampleShard follows the weights exactly, by adaptive rejection: it accepts a segment with the
// share of its weight that filter selects, and after a rejection gives it that exact weight.
func sampleShard(l *Ledger, random *rand.Rand, shard uint32, filter SampleFilter) (ObjectRecord, bool, error) {
	segments, err := loadSegments(l, shard)
	if err != nil {
		return ObjectRecord{}, false, err
	}
	weights := make([]float64, len(segments.totals))
	for index, totals := range segments.totals {
		if first, _ := segments.getPrefixRange(index); filter.allowsPrefix(first) {
			weights[index] = filter.weigh(totals)
		}
	}
	for {
		index, ok := drawIndex(random, weights)
		if !ok {
			return ObjectRecord{}, false, nil
		}
		var sample ObjectRecord
		total := 0.0
		first, last := segments.getPrefixRange(index)
		err := scanObjects(l.database, first, last, func(record ObjectRecord) bool {
			if filter.Matches(record) {
				weight := filter.weigh(objectTotals{1, record.Object.Size, record.AddedEpoch})
				if total += weight; random.Float64()*total < weight {
					sample = record
				}
			}
			return true
		})
		if err != nil || random.Float64()*weights[index] < total {
			return sample, err == nil, err
		}
		weights[index] = total
	}
}

// drawIndex draws an index with a probability proportional to its weight, unless no weight is positive.
func drawIndex(random *rand.Rand, weights []float64) (int, bool) {
	total := 0.0
	for _, weight := range weights {
		total += weight
	}
	remainder, drawn := random.Float64()*total, -1
	for index := 0; index < len(weights) && remainder >= 0; index++ {
		if weights[index] > 0 {
			remainder, drawn = remainder-weights[index], index
		}
	}
	return drawn, drawn >= 0
}
