package ledger

import (
	"encoding/binary"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"time"
)

// ShardSummary totals the distinct live objects of a shard.
type ShardSummary struct {
	FileCount, ByteCount int64
	// SupersededFileCount and SupersededByteCount total those that are not the current version of any path.
	SupersededFileCount, SupersededByteCount int64
	// LastAddedEpoch is the highest AddedEpoch of the shard's objects, or 0 if it never had one.
	LastAddedEpoch uint64
	// LastAddedTime is the time of that epoch, or an earlier time if this server skipped it.
	LastAddedTime time.Time
}

// addObject adds the object of record to the totals count times, if it exists and is live.
func (s *ShardSummary) addObject(record ObjectRecord, count int64) {
	if record.AddedEpoch != 0 && record.IsLive() {
		s.FileCount += count
		s.ByteCount += count * record.Object.Size
	}
	if record.isSuperseded() {
		s.SupersededFileCount += count
		s.SupersededByteCount += count * record.Object.Size
	}
}

// packedSummary is a ShardSummary in the order of its stored form, with the time in Unix milliseconds.
// Format 1 stored only the first four numbers.
type packedSummary [6]uint64

func packSummary(s ShardSummary) packedSummary {
	return packedSummary{
		uint64(s.FileCount), uint64(s.ByteCount), s.LastAddedEpoch, uint64(s.LastAddedTime.UnixMilli()),
		uint64(s.SupersededFileCount), uint64(s.SupersededByteCount),
	}
}

func (p *packedSummary) getTotals() objectTotals { return objectTotals{int64(p[0]), int64(p[1]), p[2]} }

// shardTable is the in-memory copy of every shard's summary.
type shardTable struct {
	mutex     sync.RWMutex
	summaries []packedSummary
	segments  segmentCache
	// lastAddedEpoch is at least that of each summary.
	lastAddedEpoch uint64
	// supersededFileCount and supersededByteCount are the sums over summaries, which every status request needs.
	supersededFileCount, supersededByteCount int64
}

func (t *shardTable) setSummary(shard uint32, packed packedSummary) {
	t.supersededFileCount += int64(packed[4] - t.summaries[shard][4])
	t.supersededByteCount += int64(packed[5] - t.summaries[shard][5])
	t.summaries[shard], t.lastAddedEpoch = packed, max(t.lastAddedEpoch, packed.getTotals().lastAddedEpoch)
}

func (t *shardTable) load(db *database, shardCount int) error {
	t.summaries, t.segments, t.supersededFileCount, t.supersededByteCount = make([]packedSummary, shardCount), segmentCache{}, 0, 0
	return db.scan([]byte(shardPrefix), makePrefixEnd(shardPrefix), func(key, value []byte) (bool, error) {
		key = key[len(shardPrefix):]
		if len(key) != 4 || uint64(binary.BigEndian.Uint32(key)) >= uint64(shardCount) {
			return false, fmt.Errorf("the shard is not below shardCount=%d", shardCount)
		}
		var packed packedSummary
		extension, err := parseNumbers(value, packed[:4])
		if len(extension) > 0 {
			_, err = parseNumbers(extension, packed[4:])
		}
		t.setSummary(binary.BigEndian.Uint32(key), packed)
		return true, err
	})
}

func (t *shardTable) store(update *indexUpdate) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if update.dropsSegments {
		t.segments = segmentCache{}
	}
	t.segments.apply(update.segmentChanges, update.shardBits)
	for shard, summary := range update.shards {
		t.setSummary(shard, packSummary(*summary))
	}
}

// writeShards writes the summaries in key order.
func writeShards(writer keyWriter, changed map[uint32]*ShardSummary) {
	key, value := []byte(shardPrefix), []byte(nil)
	for _, shard := range slices.Sorted(maps.Keys(changed)) {
		packed := packSummary(*changed[shard])
		key, value = binary.BigEndian.AppendUint32(key[:len(shardPrefix)], shard), appendNumbers(value[:0], packed[:]...)
		writer.set(key, value)
	}
}

// ShardSummary returns the totals of shard, from memory. They are zero for a shard out of range.
func (l *Ledger) ShardSummary(shard uint32) ShardSummary {
	l.shards.mutex.RLock()
	defer l.shards.mutex.RUnlock()
	if uint64(shard) >= uint64(len(l.shards.summaries)) || l.shards.summaries[shard] == (packedSummary{}) {
		return ShardSummary{}
	}
	packed := l.shards.summaries[shard]
	return ShardSummary{
		FileCount: int64(packed[0]), ByteCount: int64(packed[1]), LastAddedEpoch: packed[2], LastAddedTime: time.UnixMilli(int64(packed[3])),
		SupersededFileCount: int64(packed[4]), SupersededByteCount: int64(packed[5]),
	}
}

// SelectShards returns, in order, those of shards that have live objects and have gained one after afterEpoch.
func (l *Ledger) SelectShards(shards iter.Seq[uint32], afterEpoch uint64) (selected []uint32) {
	l.shards.mutex.RLock()
	defer l.shards.mutex.RUnlock()
	if l.shards.lastAddedEpoch <= afterEpoch {
		return nil
	}
	for shard := range shards {
		if uint64(shard) < uint64(len(l.shards.summaries)) && (SampleFilter{AfterEpoch: afterEpoch}).weigh(l.shards.summaries[shard].getTotals()) > 0 {
			selected = append(selected, shard)
		}
	}
	return selected
}

// weighShards returns the result of [SampleFilter.weigh] for each of shards, which is 0 for one out of range.
func (t *shardTable) weighShards(shards []uint32, filter SampleFilter) []float64 {
	weights := make([]float64, len(shards))
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for index, shard := range shards {
		if uint64(shard) < uint64(len(t.summaries)) {
			weights[index] = filter.weigh(t.summaries[shard].getTotals())
		}
	}
	return weights
}

// MeasureSuperseded totals the distinct objects that are stored only as superseded versions.
func (l *Ledger) MeasureSuperseded() (fileCount, byteCount int64) {
	l.shards.mutex.RLock()
	defer l.shards.mutex.RUnlock()
	return l.shards.supersededFileCount, l.shards.supersededByteCount
}
